#pragma once

#include "partial/tallies.h"

namespace th {

// A large ranked tally in little room: the exact sums of some keys that are likely to lead, and for all other keys the
// sums of their positive values by hash bucket, which bound them. The leading keys are chosen once, and a copy takes
// further rows at a small, fixed cost each. A tally given to it suits a Seating, and may repeat keys.
class Leaders {
 public:
  // Chooses about `count` keys of these tallies, which are then to be added, and takes the `known` ones as well. It has
  // `fineness` times the usual number of buckets, a power of two of at most 8.
  Leaders(std::span<const abi::TallyView* const> tallies, std::size_t count, std::span<const std::int64_t> known,
          std::uint32_t fineness);

  // False if a sum might not fit 64 bits, and then this is of no more use.
  bool add(const abi::TallyView& tally);

  // No key that write() leaves out has a higher sum. At least zero.
  std::int64_t ceiling() const { return ceiling_; }
  // Of a local top, it also leaves out keys that enough others beat.
  void write(TallyWriter& out, const abi::TallyHeader& header) const;

  // How many keys have been added, with repeats, and how many the leaders were chosen from.
  std::uint64_t added() const { return added_; }
  std::uint64_t chosen_from() const { return roster_->chosen_from; }
  // Less the list of leading keys, which copies share.
  std::uint64_t size_bytes() const;
  const void* roster() const { return roster_.get(); }
  std::uint64_t roster_bytes() const;

 private:
  // Each key has one of two places. A vacant place holds a key that belongs in neither.
  struct Roster {
    std::vector<std::int64_t> keys;
    std::vector<std::uint32_t> taken;  // The place of each leader.
    std::vector<std::int64_t> leaders;
    abi::Magnitudes magnitudes;  // Of those.
    std::uint64_t chosen_from = 0;
  };

  static std::shared_ptr<Roster> seat(std::span<const std::int64_t> keys);
  bool fold_in(std::span<std::uint64_t> cells);

  std::shared_ptr<const Roster> roster_;
  std::vector<std::int64_t> sums_;  // By leader.
  // In units of 2^unit_bits_, rounded up. Caches hold thousands of these, and a bound need not be exact.
  std::vector<std::int16_t> buckets_;
  int unit_bits_ = 0;
  std::int64_t ceiling_ = 0;
  std::uint64_t added_ = 0;
  Int128 most_total_ = 0;  // Of the magnitudes of all values.
};

}  // namespace th
