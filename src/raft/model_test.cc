#include "raft/model_test.h"

#include <array>
#include <bit>

#include "base/contains.h"
#include "base/format.h"
#include "raft/next_members.h"

namespace th::raft::test {
namespace {

constexpr std::size_t kMostLettersUnderWay = 16;
constexpr std::array<std::string_view, 3> kZones{"a", "b", "c"};

int node_of(Member who) { return static_cast<int>(who.node.value) - 1; }
bool has(Nodes nodes, int node) { return (nodes >> node & 1) != 0; }

std::string name_of(Member who) {
  return fmt::format("{}{}", static_cast<char>('A' + node_of(who)), who.incarnation.value > 1 ? "'" : "");
}

}  // namespace

Model::Model(Shape shape)
    : shape_(shape),
      nodes_(shape.nodes()),
      links_(shape.nodes(), std::vector<std::vector<Letter>>(shape.nodes())),
      wanted_((1U << shape.founders) - 1),
      holders_(wanted_) {
  change_catalog();
  for (int node = 0; node < shape_.nodes(); ++node) {
    nodes_[node].disk.catalog = catalog_;
    boot(node, false);
    if (!has(wanted_, node)) continue;
    create(node);
    nodes_[node].core->found(members(wanted_));
    store(node);
  }
  nodes_[0].core->campaign();
  settle(kAllNodes, 8);
}

Member Model::member(int node) const { return {NodeId(node + 1), Incarnation(nodes_[node].disk.incarnation)}; }

bool Model::exists(Member who) const { return member(node_of(who)) == who && !nodes_[node_of(who)].dead; }

const Raft* Model::core_of(Member who) const {
  const std::optional<Raft>& core = nodes_[node_of(who)].core;
  return exists(who) && core ? &*core : nullptr;
}

std::vector<Member> Model::members(Nodes nodes) const {
  std::vector<Member> found;
  for (int node = 0; node < shape_.nodes(); ++node) {
    if (has(nodes, node)) found.push_back(member(node));
  }
  return found;
}

void Model::fail(const char* what) {
  if (failure_.empty()) failure_ = what;
}

// ---- The operator and the faults

void Model::take(const Step& step) {
  switch (step.action) {
    case Action::settle:
    case Action::settle_slow:
      settle(step.among, step.rounds, step.action == Action::settle_slow ? step.node : -1);
      break;
    case Action::deliver:
      pass(step.node, step.other, true);
      break;
    case Action::drop:
      for (int other = 0; other < shape_.nodes(); ++other) links_[step.node][other] = links_[other][step.node] = {};
      break;
    case Action::propose:
      for (Node& node : nodes_) {
        if (node.core && node.core->leading() && !node.core->transferring()) {
          node.core->propose(std::to_string(++serial_));
        }
      }
      break;
    case Action::want:
      if ((step.among & dead_) != 0) break;
      wanted_ = step.among;
      holders_ |= wanted_;
      change_catalog();
      [[fallthrough]];
    case Action::steer:
      for (int node = 0; node < shape_.nodes(); ++node) steer(node);
      break;
    case Action::declare_lost:
      catalog_.lost = gone_;
      change_catalog();
      if (!nodes_[step.node].dead) nodes_[step.node].disk.catalog = catalog_;
      give_roster(step.node);
      break;
    default:
      if (nodes_[step.node].core) act_on_core(step);
      if (!nodes_[step.node].dead) act_on_disk(step);
  }
  for (int node = 0; node < shape_.nodes(); ++node) review(node);
  check_fences();
  note_healing();
}

void Model::act_on_core(const Step& step) {
  Raft& core = *nodes_[step.node].core;
  if (step.action == Action::campaign) {
    if (core.leading()) core.resign();
    if (core.awaits_sync()) return;
    core.lose_leader();
    core.campaign();
  } else if (step.action == Action::compact && !core.awaits_sync()) {
    core.log().compact_through(core.commit());
  } else if (step.action == Action::transfer && core.leading()) {
    if (step.node == step.other) return core.cancel_transfer();
    if (core.members().has_voter(member(step.other))) core.begin_transfer(member(step.other));
  }
}

void Model::act_on_disk(const Step& step) {
  Node& node = nodes_[step.node];
  if (step.action == Action::sync) {
    store(step.node);
  } else if (step.action == Action::crash || step.action == Action::reboot) {
    boot(step.node, step.action == Action::reboot);
  } else if (step.action == Action::copy) {
    node.copy = node.disk;
  } else if (step.action == Action::roll_back && node.copy && may_harm(step.node)) {
    node.disk = *node.copy;
    boot(step.node, true);
  } else if (step.action == Action::wipe && may_harm(step.node)) {
    gone_.push_back(member(step.node));
    node.disk = {.incarnation = ++serial_};
    node.copy = node.original = std::nullopt;
    change_catalog();
    node.disk.catalog = catalog_;
    boot(step.node, false);
  } else if (step.action == Action::die && dead_ == 0 && may_harm(step.node)) {
    gone_.push_back(member(step.node));
    dead_ = 1U << step.node;
    node.dead = true;
    node.core.reset();
  } else if (step.action == Action::move && node.disk.log.configuration().members.voters.size() != 1) {
    // Generations need another voter to refuse the original: see docs/internals/replication.md.
    node.original = node.disk;
    boot(step.node, true);
  } else if (step.action == Action::move_back && node.original && may_harm(step.node)) {
    node.disk = *std::exchange(node.original, std::nullopt);
    boot(step.node, false);
  }
}

// A group that is still growing may lose half of its seats, but no more.
bool Model::may_harm(int victim) {
  const auto harmed = [&](Member who) { return !exists(who) || nodes_[node_of(who)].harmed || node_of(who) == victim; };
  if (committed_members_.is_quorum(harmed)) return false;
  if (std::ranges::count_if(nodes_, &Node::harmed) < shape_.replicas / 2) nodes_[victim].harmed = true;
  return nodes_[victim].harmed;
}

// As `tallyhost status` would show it: a leader has all the wanted voters, and each of them has caught up.
void Model::note_healing() {
  const std::vector<Member> wanted = members(wanted_);
  for (Node& leader : nodes_) {
    if (!leader.core || !leader.core->may_change_members() || leader.core->members() != Membership{wanted}) continue;
    const bool whole = std::ranges::all_of(wanted, [&](Member voter) {
      const Raft* core = core_of(voter);
      return core != nullptr && !core->state().in_doubt && core->term() == leader.core->term() &&
             !core->awaits_sync() && core->commit() == leader.core->log().last_index() &&
             core->commit().value >= history_.size() &&
             nodes_[node_of(voter)].generations[voter] == leader.generations[voter];
    });
    if (!whole) continue;
    if (std::exchange(holders_, wanted_) != wanted_) change_catalog();
    for (Node& node : nodes_) node.harmed = false;
  }
}

void Model::change_catalog() {
  ++catalog_.version;
  catalog_.holders = members(holders_);
  catalog_.everyone = members(kAllNodes);
}

// ---- What the owner of a core does

void Model::start_core(int node, Log log, LogIndex commit) {
  nodes_[node].core.emplace(member(node), nodes_[node].disk.state, std::move(log), commit, ++serial_ << 20);
  nodes_[node].core->allow_commit_before_own_sync();
}

void Model::create(int node) {
  Disk& disk = nodes_[node].disk;
  if (!std::exchange(disk.buried, false)) disk.state = {.in_doubt = disk.was_unproven};
  disk.has_replica = true;
  disk.log = Log();
  disk.commit = {};
  start_core(node, Log(), {});
  give_roster(node);
}

void Model::boot(int node, bool unproven) {
  Node& self = nodes_[node];
  self.core.reset();
  self.run = ++serial_;
  self.runs.clear();
  self.informants.clear();
  self.generations = self.disk.generations;
  for (auto& from : links_) from[node].clear();
  if (self.disk.has_replica) start_core(node, self.disk.log, self.disk.commit);
  if (unproven) doubt_disk(node, self.generations[member(node)]);
  give_roster(node);
}

void Model::doubt_disk(int node, std::uint64_t known) {
  constexpr std::uint64_t kRandomBits = 0xffff;
  Node& self = nodes_[node];
  if (self.core) self.core->begin_doubt();
  self.disk.was_unproven = true;
  self.disk.state.in_doubt |= self.disk.buried;
  self.generations[member(node)] = (known | kRandomBits) + 1 + (++serial_ * 40503 & kRandomBits);
  store(node);
}

void Model::learn(int node, Member whose, std::uint64_t generation) {
  std::uint64_t& known = nodes_[node].generations[whose];
  if (generation <= known) return;
  if (whose == member(node)) return doubt_disk(node, generation);
  known = generation;
}

void Model::give_roster(int node) {
  Node& self = nodes_[node];
  const Catalog& catalog = self.disk.catalog;
  const bool heard = std::ssize(self.informants) >= shape_.replicas / 2;
  if (self.core)
    self.core->set_roster({heard, catalog.holders, catalog.everyone, catalog.lost, catalog.lost, {catalog.lost}});
}

void Model::store(int node) {
  Node& self = nodes_[node];
  if (self.disk.generations != self.generations) self.disk.generations = self.generations;
  if (!self.core || !self.core->has_unsaved()) return;
  Raft& core = *self.core;
  if (core.first_unsaved() <= core.log().last_index()) self.disk.commit = core.commit();
  self.disk.state = core.state();
  self.disk.log = core.log();
  core.on_saved(core.begin_save());
  review(node);
}

bool Model::follows(const Raft& leader, Member who) const {
  const Raft* core = core_of(who);
  return core != nullptr && !core->state().in_doubt && core->term() <= leader.term();
}

void Model::steer(int node) {
  std::optional<Raft>& core = nodes_[node].core;
  if (!core || !core->may_change_members() || core->transferring()) return;
  nodes_[node].disk.catalog = catalog_;
  give_roster(node);
  const auto keeps_up = [&](Member who) {
    const Follower* follower = core->follower(who);
    const Log& log = core->log();
    return follower != nullptr && follows(*core, who) && follower->match &&
           follower->match >= std::max(log.base().index, log.configuration_at(core->commit()).index);
  };
  const auto [next, leader_in_way] = next_members(core->members(), core->self(), members(wanted_), [&](Member who) {
    return Prospect{follows(*core, who), keeps_up(who), member(node_of(who)) != who || contains(catalog_.lost, who),
                    kZones[node_of(who) % kZones.size()]};
  });
  if (next != core->members()) return core->change_members(next);
  const auto successor = std::ranges::find_if(next.voters, keeps_up);
  if (leader_in_way && successor != next.voters.end()) core->begin_transfer(*successor);
}

void Model::review(int node) {
  Node& self = nodes_[node];
  if (!self.core) return;
  Raft& core = *self.core;
  if (core.removed_by()) {
    HardState& state = self.disk.state = core.state();
    state.floor = std::max(state.floor, core.log().last());
    if (core.removed_by()->index > state.left_by.index) state.left_by = *core.removed_by();
    self.disk.buried = true;
    self.disk.has_replica = false;
    return self.core.reset();
  }
  for (Outgoing& message : std::exchange(core.outbox(), {})) {
    // Whether the voters are sound matters only for the rows, so the model lets every leader say so.
    if (auto* const removed = std::get_if<Removed>(&message.body)) removed->whole = core.may_change_members();
    post(node, message.to, message.term, std::move(message.body));
  }
  check_log(node);
}

// ---- The network

void Model::post(int node, Member to, Term term, Body body) {
  Node& self = nodes_[node];
  Letter letter{member(node), to, self.generations[member(node)], self.run, term, std::move(body)};
  bool tells_generations = std::holds_alternative<Answer>(letter.body);
  if (const auto* append = std::get_if<Append>(&letter.body)) {
    LogIndex index = append->previous.index;
    for (const EntryView& entry : append->entries) {
      letter.payloads.push_back(self.core->log().at(index = index.next()).payload);
      tells_generations |= entry.is_membership;
    }
  }
  if (tells_generations) letter.generations = self.generations;
  std::vector<Letter>& link = links_[node][node_of(to)];
  if (link.size() < kMostLettersUnderWay) link.push_back(std::move(letter));
}

void Model::receive(int node, const Letter& letter) {
  Node& self = nodes_[node];
  if (const std::uint64_t known = self.generations[letter.from]; letter.generation < known) {
    if (exists(letter.from)) learn(node_of(letter.from), letter.from, known);
    return;
  }
  learn(node, letter.from, letter.generation);
  const bool for_this_disk = letter.to == member(node);
  if (!for_this_disk && !std::holds_alternative<Inquiry>(letter.body)) return;
  std::uint64_t& run = self.runs.try_emplace(letter.from, letter.run).first->second;
  if (for_this_disk && std::exchange(run, letter.run) != letter.run && self.core) self.core->forget(letter.from);
  for (const auto& [whose, generation] : letter.generations) learn(node, whose, generation);
  const bool is_question = std::holds_alternative<Question>(letter.body);
  if (is_question && self.generations[letter.from] != self.disk.generations[letter.from]) store(node);
  if (!self.core && !appears_for(node, letter)) return;
  self.core->receive(letter.from, letter.term, letter.body);
  review(node);
}

// Answers for an absent replica, and returns whether the letter has made one.
bool Model::appears_for(int node, const Letter& letter) {
  const Disk& disk = nodes_[node].disk;
  const HardState state = disk.buried ? disk.state : HardState();
  if (const auto* question = std::get_if<Question>(&letter.body)) {
    post(node, letter.from, state.term,
         Answer{question->nonce, state.floor, state.left_by, state.left_by, false, true});
  } else if (std::holds_alternative<Inquiry>(letter.body) && state.left_by.index) {
    post(node, letter.from, state.term, Removed{state.left_by});
  } else if (std::holds_alternative<Append>(letter.body)) {
    letter.term < state.term ? post(node, letter.from, state.term, NewerTerm{}) : create(node);
  } else if (std::holds_alternative<PreVote>(letter.body) && contains(disk.catalog.holders, member(node))) {
    create(node);
    nodes_[node].core->begin_doubt();
  }
  return nodes_[node].core.has_value();
}

void Model::fetch_snapshot(int from, int to) {
  const std::optional<Raft>& source = nodes_[from].core;
  std::optional<Raft>& core = nodes_[to].core;
  if (!source || !core || !core->snapshot_needed() || source->commit() < core->snapshot_needed()) return;
  for (const auto& [whose, generation] : nodes_[from].generations) {
    if (whose != member(to)) learn(to, whose, generation);
  }
  store(to);
  if (!core || core->has_unsaved() || source->commit() <= core->commit()) return;
  const Log& log = source->log();
  core->install({source->term(), log.position(source->commit()), log.configuration_at(source->commit())});
  store(to);
}

// Returns whether any letter arrived.
bool Model::pass(int from, int to, bool probing) {
  Node& sender = nodes_[from];
  Node& receiver = nodes_[to];
  if (from == to || receiver.dead || !failure_.empty()) return false;
  if (!sender.dead) {
    const bool newer = sender.disk.catalog.version > receiver.disk.catalog.version;
    if (newer) receiver.disk.catalog = sender.disk.catalog;
    if (receiver.informants.insert(from).second || newer) give_roster(to);
  }
  for (Follower& follower : sender.core ? sender.core->followers() : std::span<Follower>()) {
    Raft& core = *sender.core;
    if (node_of(follower.member) != to) continue;
    follower.probe_due |= probing && (follower.match < core.log().last_index() || follower.commit < core.commit());
    if (!core.has_append_for(follower)) continue;
    post(from, follower.member, core.term(), core.next_append(follower, shape_.append_bytes));
  }
  if (links_[from][to].empty()) return false;
  for (const Letter& letter : std::exchange(links_[from][to], {})) {
    if (failure_.empty()) receive(to, letter);
  }
  fetch_snapshot(from, to);
  return true;
}

void Model::settle(Nodes among, int rounds, int slow_disk) {
  for (int round = 0; round < rounds; ++round) {
    const bool probing = round % 3 == 0;
    bool moved = false;
    for (int from = 0; from < shape_.nodes(); ++from) {
      if (!has(among, from) || nodes_[from].dead) continue;
      if (from != slow_disk) store(from);
      review(from);
      for (int to = 0; to < shape_.nodes(); ++to) moved |= has(among, to) && pass(from, to, probing);
    }
    if (!moved && probing) return;
  }
}

// ---- The checks

void Model::check_log(int node) {
  const Raft& core = *nodes_[node].core;
  const Log& log = core.log();
  if (core.state().set_aside) fail("a replica is set aside");
  if (core.leading()) {
    const auto [leader, is_new] = leaders_.try_emplace(core.term(), nodes_[node].run);
    if (leader->second != nodes_[node].run) fail("a term has a second leader");
    for (LogIndex index = log.base().index.next(); is_new && index.value <= history_.size(); index = index.next()) {
      const auto& [entry, committed_in] = history_[index.value - 1];
      if (committed_in < core.term() && !log.contains({entry.term, index})) fail("a leader lacks a committed entry");
    }
  }
  for (LogIndex index = log.base().index.next(); index <= core.commit(); index = index.next()) {
    const Entry& entry = log.at(index);
    if (index.value > history_.size()) {
      history_.emplace_back(entry, core.term());
      if (entry.is_membership) committed_members_ = log.configuration_at(index).members;
    }
    const Entry& agreed = history_[index.value - 1].first;
    if (agreed.term != entry.term || *agreed.payload != *entry.payload) fail("replicas commit different entries");
  }
}

void Model::check_fences() {
  for (Node& leader : nodes_) {
    const std::optional<Raft>& core = leader.core;
    if (!core || !core->leading() || core->commit() != core->read_index()) continue;
    const auto confirms = [&](Member voter) {
      Generations& known = nodes_[node_of(voter)].generations;
      return follows(*core, voter) && known[voter] >= leader.generations[voter] &&
             leader.generations[core->self()] >= known[core->self()];
    };
    if (core->commit().value < history_.size() && core->members().is_quorum(confirms)) {
      fail("a stale leader passes a fence");
    }
  }
}

// What heartbeats and the steward's timers do in a healthy network.
void Model::act_on_timers(int node, int round) {
  Raft& core = *nodes_[node].core;
  core.lose_leader();
  for (Node& other : nodes_) {
    std::optional<Raft>& leader = other.core;
    if (leader && leader->self() != core.self() && leader->follower(core.self()) && leader->term() >= core.term()) {
      core.follow(leader->self(), leader->term());
    }
  }
  if (core.leading()) {
    core.cancel_transfer();
    if (round % 8 == 0) core.propose("last");
    const auto present = [&](Member voter) { return core_of(voter) && !core_of(voter)->state().in_doubt; };
    if (round % 4 == 3 && !core.members().is_quorum(present)) core.resign();
  } else if (!core.awaits_sync()) {
    core.campaign();
    if (!has(wanted_, node)) core.ask_if_removed(members(wanted_));
  }
}

bool Model::recovers() {
  const std::ptrdiff_t known = std::ssize(history_);
  for (int round = 0; round < 70 && failure_.empty(); ++round) {
    for (int node = 0; node < shape_.nodes(); ++node) {
      if (!nodes_[node].core) continue;
      act_on_timers(node, round);
      settle(kAllNodes, 9);
    }
    const auto is_last = [](const auto& committed) { return *committed.first.payload == "last"; };
    if (std::any_of(history_.begin() + known, history_.end(), is_last)) return true;
  }
  return !failure_.empty();
}

void Model::check_progress() {
  if (!failure_.empty()) return;
  for (Node& node : nodes_) node.disk.catalog = catalog_;
  for (int node = 0; node < shape_.nodes(); ++node) give_roster(node);
  if (recovers()) return;
  const bool may_wait = std::ranges::any_of(nodes_, [&](const Node& node) {
    return node.core && (node.core->state().in_doubt || node.core->state().floor > node.core->log().last() ||
                         !node.core->members().is_quorum([&](Member voter) { return exists(voter); }));
  });
  if (!may_wait) return fail("stuck, though a quorum runs and none is in doubt or behind its floor");
  take({.action = Action::declare_lost, .node = std::countr_one(dead_)});
  if (!recovers()) fail("stuck even after declare-lost");
}

std::string Model::describe() const {
  std::string text;
  for (int node = 0; node < shape_.nodes(); ++node) {
    const Node& self = nodes_[node];
    if (self.dead || self.disk.buried)
      text += fmt::format("| {} {} ", name_of(member(node)), self.dead ? "dead" : "left");
    if (!self.core) continue;
    const Raft& core = *self.core;
    const Membership& members = core.members();
    const HardState& state = core.state();
    text += fmt::format("| {}{}{} t{} {}.{} c{} ", name_of(core.self()), core.leading() ? "*" : "",
                        state.in_doubt ? "?" : "", state.term, core.log().last().term, core.log().last_index(),
                        core.commit());
    for (const Member voter : members.voters) text += name_of(voter);
    for (const Member learner : members.learners) text += "+" + name_of(learner);
    if (members.swap) text += fmt::format("({}>{})", name_of(members.swap->leaving), name_of(members.swap->coming));
    text += state.floor > core.log().last() ? fmt::format(" floor {}.{} ", state.floor.term, state.floor.index) : " ";
  }
  return text;
}

}  // namespace th::raft::test
