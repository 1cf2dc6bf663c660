#include "partial/top_k.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"

namespace th {
namespace {

constexpr std::uint32_t kMostRounds = 4;
// Beyond every value of a partial. As thresholds, they ask for everything and for nothing.
constexpr Int128 kBelowAll = -(Int128{1} << 120);
constexpr Int128 kAboveAll = Int128{1} << 120;

}  // namespace

Result<> TopK::learn(std::size_t source, const abi::TallyView& told, const disclosure::Rest& rest) {
  TallyRows rows = TH_TRY(known_.locate(told));
  looked_up_.resize(known_.keys().size());
  Source& from = sources_[source];
  for (std::uint32_t& row : rows) {
    // A lower threshold uncovers keys that were already given by name.
    if (looked_up_[row]) row = MergedTally::kSkip;
    if (row != MergedTally::kSkip) from.told.push_back(row);
  }
  from.held_keys = rest.keys;
  from.next = rest.next.value();
  bytes_per_key_ = std::max(bytes_per_key_, rest.bytes_per_key);
  return known_.absorb(told, rows);
}

TopK::Next TopK::plan(std::uint64_t allowance_bytes) {
  for (const std::uint32_t row : std::exchange(named_, {})) looked_up_[row] = true;
  const Bounds bounds = bound();
  if (bounds.open_sources == 0) return Next::proved;
  allowed_keys_ = allowance_bytes / bytes_per_key_;
  held_keys_ = bounds.held_keys;

  // The bar is a total that K keys are known to reach.
  const std::optional<Int128> bar = kth_score(exact_);
  // Before any look-up it may be missing or low, and what has been told of the leaders is a better guess.
  TallyRows all(known_.keys().size());
  std::iota(all.begin(), all.end(), 0);
  const Int128 guess = kth_score(std::move(all)).value_or(0);
  const Int128 goal = bar && rounds_ > 0 ? *bar : std::max(bar.value_or(0), guess - guess / 8);

  TallyRows rivals = bounds.inexact;
  std::erase_if(rivals, [&](std::uint32_t row) { return bar && bounds.upper[row] < *bar; });
  if (bar && bounds.untold < *bar && rivals.empty()) return Next::proved;
  if (rounds_ == kMostRounds) return Next::shuffle;

  std::erase_if(rivals, [&](std::uint32_t row) { return bounds.upper[row] < goal; });
  const bool few_rivals = rounds_ > 0 || rivals.size() <= 4 * std::uint64_t{known_.header().keep} + 64;
  if (bounds.untold < goal && few_rivals && rivals.size() * bounds.open_sources <= allowed_keys_) {
    TH_PROBE("top_k.look_up");
    return start_round(std::move(rivals), kAboveAll);
  }
  if (held_keys_ <= allowed_keys_ / 16 || (goal <= 0 && held_keys_ <= allowed_keys_)) {
    TH_PROBE("top_k.ask_for_all");
    return start_round({}, kBelowAll);
  }
  return goal > 0 ? lower_threshold(bounds, goal) : Next::shuffle;
}

// Brings the bound of untold keys well below the goal, which leaves few rivals, and looks up the likely ones
// meanwhile.
TopK::Next TopK::lower_threshold(const Bounds& bounds, Int128 goal) {
  const auto refused = [this](const Source& source) { return source.held_keys != 0 && source.next > threshold_; };
  if (rounds_ > 0 && 2 * static_cast<std::uint64_t>(std::ranges::count_if(sources_, refused)) > bounds.open_sources) {
    return Next::shuffle;
  }
  TH_PROBE("top_k.lower_threshold");
  const std::uint64_t leaders =
      std::min(2 * std::uint64_t{known_.header().keep} + 24, allowed_keys_ / bounds.open_sources);
  return start_round(best(bounds.inexact, leaders), std::min(goal, bounds.untold) * 5 / 8 / bounds.open_sources);
}

TopK::Next TopK::start_round(TallyRows named, Int128 threshold) {
  ++rounds_;
  named_ = std::move(named);
  encoded_names_ = known_.keys().subset(named_).encode();
  threshold_ = threshold;
  return Next::round;
}

std::optional<disclosure::Ask> TopK::ask(std::size_t source) const {
  const Source& from = sources_[source];
  if (from.held_keys == 0) return std::nullopt;
  const auto share = static_cast<std::uint64_t>(Int128{allowed_keys_} * from.held_keys / held_keys_);
  return disclosure::Ask{.told_above = abi::Wide::of(from.next),
                         .threshold = abi::Wide::of(std::min(threshold_, from.next)),
                         .most_keys = share + 16,
                         .named = encoded_names_};
}

std::uint64_t TopK::total_keys() const {
  std::uint64_t total = 0;
  for (const Source& source : sources_) total += source.told.size() + source.held_keys;
  return total;
}

TopK::Bounds TopK::bound() {
  const std::uint32_t keys = known_.keys().size();
  Bounds bounds{.upper = std::vector<Int128>(keys)};
  std::vector<std::uint32_t> tellers(keys);  // Among the open sources.
  for (const Source& source : sources_) {
    if (source.held_keys == 0) continue;
    const Int128 ceiling = std::max<Int128>(source.next, 0);
    ++bounds.open_sources;
    bounds.held_keys += source.held_keys;
    bounds.untold += ceiling;
    for (const std::uint32_t row : source.told) {
      bounds.upper[row] -= ceiling;
      ++tellers[row];
    }
  }
  exact_.clear();
  for (std::uint32_t row = 0; row < keys; ++row) {
    bounds.upper[row] += known_.scores()[row] + bounds.untold;
    (looked_up_[row] || tellers[row] >= bounds.open_sources ? exact_ : bounds.inexact).push_back(row);
  }
  return bounds;
}

std::optional<Int128> TopK::kth_score(TallyRows rows) const {
  if (rows.size() < known_.header().keep) return std::nullopt;
  return known_.scores()[best(std::move(rows), known_.header().keep).back()];
}

// The worst of them comes last.
TallyRows TopK::best(TallyRows rows, std::size_t count) const {
  count = std::min(count, rows.size());
  if (count == 0) return {};
  std::ranges::nth_element(rows, rows.begin() + static_cast<std::ptrdiff_t>(count - 1), std::greater(),
                           [scores = known_.scores()](std::uint32_t row) { return scores[row]; });
  rows.resize(count);
  return rows;
}

}  // namespace th
