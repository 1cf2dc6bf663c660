#include "query/run/row_evaluator.h"

#include <numeric>

namespace th::query {

Result<> RowEvaluator::run(std::span<const Cells<std::int64_t>> inputs, std::size_t rows, Dictionaries& dictionaries) {
  if (!wide_) {
    TH_TRY(narrow_.run(inputs, rows, dictionaries));
    if (!has_overflown(rows)) return {};
    wide_ = std::make_unique<Wide>(terms_, outputs_, meter_);
  }
  return run_wide(inputs, rows, dictionaries);
}

std::uint64_t RowEvaluator::further_bytes() const {
  if (!wide_) return narrow_.text_bytes();
  return narrow_.text_bytes() + wide_->evaluator.text_bytes() + fraction_bytes(terms_, abi::kChunkRows) +
         (terms_.size() + outputs_.size()) * (sizeof(Int128) + 1) * abi::kChunkRows;
}

bool RowEvaluator::has_overflown(std::size_t rows) const {
  return std::ranges::any_of(outputs_, [&](TermId output) {
    const Cells<std::int64_t> cells = narrow_[output];
    return cells.may_have_flags() &&
           (std::accumulate(cells.flags, cells.flags + rows, std::uint8_t{0}, std::bit_or<std::uint8_t>()) &
            kOverflow) != 0;
  });
}

Result<> RowEvaluator::run_wide(std::span<const Cells<std::int64_t>> inputs, std::size_t rows,
                                Dictionaries& dictionaries) {
  Wide& wide = *wide_;
  wide.inputs.resize(inputs.size() * rows);
  std::vector<Cells<Int128>> widened;
  for (const Cells<std::int64_t>& input : inputs) {
    Int128* const values = &wide.inputs[widened.size() * rows];
    if (input.values != nullptr) std::copy_n(input.values, rows, values);
    widened.push_back({values, input.flags});
  }
  TH_TRY(wide.evaluator.run(widened, rows, dictionaries));
  wide.values.resize(outputs_.size() * rows);
  wide.flags.resize(outputs_.size() * rows);
  for (std::size_t next = 0; const TermId output : outputs_) {
    const Cells<Int128> cells = wide.evaluator[output];
    wide.outputs[output] = {&wide.values[next], &wide.flags[next]};
    for (std::size_t at = 0; at < rows; ++at, ++next) {
      wide.values[next] = static_cast<std::int64_t>(cells.values[at]);
      wide.flags[next] = cells.flags[at] == 0 && wide.values[next] != cells.values[at] ? kOverflow : cells.flags[at];
    }
  }
  return {};
}

}  // namespace th::query
