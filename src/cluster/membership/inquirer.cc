#include "cluster/membership/inquirer.h"

#include <fmt/ranges.h>

#include "base/contains.h"
#include "base/log.h"
#include "cluster/routing/succession.h"

namespace th::cluster {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kFetchTimeout = 2s;
constexpr Duration kFirstWarning = 5s;  // A leader of the catalog confirms the copy sooner.
constexpr Duration kWarningGap = 10s;
constexpr Duration kLearningGap = 10s;
// Enough to make up half of seven replicas at once, and few enough for a cluster of hundreds to boot together.
constexpr std::size_t kAskedAtOnce = 4;
// A name may stand for every node of a large cluster.
constexpr std::size_t kMostAddressesOfASeed = 16;

}  // namespace

Inquirer::Inquirer(Context context, const ClusterOptions& options)
    : context_(context),
      memory_(context),
      voucher_(context, options.standalone, [this] { publish(); }),
      seeds_(options.seeds),
      timer_(context.env.loop),
      warning_timer_(context.env.loop) {
  std::erase(seeds_, options.profile.address);
  context.catalog.on_change([this] { publish(); });
  publish();
  timer_.start(0ms, [this] { tick(); });
  warning_timer_.start(kFirstWarning, [this] { warn_while_waiting(); });
}

void Inquirer::tick() {
  review();
  if (heard_) return learn_seeds();
  timer_.start(kTick, [this] { tick(); });
  if (!context_.catalog.formed()) return;  // Its first catalog must come with the genesis: see Enrolment.
  for (const std::string& seed : seeds_) {
    if (!has_answered(seed)) ask_seed(seed);
  }
  resolve_the_gone();
  const auto& nodes = context_.catalog->nodes;
  for (std::size_t count = 0; count < std::min(kAskedAtOnce, nodes.size()); ++count) {
    const auto next = nodes.upper_bound(last_asked_ ? last_asked_ : context_.env.self);
    last_asked_ = (next != nodes.end() ? next : nodes.begin())->first;
    if (matters(last_asked_)) ask(last_asked_);
  }
}

void Inquirer::warn_while_waiting() {
  const auto any = [&](bool GroupStatus::* waits) {
    return std::ranges::any_of(context_.replicas.groups(),
                               [&](GroupId group) { return *context_.replicas.status(group).*waits; });
  };
  if (any(&GroupStatus::awaits_seeds)) {
    log::warn("too few other nodes answer to tell whether this disk is an old one; the seeds are {}",
              fmt::join(seeds_, ", "));
  } else if (any(&GroupStatus::awaits_word)) {
    log::warn(
        "no other node can tell whether this data folder is an old copy; if it is the latest, run: tallyhost folder "
        "vouch DATA_DIR");
  } else if (heard_) {
    return;
  }
  warning_timer_.start(kWarningGap, [this] { warn_while_waiting(); });
}

// Once a seed is lost, it is too late to ask it which node it is.
void Inquirer::learn_seeds() {
  for (const std::string& seed : seeds_) {
    if (memory_.knows(seed)) continue;
    if (context_.catalog.formed()) ask_seed(seed);
    timer_.start(context_.catalog.formed() ? kLearningGap : kTick, [this] { learn_seeds(); });
  }
}

void Inquirer::ask_seed(const std::string& name) {
  if (!resolving_.insert(name).second) return;
  context_.env.network.resolve(name, [this, name](std::vector<std::string> addresses) {
    resolving_.erase(name);
    addresses.resize(std::min(addresses.size(), kMostAddressesOfASeed));
    for (const std::string& address : addresses_[name] = std::move(addresses)) {
      if (!identifying_.insert(address).second) continue;
      context_.env.network.identify(address, [this, name, address](NodeId node) {
        identifying_.erase(address);
        if (!node) return;
        ask(nodes_[address] = node);
        note_seed(name, node);
      });
    }
  });
}

void Inquirer::note_seed(const std::string& name, NodeId node) {
  const std::vector<std::string>& addresses = addresses_.at(name);
  if (contains(seeds_, name)) memory_.note(name, addresses, addresses.size() == 1 ? node : NodeId());
}

