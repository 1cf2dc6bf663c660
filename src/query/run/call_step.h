#pragma once

#include "query/run/calls.h"
#include "query/run/evaluator.h"

namespace th::query {

// Computes one Op::call for each batch. A function of one string and constants is computed once for each of that
// string's codes, and any other once for each run of equal arguments.
template <class Number>
class CallStep {
 public:
  CallStep(const Term& term, std::span<const Term> terms, Meter& meter)
      : term_(term), meter_(meter), call_(term, terms[term.args[0]].type) {
    for (std::size_t place = 0; place < term.args.size(); ++place) {
      is_text_[place] = terms[term.args[place]].type.kind == Kind::text;
      if (!terms[term.args[place]].args.empty() || terms[term.args[place]].op == Op::input) varying_.push_back(place);
    }
  }

  // It adds the strings that it makes to `dictionaries`. Gives whether it has set a flag.
  Result<bool> run(std::span<const Cells<Number>> cells, std::span<Number> values, std::uint8_t* flags,
                   Dictionaries& dictionaries) {
    for (std::size_t place = 0; place < term_.args.size(); ++place) args_[place] = cells[term_.args[place]];
    if constexpr (std::is_same_v<Number, std::int64_t>) {
      if (call_.has_loop()) return run_loop(values, flags);
    }
    made_.clear();
    call_.forget_texts();
    const EmittedTexts texts = dictionaries.texts();
    const bool by_code = varying_.size() == 1 && is_text_[varying_[0]] && texts.size() <= 32 * values.size();
    row_by_code_.assign(by_code ? texts.size() : 1, kNoRow);
    std::uint8_t all_flags = 0;
    // One of constants is left only if it fails, and so stands in every guard of a division.
    const std::size_t rows = std::min(values.size(), varying_.empty() ? 1 : SIZE_MAX);
    for (std::size_t at = 0; at < rows; ++at) {
      flags[at] = args_[0].flags[at] | args_[1].flags[at] | args_[2].flags[at];
      values[at] = 0;
      if (flags[at] == 0) {
        std::uint16_t& known = row_by_code_[by_code ? static_cast<std::size_t>(args_[varying_[0]].values[at]) : 0];
        if (known == kNoRow || (!by_code && !are_equal(known, at))) {
          known = static_cast<std::uint16_t>(at);
          flags[at] = TH_TRY(compute(at, texts, values[at])) ? 0 : kOverflow;
        }
        values[at] = values[known];
        flags[at] = flags[known];
      }
      all_flags |= flags[at];
    }
    for (std::size_t at = rows; at < values.size(); ++at)
      std::tie(values[at], flags[at]) = std::pair(values[0], flags[0]);
    if (term_.type.kind == Kind::text) dictionaries.add(made_);
    return all_flags != 0;
  }

  std::size_t text_bytes() { return made_.bytes().capacity(); }

 private:
  static constexpr std::uint16_t kNoRow = UINT16_MAX;

  Result<bool> run_loop(std::span<std::int64_t> values, std::uint8_t* flags) {
    TH_TRY(meter_.spend(values.size() * call_.cost({})));
    std::transform(args_[0].flags, args_[0].flags + values.size(), args_[1].flags, flags, std::bit_or<std::uint8_t>());
    call_.run_loop(args_[0].values, args_[1].values, values);
    return args_[0].may_have_flags() || args_[1].may_have_flags();
  }

  bool are_equal(std::size_t a, std::size_t b) const {
    return std::ranges::all_of(varying_, [&](auto place) { return args_[place].values[a] == args_[place].values[b]; });
  }

  // False if it has no value that a cell holds.
  Result<bool> compute(std::size_t at, EmittedTexts texts, Number& value) {
    Call::Arguments given;
    for (std::size_t place = 0; place < term_.args.size(); ++place) {
      given[place].cell = args_[place].values[at];
      if (is_text_[place]) given[place].text = texts[static_cast<std::int64_t>(given[place].cell)];
    }
    std::string& bytes = made_.bytes();
    const std::size_t start = bytes.size();
    TH_TRY(pay_for_step(meter_, call_.cost(given)));
    const std::optional<Int128> result = call_(given, bytes);
    TH_TRY(meter_.spend(bytes.size() - start));
    if (!result || !fits<Number>(*result, term_.type) || bytes.size() - start > abi::kMaxStringBytes) {
      bytes.resize(start);
      return false;
    }
    value = static_cast<Number>(term_.type.kind == Kind::text ? texts.size() + made_.end_text() : *result);
    return true;
  }

  const Term& term_;
  Meter& meter_;
  Call call_;
  std::array<bool, 3> is_text_{};
  std::vector<std::size_t> varying_;  // The places of the arguments that are not constants.
  std::array<Cells<Number>, 3> args_;
  std::vector<std::uint16_t> row_by_code_;  // The row that has its result. Otherwise only the last that was computed.
  TextList made_;
};

}  // namespace th::query
