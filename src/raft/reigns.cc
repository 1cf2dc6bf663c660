#include "raft/reigns.h"

namespace th::raft {
namespace {

// Each answer to a question and each checkpoint's record holds them.
constexpr std::size_t kMostReigns = 256;
// Release 0.4.0 kept no more, so a list of this length may have lost its start.
constexpr std::size_t kFewestOfACutList = 16;

// Nothing if it may have been dropped. Before the first of all comes the empty reign.
std::optional<Reign> reign_at(const Reigns& reigns, LogIndex index) {
  const auto later = std::ranges::upper_bound(reigns, index, {}, &Reign::index);
  if (later != reigns.begin()) return *std::prev(later);
  return reigns.size() < kFewestOfACutList ? std::optional(Reign()) : std::nullopt;
}

}  // namespace

void add_reign(Reigns& reigns, Reign reign) {
  if (reigns.size() >= kMostReigns) reigns.erase(reigns.begin());
  reigns.push_back(reign);
}

Kinship compare_reigns(const Reigns& one, const Reigns& other, LogIndex through) {
  const std::optional<Reign> first = reign_at(one, through);
  const std::optional<Reign> second = reign_at(other, through);
  if (!first || !second) return Kinship::unknown;
  return first == second ? Kinship::same : Kinship::forked;
}

}  // namespace th::raft
