#include "cluster/placement/warmer.h"

#include "base/check.h"

namespace th::cluster {
namespace {

constexpr Duration kAskTimeout = 500ms;
constexpr Duration kLongestWait = 3s;
constexpr int kGentleRest = 3;  // Times as long as the work before it.

}  // namespace

Warmer::Warmer(Context context) : context_(context), rest_(context.env.loop) {
  context.bus.serve<AskHeat>([this](NodeId, const AskHeat& question, Done<AskHeat::Reply> reply) {
    AskHeat::Reply heats;
    for (const GroupId group : question.groups) {
      const auto machine = context_.replicas.machine(group);
      if (Bytes heat = machine ? machine->heat() : Bytes(); !heat.empty()) heats[group] = std::move(heat);
    }
    reply(std::move(heats));
  });
}

bool Warmer::busy() const { return working() && context_.env.loop.now() < working_since_ + kLongestWait; }

void Warmer::warm(const std::set<GroupId>& groups, Pace pace) {
  pace_ = pace;
  std::erase_if(begun_, [&](GroupId group) { return !groups.contains(group); });
  if (working()) return;
  std::map<NodeId, AskHeat> questions;
  for (const GroupId group : groups) {
    if (kind_of(group) != GroupKind::partition || begun_.contains(group)) continue;
    const std::optional<GroupStatus> status = context_.replicas.status(group);
    if (!status || !status->caught_up || !status->hint.leader) continue;
    begun_.insert(group);
    questions[status->hint.leader].groups.push_back(group);
  }
  working_since_ = context_.env.loop.now();
  for (const auto& [leader, question] : questions) ask(leader, question);
}

void Warmer::ask(NodeId leader, const AskHeat& question) {
  ++asking_;
  context_.bus.ask(leader, question, kAskTimeout, [this](Result<AskHeat::Reply> heats) {
    if (heats) add(*std::move(heats));
    --asking_;
  });
}

void Warmer::add(Heats heats) {
  if (!working()) working_since_ = context_.env.loop.now();
  const bool idle = queue_.empty();
  for (auto& [group, heat] : heats) queue_.emplace_back(group, std::move(heat));
  if (idle) warm_next();
}

void Warmer::warm_next() {
  if (queue_.empty()) return;
  TH_PROBE("cluster.warmed_to_lead");
  auto& [group, heat] = queue_.front();
  offload(
      context_.env, Pool::storage,
      [&loop = context_.env.loop, machine = context_.replicas.machine(group), heat = std::move(heat)] {
        const Instant began = loop.now();
        if (machine) machine->warm(heat);
        return loop.now() - began;
      },
      [this](Duration took) {
        rest_.start(pace_ == Pace::gentle ? kGentleRest * took : 0us, [this] {
          queue_.pop_front();
          warm_next();
        });
      });
}

}  // namespace th::cluster
