#include "shard/tree/row_sum.h"

#include <cmath>

namespace th::slices {

// A roster's keys are looked up here anyway, and few rows have few keys in common. So they need no tally.
RowSum::RowSum(StageRunner& runner, const Sizes& sizes, const Rosters* rosters, double matching_rows)
    : runner_(runner), sizes_(sizes), rosters_(rosters), lists_(rosters != nullptr || matching_rows < sizes.many) {
  if (lists_ && rosters != nullptr) taken_.emplace(*rosters, matching_rows);
}

Result<> RowSum::read(std::span<const Reading> readings) {
  return runner_.run_in_steps(readings, lists_ ? SlicePartial::kListed : SlicePartial::kTallied,
                              lists_ ? sizes_.step : INFINITY, taken_ ? &*taken_ : nullptr,
                              [this](Slice step) { return take(std::move(step)); });
}

// Abridged steps are folded together while they are in the CPU's cache.
Result<> RowSum::take(Slice step) {
  if (step.rows == 0 && !steps_.empty()) return {};
  for (const abi::TallyView& tally : step.partial.views()) unfolded_keys_ += static_cast<double>(tally.size());
  steps_.push_back(std::move(step));
  if (rosters_ == nullptr || unfolded_keys_ < sizes_.step) return {};
  steps_ = {TH_TRY(add_up({}))};
  unfolded_keys_ = 0;
  return {};
}

Result<Slice> RowSum::finish(std::span<const std::shared_ptr<const Slice>> slices) {
  if (taken_ && !taken_->empty()) steps_.push_back({TH_TRY(taken_->finish(steps_.back().partial))});
  return add_up(slices);
}

Result<Slice> RowSum::add_up(std::span<const std::shared_ptr<const Slice>> slices) const {
  absl::InlinedVector<const SlicePartial*, 16> parts;
  std::uint64_t rows = 0;
  const auto add = [&](const Slice& each) {
    parts.push_back(&each.partial);
    rows += each.rows;
  };
  for (const auto& each : slices) add(*each);
  for (const Slice& each : steps_) {
    if (each.rows > 0 || each.partial.abridged() || (parts.empty() && &each == &steps_.back())) add(each);
  }
  return Slice{TH_TRY(SlicePartial::sum(parts, rosters_, runner_.budget())), rows};
}

}  // namespace th::slices
