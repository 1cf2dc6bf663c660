#include "cluster/placement/heat_keeper.h"

#include "base/check.h"

namespace th::cluster {
namespace {

constexpr const char* kPath = "cluster/heat";
constexpr std::uint32_t kFormat = 1;
constexpr Duration kSaveInterval = 5s;

}  // namespace

HeatKeeper::HeatKeeper(Context context, Warmer& warmer) : context_(context), warmer_(warmer), timer_(context.env.loop) {
  const Result<Bytes> bytes = read_sealed(context.env.disk, kPath, kFormat);
  if (bytes) unwarmed_ = decode<Heats>(*bytes).value_or(Heats());
  timer_.start(kSaveInterval, [this] { save(); });
}

bool HeatKeeper::rewarm() {
  if (!context_.catalog.formed()) return false;
  Heats due;
  std::erase_if(unwarmed_, [&](const auto& heat) {
    if (!context_.catalog->prefers(heat.first, context_.env.self)) return true;
    const std::optional<GroupStatus> status = context_.replicas.status(heat.first);
    return status && status->caught_up && due.insert(heat).second;
  });
  if (!due.empty()) {
    TH_PROBE("cluster.rewarmed");
    rewarming_ = true;
    warmer_.add(std::move(due));
  }
  rewarming_ = rewarming_ && warmer_.busy();
  return rewarming_;
}

void HeatKeeper::save() {
  std::map<GroupId, std::shared_ptr<StateMachine>> machines;
  for (const GroupId group : context_.replicas.groups()) {
    if (kind_of(group) != GroupKind::partition || !context_.catalog->prefers(group, context_.env.self)) continue;
    machines[group] = context_.replicas.machine(group);
  }
  offload(
      context_.env, Pool::storage,
      [&disk = context_.env.disk, machines = std::move(machines), saved = std::move(saved_)] {
        Heats heats;
        for (const auto& [group, machine] : machines) {
          if (Bytes heat = machine ? machine->heat() : Bytes(); !heat.empty()) heats[group] = std::move(heat);
        }
        const bool written = !heats.empty() && heats != saved && write_sealed(disk, kPath, kFormat, encode(heats));
        return written ? heats : saved;
      },
      [this](Heats saved) {
        saved_ = std::move(saved);
        timer_.start(kSaveInterval, [this] { save(); });
      });
}

}  // namespace th::cluster
