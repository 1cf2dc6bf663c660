#include "cluster/proposal_host.h"

#include "base/check.h"

namespace th::cluster {

ProposalHost::ProposalHost(Context context, const Governor& governor)
    : context_(context), governor_(governor), run_(context.env.loop.random()) {
  detour::on<Propose>(context.bus, [this](Way from, const Propose& message) { on_propose(from, message); });
  detour::on<AskTime>(context.bus, [this](Way from, AskTime /*message*/) { answers_to(from); });
}

void ProposalHost::on_propose(Way from, const Propose& message) {
  for (const Propose::Entry& entry : message.entries) {
    if (running_.contains({from.to, entry.id})) continue;
    if (message.run != run_ || entry.deadline_us < now().us) {
      answer(from, {entry.id, fail(Code::deadline, "late", "the proposal may be past its deadline")});
      continue;
    }
    if (entry.group == kCatalogGroup && governor_.may_lack_changes()) {
      answer(from, {entry.id, fail(Code::unavailable, "catalog_busy", "the catalog has yet to hear from the nodes"),
                    context_.replicas.hint(entry.group)});
      continue;
    }
    running_.emplace(from.to, entry.id);
    context_.replicas.propose(
        entry.group, Bytes(entry.command),
        [this, from, id = entry.id, group = entry.group](Result<Bytes> outcome) {
          running_.erase({from.to, id});
          const LeaderHint hint = outcome ? LeaderHint{} : context_.replicas.hint(group);
          answer(from, {id, std::move(outcome), hint});
        },
        entry.from_reserve, Instant(Duration(entry.deadline_us)));
  }
  for (const std::uint64_t id : message.overdue) {
    if (running_.contains({from.to, id})) continue;
    TH_PROBE("proposer.lost_message");
    answer(from, {id, fail(Code::unavailable, "lost", "the proposal or its outcome was lost")});
  }
}

Proposed& ProposalHost::answers_to(Way to) {
  if (answers_.empty()) {
    context_.env.loop.at_end_of_turn([this] {
      for (auto& [way, proposed] : std::exchange(answers_, {})) {
        proposed.now = now();
        detour::send(context_.bus, way, proposed);
      }
    });
  }
  return answers_[to];
}

}  // namespace th::cluster