// A seed may spell the address of a node that will never answer otherwise than the catalog does.
void Inquirer::resolve_the_gone() {
  for (const auto& [id, node] : context_.catalog->nodes) {
    const std::string& name = node.profile.address;
    if (id == context_.env.self || matters(id) || addresses_.contains(name) || !resolving_.insert(name).second)
      continue;
    context_.env.network.resolve(name, [this, name](std::vector<std::string> addresses) {
      resolving_.erase(name);
      if (!addresses.empty()) addresses_[name] = std::move(addresses);
    });
  }
}

void Inquirer::ask(NodeId node) {
  if (node == context_.env.self) return review();
  if (heard_ || answered_.contains(node) || !asking_.insert(node).second) return;
  context_.bus.ask(node, context_.catalog.request(false), kFetchTimeout, [this, node](Result<Fetched> fetched) {
    asking_.erase(node);
    if (!fetched || context_.replicas.is_ousted(fetched->member)) return;
    if (fetched->update.version != 0) informants_.insert(node);
    context_.catalog.absorb(std::move(fetched->update));
    answered_.insert(node);
    review();
  });
}

bool Inquirer::matters(NodeId node) const {
  const NodeInfo& info = *context_.catalog->find(node);
  return node != context_.env.self && !dismissed(info.state) && !context_.replicas.is_lost({node, info.incarnation});
}

bool Inquirer::has_answered(const std::string& seed) const {
  const auto settled = [&](const std::string& address) {
    const auto found = nodes_.find(address);
    if (found != nodes_.end()) return found->second == context_.env.self || answered_.contains(found->second);
    return std::ranges::any_of(context_.catalog->nodes, [&](const auto& node) {
      const std::string& name = node.second.profile.address;
      const auto resolved = addresses_.find(name);
      const bool is_there = name == address || (resolved != addresses_.end() && contains(resolved->second, address));
      return is_there && (!matters(node.first) || answered_.contains(node.first));
    });
  };
  const auto resolved = addresses_.find(seed);
  if (settled(seed)) return true;
  if (resolved == addresses_.end()) return false;
  const NodeId once = memory_.node_at(seed, resolved->second);
  if (once != context_.env.self && context_.catalog->find(once) != nullptr && !matters(once)) return true;
  return !resolved->second.empty() && std::ranges::all_of(resolved->second, settled);
}

bool Inquirer::has_heard_enough() const {
  const Catalog& catalog = *context_.catalog;
  const bool seeds_answered = std::ranges::all_of(seeds_, [&](const auto& seed) { return has_answered(seed); });
  if (context_.catalog.formed() && informants_.size() >= catalog.replicas / 2) {
    // An informant has forgotten nothing, but may have slept while such a group grew.
    const auto is_small = [&](const auto& nodes) { return nodes.size() <= catalog.replicas / 2; };
    return seeds_answered || std::ranges::none_of(catalog.placement, is_small);
  }
  return seeds_answered && std::ranges::all_of(catalog.nodes, [&](const auto& node) {
           return !matters(node.first) || answered_.contains(node.first);
         });
}

void Inquirer::review() {
  if (heard_ || !has_heard_enough()) return;
  heard_ = true;
  publish();
}

void Inquirer::publish() {
  Directory directory{.heard = heard_};
  directory.holders = [catalog = context_.catalog.shared(),
                       successors = plan_successors(*context_.catalog)](GroupId group) {
    std::vector<Member> holders;
    if (group.value >= catalog->placement.size()) return holders;
    for (const NodeId node : catalog->holders(group)) holders.push_back({node, catalog->find(node)->incarnation});
    const auto successor = std::ranges::find(holders, successors[group.value], &Member::node);
    if (successor != holders.end()) std::iter_swap(holders.begin() + 1, successor);
    return holders;
  };
  directory.replaced = [catalog = context_.catalog.shared()](GroupId group) {
    return group.value < catalog->placement.size() ? catalog->former_holders(group) : std::vector<Member>();
  };
  directory.are_too_few = std::bind_front(&Voucher::holds_back, &voucher_);
  directory.seats = [catalog = context_.catalog.shared()](GroupId group) {
    return group.value < catalog->placement.size() ? catalog->placement[group.value].size() : catalog->replicas;
  };
  for (const auto& [id, node] : context_.catalog->nodes) {
    dismissed(node.state) ? void(undismissed_.erase(id)) : void(undismissed_[id] = node.incarnation);
    directory.zones[id] = node.profile.zone;
  }
  for (const auto& [id, incarnation] : undismissed_) directory.everyone.push_back({id, incarnation});
  context_.replicas.set_directory(std::move(directory));
}

}  // namespace th::cluster
