#pragma once

#include <map>
#include <mutex>

#include "ingest/read/leader_reads.h"
#include "ingest/read/page_protocol.h"

namespace th {

// Reads whole partitions of a table, page by page, for `tallyhost export`. Loop thread only.
//
// For the first page, the partition's leader *pins* its version of the table behind a fence. That node serves the other
// pages too, even if it no longer leads. Replicas lay their rows out differently, so no other could go on: once the pin
// is lost, the reader must drop what it has of that partition and start again.
class TableReader {
 public:
  TableReader(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster);

  void read(TableId table, PageRequest request, Done<PageReply> done);
  // A pin keeps deleted rows, so a purge ends them all.
  void unpin_all();

 private:
  struct Pinned {
    LeaderHint leader;
    std::optional<std::uint64_t> handle;

    bool served() const { return handle.has_value(); }
  };
  struct PinTable {
    static constexpr MessageKind kKind{602, Lane::bulk};
    using Reply = Pinned;
    TableId table;
    PartitionId of;
    std::uint64_t nonce = 0;
    Since<2, bool> takes_half_copy;  // As in PageRequest.

    PartitionId partition() const { return of; }
    static bool is_large() { return false; }
  };
  struct ReadPinned {
    static constexpr MessageKind kKind{603, Lane::bulk};
    using Reply = Result<RowPage>;  // So an outer error is one of the way there.
    TableId table;
    std::uint64_t handle = 0;
    PageQuestion question;
  };
  struct Held {
    TableId table;
    rows::TableVersion version;
    Instant used;
  };

  // Safe from any thread.
  Result<Pinned> pin(const PartitionVersion& version, const PinTable& request, LeaderHint leader);
  void ask(TableId table, PageRequest request, Done<PageReply> done);
  void serve(ReadPinned request, Done<Result<RowPage>> done);
  void expire_pins();

  Env& env_;
  Bus& bus_;
  Cluster& cluster_;
  LeaderReads<PinTable> pinning_;
  Timer expiry_;
  unsigned reading_ = 0;

  std::mutex mutex_;  // Guards what follows.
  std::map<std::uint64_t, Held> pins_;
  std::uint64_t pins_made_ = 0;
};

}  // namespace th
