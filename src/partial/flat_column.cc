#include "partial/flat_column.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "partial/column_loops.h"

namespace th {
namespace {

// An addition to a word in memory waits about this many cycles for the one before it.
constexpr std::size_t kLanes = 4;
// A few columns of this many stay in a core's second cache.
constexpr std::size_t kCachedCells = 32768;

bool cannot_overflow(std::span<const std::int64_t> values) { return magnitude_of(values) <= INT64_MAX; }

// Neighbouring values go to different copies of their group's sum, so that a run of one group does not wait for itself.
std::array<std::int64_t, FlatColumn::kMostGroups> sums_in_lanes(FlatColumn::Groups groups,
                                                                std::span<const std::int64_t> values) {
  std::array<std::array<std::int64_t, FlatColumn::kMostGroups>, kLanes> lanes{};
  std::size_t i = 0;
  for (; i + kLanes <= values.size(); i += kLanes) {
#pragma GCC unroll kLanes
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      lanes[lane][groups.of[i + lane] - groups.base] += values[i + lane];
  }
  for (; i < values.size(); ++i) lanes[0][groups.of[i] - groups.base] += values[i];
  for (const auto& lane : std::span(lanes).subspan(1))
    std::ranges::transform(lanes[0], lane, lanes[0].begin(), std::plus());
  return lanes[0];
}

}  // namespace

void FlatColumn::grow_to(std::size_t cells) {
  if (cells > 1) lows_.reserve(kMostGroups);  // Keys that come one by one would move it several times.
  lows_.resize(cells, merge_ == abi::Merge::sum ? 0 : merge_ == abi::Merge::min ? INT64_MAX : INT64_MIN);
  if (merge_ != abi::Merge::sum) has_value_.resize(cells);
}

void FlatColumn::clear_values() {
  const std::size_t cells = lows_.size();
  lows_.clear();
  carries_.clear();
  has_value_.clear();
  grow_to(cells);
}

[[gnu::cold]] void FlatColumn::carry(std::size_t cell, std::int64_t value) {
  carries_.resize(lows_.size());
  carries_[cell] += value < 0 ? -1 : 1;
}

template <class CellOf>
void FlatColumn::add_each(CellOf cell_of, std::span<const std::int64_t> values) {
  std::int64_t* const lows = lows_.data();
  const auto keep_best = [&, has_value = has_value_.data()](auto best) {
    for (std::size_t i = 0; i < values.size(); ++i) {
      const std::size_t cell = cell_of(i);
      lows[cell] = best(lows[cell], values[i]);
      has_value[cell] = Flag::yes;
    }
  };
  if (merge_ == abi::Merge::min) return keep_best(std::ranges::min);
  if (merge_ == abi::Merge::max) return keep_best(std::ranges::max);
  for (std::size_t i = 0; i < values.size(); ++i) {
    const std::size_t cell = cell_of(i);
    if (__builtin_add_overflow(lows[cell], values[i], &lows[cell])) carry(cell, values[i]);
  }
}

void FlatColumn::add(std::span<const std::uint32_t> cells, std::span<const std::int64_t> values) {
  TH_CHECK(cells.size() == values.size());
  const std::size_t early = lows_.size() > kCachedCells ? cells.size() - std::min(cells.size(), kFetchedAhead) : 0;
  const auto fetching = [cells, lows = lows_.data()](std::size_t i) {
    __builtin_prefetch(lows + cells[i + kFetchedAhead]);
    return cells[i];
  };
  add_each(fetching, values.first(early));
  add_each([rest = cells.subspan(early)](std::size_t i) { return rest[i]; }, values.subspan(early));
}

void FlatColumn::add(std::uint32_t cell, std::span<const std::int64_t> values) {
  std::int64_t whole = 0;
  if (values.size() > 1 && merge_ != abi::Merge::sum) {
    const Extremes extremes = extremes_of(values);
    whole = merge_ == abi::Merge::min ? extremes.lowest : extremes.highest;
    values = {&whole, 1};
  } else if (values.size() > 1 && cannot_overflow(values)) {
    whole = sum_of(values);
    values = {&whole, 1};
  }
  add_each([cell](std::size_t /*i*/) { return cell; }, values);
}

// Few values beat their group's best, so the others store nothing, and none waits for the one before it.
template <class Beats>
void FlatColumn::add_records(const Groups& groups, std::span<const std::int64_t> values) {
  constexpr std::int64_t kWorst = Beats()(0, 1) ? INT64_MAX : INT64_MIN;
  const auto [of, base, cells] = groups;
  std::array<std::int64_t, kMostGroups> best;  // NOLINT(*-member-init): written before it is read
  for (std::size_t group = 0; group < cells.size(); ++group)
    best[group] = cells[group] < lows_.size() ? lows_[cells[group]] : kWorst;
#pragma GCC unroll kLanes
  for (std::size_t i = 0; i < values.size(); ++i) {
    const auto group = static_cast<std::size_t>(of[i] - base);
    if (Beats()(values[i], best[group])) [[unlikely]] {
      // Two groups may share a cell.
      best[group] = lows_[cells[group]] = std::min(lows_[cells[group]], values[i], Beats());
      has_value_[cells[group]] = Flag::yes;
    }
  }
  // The worst value beats nothing, but is a value too.
  for (std::size_t group = 0; group < cells.size(); ++group) {
    if (cells[group] >= lows_.size() || has_value_[cells[group]] == Flag::yes) continue;
    if (std::ranges::count(of, static_cast<std::int64_t>(group) + base) > 0) has_value_[cells[group]] = Flag::yes;
  }
}

void FlatColumn::add(const Groups& groups, std::span<const std::int64_t> values) {
  const auto [of, base, cells] = groups;
  TH_CHECK(of.size() == values.size() && cells.size() <= kMostGroups);
  if (merge_ == abi::Merge::min) return add_records<std::less<>>(groups, values);
  if (merge_ == abi::Merge::max) return add_records<std::greater<>>(groups, values);
  const Extremes extremes = extremes_of(values);
  if (magnitude_of(extremes, values.size()) > INT64_MAX) {
    return add_each([groups](std::size_t i) { return groups.cells[groups.of[i] - groups.base]; }, values);
  }
  const auto add_sums = [&](const auto& sums) {
    for (std::size_t group = 0; group < cells.size(); ++group) {
      if (sums[group] != 0) add(cells[group], {&sums[group], 1});
    }
  };
  if (cells.size() > kMostComparedGroups) return add_sums(sums_in_lanes(groups, values));
  const bool counts = extremes.lowest == 1 && extremes.highest == 1;
  add_sums(counts ? counts_by_group(of, base) : sums_by_group(of, base, cells.size(), values));
}

FlatColumn FlatColumn::subset(std::span<const std::uint32_t> cells) const {
  FlatColumn chosen(merge_);
  for (const std::uint32_t cell : cells) {
    chosen.lows_.push_back(lows_[cell]);
    if (!carries_.empty()) chosen.carries_.push_back((*this)[cell].carry);
    if (merge_ != abi::Merge::sum) chosen.has_value_.push_back(has_value_[cell]);
  }
  return chosen;
}

}  // namespace th
