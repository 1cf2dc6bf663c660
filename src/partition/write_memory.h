#pragma once

#include "partition/commands.h"
#include "rows/table/table.h"

namespace th {

// Under which a partition keeps a note on one source of a table. Replicas rest on it, so it is fixed for ever.
WriteId id_of_note(std::string_view kind, TableId table, std::uint64_t source);

// The outcomes of a partition's recent writes, by WriteId. They are rows of two tables of its own, one for each
// retention, so a day of keyed writes lies in blocks like any other rows and takes no memory. They age by a clock that
// only AgeWrites moves, so replicas forget at the same entry and no wall clock can cut the retention short.
//
// An id is dated ahead by the time that its node may still send it, so its retention starts after the last resend.
class WriteMemory {
 public:
  // The longest step of the clock. An id that was stored just before a step is credited with all of it.
  static constexpr Duration kLongestStep = 60s;

  enum Position : std::uint8_t { kIdHigh, kIdLow, kClock, kFingerprint, kOutcome, kPlace, kPositions };
  static std::shared_ptr<const rows::Shape> shape(rows::Shapes& shapes);
  // Adds to `dead` the rows of a block of ids whose writes were made after this place.
  static Result<> mark_later(const rows::Block& block, std::int64_t place, rows::RowSet& dead);
  struct Saved {
    WriteId write;
    Bytes outcome;
  };
  // The live rows of a block of keyed ids, which has passed its checksum. It needs no node.
  static Result<std::vector<Saved>> read_block(const rows::BlockImage& image, const rows::DeadRows& dead);

  WriteMemory(rows::Table keyed, rows::Table unkeyed, std::int64_t clock_us)
      : keyed_(std::move(keyed)), unkeyed_(std::move(unkeyed)), clock_us_(clock_us) {}

  // The encoded outcome for a repeat of this write; nothing for a new one. A repeat that may be resent for longer than
  // its id was to be kept puts that off.
  Result<std::optional<Bytes>> recall(const WriteId& write);
  // recall() has just found nothing. `place` rises with the log, also across a restore. The outcome takes at
  // most kMaxCellBytes, as does a note.
  void remember(const WriteId& write, std::string_view outcome, std::int64_t place);
  // Binds an id to its fingerprint and leaves its write to come. recall() gives an empty outcome for it until put().
  void reserve(const WriteId& write) { remember(write, {}, 0); }
  // Stores a note in the place of an outcome, or replaces it. Its retention starts at `date_us`.
  Result<> put(const WriteId& id, std::string_view note, std::int64_t date_us, std::int64_t place);
  // By then the node of a write that arrives now has stopped sending it.
  std::int64_t end_of_resends(const WriteId& write) const;
  // The clock passes this no sooner than that long from now.
  std::int64_t surely_after(std::int64_t span_us) const;
  Result<> age(const AgeWrites& step);

  bool empty() const { return keyed_.version().live_rows() + unkeyed_.version().live_rows() == 0; }
  std::uint64_t size_bytes() const {
    return keyed_.version().layout->size_bytes + unkeyed_.version().layout->size_bytes;
  }
  std::int64_t clock_us() const { return clock_us_; }
  // For a restore, while it is empty.
  void set_clock(std::int64_t clock_us) { clock_us_ = clock_us; }
  auto& keyed(this auto& self) { return self.keyed_; }
  auto& unkeyed(this auto& self) { return self.unkeyed_; }

 private:
  rows::Table keyed_;
  rows::Table unkeyed_;
  std::int64_t clock_us_;
};

}  // namespace th
