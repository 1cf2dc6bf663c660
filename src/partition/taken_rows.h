#pragma once

#include "partition/write_memory.h"

namespace th {

// The positions of one source whose rows a partition has taken. It takes none of them again.
//
// The source's record cannot ensure that alone, as it lies in another partition and moves only after the rows. Say that
// a loader dies when rows 1 to 900 are stored and the position is 0, and that row 7 is then deleted. The next load
// sends rows 1 to 950, of which the partitions take 901 to 950. A copy that lay on a paused node fares the same.
//
// They stay until the partition hears that the record's position has reached them, however long that takes. From then
// on they age like the outcome of a keyed write. Errors are local faults.
class TakenRows {
 public:
  static Result<TakenRows> recall(WriteMemory& writes, TableId table, const SourceSpan& span);

  // Lets those age that no longer reach beyond their record's position.
  static Result<> settle(WriteMemory& writes, const SettleSources& settled, std::int64_t place);

  // Whether the partition has taken rows beyond the record's position.
  static Result<bool> is_ahead_of(WriteMemory& writes, TableId table, const SourceRecord& record);

  // Zero if the partition remembers none of this source.
  static Result<std::uint64_t> latest_generation(WriteMemory& writes, TableId table, std::uint64_t id);

  // Refuses the span if a later generation has been here, or if too many before it are missing.
  Result<> admit() const;
  // The rows of the span that are new, by their places in it. Nothing stands for all.
  std::optional<std::vector<std::uint32_t>> new_rows() const;
  // Notes that the span has been taken. `resend_us` is its write's, and `place` as in WriteMemory::remember().
  Result<> remember(WriteMemory& writes, std::int64_t resend_us, std::int64_t place) const;

 private:
  struct Stretch {
    std::uint64_t after = 0;
    std::uint64_t through = 0;
  };
  struct Note {
    std::uint64_t generation = 0;
    std::vector<Stretch> stretches;  // Ascending, with gaps between them.

    void add(Stretch more);
  };

  TakenRows(const SourceSpan& span, WriteId id) : span_(&span), id_(id) {}
  bool is_ahead() const { return !after_.stretches.empty() && after_.stretches.back().through > span_->position; }

  const SourceSpan* span_;
  WriteId id_;
  Note before_;
  Note after_;
};

}  // namespace th
