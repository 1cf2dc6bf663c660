#pragma once

#include "query/run/evaluator.h"

namespace th::query {

// Computes the terms of rows in 64 bits, and from the first batch that overflows in 128. So only the values that leave
// it must fit 64 bits, and not the steps on their way. One thread.
class RowEvaluator {
 public:
  // `outputs` are the terms that are asked for.
  RowEvaluator(std::span<const Term> terms, std::vector<TermId> outputs, Meter& meter)
      : terms_(terms), outputs_(std::move(outputs)), meter_(meter), narrow_(terms, outputs_, meter) {}

  // These are as an Evaluator's. An input that it does not need may lack values.
  std::span<const TermId> needed() const { return narrow_.needed(); }
  Result<> run(std::span<const Cells<std::int64_t>> inputs, std::size_t rows, Dictionaries& dictionaries);
  Cells<std::int64_t> operator[](TermId output) const { return wide_ ? wide_->outputs[output] : narrow_[output]; }

  // What it holds beyond the arrays for 64 bits.
  std::uint64_t further_bytes() const;

 private:
  struct Wide {
    Wide(std::span<const Term> terms, std::span<const TermId> wanted, Meter& meter)
        : evaluator(terms, wanted, meter), outputs(terms.size()) {}

    Evaluator<Int128> evaluator;
    std::vector<Cells<std::int64_t>> outputs;  // By term.
    std::vector<Int128> inputs;
    std::vector<std::int64_t> values;
    std::vector<std::uint8_t> flags;
  };

  bool has_overflown(std::size_t rows) const;
  Result<> run_wide(std::span<const Cells<std::int64_t>> inputs, std::size_t rows, Dictionaries& dictionaries);

  const std::span<const Term> terms_;
  const std::vector<TermId> outputs_;
  Meter& meter_;
  Evaluator<std::int64_t> narrow_;
  std::unique_ptr<Wide> wide_;
};

}  // namespace th::query
