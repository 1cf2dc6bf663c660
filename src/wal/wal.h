#pragma once

#include <memory>

#include "env/env.h"

namespace th {

struct WalPosition {
  std::uint64_t segment = 0;
  std::uint64_t offset = 0;
  auto operator<=>(const WalPosition&) const = default;
};

// What opening a log found out about the disk.
enum class DiskState : std::uint8_t {
  empty,     // There was no log.
  whole,     // The proof in boot memory shows that everything ever acknowledged is here.
  unproven,  // It reads well, but may be an old copy or have lost its tail.
  damaged,   // Damage before the tail. The old files were set aside, and the log is now empty.
};

// The one checksummed log of a node, under "log/", holding opaque records. Loop thread only.
//
// After `unproven`, the caller's first records must say that it is in doubt. The first sync stores a new proof, so
// those records must be appended before it.
class Wal {
 public:
  // Blocks. Replays the records in order, unless the log is empty or damaged.
  static Result<std::unique_ptr<Wal>> open(Env& env, Fn<void(WalPosition, std::string_view record)> replay);

  DiskState found() const;

  // Buffers a record. It reaches the disk with the next sync.
  WalPosition append(std::string_view record);
  // Calls `done` once everything appended so far is durable and the proof has advanced. Syncs share one write, and
  // finish in order. A full disk delays them until there is room; any other failure halts the node.
  void sync(Task done);

  // Reads a synced record. Blocks; safe from any thread.
  Result<Bytes> read(WalPosition position) const;

  std::uint64_t oldest_segment() const;
  std::uint64_t current_segment() const;
  // Frees the segments before this one. The caller has synced whatever replaces their records.
  void drop_before(std::uint64_t segment);
};

}  // namespace th
