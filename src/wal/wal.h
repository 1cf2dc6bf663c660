#pragma once

#include <memory>
#include <vector>

#include "env/env.h"
#include "wal/position.h"
#include "wal/scrubber.h"

namespace th {

namespace wal {
struct Batch;
class SegmentFiles;
}  // namespace wal

// The reason with which Wal::open() fails if the disk refuses to read the log. Nothing has been changed then.
inline constexpr const char* kUnreadableLog = "unreadable_log";

// The one checksummed log of a node, under "log/", holding opaque records. Loop thread only.
//
// The records that one write takes to the disk survive a crash together or not at all, and those appended in one task
// always share a write. Each run of the process starts a new segment.
//
// After `unproven`, the caller's first records must say that it is in doubt. The first sync stores a new proof, so
// those records must be appended before it.
class Wal {
 public:
  // Blocks. Replays the records in order, unless the log is empty or damaged. What it replays is durable.
  static Result<std::unique_ptr<Wal>> open(Env& env, Fn<void(WalPosition, std::string_view record)> replay);
  ~Wal();

  DiskState found() const { return found_; }

  // Buffers a record. It reaches the disk with the next sync.
  WalPosition append(std::string_view record);
  // Calls `done` once everything appended so far is durable and the proof has advanced. Syncs share one write, and
  // finish in order. A full disk delays them until there is room; any other failure halts the node.
  void sync(Task done);
  // Whether a full disk is delaying a sync. The caller should then stop appending what it can refuse.
  bool waiting_for_room() const { return waiting_for_room_; }

  // Reads a synced record. Blocks; safe from any thread. Code::not_found if its segment was dropped.
  Result<Bytes> read(WalPosition position) const;

  std::uint64_t oldest_segment() const { return oldest_segment_; }
  std::uint64_t current_segment() const { return end_.segment; }
  // The newest segment in which the scrub found damage, or zero. It gets no more batches after the next, and the caller
  // should drop it soon.
  std::uint64_t damaged_segment() const { return damaged_segment_; }
  // Ends the current segment with the next batch, and returns its number. Once it is dropped, no file holds a byte of
  // it or of an earlier one, since their files are not used again.
  std::uint64_t close_segment();
  // Frees the segments before this one. The caller has synced whatever replaces their records.
  void drop_before(std::uint64_t segment);
  // Deletes the dropped segments now, which otherwise wait a while to be used again.
  void free_spares();

 private:
  Wal(Env& env, DiskState found, std::unique_ptr<wal::SegmentFiles> files);

  void leave_behind(std::uint64_t segment);
  void remove_spares();
  void begin_batch();
  void flush_soon();
  void flush();
  void write(wal::Batch batch);
  void finish_write();

  Env& env_;
  DiskState found_;
  std::unique_ptr<wal::SegmentFiles> files_;
  std::uint64_t oldest_segment_;
  WalPosition end_;  // Where the next byte goes.
  Bytes buffer_;     // The next batch, which ends at end_.
  std::vector<Task> waiting_;
  std::vector<Task> waiting_for_write_;
  bool busy_ = false;  // A flush is due or running.
  bool waiting_for_room_ = false;
  std::uint64_t damaged_segment_ = 0;
  std::uint64_t closed_segment_ = 0;
  wal::Scrubber scrubber_;
  Timer retry_;
  Timer spare_expiry_;
  struct Series;
  std::unique_ptr<Series> series_;
};

}  // namespace th
