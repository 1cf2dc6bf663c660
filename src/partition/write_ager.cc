#include "partition/write_ager.h"

#include "base/codec.h"
#include "base/limits.h"
#include "partition/commands.h"
#include "partition/partition.h"

namespace th {

WriteAger::WriteAger(Env& env, Replicas& replicas)
    : env_(env), replicas_(replicas), timer_(env.loop), last_tick_(env.loop.now()) {
  timer_.start(env_.limits.write_id_tick, [this] { tick(); });
}

void WriteAger::tick() {
  const Limits& limits = env_.limits;
  const Instant now = env_.loop.now();
  // A timer that is late, as after a pause, may have outlived the leadership.
  const Duration elapsed = std::min(now - std::exchange(last_tick_, now), limits.write_id_tick);
  const Bytes command = encode<PartitionCommand>(AgeWrites{.elapsed_us = elapsed.count(),
                                                           .keep_keyed_us = limits.result_retention.count(),
                                                           .keep_unkeyed_us = 2 * limits.write_deadline.count()});
  std::map<GroupId, Term> led;
  for (const GroupId group : replicas_.groups()) {
    if (kind_of(group) != GroupKind::partition || !replicas_.leads(group)) continue;
    const Term term = led[group] = replicas_.hint(group).term;
    const auto before = led_.find(group);
    const auto partition = std::static_pointer_cast<Partition>(replicas_.machine(group));
    if (before == led_.end() || before->second != term || !partition) continue;
    if (!partition->is_held() && !partition->version()->remembers_writes()) continue;
    // Only this clock frees the room of write ids, deleted versions and holds, so a full disk must not stop it.
    replicas_.propose(
        group, command, [](const Result<Bytes>& /*a lost step only lengthens the retention*/) {},
        /*from_reserve=*/true);
  }
  led_ = std::move(led);
  timer_.start(limits.write_id_tick, [this] { tick(); });
}

}  // namespace th
