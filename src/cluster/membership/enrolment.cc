#include "cluster/membership/enrolment.h"

#include <ranges>

#include "base/check.h"
#include "base/contains.h"
#include "base/log.h"
#include "env/disk_faults.h"

namespace th::cluster {
namespace {

constexpr Duration kFirstGap = 20ms;
constexpr Duration kLongestGap = 1s;
constexpr Duration kAnnounceTimeout = 5s;
constexpr Duration kRosterMemory = 5s;
constexpr Duration kAddressMemory = 15s;  // Several of the Joiner's searches.
// A name may stand for every node of a large cluster.
constexpr std::size_t kMostSeedsOfAName = 16;

std::unexpected<Error> not_formed() { return fail(Code::unavailable, "forming", "the cluster is not formed yet"); }

}  // namespace

Enrolment::Enrolment(Context context, ClusterOptions options)
    : context_(context), options_(std::move(options)), timer_(context.env.loop) {
  Bus& bus = context.bus;
  bus.serve<Announce>([this](NodeId, Announce announce, Done<Welcome> reply) {
    if (!options_.standalone) return reply(welcome(announce.candidate));
    reply(fail(Code::conflict, "standalone", "node {} takes no other node; restart it without `standalone` first",
               context_.env.self));
  });
  context.catalog.on_change([this] {
    if (!options_.standalone ||
        std::ranges::all_of(context_.catalog->current_nodes(), [this](NodeId id) { return id == context_.env.self; }))
      return;
    context_.env.halt(
        {Code::conflict, kWrongFolder, "the cluster has other nodes, so this one cannot be `standalone`"});
  });
  bus.serve<Gather>([this](NodeId, Gather, Done<Gather::Reply> reply) { reply(roster()); });
  bus.serve<Claim>([this](NodeId, Claim request, Done<Claim::Reply> reply) { reply(claim(request.attempt)); });
  bus.serve<Summon>([this](NodeId from, Summon, Done<> reply) { announce_to(from, std::move(reply)); });
  bus.serve<Locate>([this](NodeId from, Locate request, Done<Locate::Reply> reply) {
    reply(note_address(from, std::move(request.address)));
  });
  bus.serve<Install>([this](NodeId, Install install, Done<> reply) {
    if (install.genesis.cluster != claim_) return reply(not_formed());
    adopt({.genesis = std::move(install.genesis)}, std::move(reply));
  });
}

Result<> Enrolment::load() {
  auto stored = read_catalog(context_.env.disk, "genesis");
  if (!stored && stored.error().code == Code::corrupt && !only_unreadable(stored.error())) {
    log::warn("the cluster's genesis is damaged; this node does without it");
  } else if (std::optional<Catalog> genesis = TH_TRY(std::move(stored))) {
    genesis_ = std::make_shared<Catalog>(*genesis);
    context_.catalog.absorb(*std::move(genesis));
    found_groups();
  }
  keep_announcing(kFirstGap);
  return {};
}

std::vector<NodeId> Enrolment::seeds() const {
  std::set<NodeId> distinct;
  for (const auto& [address, id] : seed_ids_) distinct.insert(id);
  return {distinct.begin(), distinct.end()};
}

void Enrolment::keep_announcing(Duration gap) {
  context_.catalog.absorb_local();
  greet_seeds();
  if (context_.catalog.formed()) return;
  timer_.start(gap, [this, gap] { keep_announcing(std::min(gap * 5 / 4, kLongestGap)); });
}

void Enrolment::greet_seeds() {
  for (const std::string& name : options_.seeds) {
    if (name == options_.profile.address || !resolving_.insert(name).second) continue;
    context_.env.network.resolve(name, [this, name](const std::vector<std::string>& addresses) {
      resolving_.erase(name);
      for (const std::string& address : addresses | std::views::take(kMostSeedsOfAName)) greet(address);
    });
  }
}

void Enrolment::greet(const std::string& address) {
  if (!greeting_.insert(address).second) return;
  const auto introduce = [this, address](NodeId seed) {
    auto done = [this, address](const Result<>& outcome) {
      greeting_.erase(address);
      if (!outcome && outcome.error().reason != "forming") seed_ids_.erase(address);
    };
    context_.catalog.formed() ? locate_through(seed, done) : announce_to(seed, done);
  };
  if (seed_ids_.contains(address) && !context_.catalog.formed()) return introduce(seed_ids_[address]);
  context_.env.network.identify(address, [this, address, introduce](NodeId seed) {
    if (!seed || seed == context_.env.self) return void(greeting_.erase(address));
    seed_ids_[address] = seed;
    introduce(seed);
  });
}

// What the seed says may be out of date, so the addresses are only tried. Whoever answers tells its own.
void Enrolment::locate_through(NodeId seed, Done<> done) {
  const auto greet_replicas = [this](const Locate::Reply& addresses) {
    // One more at random, in case this copy of the catalog is too old to know the replicas.
    std::uint64_t pick = context_.env.loop.random() % std::max<std::size_t>(addresses.size(), 1);
    for (const auto& [node, address] : addresses) {
      const bool wanted = pick-- == 0 || contains(context_.catalog->placement[kCatalogGroup.value], node);
      if (!wanted || node == context_.env.self) continue;
      context_.env.network.identify(address, [this](NodeId found) {
        if (found && found != context_.env.self)
          context_.catalog.fetch(found, false, kAnnounceTimeout, [](const Result<Fetched>&) {});
      });
    }
  };
  context_.bus.ask(seed, Locate{options_.profile.address}, kAnnounceTimeout,
                   [greet_replicas, done = std::move(done)](const Result<Locate::Reply>& addresses) mutable {
                     if (addresses) greet_replicas(*addresses);
                     done({});
                   });
}

Locate::Reply Enrolment::note_address(NodeId node, std::string address) {
  const Instant now = context_.env.loop.now();
  std::erase_if(located_, [&](const auto& entry) { return entry.second.second + kAddressMemory < now; });
  located_[node] = {std::move(address), now};
  Locate::Reply addresses;
  for (const auto& [id, located] : located_) addresses[id] = located.first;
  return addresses;
}

void Enrolment::announce_to(NodeId node, Done<> done) {
  if (context_.catalog.formed()) return done({});
  context_.bus.ask(node, Announce{self()}, kAnnounceTimeout,
                   [this, claim = claim_, done = std::move(done)](Result<Welcome> welcome) mutable {
                     if (!welcome && welcome.error().code == Code::conflict) context_.env.halt(welcome.error());
                     if (!welcome) return done(std::unexpected(welcome.error()));
                     if (claim != claim_) return done(not_formed());
                     adopt(*std::move(welcome), std::move(done));
                   });
}

Welcome Enrolment::welcome(Candidate candidate) {
  Welcome welcome;
  if (!context_.catalog.formed()) {
    const NodeId id = candidate.member.node;
    announced_[id] = {std::move(candidate), context_.env.loop.now()};
    return welcome;
  }
  if (genesis_) welcome.genesis = *genesis_;
  if (!genesis_ || context_.catalog->version > genesis_->version) welcome.latest = *context_.catalog;
  return welcome;
}

std::vector<Candidate> Enrolment::roster() {
  std::erase_if(announced_,
                [&](const auto& entry) { return entry.second.at + kRosterMemory < context_.env.loop.now(); });
  std::vector<Candidate> candidates{self()};
  for (const auto& [id, announced] : announced_) candidates.push_back(announced.candidate);
  return candidates;
}

Result<std::optional<Candidate>> Enrolment::claim(ClusterId attempt) {
  if (context_.catalog.formed()) return std::nullopt;
  if (adopting_ || !context_.replicas.groups().empty()) {
    return fail(Code::unavailable, "forming", "node {} is entering a cluster", context_.env.self);
  }
  claim_ = attempt;
  return self();
}

void Enrolment::adopt(Welcome welcome, Done<> done) {
  if (context_.catalog.formed()) return done({});
  if (adopting_ || (!welcome.genesis && !welcome.latest)) return done(not_formed());
  adopting_ = true;
  const auto genesis = welcome.genesis ? std::make_shared<const Catalog>(*welcome.genesis) : nullptr;
  Catalog latest = welcome.latest ? *std::move(welcome.latest) : *std::move(welcome.genesis);
  offload(
      context_.env, Pool::storage,
      [&disk = context_.env.disk, genesis] { return genesis ? write_catalog(disk, "genesis", *genesis) : Result<>(); },
      [this, genesis, latest = std::move(latest), done = std::move(done)](Result<> written) mutable {
        if (!written) {
          // The file may be there all the same, so this run must not take part in another formation.
          context_.env.halt(written.error());
          return done(std::move(written));
        }
        adopting_ = false;
        announced_.clear();
        genesis_ = genesis;
        log::info("entered cluster {:016x}", latest.cluster.value);
        context_.catalog.absorb(std::move(latest));
        if (genesis_) found_groups();
        done({});
      });
}

void Enrolment::found_groups() {
  if (!genesis_->names(context_.replicas.self())) return;
  for (GroupId group; group.value < genesis_->placement.size(); group = group.next()) {
    if (contains(genesis_->placement[group.value], context_.env.self)) {
      context_.replicas.found(group, genesis_->voters(group));
    }
  }
}

}  // namespace th::cluster
