#include "replica/room.h"

#include "base/limits.h"
#include "base/log.h"

namespace th::replica {
namespace {

constexpr Duration kInterval = 250ms;
// Two segments of the log: enough to drop a table or to expire results.
constexpr std::uint64_t kLastBytes = 32_MiB;
// More than the entries of one interval can take. With this much to spare, they are not counted.
constexpr std::uint64_t kPlentyBytes = 4_GiB;
// Far longer than a commit takes if the other replicas have room.
constexpr Duration kStalledAfter = 500ms;
// An entry is written to the log and then to its state machine. So is a copy of results: to files, then to the store.
constexpr std::uint64_t kWrites = 2;

std::uint64_t minus(std::uint64_t left, std::uint64_t right) { return left - std::min(left, right); }

std::uint64_t size_of(const raft::Append& append) {
  std::uint64_t size_bytes = 0;
  for (const auto& entry : append.entries) size_bytes += entry.bytes.size();
  return size_bytes;
}

}  // namespace

std::uint64_t last_bytes(const Limits& limits) { return std::min(limits.disk_reserve_bytes / 8, kLastBytes); }

Room room_for_results(const Limits& limits, std::uint64_t free_bytes, std::uint64_t result_bytes) {
  const std::uint64_t reserve = limits.disk_reserve_bytes;
  const std::uint64_t held_bytes = std::min(minus(reserve, free_bytes), result_bytes);
  if (free_bytes < last_bytes(limits) || held_bytes > reserve / 2) return Room::no_catch_up;
  return held_bytes > reserve / 4 ? Room::no_results : Room::ample;
}

// The store comes first, so that a flush in between is counted twice and not missed.
Result<RoomGauge::Measurement> RoomGauge::measure(Env& env) {
  const KeyValueStore::Size store = env.key_values.size();
  return Measurement{store, TH_TRY(env.disk.free_bytes())};
}

Result<> RoomGauge::open() {
  before_ = accounts();
  measured_ = TH_TRY(measure(env_));
  return {};
}

RoomGauge::Accounts RoomGauge::accounts() const {
  Accounts now{.admitted = admitted_, .dump_bytes = dump_bytes(/*with_guess=*/false)};
  now.unwritten.other_bytes = store_.unsynced_bytes();
  for (const auto& [group, size_bytes] : copies_) now.unwritten.add(kind_of(group), size_bytes);
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    const Replica* replica = groups_.find(result_group(ordinal));
    if (!replica) continue;
    if (replica->health == Health::restoring) now.unwritten.result_bytes += size_of(replica->base.checkpoint);
    const raft::Log& log = replica->raft.log();
    now.logged_result_bytes += log.weight(log.base().index, log.last_index());
    now.unwritten.result_bytes +=
        log.weight(std::clamp(replica->applied, log.base().index, log.last_index()), log.last_index());
  }
  return now;
}

std::uint64_t RoomGauge::dump_bytes(bool with_guess) const {
  std::uint64_t size_bytes = 0;
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    const Replica* replica = groups_.find(result_group(ordinal));
    if (!replica) continue;
    size_bytes += size_of(replica->base.checkpoint);
    if (with_guess && replica->busy)
      size_bytes += std::min(measured_.store.stored_bytes / kResultGroups, env_.limits.disk_reserve_bytes / 8);
  }
  return size_bytes;
}

RoomGauge::Outlook RoomGauge::outlook() const {
  const std::uint64_t result_bytes = admitted_.result_bytes - before_.admitted.result_bytes +
                                     before_.unwritten.result_bytes + measured_.store.coming_bytes +
                                     minus(dump_bytes(/*with_guess=*/true), before_.dump_bytes);
  const std::uint64_t other_bytes =
      admitted_.other_bytes - before_.admitted.other_bytes + before_.unwritten.other_bytes;
  return {minus(measured_.free_bytes, result_bytes + other_bytes),
          measured_.store.stored_bytes + before_.logged_result_bytes + result_bytes};
}

bool RoomGauge::has_plenty() const {
  return copies_.empty() && minus(measured_.free_bytes, env_.limits.disk_reserve_bytes) > kPlentyBytes;
}

