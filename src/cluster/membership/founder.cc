#include "cluster/membership/founder.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/limits.h"
#include "catalog/placement.h"

namespace th::cluster {
namespace {

constexpr Duration kStepTimeout = 3s;
constexpr Duration kRetryGap = 20ms;
constexpr std::uint32_t kMostNodes = 10'000;
constexpr std::uint32_t kMostPartitions = 65'536;
constexpr std::uint32_t kMostReplicas = 7;

Result<> check_range(std::string_view name, std::uint32_t value, std::uint32_t most) {
  if (value >= 1 && value <= most) return {};
  return fail(Code::bad_request, "formation", "{} must be from 1 to {}, not {}", name, most, value);
}

Result<> check(const Formation& formation) {
  TH_TRY(check_range("nodes", formation.nodes, kMostNodes));
  TH_TRY(check_range("partitions", formation.partitions, kMostPartitions));
  return check_range("replicas", formation.replicas, kMostReplicas);
}

bool came_from(const Catalog& genesis, const Formation& formation) {
  return genesis.nodes.size() == formation.nodes && genesis.partitions == formation.partitions &&
         genesis.replicas == formation.replicas &&
         genesis.principals.at("admin").tokens.front().hash == formation.admin_token;
}

}  // namespace

Founder::Founder(Context context, Enrolment& enrolment)
    : context_(context), enrolment_(enrolment), timer_(context.env.loop) {}

void Founder::form(const Formation& formation, Done<> done) {
  Result<> valid = check(formation);
  if (valid && done_) valid = fail(Code::unavailable, "forming", "this node is forming the cluster already");
  if (!valid) return context_.env.loop.post([done = std::move(done), valid]() mutable { done(valid); });
  formation_ = formation;
  deadline_ = context_.env.loop.now() + context_.env.limits.formation_deadline;
  done_ = std::move(done);
  timer_.start(0ms, [this] { attempt(); });
}

void Founder::attempt() {
  if (context_.catalog.formed()) return summon();
  std::vector<NodeId> asked = enrolment_.seeds();
  asked.push_back(context_.env.self);
  ask_all(context_.bus, asked, Gather{}, kStepTimeout, [this](const Replies<Gather>& rosters) { gathered(rosters); });
}

void Founder::gathered(const Replies<Gather>& rosters) {
  if (context_.catalog.formed()) return summon();
  std::map<NodeId, std::string> addresses;
  for (const auto& [seed, roster] : rosters) {
    if (!roster) continue;
    for (const Candidate& candidate : *roster) addresses[candidate.member.node] = candidate.profile.address;
  }
  const std::vector<NodeId> found = ids_of(addresses);
  if (found.size() > formation_.nodes) {
    return finish(fail(Code::conflict, "too_many_nodes", "{} nodes are waiting to form a cluster, not {}: {}",
                       found.size(), formation_.nodes, fmt::join(found, ", ")));
  }
  if (found.size() < formation_.nodes) {
    return retry(fmt::format("only {} of {} nodes have reached the seeds: {}", found.size(), formation_.nodes,
                             fmt::join(found, ", ")));
  }
  for (const auto& [id, address] : addresses) {
    if (id != context_.env.self) context_.env.network.set_address(id, address);
  }
  const ClusterId attempt(context_.env.loop.random() | 1U);
  ask_all(context_.bus, found, Claim{attempt}, kStepTimeout,
          [this, attempt](const Replies<Claim>& claims) { claimed(attempt, claims); });
}

void Founder::claimed(ClusterId attempt, const Replies<Claim>& claims) {
  for (const auto& [id, claim] : claims) {
    if (!claim || claim->has_value()) continue;
    TH_PROBE("cluster.formation_resumed");
    return follow(id);
  }
  Catalog genesis{
      .cluster = attempt, .version = 1, .partitions = formation_.partitions, .replicas = formation_.replicas};
  for (const auto& [id, claim] : claims) {
    if (!claim) return retry(claim.error().detail);
    genesis.nodes[id] = {.incarnation = (*claim)->member.incarnation, .profile = (*claim)->profile};
  }
  if (std::ranges::none_of(genesis.nodes,
                           [](const auto& node) { return node.second.profile.role == NodeRole::data; })) {
    return finish(fail(Code::bad_request, "formation", "every node is a gateway; a cluster needs a data node"));
  }
  genesis.level = context_.env.release.newest;
  for (const auto& [id, node] : genesis.nodes) genesis.level = std::min(genesis.level, node.profile.release.newest);
  genesis.lineage = {attempt.value};
  genesis.lease.us = context_.env.limits.token_lease.count();
  genesis.last_principal = PrincipalId(1);
  genesis.principals["admin"] = {
      genesis.last_principal, {.admin = true}, {{formation_.admin_token, context_.env.loop.wall_us()}}};
  offload(
      context_.env, Pool::storage,
      [genesis = std::move(genesis), coordinators = context_.env.limits.coordinators]() mutable {
        genesis.placement = plan_placement(genesis, {.coordinators = coordinators});
        return std::move(genesis);
      },
      [this](Catalog planned) { install(std::move(planned)); });
}

void Founder::install(Catalog genesis) {
  const NodeId first = genesis.nodes.begin()->first;
  context_.bus.ask(first, Install{std::move(genesis)}, kStepTimeout, [this, first](const Result<>& installed) {
    if (!installed) return retry(installed.error().detail);
    follow(first);
  });
}

void Founder::follow(NodeId formed) {
  enrolment_.announce_to(formed, [this](const Result<>& adopted) {
    if (!adopted) return retry(adopted.error().detail);
    summon();
  });
}

void Founder::summon() {
  const std::shared_ptr<const Catalog>& genesis = enrolment_.genesis();
  if (!genesis || !came_from(*genesis, formation_)) {
    return finish(
        fail(Code::conflict, "already_formed", "this node is in a cluster that was formed with other settings"));
  }
  // A new disk takes the catalog from any seed, but is entered in it only if that cluster still has a majority.
  if (!context_.catalog->names(context_.replicas.self())) {
    if (context_.env.loop.now() < deadline_) return retry("this node is joining");
    return finish(fail(Code::conflict, "earlier_cluster",
                       "this node has entered an earlier cluster, which has no majority to take it in. To form a new "
                       "one, stop all nodes, then empty their folders, and only then start them"));
  }
  std::vector<NodeId> founders = ids_of(genesis->nodes);
  std::erase_if(founders, [&](NodeId id) { return context_.catalog->nodes.at(id).state != NodeState::active; });
  ask_all(context_.bus, founders, Summon{}, kStepTimeout, [this](const Replies<Summon>& answers) {
    for (const auto& [id, answer] : answers) {
      if (!answer) return retry(fmt::format("the cluster is formed, but node {} has not confirmed it", id));
    }
    finish({});
  });
}

void Founder::retry(std::string why) {
  Loop& loop = context_.env.loop;
  if (loop.now() >= deadline_) return finish(std::unexpected(Error{Code::unavailable, "forming", std::move(why)}));
  // At random, so that rivals fall out of step.
  timer_.start(kRetryGap + Duration(loop.random() % (kRetryGap.count() * 2)), [this] { attempt(); });
}

void Founder::finish(Result<> outcome) { std::exchange(done_, nullptr)(std::move(outcome)); }

}  // namespace th::cluster
