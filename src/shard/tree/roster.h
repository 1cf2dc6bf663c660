#pragma once

#include <atomic>

#include "sandbox/columns.h"
#include "shard/tree/keepable.h"
#include "shard/tree/slice.h"

namespace th::slices {

// Gives the keys that a family's sums usually list fixed places in an array, so that such sums add and subtract as
// plain vectors (journal/rosters.md). A whole tally has all its keys here. A top has its leaders, and the gains of
// all other keys add up in buckets by hash, of which the fullest is the floor.
//
// Each key has a bucket to itself, so a look-up is one comparison. Of two leaders with one bucket, the lesser is left
// out. Which keys are here has no effect on an answer, only on whether it can be had this way. Safe from any thread.
class Roster final : public Keepable {
 public:
  struct Column {
    abi::Merge merge;
    std::uint32_t first;  // Its cell for key 0, among the sums or the extremes.
  };

  // A key's *slot* is its number, or else `others` plus its bucket.
  struct Tally {
    void find_slots(std::span<const std::int64_t> integers, std::uint32_t* slots) const;
    std::uint32_t slot_of(std::int64_t integer) const;
    std::uint32_t slot_of(std::string_view text) const;

    KeySet keys;
    std::uint32_t others = 0;  // The number of keys. Every column has a cell there too.
    bool is_top = false;       // Then its first column has a cell for each slot.
    std::vector<Column> columns;
    std::uint64_t multiplier = 1;
    int shift = 63;
    std::vector<std::uint16_t> numbers;  // By bucket.
    std::vector<std::int64_t> words;     // By number: the integer, or the hash of the text.
  };

  // With the keys of a window's sum, and with those of the roster that it replaces, if there is one.
  Roster(const Form& form, const Slice& sum, const Roster* last, std::uint64_t serial);

  // False if the family has a sparse measure, or a whole tally of many keys. Then it has no tallies.
  bool is_usable() const { return !tallies_.empty(); }
  std::uint64_t serial() const { return serial_; }
  const Form& form() const { return form_; }
  std::span<const Tally> tallies() const { return tallies_; }
  // The first sum counts the rows.
  std::uint32_t sums() const { return sums_; }
  std::uint32_t extremes() const { return extremes_; }
  std::uint64_t size_bytes() const override;

  // Among few rows a top's winners are single large values, which no roster has. So it keeps a record for each power of
  // two, and where that is poor only a few windows try it.
  bool is_worth_trying(double rows) const;
  void note_try(double rows) const;
  void note_miss(double rows) const;
  // Takes a sum that was made without it. True once enough of those had leaders that it lacks.
  bool is_outdated_by(const Slice& sum) const;

 private:
  struct Record {
    std::atomic<std::uint32_t> tries = 0;
    std::atomic<std::uint32_t> misses = 0;
    std::atomic<std::uint32_t> passed_over = 0;
  };

  Record& record_of(double rows) const;

  const Form form_;
  const std::uint64_t serial_;
  const std::uint64_t source_rows_;
  std::uint64_t patience_;
  std::vector<Tally> tallies_;
  std::uint32_t sums_ = 1;
  std::uint32_t extremes_ = 0;

  mutable std::array<Record, 24> records_;
  mutable std::atomic<std::uint64_t> tries_ = 0;
  mutable std::atomic<std::uint64_t> looks_ = 0;
  mutable std::atomic<std::uint64_t> lacks_ = 0;
};

}  // namespace th::slices
