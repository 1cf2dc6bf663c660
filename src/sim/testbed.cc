#include "sim/testbed.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/contains.h"

namespace th::sim {
namespace {

constexpr std::string_view kAdminToken = "simulated-admin-token";
constexpr std::uint32_t kSeedNodes = 3;

// A client's connection. It breaks when the node lets go of it without an answer, as when its process ends.
class Connection {
 public:
  Connection(fake::World& world, std::shared_ptr<Fn<void(Reply)>> done) : world_(world), done_(std::move(done)) {}
  Connection(Connection&&) = default;
  ~Connection() {
    if (done_) answer(std::nullopt);
  }

  void answer(Reply reply) {
    TH_CHECK(done_ != nullptr);
    world_.after(100us, [done = std::move(done_), reply = std::move(reply)]() mutable {
      if (*done) std::exchange(*done, nullptr)(std::move(reply));
    });
  }

 private:
  fake::World& world_;
  std::shared_ptr<Fn<void(Reply)>> done_;
};

std::vector<std::string> names(const std::vector<Member>& members) {
  std::vector<std::string> named;
  named.reserve(members.size());
  for (const Member& member : members)
    named.push_back(fmt::format("{}.{}", member.node, member.incarnation.value % 1000));
  return named;
}

}  // namespace

Testbed::Testbed(std::uint64_t seed, Shape shape) : shape_(shape), world_(seed) {
  net().needs_addresses = true;
  while (ids_.size() < shape.nodes) add_node();
}

Formation Testbed::formation() const {
  return {shape_.founders != 0 ? shape_.founders : shape_.nodes, shape_.partitions, shape_.replicas,
          sha256(kAdminToken)};
}

bool Testbed::form() {
  for (const NodeId id : std::span(ids_).first(formation().nodes)) TH_CHECK(start(id));
  Result<> formed;
  for (int attempt = 0; attempt < 20; ++attempt) {
    world_.run_for(100ms);
    formed = world_.await<Result<>>([&](auto done) { node(ids_.front())->cluster().form(formation(), done); });
    if (formed) break;
  }
  for (const NodeId id : ids_) TH_CHECK(start(id));
  if (!formed) {
    verdict_.violate("progress", "the cluster did not form: {}", formed.error().detail);
  } else if (!run_until_healthy(30s)) {
    verdict_.violate("progress", "the new cluster did not settle: {}", ailment().value_or(""));
  }
  return verdict_.clean();
}

NodeId Testbed::add_node() {
  last_id_ = last_id_.next();
  world_.host(last_id_);
  return ids_.emplace_back(last_id_);
}

bool Testbed::is_member(NodeId id) {
  return std::ranges::any_of(ids_, [this, id](NodeId other) {
    return node(other) != nullptr && node(other)->cluster().catalog()->nodes.contains(id);
  });
}

void Testbed::retire(NodeId id) {
  host(id).power_loss();
  std::erase(ids_, id);
}

Result<> Testbed::start(NodeId id) {
  if (host(id).up() || std::ranges::find(ids_, id) == ids_.end()) return {};
  Env& env = world_.boot(id);
  env.release = release(id);
  running_.erase(id);
  auto opened = Node::open(env, options_for(id));
  if (!opened) {
    log::info("node {} did not start: {}", id, opened.error().detail);
    host(id).crash();
    return std::unexpected(opened.error());
  }
  Node& started = host(id).keep(*std::move(opened));
  running_[id] = {&env, &started};
  watch_leaders(started);
  return {};
}

Task Testbed::freeze_and_copy(NodeId id) {
  host(id).freeze_and_copy();
  return [this, id, original = running_.at(id)] {
    host(id).thaw_original();
    running_[id] = original;
  };
}

Node* Testbed::node(NodeId id) { return id && host(id).up() ? running_[id].node : nullptr; }

NodeOptions Testbed::options_for(NodeId id) {
  NodeOptions options;
  options.cluster.profile = {.address = fake::Net::address_of(id),
                             .url = fmt::format("http://node{}", id),
                             .zone = fmt::format("zone{}", id.value % shape_.zones),
                             .role = id.value <= shape_.gateways ? NodeRole::gateway : NodeRole::data};
  for (std::size_t index = 0; index < std::min<std::size_t>(kSeedNodes, ids_.size()); ++index) {
    options.cluster.seeds.push_back(fake::Net::address_of(ids_[index]));
  }
  options.open_store = [this](const std::string& /*place*/) { return std::make_shared<FolderStore>(archive_.files()); };
  return options;
}

void Testbed::watch_leaders(Node& node) {
  node.replicas().on_leader_change([this](GroupId group, LeaderHint hint) {
    if (!hint.leader) return;
    const auto [known, added] = leaders_.emplace(std::pair(group, hint.term), hint.leader);
    if (added) log::debug("group {} has leader {} in term {}", group, hint.leader, hint.term);
    if (known->second != hint.leader) {
      verdict_.violate("one leader", "nodes {} and {} led group {} in term {}", known->second, hint.leader, group,
                       hint.term);
    }
  });
}

void Testbed::send(NodeId via, HttpRequest request, Duration patience, Fn<void(Reply)> done) {
  const auto finish = std::make_shared<Fn<void(Reply)>>([this, done = std::move(done)](Reply reply) mutable {
    digest_ = checksum(reply ? reply->body : "", digest_ + static_cast<std::uint64_t>(world_.elapsed().count()));
    done(std::move(reply));
  });
  world_.after(patience, [finish] {
    if (*finish) std::exchange(*finish, nullptr)(std::nullopt);
  });
  Connection connection(world_, finish);
  Node* const target = node(via);
  if (target == nullptr) return;
  if (!request.header("authorization"))
    request.headers.emplace_back("authorization", fmt::format("Bearer {}", kAdminToken));
  request.arrived = running_[via].env->loop.now();
  running_[via].env->loop.post([target, request = std::move(request), connection = std::move(connection)]() mutable {
    target->http().handle(std::move(request), [connection = std::move(connection)](HttpResponse response) mutable {
      connection.answer(std::move(response));
    });
  });
}

Reply Testbed::fetch(NodeId via, HttpRequest request, Duration patience) {
  return world_.await<Reply>([&](auto done) { send(via, std::move(request), patience, done); }, patience + 1s);
}

Duration Testbed::time_lost() {
  Duration lost{0};
  for (NodeId id{1}; id <= last_id_; id = id.next()) lost += host(id).time_lost();
  return lost;
}

NodeId Testbed::leader(GroupId group) {
  LeaderHint best;
  for (const NodeId id : ids_) {
    Node* const running = node(id);
    if (running == nullptr || !running->replicas().leads(group)) continue;
    if (const LeaderHint hint = running->replicas().hint(group); hint.term > best.term) best = hint;
  }
  return best.leader;
}

std::vector<NodeId> Testbed::voters(GroupId group) {
  const NodeId first = leader(group);
  if (!first) return {};
  std::vector<NodeId> ids{first};
  const GroupStatus status = node(first)->replicas().status(group).value();
  for (const Member& voter : status.members.voters) {
    if (voter.node != first) ids.push_back(voter.node);
  }
  return ids;
}

std::optional<std::string> Testbed::ailment() {
  for (const NodeId id : ids_) {
    if (node(id) == nullptr) return fmt::format("node {} is down", id);
  }
  for (GroupId group; group.value < group_count(); group = group.next()) {
    if (auto found = ailment(group)) return fmt::format("group {} {}", group, *found);
  }
  for (const NodeId id : ids_) {
    if (!node(id)->cluster().ready()) return fmt::format("node {} is not ready", id);
    if (node(id)->cluster().cut_off()) return fmt::format("node {} takes itself for cut off", id);
  }
  return std::nullopt;
}

std::optional<std::string> Testbed::ailment(GroupId group) {
  const NodeId first = leader(group);
  if (!first) {
    std::set<NodeId> awaited;
    for (const NodeId id : ids_) {
      const auto status = node(id) == nullptr ? std::nullopt : node(id)->replicas().status(group);
      if (status) awaited.insert(status->awaited.begin(), status->awaited.end());
    }
    return awaited.empty() ? "has no leader" : fmt::format("waits in doubt for nodes {}", awaited);
  }
  const GroupStatus led = node(first)->replicas().status(group).value();
  if (led.members.voters.size() < shape_.replicas) return "lacks a voter";
  if (!led.members.learners.empty()) return fmt::format("has a learner on node {}", led.members.learners[0].node);
  if (!led.lagging.empty()) return fmt::format("lags on node {}", led.lagging[0]);
  for (const Member& voter : led.members.voters) {
    Node* const running = node(voter.node);
    if (running == nullptr || running->replicas().self() != voter) {
      return fmt::format("lists a former disk of node {}", voter.node);
    }
    const std::optional<GroupStatus> status = running->replicas().status(group);
    if (!status || !status->caught_up || !status->awaited.empty() || status->members != led.members) {
      return fmt::format("has not caught up on node {}", voter.node);
    }
  }
  return std::nullopt;
}

std::optional<GroupId> Testbed::group_short_of_a_disk(const std::set<NodeId>& trusted) {
  const auto on_its_disk = [&](const Member& voter) {
    if (!contains(ids_, voter.node)) return false;
    return node(voter.node) == nullptr || trusted.contains(voter.node) || node(voter.node)->replicas().self() == voter;
  };
  for (GroupId group; group.value < group_count(); group = group.next()) {
    const NodeId first = leader(group);
    if (!first) continue;
    const Membership members = node(first)->replicas().status(group).value().members;
    if (std::ranges::count_if(members.voters, on_its_disk) < shape_.replicas) return group;
  }
  return std::nullopt;
}

bool Testbed::run_until_healthy(Duration patience) {
  const Duration end = world_.elapsed() + patience;
  while (ailment() && world_.elapsed() < end && verdict_.clean()) world_.run_for(100ms);
  return !ailment();
}

void Testbed::log_state() {
  std::erase_if(running_, [this](const auto& entry) { return !host(entry.first).up(); });
  std::set<GroupId> groups;
  for (GroupId group; group.value < group_count(); group = group.next()) {
    if (ailment(group)) groups.insert(group);
  }
  for (const auto& [id, running] : running_) {
    const Catalog& catalog = *running.node->cluster().catalog();
    std::string states;
    for (const auto& [other, info] : catalog.nodes)
      states += fmt::format(" {}={}", other, static_cast<int>(info.state));
    log::info("node {}: catalog {}, states{}, lost {}, {} moving", names({running.node->replicas().self()})[0],
              catalog.version, states, names(catalog.lost), catalog.moving.size());
    for (const auto& [group, from] : catalog.moving) groups.insert(group);
  }
  for (const GroupId group : groups) {
    for (const auto& [id, running] : running_) {
      const auto status = running.node->replicas().status(group);
      if (!status) continue;
      const Catalog& catalog = *running.node->cluster().catalog();
      log::info(
          "group {} on node {}: leader {} term {} applied {} caught up {} voters {} learners {} lagging {} "
          "awaited {} wanted {}",
          group, id, status->hint.leader, status->hint.term, status->applied, status->caught_up,
          names(status->members.voters), names(status->members.learners), status->lagging, status->awaited,
          catalog.cluster ? names(catalog.voters(group)) : names({}));
    }
  }
}

}  // namespace th::sim