std::uint64_t RoomGauge::spare_bytes() const { return minus(outlook().free_bytes, last_bytes(env_.limits)); }

Room RoomGauge::room(std::uint64_t more_result_bytes) const {
  if (has_plenty()) return Room::ample;
  const auto [free_bytes, result_bytes] = outlook();
  const std::uint64_t more_bytes = kWrites * more_result_bytes;
  return std::max(room_for_results(env_.limits, minus(free_bytes, more_bytes), result_bytes + more_bytes),
                  measured_.free_bytes < env_.limits.disk_reserve_bytes ? Room::no_rows : Room::ample);
}

void RoomGauge::count_entries(GroupKind kind, std::uint64_t size_bytes) { admitted_.add(kind, kWrites * size_bytes); }

bool RoomGauge::admit_entries(GroupId group, const raft::Append& append) {
  const GroupKind kind = kind_of(group);
  const std::uint64_t size_bytes = size_of(append);
  // Entries that expire results or drop a table are light.
  if (kind != GroupKind::catalog && size_bytes > env_.limits.light_append_bytes && !has_plenty()) {
    const bool fits =
        kind == GroupKind::results ? room(size_bytes) != Room::no_catch_up : spare_bytes() >= kWrites * size_bytes;
    const bool possible = outlook().free_bytes >= kWrites * size_bytes + last_bytes(env_.limits) / 2;
    if (!fits && !(group_waits_for_this_node(group, append) && possible)) return false;
  }
  count_entries(kind, size_bytes);
  return true;
}

// If all followers refuse entries that the leader has taken, nothing commits again, not even what would free room.
bool RoomGauge::group_waits_for_this_node(GroupId group, const raft::Append& append) {
  if (append.previous.index < append.commit) return false;
  const Refusal now{append.commit, env_.loop.now()};
  Refusal& first = refusals_.try_emplace(group, now).first->second;
  if (first.commit != now.commit) first = now;
  return now.since - first.since >= kStalledAfter;
}

bool RoomGauge::would_fit(std::uint64_t size_bytes, bool shrinks, std::uint64_t freed_bytes) const {
  const std::uint64_t kept_bytes =
      shrinks ? std::min(size_bytes, last_bytes(env_.limits)) : env_.limits.disk_reserve_bytes;
  return outlook().free_bytes + freed_bytes >= size_bytes + kept_bytes;
}

bool RoomGauge::admit_copy(GroupId group, std::uint64_t size_bytes, bool shrinks) {
  const GroupKind kind = kind_of(group);
  const std::uint64_t needed_bytes = kind == GroupKind::results ? kWrites * size_bytes : size_bytes;
  const auto [free_bytes, result_bytes] = outlook();
  if (kind == GroupKind::partition && !would_fit(size_bytes, shrinks, 0)) return false;
  if (kind == GroupKind::results && size_bytes > 0) {
    const bool fits = shrinks ? free_bytes >= needed_bytes + std::min(needed_bytes, last_bytes(env_.limits))
                              : room_for_results(env_.limits, minus(free_bytes, needed_bytes),
                                                 result_bytes + needed_bytes) == Room::ample;
    if (!fits) return false;
  }
  admitted_.add(kind, needed_bytes);
  copies_[group] = needed_bytes;
  return true;
}

void RoomGauge::count_copied(GroupId group, std::uint64_t size_bytes) {
  copies_[group] = minus(copies_[group], size_bytes);
}

void RoomGauge::tick() {
  if (measuring_ || env_.loop.now() - measured_at_ < kInterval) return;
  measuring_ = true;
  // Pool::storage may be seconds behind just when the disk fills fastest.
  offload(
      env_, Pool::apply, [&env = env_] { return measure(env); },
      [this, before = accounts()](const Result<Measurement>& measured) {
        measuring_ = false;
        measured_at_ = env_.loop.now();
        if (!measured) return;
        measured_ = *measured;
        before_ = before;
        if (const Room now = std::min(room(), Room::no_results); now > std::exchange(reported_, now)) {
          log::error("the disk is nearly full, so {} refused",
                     now == Room::no_rows ? "writes to partitions are" : "writes to partitions and new calls are");
        }
      });
}

}  // namespace th::replica
