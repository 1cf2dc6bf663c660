#include "cluster/proposal_host.h"

#include "base/check.h"

namespace th::cluster {

ProposalHost::ProposalHost(Context context) : context_(context) {
  detour::on<Propose>(context.bus, [this](Way from, const Propose& message) { on_propose(from, message); });
}

void ProposalHost::on_propose(Way from, const Propose& message) {
  for (const Propose::Entry& entry : message.entries) {
    if (!running_.emplace(from.to, entry.id).second) continue;
    context_.replicas.propose(
        entry.group, Bytes(entry.command),
        [this, from, id = entry.id, group = entry.group](Result<Bytes> outcome) {
          running_.erase({from.to, id});
          const LeaderHint hint = outcome ? LeaderHint{} : context_.replicas.hint(group);
          answer(from, {id, std::move(outcome), hint});
        },
        entry.from_reserve);
  }
  for (const std::uint64_t id : message.overdue) {
    if (running_.contains({from.to, id})) continue;
    TH_PROBE("proposer.lost_message");
    answer(from, {id, fail(Code::unavailable, "lost", "the proposal or its outcome was lost")});
  }
}

void ProposalHost::answer(Way to, Proposed::Entry entry) {
  if (answers_.empty()) {
    context_.env.loop.at_end_of_turn([this] {
      for (const auto& [way, proposed] : std::exchange(answers_, {})) detour::send(context_.bus, way, proposed);
    });
  }
  answers_[to].entries.push_back(std::move(entry));
}

}  // namespace th::cluster
