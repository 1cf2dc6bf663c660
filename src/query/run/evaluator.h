#pragma once

#include <memory>

#include "query/run/cells.h"
#include "query/run/meter.h"

namespace th::query {

std::unexpected<Error> overflow();
std::unexpected<Error> list_too_long();

// Before a function of one value, which nothing can interrupt. It refuses one that may take seconds.
inline Result<> pay_for_step(Meter& meter, std::uint64_t units) {
  constexpr std::uint64_t kMostUnits = 2'000'000'000;
  return units <= kMostUnits ? meter.spend(units) : list_too_long();
}

// Strings that are numbered as they are appended.
class TextList {
 public:
  std::uint32_t size() const { return static_cast<std::uint32_t>(bounds_.size() - 1); }
  std::uint32_t append(std::string_view text) {
    bytes_ += text;
    return end_text();
  }
  // For a string that is made in place.
  std::string& bytes() { return bytes_; }
  std::uint32_t end_text() {
    bounds_.push_back(static_cast<std::uint32_t>(bytes_.size()));
    return size() - 1;
  }
  void clear() {
    bytes_.clear();
    bounds_.resize(1);
  }
  EmittedTexts::Dictionary from(std::uint32_t first_code) const { return {first_code, bounds_.data(), bytes_.data()}; }

 private:
  std::string bytes_;
  std::vector<std::uint32_t> bounds_{0};
};

// The strings that the codes of a batch stand for.
struct Dictionaries {
  std::vector<EmittedTexts::Dictionary> parts;
  std::uint32_t codes = 0;

  // Gives its first code. The list stays as it is while this is used.
  std::uint32_t add(const TextList& list) {
    parts.push_back(list.from(codes));
    return std::exchange(codes, codes + list.size());
  }
  EmittedTexts texts() const { return {parts, codes}; }
};

// Whether an Evaluator can take these terms, which may come from a peer.
bool are_sound(std::span<const Term> terms, std::span<const Type> inputs);

// What an Evaluator holds for the exact values of quotients, in batches of this many rows.
std::uint64_t fraction_bytes(std::span<const Term> terms, std::size_t rows);

template <class Number>
class CallStep;
template <class Number>
class TextStep;
template <class Number>
class PackingStep;

// Computes terms a column at a time: for rows in 64 bits, and for groups and constants in 128. One thread.
template <class Number>
class Evaluator {
 public:
  // It computes only what the outputs need. The terms and the meter outlive it.
  Evaluator(std::span<const Term> terms, std::span<const TermId> outputs, Meter& meter);
  ~Evaluator();

  // It adds the strings that it makes to `dictionaries`, which have those of the inputs.
  Result<> run(std::span<const Cells<Number>> inputs, std::size_t rows, Dictionaries& dictionaries);
  // Until the next run, and as long as its inputs.
  Cells<Number> operator[](TermId term) const { return cells_[term]; }
  // In ascending order.
  std::span<const TermId> needed() const { return needed_; }
  // What it holds for the strings of a batch.
  std::uint64_t text_bytes() const { return text_bytes_; }

 private:
  void make_room(std::size_t rows);
  Result<bool> run_call(std::size_t id, std::span<Number> values, std::uint8_t* flags, Fraction* exact,
                        Dictionaries& dictionaries);

  std::span<const Term> terms_;
  Meter& meter_;
  std::vector<TermId> needed_;
  TextList constants_;
  std::vector<Cells<Number>> cells_;
  std::size_t room_ = 0;  // The rows that each computed term has in the next two, and each quotient in the third.
  std::unique_ptr<Number[]> values_;
  std::unique_ptr<std::uint8_t[]> flags_;
  std::vector<Fraction> exact_;
  Fractions fractions_;
  std::vector<std::unique_ptr<CallStep<Number>>> calls_;  // By term, as are the next.
  std::vector<std::unique_ptr<PackingStep<Number>>> packings_;
  std::vector<std::unique_ptr<TextStep<Number>>> tests_;
  std::uint64_t text_bytes_ = 0;
};

}  // namespace th::query
