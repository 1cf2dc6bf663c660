#pragma once

#include <optional>

#include "partial/key_set.h"
#include "partial/seating.h"

namespace th {

// For each ranked tally of a stage, the keys that its abridged slices keep exact: those that are likely to lead.
// Nothing in it need be true of the rows, since a poor roster only makes bounds too loose to prove a top. Immutable,
// and safe from any thread.
//
// Keys are only ever added. A slice holds the keys of its edition and earlier ones, so it outlives later additions.
class Rosters {
 public:
  struct Roster {
    KeySet keys;
    std::vector<std::uint32_t> editions;  // By key: the first that has it.
    std::uint32_t buckets = 0;            // A power of two. They bound all other keys.
    std::size_t most_whole_keys = 0;      // A tally of up to this many is not abridged.
    Seating seating;
  };

  // A top of 20 gets about `buckets` buckets, and an eighth as many keys. Slices of different eras do not add up.
  Rosters(std::uint32_t era, std::uint32_t buckets) : era_(era), buckets_(buckets) {}

  // The largest `keep` whose roster has as many buckets as this one's. It is abi::kKeepAll only if this one is.
  static std::uint32_t largest_like(std::uint32_t keep, std::uint32_t buckets);

  std::uint32_t era() const { return era_; }
  std::uint32_t edition() const { return edition_; }
  std::uint32_t buckets() const { return buckets_; }
  // Null if the tally at this position is to stay whole.
  const Roster* of(std::size_t position) const {
    return position < rosters_.size() && rosters_[position] ? &*rosters_[position] : nullptr;
  }
  bool empty() const;
  bool has_local_top() const { return has_local_top_; }
  // How many keys of this ranked tally are worth keeping exact.
  std::size_t wanted_keys(const abi::TallyHeader& header) const;

  // With the leaders of a sample from partitions that are in no slice of this era yet. No slice can have their keys of
  // a local top, so those count for every edition. A spanning top keeps the keys of its first sample.
  Rosters seeded(std::span<const abi::TallyView> sample) const;

  enum class Lesson : std::uint8_t { winners, leaders };
  // The next edition, with the winners or all the leaders of these whole tallies. Nothing if it has them all.
  std::optional<Rosters> taught(std::span<const abi::TallyView> whole, Lesson lesson) const;
  std::uint64_t size_bytes() const;
  std::uint64_t learnt_keys() const { return learnt_keys_; }

 private:
  std::size_t enrol(std::size_t position, const abi::TallyView& tally, std::size_t count, std::uint32_t edition);

  std::uint32_t era_;
  std::uint32_t buckets_;
  std::uint32_t edition_ = 0;
  std::uint64_t learnt_keys_ = 0;
  bool has_local_top_ = false;
  std::vector<std::optional<Roster>> rosters_;
};

}  // namespace th
