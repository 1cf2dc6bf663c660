#include "cluster/membership/contact.h"

#include "base/limits.h"
#include "base/log.h"
#include "cluster/routing/protocol.h"

namespace th::cluster {
namespace {

constexpr Duration kSweepGrace = 100ms;
constexpr Duration kLeadersVouchFor = 300ms;  // Not long, as they are still known for a moment after a cut.
constexpr Duration kCatalogPatience = 200ms;
constexpr Duration kHostPatience = 600ms;
constexpr Duration kPingTimeout = 2s;
constexpr Duration kStall = 100ms;
constexpr std::size_t kMostHosts = 31;

// Result groups do not count: the gateways may hold them among themselves.
bool most_have_a_leader(const Replicas& replicas) {
  std::vector<GroupId> groups = replicas.groups();
  std::erase_if(groups, [](GroupId group) { return kind_of(group) != GroupKind::partition; });
  const auto led = std::ranges::count_if(groups, [&](GroupId group) { return bool(replicas.hint(group).leader); });
  return 2 * led > std::ssize(groups);
}

// Spread evenly, and the same each time, so that no further connections are opened.
std::vector<NodeId> sample_of_hosts(const Catalog& catalog) {
  std::vector<NodeId> hosts;
  for (const auto& [id, node] : catalog.nodes) {
    if (node.profile.role == NodeRole::data && expected_up(node.state)) hosts.push_back(id);
  }
  std::vector<NodeId> sample(std::min(hosts.size(), kMostHosts));
  for (std::size_t index = 0; index < sample.size(); ++index)
    sample[index] = hosts[index * hosts.size() / sample.size()];
  return sample;
}

}  // namespace

Contact::Contact(Context context) : context_(context), timer_(context.env.loop) {
  context.bus.serve<Ping>([](NodeId, Ping, Done<> reply) { reply({}); });
  confirm();
}

void Contact::confirm() { confirm_for(context_.env.limits.sweep_interval + kSweepGrace); }

void Contact::confirm_for(Duration span) {
  if (std::exchange(cut_off_, false)) log::info("this node reaches the cluster again");
  after(span, &Contact::ping_catalog);
}

// A node that was paused or starved may not have read its answers, so it starts again.
void Contact::after(Duration delay, void (Contact::*step)()) {
  timer_.start(delay, [this, step, due = context_.env.loop.now() + delay] {
    context_.env.loop.now() - due > kStall ? ping_catalog() : (this->*step)();
  });
}

void Contact::ping_catalog() {
  if (!context_.catalog.formed()) return confirm();
  if (most_have_a_leader(context_.replicas)) return confirm_for(kLeadersVouchFor);
  const std::vector<NodeId>& replicas = context_.catalog->placement[kCatalogGroup.value];
  ping(replicas, replicas.size() / 2 + 1);
  after(kCatalogPatience, &Contact::ping_hosts);
}

void Contact::ping_hosts() {
  const std::vector<NodeId> hosts = sample_of_hosts(*context_.catalog);
  ping(hosts, hosts.size() / 2 + 1);
  after(kHostPatience, &Contact::give_up);
}

void Contact::give_up() {
  if (!std::exchange(cut_off_, true)) log::warn("this node cannot reach most of the cluster");
  ping_catalog();
}

void Contact::ping(const std::vector<NodeId>& nodes, std::size_t needed) {
  const auto answers = std::make_shared<std::size_t>(0);
  for (const NodeId node : nodes) {
    context_.bus.ask(node, Ping{}, kPingTimeout, [this, answers, needed](const Result<>& answer) {
      if (answer && ++*answers == needed) confirm();
    });
  }
}

}  // namespace th::cluster
