#include "cluster/proposal_host.h"

#include "base/check.h"

namespace th::cluster {

ProposalHost::ProposalHost(Context context) : context_(context) {
  context.bus.on<Propose>([this](NodeId from, const Propose& message) { on_propose(from, message); });
}

void ProposalHost::on_propose(NodeId from, const Propose& message) {
  for (const Propose::Entry& entry : message.entries) {
    if (!running_.emplace(from, entry.id).second) continue;
    context_.replicas.propose(
        entry.group, Bytes(entry.command),
        [this, from, id = entry.id, group = entry.group](Result<Bytes> outcome) {
          running_.erase({from, id});
          const LeaderHint hint = outcome ? LeaderHint{} : context_.replicas.hint(group);
          answer(from, {id, std::move(outcome), hint});
        },
        entry.from_reserve);
  }
  for (const std::uint64_t id : message.overdue) {
    if (running_.contains({from, id})) continue;
    TH_PROBE("proposer.lost_message");
    answer(from, {id, fail(Code::unavailable, "lost", "the proposal or its outcome was lost")});
  }
}

void ProposalHost::answer(NodeId to, Proposed::Entry entry) {
  if (answers_.empty()) {
    context_.env.loop.at_end_of_turn([this] {
      for (const auto& [node, proposed] : std::exchange(answers_, {})) context_.bus.send(node, proposed);
    });
  }
  answers_[to].entries.push_back(std::move(entry));
}

}  // namespace th::cluster
