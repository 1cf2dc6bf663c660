#include "shard/tree/roster.h"

#include <cmath>

#include "base/hash.h"
#include "rows/column/shape.h"

namespace th::slices {
namespace {

// A whole tally with more keys seldom keeps to them, and a longer top takes as long to add as its rows do.
constexpr std::uint32_t kMostWholeKeys = 128;
constexpr std::uint32_t kMostLeaders = 2048;
// Under Zipf's law the fullest bucket then has a quarter of the last winner's total.
constexpr std::uint32_t kBucketsForALeader = 4;
// The best of these leaves none of the first third of 256 leaders out.
constexpr std::uint64_t kMultipliersTried = 128;
// A new roster ends all the family's step sums, which costs as much as some tens of windows without it.
constexpr std::uint64_t kLeastPatience = 4;
constexpr std::uint64_t kTriesThatRepay = 64;
// Ranking a top's sum takes a tenth of the time of its order.
constexpr std::uint64_t kLookAtOneIn = 4;
constexpr std::uint32_t kRememberedTries = 1024;
constexpr std::uint32_t kProbeOneIn = 64;

// A miss may cost a whole tally later. Of many rows that takes as long as thirty hits save, and of few as one does.
std::uint32_t tries_for_a_miss(double rows) { return rows > 16384 ? 16 : 4; }

std::int64_t word_of(std::string_view text) { return static_cast<std::int64_t>(checksum(text)); }

// A whole tally's rows, or the best of a top's from the first on.
TallyRows leading_rows(const abi::TallyView& tally, std::uint32_t listed) {
  if (listed == 0) return first_rows(std::min<std::size_t>(tally.size(), kMostWholeKeys + 1));
  TallyRows rows = best_rows(tally, listed);
  const Listing listing(tally, 0);
  std::ranges::stable_sort(rows, std::greater(), [&](std::uint32_t row) { return listing.score(row); });
  return rows;
}

// The most important first.
KeySet candidates_of(const abi::TallyView& tally, std::uint32_t listed, const KeySet* last) {
  KeySet keys(tally.header.key_kind);
  const bool are_integers = keys.kind() == abi::KeyKind::integer;
  const TallyRows rows = leading_rows(tally, listed);
  const std::vector<std::int64_t> earlier = last != nullptr ? last->integers() : std::vector<std::int64_t>();
  const std::uint32_t earlier_count = last != nullptr ? last->size() : 0;
  for (std::uint32_t at = 0; at < std::max<std::size_t>(rows.size(), earlier_count); ++at) {
    if (listed != 0 && keys.size() + 1 >= listed && at > 0) break;
    if (at < rows.size())
      are_integers ? keys.insert(tally.keys.narrow(rows[at])) : keys.insert(tally.bytes_key(rows[at]));
    if (at < earlier_count) are_integers ? keys.insert(earlier[at]) : keys.insert(last->text(at));
  }
  return keys;
}

// Chooses the hash under which the first key that shares a bucket comes latest. Returns whether all have one.
bool place_keys(Roster::Tally& tally, const KeySet& candidates, std::uint32_t buckets) {
  std::vector<std::int64_t> words = candidates.integers();
  for (auto at = static_cast<std::uint32_t>(words.size()); at < candidates.size(); ++at)
    words.push_back(word_of(candidates.text(at)));
  tally.shift = 64 - std::countr_zero(buckets);
  std::vector<std::uint64_t> taken_in(buckets);
  const auto is_free = [&](std::int64_t word, std::uint64_t multiplier, std::uint64_t round) {
    return std::exchange(taken_in[static_cast<std::uint64_t>(word) * multiplier >> tally.shift], round) != round;
  };
  std::ptrdiff_t most_placed = -1;
  for (std::uint64_t round = 1; round <= kMultipliersTried && most_placed < std::ssize(words); ++round) {
    const std::uint64_t multiplier = rows::mix_key(round, buckets) | 1;
    const auto clash = std::ranges::find_if_not(words, [&](auto word) { return is_free(word, multiplier, round); });
    if (clash - words.begin() <= most_placed) continue;
    most_placed = clash - words.begin();
    tally.multiplier = multiplier;
  }

  TallyRows placed;
  for (std::uint32_t at = 0; at < words.size(); ++at) {
    if (is_free(words[at], tally.multiplier, kMultipliersTried + 1)) placed.push_back(at);
  }
  tally.keys = candidates.subset(placed);
  tally.others = tally.keys.size();
  tally.numbers.assign(buckets, static_cast<std::uint16_t>(tally.others));
  for (const std::uint32_t at : placed) {
    tally.numbers[static_cast<std::uint64_t>(words[at]) * tally.multiplier >> tally.shift] =
        static_cast<std::uint16_t>(tally.words.size());
    tally.words.push_back(words[at]);
  }
  // Empty buckets lead here. This word has bucket 0, so it matches only where its slot is right all the same.
  tally.words.push_back(0);
  return placed.size() == words.size();
}

}  // namespace

// Without a branch, since whether a key is here is a coin toss.
void Roster::Tally::find_slots(std::span<const std::int64_t> integers, std::uint32_t* __restrict slots) const {
  const std::uint16_t* const by_bucket = numbers.data();
  const std::int64_t* const by_number = words.data();
  for (const std::int64_t word : integers) {
    const auto bucket = static_cast<std::uint32_t>(static_cast<std::uint64_t>(word) * multiplier >> shift);
    const std::uint32_t number = by_bucket[bucket];
    *slots++ = number + ((others + bucket - number) & -std::uint32_t{by_number[number] != word});
  }
}

std::uint32_t Roster::Tally::slot_of(std::int64_t integer) const {
  std::uint32_t slot = 0;
  find_slots({&integer, 1}, &slot);
  return slot;
}

std::uint32_t Roster::Tally::slot_of(std::string_view text) const {
  const std::int64_t word = word_of(text);
  const std::uint32_t slot = slot_of(word);
  if (slot >= others || keys.text(slot) == text) return slot;
  return others + static_cast<std::uint32_t>(static_cast<std::uint64_t>(word) * multiplier >> shift);
}

Roster::Roster(const Form& form, const Slice& sum, const Roster* last, std::uint64_t serial)
    : form_(form),
      serial_(serial),
      source_rows_(sum.rows),
      patience_(last == nullptr || last->tries_ >= kTriesThatRepay * last->patience_ ? kLeastPatience
                                                                                     : 2 * last->patience_) {
  std::vector<abi::TallyView> views;
  if (!read_slice(sum, form_, views)) return;
  std::vector<Tally> tallies;
  for (std::size_t at = 0; at < views.size(); ++at) {
    const abi::TallyLayout& layout = form_.tallies[at];
    const std::uint32_t listed = form_.listed[at];
    Tally& tally = tallies.emplace_back(KeySet(layout.key_kind), 1, listed != 0);
    if (listed > kMostLeaders || std::ranges::any_of(layout.columns, &abi::ColumnHeader::sparse)) return;
    if (!layout.scalar) {
      const KeySet keys = candidates_of(views[at], listed, last != nullptr ? &last->tallies_[at].keys : nullptr);
      if (!tally.is_top && keys.size() > kMostWholeKeys) return;
      const std::uint32_t buckets = tally.is_top ? kBucketsForALeader * listed : keys.size() * keys.size() / 4 + 16;
      if (!place_keys(tally, keys, std::bit_ceil(buckets)) && !tally.is_top) return;
    }
    for (const abi::ColumnHeader& column : layout.columns) {
      std::uint32_t& cells = column.merge == abi::Merge::sum ? sums_ : extremes_;
      const auto spare = static_cast<std::uint32_t>(tally.is_top && tally.columns.empty() ? tally.numbers.size() : 1);
      tally.columns.push_back({column.merge, cells});
      cells += layout.scalar ? 1 : tally.others + spare;
    }
  }
  tallies_ = std::move(tallies);
}

std::uint64_t Roster::size_bytes() const {
  constexpr std::uint64_t kKeyBytes = 56;
  std::uint64_t total = sizeof *this;
  for (const Tally& tally : tallies_)
    total += sizeof tally + std::span(tally.numbers).size_bytes() + tally.others * kKeyBytes + tally.keys.key_bytes();
  return total;
}

Roster::Record& Roster::record_of(double rows) const {
  return records_[std::min<std::size_t>(std::ilogb(rows + 1), records_.size() - 1)];
}

bool Roster::is_worth_trying(double rows) const {
  Record& record = record_of(rows);
  return record.misses <= record.tries / tries_for_a_miss(rows) + 1 || ++record.passed_over % kProbeOneIn == 0;
}

void Roster::note_try(double rows) const {
  ++tries_;
  Record& record = record_of(rows);
  if (++record.tries < kRememberedTries) return;
  record.tries = kRememberedTries / 2;
  record.misses = record.misses / 2;
}

void Roster::note_miss(double rows) const {
  // So that a spell of misses is outweighed by about as many probes that hit.
  Record& record = record_of(rows);
  if (record.misses <= record.tries / tries_for_a_miss(rows) + 2) ++record.misses;
}

bool Roster::is_outdated_by(const Slice& sum) const {
  thread_local std::vector<abi::TallyView> views;
  if (!is_usable() || (form_.abridges_any && looks_++ % kLookAtOneIn != 0) || !read_slice(sum, form_, views))
    return false;
  for (std::size_t at = 0; at < views.size(); ++at) {
    const Tally& tally = tallies_[at];
    if (form_.tallies[at].scalar || (tally.is_top && sum.rows < source_rows_ / 2)) continue;
    // About as many as a window's winners.
    const TallyRows rows = leading_rows(views[at], (form_.listed[at] + 15) / 16);
    if (tally.keys.find_among(views[at], rows).rows.size() < rows.size()) return ++lacks_ == patience_;
  }
  return false;
}

}  // namespace th::slices
