#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "call/bound_plan.h"
#include "call/waves.h"

namespace th {

// Has all plans of one call read one version of each partition. Loop thread only.
//
// Its orders carry a PlanPin. A host keeps the versions that the first plan has read, gives them to the later ones, and
// names them by their log index. If a plan names another than the first did, as a new leader may, the call must start
// over. That check is the proof, so nothing rests on a host's keeping its pin.
class Pinning {
 public:
  Pinning(Waves& waves, PinId id, std::uint32_t partitions) : waves_(waves), id_(id), read_at_(partitions) {}

  void begin_plan(bool is_last) { pin_.set(kPinningLevel, {id_, is_last, tables_}); }
  void add_to(Order& order, NodeId receiver);
  // For each reply that the plan counts. False if it is of another version than an earlier plan has read.
  Result<bool> take(const Report& report);
  void end_plan(const CallScope& scope);
  // Tells the hosts, in no hurry.
  void release();

 private:
  Waves& waves_;
  const PinId id_;
  Since<4, PlanPin> pin_;
  std::vector<TableId> tables_;
  std::vector<std::optional<LogIndex>> read_at_;  // By partition.
  std::set<NodeId> hosts_;
};

// The routes of services whose reducers have lately asked for another plan, which nothing tells beforehand. Their calls
// are pinned from the start. Any other call that comes to a second plan starts over. Loop thread only.
class RoutesWithRounds {
 public:
  bool has(const CallScope& scope) const { return !calls_left_.empty() && calls_left_.contains(name_of(scope)); }
  void note_rounds(const CallScope& scope);
  void note_single_plan(const CallScope& scope);

 private:
  using Name = std::pair<Digest, std::uint32_t>;

  static Name name_of(const CallScope& scope) { return {scope.version->native, scope.route}; }

  absl::flat_hash_map<Name, unsigned> calls_left_;  // Of a single plan, until the route is forgotten.
};

}  // namespace th
