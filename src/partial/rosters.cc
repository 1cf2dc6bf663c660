#include "partial/rosters.h"

#include <algorithm>
#include <bit>

namespace th {
namespace {

// Under Zipf's law the first key left out then has an eighth of the last winner's total.
constexpr std::size_t kKeysForAWinner = 8;
// Keys beyond the roster hold about half of a Zipf total, and this many buckets a winner share it out thinly enough.
constexpr std::size_t kBucketsForAWinner = 64;
constexpr std::size_t kBucketsForAKey = kBucketsForAWinner / kKeysForAWinner;
// Under a rare filter, the winners of some weeks are single large values, which no roster foresees. Slices that stay
// whole up to this many times the roster's keys spare such windows a scan of all the rows that the filter turns down.
constexpr std::size_t kWholeUpToRosters = 16;
// Bounds take two bytes a bucket in every slice.
constexpr std::size_t kMostBuckets = 1 << 16;

bool is_ranked(const abi::TallyView& tally) { return tally.header.ranking != abi::Ranking::none; }

Seating seating_of(const KeySet& keys) {
  if (keys.kind() == abi::KeyKind::integer) return Seating(keys.integers());
  std::vector<std::int64_t> tokens(keys.size());
  for (std::uint32_t number = 0; number < keys.size(); ++number)
    tokens[number] = BucketBounds::token_of(keys.text(number));
  return Seating(tokens);
}

}  // namespace

std::uint32_t Rosters::largest_like(std::uint32_t keep, std::uint32_t buckets) {
  const std::uint64_t largest = std::bit_ceil(std::max<std::uint64_t>(keep, buckets / kBucketsForAWinner));
  return largest < abi::kKeepAll ? static_cast<std::uint32_t>(largest) : keep;
}

bool Rosters::empty() const { return std::ranges::none_of(rosters_, &std::optional<Roster>::has_value); }

std::uint64_t Rosters::size_bytes() const {
  constexpr std::uint64_t kKeyBytes = 64;  // With its edition, and its places in two tables.
  std::uint64_t total = 0;
  for (const std::optional<Roster>& roster : rosters_) {
    if (roster) total += roster->keys.size() * kKeyBytes + roster->keys.key_bytes();
  }
  return total;
}

std::size_t Rosters::wanted_keys(const abi::TallyHeader& header) const {
  return std::max(kKeysForAWinner * header.keep, buckets_ / kBucketsForAKey);
}

std::size_t Rosters::enrol(std::size_t position, const abi::TallyView& tally, std::size_t count,
                           std::uint32_t edition) {
  if (rosters_.size() <= position) rosters_.resize(position + 1);
  std::optional<Roster>& slot = rosters_[position];
  const std::size_t buckets = std::min(kBucketsForAKey * wanted_keys(tally.header), kMostBuckets);
  Roster& roster = slot ? *slot
                        : slot.emplace(KeySet(tally.header.key_kind), std::vector<std::uint32_t>(),
                                       static_cast<std::uint32_t>(std::bit_ceil(buckets)),
                                       kWholeUpToRosters * wanted_keys(tally.header));
  if (roster.keys.kind() != tally.header.key_kind) return 0;
  has_local_top_ = has_local_top_ || tally.header.ranking == abi::Ranking::local;

  const std::size_t before = roster.keys.size();
  const Bytes best = rewrite({&tally, 1}, [count](const abi::TallyView& all) { return best_rows(all, count); });
  if (const auto views = read_tallies(best)) roster.keys.insert(views->front());
  roster.editions.resize(roster.keys.size(), edition);
  roster.seating = seating_of(roster.keys);
  return roster.keys.size() - before;
}

Rosters Rosters::seeded(std::span<const abi::TallyView> sample) const {
  Rosters next = *this;
  for (std::size_t position = 0; position < sample.size(); ++position) {
    const abi::TallyView& tally = sample[position];
    if (tally.header.ranking == abi::Ranking::local || (is_ranked(tally) && of(position) == nullptr)) {
      next.enrol(position, tally, wanted_keys(tally.header), 0);
    }
  }
  return next;
}

std::optional<Rosters> Rosters::taught(std::span<const abi::TallyView> whole, Lesson lesson) const {
  Rosters next = *this;
  ++next.edition_;
  for (std::size_t position = 0; position < whole.size(); ++position) {
    const abi::TallyView& tally = whole[position];
    if (!is_ranked(tally)) continue;
    const std::size_t count = lesson == Lesson::winners ? tally.header.keep : wanted_keys(tally.header);
    next.learnt_keys_ += next.enrol(position, tally, count, next.edition_);
  }
  return next.learnt_keys_ > learnt_keys_ ? std::optional(std::move(next)) : std::nullopt;
}

}  // namespace th
