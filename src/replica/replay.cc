#include "replica/replay.h"

#include "base/codec.h"
#include "replica/stamp.h"

namespace th::replica {
namespace {

// Larger payloads are read again when they are needed. Most never are, because a later checkpoint covers them.
constexpr std::uint64_t kKeptPayloadBytes = 1_KiB;

// The base may be a peer's. If the log has its very entry, all up to there are the committed ones.
void keep_earlier_entries(RecoveredGroup& group) {
  const auto [term, base] = group.base.position;
  if (base < group.first) return;
  const std::uint64_t place = base.value - group.first.value;
  if (place >= group.entries.size() || group.entries[place].term != term) return;
  for (std::uint64_t at = 0; at <= place; ++at) group.earlier.add(LogIndex(group.first.value + at), group.entries[at]);
}

}  // namespace

void Replay::take(raft::Place place, std::string_view record) {
  segment_weights[place.segment] += record.size() + raft::Log::kEntryOverheadBytes;
  std::optional<Record> decoded = abi::decode<Record>(record);
  if (!decoded) {
    unreadable_ = true;
    return;
  }
  std::visit([&](auto& alternative) { this->take(place, std::move(alternative)); }, *decoded);
}

void Replay::take(raft::Place place, NodeRecord record) {
  unreadable_ |= record.format > kRecordFormat;
  for (Tombstone& tombstone : std::exchange(record.tombstones, {})) take(place, std::move(tombstone));
  epoch = std::max(epoch, record.epoch);
  node = std::move(record);
}

void Replay::take(raft::Place /*place*/, const StateRecord& record) { groups[record.group].state = record.state; }

void Replay::take(raft::Place place, const EntryRecord& record) {
  RecoveredGroup& group = groups[record.group];
  if (record.index < group.first || record.index.value > group.first.value + group.entries.size()) {
    group.first = record.index;
  }
  group.entries.resize(record.index.value - group.first.value);
  const auto& [term, is_membership, bytes] = record.entry;
  if (!is_membership) epoch = std::max(epoch, unstamp(record.index, bytes).epoch);
  raft::Entry entry{term, is_membership, static_cast<std::uint32_t>(bytes.size()), nullptr, place};
  if (is_membership || bytes.size() <= kKeptPayloadBytes) entry.payload = std::make_shared<const Bytes>(bytes);
  group.entries.push_back(std::move(entry));
  group.commit = std::max(group.commit, LogIndex(record.index.value - record.uncommitted));
}

void Replay::take(raft::Place place, BaseRecord record) {
  epoch = std::max(epoch, record.epoch);
  tombstones.erase(record.group);
  RecoveredGroup& group = groups[record.group];
  group.state = record.state;
  group.base = std::move(record.base);
  group.base_segment = place.segment;
  keep_earlier_entries(group);
  if (!record.keeps_entries) group.entries.clear();
  for (; !group.entries.empty() && group.first <= group.base.position.index; group.first = group.first.next()) {
    group.entries.pop_front();
  }
  if (group.entries.empty()) group.first = group.base.position.index.next();
}

void Replay::take(raft::Place /*place*/, Tombstone record) {
  groups.erase(record.group);
  tombstones[record.group] = std::move(record);
}

void Replay::take(raft::Place /*place*/, const GenerationRecord& record) {
  for (const auto& [member, generation] : record.generations) generations[member] = generation;
}

std::set<NodeId> Replay::owners() const {
  std::set<NodeId> ids;
  const auto look_in = [&](const Membership& members) {
    for (const Member member : members.all()) {
      if (member.incarnation == node.incarnation) ids.insert(member.node);
    }
  };
  for (const auto& [id, group] : groups) {
    look_in(group.base.configuration.members);
    for (const raft::Entry& entry : group.entries) {
      if (entry.is_membership) look_in(decode<Membership>(*entry.payload).value_or(Membership()));
    }
  }
  return ids;
}

Result<> Replay::finish() const {
  if (unreadable_) return fail(Code::failed, "newer_format", "the log holds records of a newer release");
  for (const auto& [id, group] : groups) {
    if (!node.incarnation || !group.base_segment || group.first != group.base.position.index.next()) {
      return fail(Code::corrupt, "log_gap", "the log lacks records of group {}; empty the data folder to rejoin", id);
    }
  }
  return {};
}

}  // namespace th::replica
