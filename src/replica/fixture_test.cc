#include "replica/fixture_test.h"

#include "base/hash.h"

namespace th::replica::test {

Result<> ListMachine::restore(const Checkpoint& checkpoint) {
  commands_.clear();
  for (const CheckpointFile& file : checkpoint.files) {
    const Bytes bytes = TH_TRY(read_file(env_.disk, folder_ + "/" + file.name));
    if (checksum(bytes) != file.sum) return fail(Code::corrupt, "checksum", "{} is damaged", file.name);
    for (Bytes& command : TH_TRY(decode<std::vector<Bytes>>(bytes))) commands_.push_back(std::move(command));
  }
  applied_ = checkpoint.index;
  files_ = checkpoint.files;
  in_files_ = commands_.size();
  return {};
}

Result<std::vector<Bytes>> ListMachine::apply(std::span<const Command> commands) {
  if (lacks_room) return fail(Code::disk_full, "disk_full", "the quota is used up");
  if (next_apply_fails) return std::unexpected(*std::exchange(next_apply_fails, std::nullopt));
  std::vector<Bytes> outcomes;
  for (const auto& [index, bytes, epoch] : commands) {
    EXPECT_EQ(index.value, applied_.value + 1) << "group " << group_.value;
    applied_ = index;
    const Bytes& agreed = history_[group_].try_emplace(index, bytes).first->second;
    EXPECT_TRUE(agreed == bytes) << "replicas of group " << group_.value << " differ at " << index.value;
    if (!bytes.empty()) commands_.emplace_back(bytes);
    outcomes.push_back(encode(commands_.size()));
  }
  return outcomes;
}

Fn<Result<Checkpoint>()> ListMachine::freeze(Purpose purpose) {
  if (saves_later_entries && purpose == Purpose::transfer) {
    return [this]() -> Result<Checkpoint> {
      return Checkpoint{.index = applied_, .files = TH_TRY(freeze(Purpose::restart)()).files};
    };
  }
  const bool compact = files_.size() >= 3;
  const auto first = commands_.begin() + static_cast<std::ptrdiff_t>(compact ? 0 : in_files_);
  return [this, compact, count = commands_.size(), name = fmt::format("{:x}", env_.loop.random()),
          bytes = encode(std::vector<Bytes>(first, commands_.end()))]() -> Result<Checkpoint> {
    TH_TRY(write_file(env_.disk, folder_ + "/" + name, bytes));
    if (compact) files_.clear();
    files_.push_back({name, bytes.size(), checksum(bytes)});
    in_files_ = count;
    return Checkpoint{.files = files_};
  };
}

std::vector<Member> Nodes::members(const std::vector<NodeId>& nodes) const {
  std::vector<Member> result;
  result.reserve(nodes.size());
  for (const NodeId node : nodes) result.push_back(member(node));
  return result;
}

void Nodes::boot(NodeId node) {
  Env& env = world.boot(node);
  env.level = level;
  fake::Host& host = world.host(node);
  auto opened = Replicas::open(env, host.make<Bus>(env), [this, &env](GroupId group, const auto& folder, auto owner) {
    return std::make_shared<ListMachine>(env, group, folder, std::move(owner), history_);
  });
  if (!opened) {
    EXPECT_TRUE(!host.up() || opened.error().code == Code::disk_full) << opened.error().detail;
    if (host.up()) host.crash();
    return;
  }
  if (!host.up()) return;
  Replicas& replicas = host.keep(*std::move(opened));
  running_[node] = &replicas;
  loops_[node] = &env.loop;
  members_[node] = replicas.self();
  replicas.on_leader_change([this, self = replicas.self()](GroupId group, LeaderHint hint) {
    if (hint.leader != self.node) return;
    EXPECT_TRUE(leaders_.try_emplace({group, hint.term}, self).second)
        << "group " << group.value << " has a second leader in term " << hint.term.value;
  });
}

void Nodes::found(GroupId group, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (!up(node)) boot(node);
  }
  for (const NodeId node : nodes) (*this)[node].found(group, members(nodes));
  for (const NodeId node : nodes) ASSERT_TRUE(await_caught_up(node, group));
  ASSERT_EQ(leader(group), nodes.front());
}

void Nodes::restart(NodeId node) {
  if (up(node)) world.host(node).crash();
  boot(node);
}

void Nodes::roll_back(NodeId node, const fake::Disk::Image& image) {
  if (up(node)) world.host(node).crash();
  world.host(node).disk().restore(image);
  boot(node);
}

NodeId Nodes::leader(GroupId group) {
  LeaderHint best;
  for (const auto& [node, replicas] : running_) {
    if (!up(node) || world.host(node).paused() || !replicas->leads(group)) continue;
    if (replicas->hint(group).term > best.term) best = replicas->hint(group);
  }
  return best.leader;
}

NodeId Nodes::await_leader(GroupId group) {
  world.run_until([&] { return static_cast<bool>(leader(group)); }, 10s);
  return leader(group);
}

bool Nodes::await_caught_up(NodeId node, GroupId group) {
  return world.run_until([&] { return (*this)[node].status(group).value_or(GroupStatus()).caught_up; });
}

Result<Bytes> Nodes::propose(NodeId node, Bytes command, GroupId group) {
  const auto outcome = std::make_shared<std::optional<Result<Bytes>>>();
  (*this)[node].propose(group, std::move(command), [outcome](Result<Bytes> given) { *outcome = std::move(given); });
  world.run_until([&] { return outcome->has_value() || !up(node); }, 10s);
  return outcome->value_or(fail(Code::deadline, "no_answer", "the proposal was not answered"));
}

bool Nodes::write(const Bytes& command, GroupId group) {
  for (const Duration end = world.elapsed() + 20s; world.elapsed() < end; world.run_for(20ms)) {
    const NodeId node = await_leader(group);
    if (node && propose(node, command, group)) return true;
  }
  return false;
}

Fenced Nodes::fence(NodeId node, GroupId group) {
  return world.await<std::vector<Fenced>>([&](auto done) { (*this)[node].fence({group}, 500ms, done); }).front();
}

std::shared_ptr<ListMachine> Nodes::machine(NodeId node, GroupId group) {
  return std::static_pointer_cast<ListMachine>((*this)[node].machine(group));
}

bool Nodes::await_command(NodeId node, const Bytes& command, GroupId group) {
  return world.run_until([&] { return machine(node, group) && machine(node, group)->has(command); });
}

bool Nodes::serves(const Bytes& command, GroupId group) {
  for (const Duration end = world.elapsed() + 20s; world.elapsed() < end; world.run_for(20ms)) {
    const NodeId node = await_leader(group);
    if (node && fence(node, group).passed) return machine(node, group)->has(command);
  }
  return false;
}

bool Nodes::await_voters(const std::vector<NodeId>& nodes, GroupId group) {
  const Membership wanted{.voters = members(nodes)};
  for (const Duration end = world.elapsed() + 60s; world.elapsed() < end; world.run_for(100ms)) {
    const NodeId node = leader(group);
    if (!node) continue;
    if ((*this)[node].status(group)->members == wanted) return true;
    (*this)[node].reconfigure(group, wanted.voters);
  }
  return false;
}

}  // namespace th::replica::test
