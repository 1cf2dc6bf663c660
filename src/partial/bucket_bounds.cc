#include "partial/bucket_bounds.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"
#include "tallyhost/detail/key_index.h"

namespace th {
namespace {

// Leaves room to round up within 16 bits.
constexpr int kUnitsBits = 15;

}  // namespace

std::int64_t BucketBounds::token_of(std::string_view key) { return static_cast<std::int64_t>(checksum(key)); }

bool BucketBounds::Sum::add(const BucketBounds& bounds) {
  if (bounds.units_.size() != cells_.size()) return false;
  std::uint64_t* __restrict const cells = cells_.data();
  const std::uint16_t* __restrict const units = bounds.units_.data();
  const std::size_t count = cells_.size();
  const int bits = bounds.unit_bits_;
  if (merge_ == abi::Merge::sum) {
    for (std::size_t i = 0; i < count; ++i) cells[i] += std::uint64_t{units[i]} << bits;
    most_ += bounds.ceiling();
  } else {
    for (std::size_t i = 0; i < count; ++i) cells[i] = std::max(cells[i], std::uint64_t{units[i]} << bits);
    most_ = std::max(most_, bounds.ceiling());
  }
  return true;
}

void BucketBounds::Sum::add(const abi::TallyView& tally, std::span<const std::uint32_t> rows) {
  const auto add_by = [&, buckets = cells_.size()](auto hash) {
    tally.columns[0].values.visit([&](auto value) {
      Int128 most = most_;
      for (const std::uint32_t row : rows) {
        std::uint64_t& cell = cells_[bucket_of(hash(row), buckets)];
        if (merge_ == abi::Merge::sum) {
          const auto score = std::max<decltype(value(row))>(value(row), 0);
          cell += static_cast<std::uint64_t>(score);
          most += score;
        } else {
          const Int128 score = std::max<Int128>(rank_of(merge_, value(row)), 0);
          cell = std::max(cell, static_cast<std::uint64_t>(score));
          most = std::max(most, score);
        }
      }
      most_ = most;
    });
  };
  if (tally.header.key_kind == abi::KeyKind::bytes) {
    return add_by([&](std::uint32_t row) { return tallyhost::detail::QuickHash{}(token_of(tally.bytes_key(row))); });
  }
  tally.keys.visit([&](auto key) {
    add_by([key](std::uint32_t row) { return tallyhost::detail::QuickHash{}(static_cast<std::int64_t>(key(row))); });
  });
}

void BucketBounds::Sum::add_sums(std::span<const std::uint64_t> sums, Int128 most) {
  std::ranges::transform(cells_, sums, cells_.begin(), std::plus());
  most_ += most;
}

std::optional<BucketBounds> BucketBounds::Sum::finish() const {
  if (most_ > INT64_MAX) return std::nullopt;
  std::uint64_t all_bits = 0;
  for (const std::uint64_t cell : cells_) all_bits |= cell;
  BucketBounds bounds;
  const int bits = bounds.unit_bits_ = std::max<int>(std::bit_width(all_bits), kUnitsBits) - kUnitsBits;
  const std::uint64_t round_up = (std::uint64_t{1} << bits) - 1;
  bounds.units_.resize(cells_.size());
  std::ranges::transform(cells_, bounds.units_.begin(),
                         [=](std::uint64_t cell) { return static_cast<std::uint16_t>((cell + round_up) >> bits); });
  std::uint16_t highest = 0;
  for (const std::uint16_t units : bounds.units_) highest = std::max(highest, units);
  bounds.highest_ = highest;
  return bounds;
}

}  // namespace th
