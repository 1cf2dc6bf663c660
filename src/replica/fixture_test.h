#pragma once

#include <gtest/gtest.h>

#include "base/log.h"
#include "fake/world.h"
#include "replica/replicas.h"

namespace th::replica::test {

inline constexpr NodeId A{1}, B{2}, C{3}, D{4}, E{5};
inline constexpr GroupId kGroup = group_of(PartitionId(0));

// What any replica has applied at each index, to catch two that differ.
using History = std::map<GroupId, std::map<LogIndex, Bytes>>;

// A list of the commands applied. Each checkpoint adds a file, and now and then replaces them all.
class ListMachine final : public StateMachine {
 public:
  ListMachine(Env& env, GroupId group, std::string folder, std::shared_ptr<Host> host, History& history)
      : env_(env), group_(group), folder_(std::move(folder)), host_(std::move(host)), history_(history) {}

  Result<> restore(const Checkpoint& checkpoint) override;
  Result<std::vector<Bytes>> apply(std::span<const Command> commands) override;
  Fn<Result<Checkpoint>()> freeze(Purpose purpose) override;

  const std::vector<Bytes>& commands() const { return commands_; }
  bool has(std::string_view command) const { return std::ranges::count(commands_, command) != 0; }
  Host& host() { return *host_; }

  std::optional<Error> next_apply_fails;
  bool lacks_room = false;
  bool saves_later_entries = false;  // As a dump of results does.

 private:
  Env& env_;
  GroupId group_;
  std::string folder_;
  std::shared_ptr<Host> host_;
  History& history_;
  LogIndex applied_;
  std::vector<Bytes> commands_;
  std::vector<CheckpointFile> files_;
  std::size_t in_files_ = 0;
};

// Nodes that run Replicas and nothing else. It fails the test if a term ever has two leaders.
class Nodes {
 public:
  explicit Nodes(std::uint64_t seed = 1) : world(seed) {
    log::set_sink(log::Level::error, [](auto...) {});
  }

  Replicas& operator[](NodeId node) { return *running_.at(node); }
  bool up(NodeId node) { return world.host(node).up(); }
  Instant now(NodeId node) const { return loops_.at(node)->now(); }
  Member member(NodeId node) const { return members_.at(node); }
  std::vector<Member> members(const std::vector<NodeId>& nodes) const;

  void boot(NodeId node);
  // Boots those that are down, founds the group, and waits until the first leads it and all have caught up.
  void found(GroupId group, const std::vector<NodeId>& nodes);
  void restart(NodeId node);
  // Boots the node from a copy of its disk.
  void roll_back(NodeId node, const fake::Disk::Image& image);

  // The running node that leads in the highest term, if any.
  NodeId leader(GroupId group = kGroup);
  NodeId await_leader(GroupId group = kGroup);
  bool await_caught_up(NodeId node, GroupId group = kGroup);
  Result<Bytes> propose(NodeId node, Bytes command, GroupId group = kGroup);
  // Tries until some leader acknowledges it.
  bool write(const Bytes& command, GroupId group = kGroup);
  Fenced fence(NodeId node, GroupId group = kGroup);
  std::shared_ptr<ListMachine> machine(NodeId node, GroupId group = kGroup);
  bool await_command(NodeId node, const Bytes& command, GroupId group = kGroup);
  // Whether some leader passes a fence and then shows the command.
  bool serves(const Bytes& command, GroupId group = kGroup);
  bool await_voters(const std::vector<NodeId>& nodes, GroupId group = kGroup);
  std::size_t elections() const { return leaders_.size(); }
  // For a test that makes a group fork: what follows is not compared with what went before.
  void forget_history() {
    history_.clear();
    leaders_.clear();
  }

 private:
  History history_;
  std::map<std::pair<GroupId, Term>, Member> leaders_;
  std::map<NodeId, Replicas*> running_;
  std::map<NodeId, const Loop*> loops_;
  std::map<NodeId, Member> members_;

 public:
  Level level = kFirstLevel;  // Of the nodes that boot from now on.
  fake::World world;
};

}  // namespace th::replica::test
