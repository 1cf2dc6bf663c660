#include "partial/top_k.h"

#include <algorithm>

#include "base/check.h"
#include "base/ensure.h"

namespace th {
namespace {

constexpr std::uint32_t kMostRounds = 4;

}  // namespace

TopK::Next TopK::plan(std::uint64_t allowance_bytes, std::uint64_t room_keys) {
  const MergedTally& known = evidence_.known();
  if (const auto names = read_key_list(named_, known.keys().kind())) evidence_.note_looked_up(*names);
  bounds_ = evidence_.bound();
  if (bounds_.open_hosts == 0) return Next::proved;
  allowed_keys_ = allowance_bytes / evidence_.bytes_per_key();
  const std::uint64_t beyond_shares = Evidence::kKeysBeyondAShare * kMostRounds * evidence_.sources().size();
  allowed_new_keys_ = std::min(allowed_keys_, room_keys - std::min(room_keys, beyond_shares));

  // The bar is a total that K keys are known to reach.
  const std::optional<Int128> bar = kth_guess(bounds_.exact);
  TallyRows rivals = bounds_.inexact;
  std::erase_if(rivals, [&](std::uint32_t row) { return bar && bounds_.upper[row] < *bar; });
  if (bar && bounds_.untold < *bar && rivals.empty()) return Next::proved;
  if (rounds_ == kMostRounds) return Next::shuffle;

  // Before any look-up the bar may be missing or low, and what has been told of the leaders is a better guess.
  const Int128 guess = kth_guess(known.all_rows()).value_or(0);
  const Int128 goal = bar && rounds_ > 0 ? *bar : std::max(bar.value_or(0), guess - guess / 8);
  std::erase_if(rivals, [&](std::uint32_t row) { return bounds_.upper[row] < goal; });
  const bool few_rivals = rounds_ > 0 || rivals.size() <= 4 * std::uint64_t{known.header().keep} + 64;
  if (bounds_.untold < goal && few_rivals && rivals.size() * bounds_.open_hosts <= allowed_keys_) {
    TH_PROBE("top_k.look_up");
    return start_round(rivals, kAboveAll);
  }
  if (bounds_.held_keys <= allowed_new_keys_ && (goal <= 0 || bounds_.held_keys <= allowed_keys_ / 16)) {
    TH_PROBE("top_k.ask_for_all");
    return start_round({}, kBelowAll);
  }
  return goal > 0 ? lower_threshold(goal) : Next::shuffle;
}

// Brings the bound of untold keys well below the goal, which leaves few rivals, and looks up the likely ones
// meanwhile.
TopK::Next TopK::lower_threshold(Int128 goal) {
  std::uint64_t refused = 0;
  for (const Evidence::Source& source : evidence_.sources()) {
    if (source.held_keys != 0 && source.next / source.hosts > threshold_) refused += source.hosts;
  }
  if (rounds_ > 0 && 2 * refused > bounds_.open_hosts) return Next::shuffle;
  TH_PROBE("top_k.lower_threshold");
  const std::uint64_t leaders =
      std::min(2 * std::uint64_t{evidence_.known().header().keep} + 24, allowed_keys_ / bounds_.open_hosts);
  return start_round(highest(bounds_.inexact, bounds_.guess, leaders),
                     std::min(goal, bounds_.untold) * 5 / 8 / bounds_.open_hosts);
}

TopK::Next TopK::start_round(const TallyRows& named, Int128 threshold) {
  ++rounds_;
  named_ = evidence_.known().keys().encode(named);
  threshold_ = threshold;
  return Next::round;
}

std::optional<disclosure::Ask> TopK::ask(std::size_t source) const {
  return evidence_.ask(source, bounds_, threshold_, allowed_new_keys_, named_);
}

bool TopK::can_spare(std::size_t source) const {
  const Evidence::Source& spared = evidence_.sources()[source];
  const KeySet& keys = evidence_.known().keys();
  std::vector<bool> told(keys.size());
  for (const std::uint32_t row : spared.told) told[row] = true;
  const auto names = read_key_list(named_, keys.kind());
  return bounds_.open_hosts > spared.hosts && names &&
         std::ranges::all_of(keys.find(*names).numbers, [&](std::uint32_t row) { return told[row]; });
}

Result<> TopK::check_winners(const TallyRows& winners) const {
  const MergedTally& known = evidence_.known();
  const bool all_told = bounds_.open_hosts == 0;
  const std::size_t keep = known.header().keep;
  TH_ENSURE(winners.size() == (all_told ? std::min<std::size_t>(keep, known.keys().size()) : keep),
            "a top has as many keys as were asked for, or all that there are");
  Int128 last = kAboveAll;
  for (const std::uint32_t row : winners) {
    TH_ENSURE(std::ranges::binary_search(bounds_.exact, row), "the total of each winner is exact");
    last = std::min(last, known.scores()[row]);
  }
  const auto beats_last = [&](std::uint32_t row) { return known.scores()[row] > last; };
  TH_ENSURE(std::ranges::count_if(bounds_.exact, beats_last) == std::ranges::count_if(winners, beats_last),
            "no loser has a higher total than a winner");
  TH_ENSURE(std::ranges::all_of(bounds_.inexact, [&](std::uint32_t row) { return bounds_.upper[row] < last; }),
            "no key whose total is open can reach a winner");
  TH_ENSURE(all_told || bounds_.untold < last, "no key that nobody has told can reach a winner");
  return {};
}

std::optional<Int128> TopK::kth_guess(TallyRows rows) const {
  const std::uint32_t keep = evidence_.known().header().keep;
  if (rows.size() < keep) return std::nullopt;
  return bounds_.guess[highest(std::move(rows), bounds_.guess, keep).back()];
}

}  // namespace th
