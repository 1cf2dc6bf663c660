#include "partial/gaps.h"

#include <algorithm>

namespace th {

Result<> check_keys_are_new(MergedTally& known, const abi::TallyView& told) {
  TH_TRY(known.expect(told));
  if (known.keys().find(told).rows.empty()) return {};
  return fail(Code::failed, "function_trapped",
              "a LocalTop met one key in two partitions: use Top unless the key is the partition column");
}

Result<> Gaps::learn(std::size_t source, const disclosure::Ask& asked, const abi::TallyView& told,
                     const disclosure::Rest& rest) {
  if (rest.keys != 0 && !(rest.next < asked.threshold)) return disclosure::bad_answer();
  std::optional<Int128>& ceiling = ceilings_[source];
  ceiling = ceiling && rest.keys != 0 ? std::optional(std::min(*ceiling, rest.next.value())) : std::nullopt;
  if (!has_told_[source]) TH_TRY(check_keys_are_new(known_, told));
  has_told_[source] = true;
  // No other source has these keys, so one that is here already was told before.
  const std::uint32_t before = known_.keys().size();
  TallyRows rows = TH_TRY(known_.locate(told));
  std::ranges::replace_if(rows, [before](std::uint32_t row) { return row < before; }, MergedTally::kSkip);
  TH_TRY(known_.absorb(told, rows));
  known_.keep_leaders();
  return {};
}

Int128 bar_of(const MergedTally& known) {
  if (known.keys().size() < known.header().keep) return kBelowAll;
  Int128 least = kAboveAll;
  for (const std::uint32_t row : known.leaders()) least = std::min(least, known.rank(row));
  return least;
}

disclosure::Rest Gaps::rest() const {
  disclosure::Rest rest;
  const Int128 least = bar();
  for (const std::optional<Int128>& ceiling : ceilings_) {
    if (ceiling && *ceiling >= least) rest.add(1, *ceiling);
  }
  return rest;
}

void Gaps::ask(std::uint32_t position, Int128 threshold, std::span<std::vector<disclosure::Ask>> by_source) const {
  for (std::size_t source = 0; source < ceilings_.size(); ++source) {
    const std::optional<Int128>& ceiling = ceilings_[source];
    if (!ceiling || *ceiling < threshold) continue;
    by_source[source].push_back({.tally = position, .threshold = abi::Wide::of(threshold)});
  }
}

}  // namespace th
