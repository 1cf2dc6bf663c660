#pragma once

#include <absl/container/fixed_array.h>

#include "shard/tree/roster.h"

namespace th::slices {

// A sum in the cells of a Roster. One thread.
class FlatSum final : public EmitSink {
 public:
  // A maximum is kept as the minimum of the values' complements. This stands for no value.
  static constexpr std::int64_t kNoExtreme = INT64_MAX;

  // The roster is usable, and outlives it.
  explicit FlatSum(const Roster& roster);

  // Fails with kUnfit for a key that a whole tally lacks, a sum near 64 bits, or an extreme that is taken away.
  static constexpr const char* kUnfit = "unfit_for_roster";
  Result<> add(const Emitted& emitted) override;
  void count_rows(std::uint64_t rows) { sums_[0] += sign_ * rows; }
  // What follows is taken away. It has been added.
  void subtract_from_now() { sign_ = UINT64_MAX; }

  // Sums wrap around on the way.
  std::span<std::uint64_t> sums() { return sums_; }
  std::span<std::int64_t> extremes() { return extremes_; }
  // No sum is further from 0 than this.
  double magnitude() const { return magnitude_; }
  Result<> add_magnitude(double more);

  Slice slice() const;

 private:
  using Slots = std::span<std::uint32_t>;

  static bool find_slots(const Roster::Tally& tally, std::span<const std::int64_t> keys, const EmittedTexts& texts,
                         Slots slots);
  bool add_if_few(const Roster::Tally& tally, std::span<const std::int64_t> keys, const EmittedTexts& texts,
                  std::span<const EmittedValues> measures);
  Result<> add_keyed(const Roster::Tally& tally, std::span<const std::int64_t> keys, std::uint32_t repeated,
                     const EmittedTexts& texts, std::span<const EmittedValues> measures);
  void add_sums(std::uint32_t first, Slots slots, std::uint32_t last_slot, std::span<const std::int64_t> values);
  void add_scores(const Roster::Tally& tally, Slots slots, std::span<const std::int64_t> values);
  Result<> add_extremes(Roster::Column column, Slots slots, std::uint32_t last_slot,
                        std::span<const std::int64_t> values);
  Result<> add_scalar(Roster::Column column, std::span<const std::int64_t> values);

  const Roster& roster_;
  absl::FixedArray<std::uint64_t, 32> sums_;
  absl::FixedArray<std::int64_t, 8> extremes_;
  double magnitude_ = 0;
  std::uint64_t sign_ = 1;
};

}  // namespace th::slices
