#include "replica/room.h"

#include "base/limits.h"
#include "base/log.h"

namespace th::replica {
namespace {

constexpr Duration kInterval = 250ms;
// Two segments of the log: enough to drop a table or to expire results.
constexpr std::uint64_t kLastBytes = 32_MiB;
// More than the results of one interval can take. With this much to spare, they are not counted.
constexpr std::uint64_t kPlentyBytes = 4_GiB;

std::uint64_t minus(std::uint64_t left, std::uint64_t right) { return left - std::min(left, right); }

}  // namespace

Room room_for_results(const Limits& limits, std::uint64_t free_bytes, std::uint64_t result_bytes) {
  const std::uint64_t reserve = limits.disk_reserve_bytes;
  const std::uint64_t held_bytes = std::min(minus(reserve, free_bytes), result_bytes);
  if (free_bytes < std::min(reserve / 8, kLastBytes) || held_bytes > reserve / 2) return Room::no_catch_up;
  return held_bytes > reserve / 4 ? Room::no_results : Room::ample;
}

Result<RoomGauge::Measurement> RoomGauge::measure(Env& env) {
  return Measurement{TH_TRY(env.disk.free_bytes()), env.key_values.size()};
}

Result<> RoomGauge::open() {
  logged_before_ = logged();
  measured_ = TH_TRY(measure(env_));
  return {};
}

RoomGauge::Logged RoomGauge::logged() const {
  Logged total;
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    const Replica* replica = groups_.find(result_group(ordinal));
    if (!replica) continue;
    for (const CheckpointFile& file : replica->base.checkpoint.files) total.copy_bytes += file.size_bytes;
    if (replica->busy)
      total.copying_bytes += std::min(measured_.store.stored_bytes / kResultGroups, env_.limits.disk_reserve_bytes / 8);
    const raft::Log& log = replica->raft.log();
    total.kept_bytes += log.weight(log.base().index, log.last_index());
    total.unapplied_bytes +=
        log.weight(std::clamp(replica->applied, log.base().index, log.last_index()), log.last_index());
  }
  return total;
}

Room RoomGauge::room(std::uint64_t more_result_bytes) const {
  const std::uint64_t reserve = env_.limits.disk_reserve_bytes;
  if (minus(measured_.free_bytes, reserve) > kPlentyBytes) return Room::ample;
  const Logged now = logged();
  // A new result is written twice: to the log, and to the store.
  const std::uint64_t coming_bytes = 2 * minus(now.kept_bytes + more_result_bytes, logged_before_.kept_bytes) +
                                     minus(now.copy_bytes, logged_before_.copy_bytes) + now.copying_bytes +
                                     logged_before_.unapplied_bytes + measured_.store.coming_bytes;
  const std::uint64_t result_bytes = measured_.store.stored_bytes + logged_before_.kept_bytes + coming_bytes;
  return std::max(room_for_results(env_.limits, minus(measured_.free_bytes, coming_bytes), result_bytes),
                  measured_.free_bytes < reserve ? Room::no_rows : Room::ample);
}

void RoomGauge::tick() {
  if (measuring_ || env_.loop.now() - measured_at_ < kInterval) return;
  measuring_ = true;
  // Pool::storage may be seconds behind just when the disk fills fastest.
  offload(
      env_, Pool::apply, [&env = env_] { return measure(env); },
      [this, before = logged()](const Result<Measurement>& measured) {
        measuring_ = false;
        measured_at_ = env_.loop.now();
        if (!measured) return;
        measured_ = *measured;
        logged_before_ = before;
        if (const Room now = std::min(room(), Room::no_results); now > std::exchange(reported_, now)) {
          log::error("the disk is nearly full, so {} refused",
                     now == Room::no_rows ? "writes to partitions are" : "writes to partitions and new calls are");
        }
      });
}

}  // namespace th::replica
