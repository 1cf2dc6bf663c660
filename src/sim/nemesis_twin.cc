// A leader freezes, a copy of its folder runs elsewhere and wins an election, and then the leader wakes.

#include "shard/run/protocol.h"
#include "sim/nemesis.h"

namespace th::sim {

struct Nemesis::Twins {
  GroupId group;
  NodeId leader;
  NodeId bystander;  // It answers the copy's questions, and misses the election.
  NodeId elector;
  Task thaw;
  bool copy_has_asked = false;
  bool copy_is_cut_off = false;
  bool awake = false;
};

void Nemesis::outdate_leader() {
  const GroupId group = group_of(PartitionId(static_cast<std::uint32_t>(random_.below(bed_.shape().partitions))));
  const std::vector<NodeId> voters = bed_.voters(group);
  if (voters.size() != 3 || filtering_ || !may_destroy(voters[0])) return;
  filtering_ = true;
  const auto twins = std::make_shared<Twins>(group, voters[0], voters[1], voters[2], bed_.freeze_and_copy(voters[0]));
  std::ignore = bed_.start(twins->leader);
  bed_.net().intercept([this, twins](const fake::Packet& packet) {
    const auto touches = [&](NodeId node) { return (packet.from == node) != (packet.to == node); };
    if (Node* const copy = bed_.node(twins->leader); copy != nullptr && !twins->copy_has_asked) {
      twins->copy_has_asked = copy->replicas().status(twins->group).value_or(GroupStatus()).awaited.empty();
    }
    bool lost = false;
    if (packet.lane != Lane::consensus) {
      // No coordinator may see the new leader, as it would then refuse the original's earlier term.
      const bool may_lead = packet.to == twins->leader || packet.to == twins->elector;
      lost = !twins->awake && may_lead && packet.kind() == Wave::kKind.number;
    } else if (twins->copy_is_cut_off) {
      lost = touches(twins->leader) || touches(twins->bystander);
    } else {
      lost = touches(twins->bystander) && (twins->copy_has_asked || !touches(twins->leader));
    }
    return lost ? fake::Verdict::drop : fake::Verdict::deliver;
  });
  undo_after(random_.between(1s, 3s), [this, twins] {
    twins->copy_is_cut_off = true;
    undo_after(10ms, [this, twins] { wake_original(*twins); });  // What is under way must not reach the original.
  });
}

void Nemesis::wake_original(Twins& twins) {
  fake::Host& host = bed_.host(twins.leader);
  twins.awake = true;
  if (std::ranges::count(bed_.nodes(), twins.leader) != 0 && may_destroy(twins.leader)) {
    bed_.host(twins.elector).crash();
    twins.thaw();
    host.freeze_clock();
  } else {
    host.discard_original();
  }
  undo_after(random_.between(500ms, 2s), [this, &host] {
    filtering_ = false;
    bed_.net().intercept(nullptr);
    host.freeze_clock(false);
  });
}

}  // namespace th::sim
