#pragma once

#include <map>
#include <set>

#include "replica/earlier_entries.h"
#include "replica/records.h"

namespace th::replica {

struct RecoveredGroup {
  raft::HardState state;
  Base base;
  std::uint64_t base_segment = 0;  // Zero until a BaseRecord is seen.
  LogIndex commit;
  LogIndex first;  // Of `entries`.
  std::deque<raft::Entry> entries;
  EarlierEntries earlier;
};

// Rebuilds the groups from the log's records. The log may start anywhere, so a group is only judged at the end.
class Replay {
 public:
  void take(raft::Place place, std::string_view record);
  Result<> finish() const;
  // The ids under which the stored configurations list this disk.
  std::set<NodeId> owners() const;

  NodeRecord node;  // Its tombstones are moved to the map below.
  std::map<GroupId, Tombstone> tombstones;
  Generations generations;
  Epoch epoch;  // The latest in any record.
  std::map<GroupId, RecoveredGroup> groups;
  std::map<std::uint64_t, std::uint64_t> segment_weights;

 private:
  void take(raft::Place place, NodeRecord record);
  void take(raft::Place place, const StateRecord& record);
  void take(raft::Place place, const EntryRecord& record);
  void take(raft::Place place, BaseRecord record);
  void take(raft::Place place, Tombstone record);
  void take(raft::Place place, const GenerationRecord& record);

  bool unreadable_ = false;
};

}  // namespace th::replica
