#include "deploy/blobs.h"

#include <algorithm>

#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"

namespace th::deploy {
namespace {

constexpr Duration kAskNextAfter = 250ms;
constexpr Duration kFetchTimeout = 10s;
constexpr std::size_t kOtherPeersAsked = 8;
constexpr std::size_t kRecentBlobs = 8;
constexpr Duration kRecentFor = 10s;
constexpr Duration kFirstSweepAfter = 5s;
constexpr Duration kSweepInterval = 1min;
constexpr Duration kRefreshTimeout = 5s;
constexpr Duration kRestockAfter = 2s;

Blob share(Bytes bytes) { return std::make_shared<const Bytes>(std::move(bytes)); }

}  // namespace

const std::vector<NodeId>& keepers(const Catalog& catalog) {
  static const std::vector<NodeId> none;
  return catalog.placement.empty() ? none : catalog.placement[kCatalogGroup.value];
}

std::map<Digest, Digest> modules_of(const Catalog& catalog) {
  std::map<Digest, Digest> modules;
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) modules[version.native] = version.artifact;
  }
  return modules;
}

Blobs::Blobs(Env& env, Bus& bus, Cluster& cluster)
    : env_(env),
      bus_(bus),
      cluster_(cluster),
      files_(env.disk),
      forget_recent_(env.loop),
      next_restock_(env.loop),
      next_sweep_(env.loop) {
  bus.serve<Fetch>([this](NodeId /*from*/, const Fetch& request, Done<Bytes> done) {
    get_local(request.blob, [done = std::move(done)](const Result<Blob>& blob) mutable {
      if (!blob) return done(std::unexpected(blob.error()));
      done(**blob);
    });
  });
  bus.serve<Keep>(
      [this](NodeId /*from*/, const Keep& request, Done<Keep::Reply> done) { keep(request, std::move(done)); });
  cluster.on_catalog([this] { stock(); });
  cluster.on_stocktaking([this] { return take_stock(); });
  stock();
  next_sweep_.start(kFirstSweepAfter, [this] { sweep(); });
}

void Blobs::get(const Digest& hash, NodeId source, Done<Blob> done) {
  auto& search = searches_[hash];
  const bool first = search == nullptr;
  if (first) search = std::make_shared<Search>(env_.loop);
  search->waiters.push_back(std::move(done));
  if (!first) {
    if (source && source != env_.self && std::ranges::count(search->unasked, source) == 0)
      search->unasked.push_back(source);
    return;
  }
  search->unasked = peers_to_ask(source);
  get_local(hash, [this, hash](const Result<Blob>& blob) {
    if (blob) return finish(hash, blob);
    if (blob.error().code != Code::not_found) log::warn("{}; fetching it again", blob.error().detail);
    ask_next(hash);
  });
}

void Blobs::add(const Digest& hash, const Blob& blob) {
  if (recent_.size() >= kRecentBlobs) recent_.clear();
  recent_[hash] = blob;
  forget_recent_.start(kRecentFor, [this] { recent_.clear(); });
  env_.executor.post(Pool::storage, [this, blob] {
    if (const auto written = files_.write(*blob); !written)
      log::warn("cannot store a service: {}", written.error().detail);
  });
}

// Not on Pool::storage, where a call that waits for its code could queue behind compactions.
void Blobs::get_local(const Digest& hash, Done<Blob> done) {
  if (const auto found = recent_.find(hash); found != recent_.end()) {
    return env_.loop.post([blob = found->second, done = std::move(done)]() mutable { done(blob); });
  }
  const auto read = [this, hash]() -> Result<Blob> { return share(TH_TRY(files_.read(hash))); };
  offload(env_, Pool::request, read, std::move(done));
}

std::vector<NodeId> Blobs::peers_to_ask(NodeId source) {
  const Catalog& catalog = *cluster_.catalog();
  std::vector<NodeId> peers;
  const auto add_some = [&](std::vector<NodeId> nodes, std::size_t most) {
    std::erase_if(nodes,
                  [&](NodeId node) { return !node || node == env_.self || std::ranges::count(peers, node) > 0; });
    for (; most > 0 && !nodes.empty(); --most) {
      std::swap(nodes[env_.loop.random() % nodes.size()], nodes.back());
      peers.push_back(nodes.back());
      nodes.pop_back();
    }
  };
  std::map<NodeState, std::vector<NodeId>> in_state;
  for (const auto& [node, info] : catalog.nodes) in_state[info.state].push_back(node);
  add_some({source}, 1);
  if (!catalog.placement.empty()) add_some(catalog.holders(kCatalogGroup), SIZE_MAX);
  // Any node may have been a keeper once. Those that are keepers now leave none out.
  const std::size_t most = is_keeper() ? SIZE_MAX : kOtherPeersAsked;
  add_some(in_state[NodeState::draining], most);
  add_some(in_state[NodeState::active], most);
  if (is_keeper()) add_some(in_state[NodeState::removed], kOtherPeersAsked);
  std::ranges::reverse(peers);
  return peers;
}

void Blobs::ask_next(const Digest& hash) {
  const std::shared_ptr<Search> search = searches_.at(hash);
  if (search->unasked.empty()) {
    if (search->unanswered > 0) return;
    return finish(hash, fail(Code::unavailable, "no_artifact", "no reachable node has the artifact {}", to_hex(hash)));
  }
  const NodeId peer = search->unasked.back();
  search->unasked.pop_back();
  ++search->unanswered;
  search->next_ask.start(kAskNextAfter, [this, hash] { ask_next(hash); });
  bus_.ask(peer, Fetch{hash}, kFetchTimeout, [this, hash, weak = std::weak_ptr(search)](Result<Bytes> reply) {
    auto verify = [hash, reply = std::move(reply)]() mutable -> Result<Blob> {
      Blob blob = share(TH_TRY(std::move(reply)));
      if (sha256(*blob) == hash) return blob;
      TH_PROBE("deploy: fetched blob does not match its hash");
      return fail(Code::corrupt, "checksum", "a peer sent other bytes than were asked for");
    };
    offload(env_, Pool::request, std::move(verify),
            [this, hash, weak](Result<Blob> blob) { on_answer(hash, weak, std::move(blob)); });
  });
}

void Blobs::on_answer(const Digest& hash, const std::weak_ptr<Search>& search, Result<Blob> blob) {
  if (search.expired()) return;
  --search.lock()->unanswered;
  if (!blob) return ask_next(hash);
  add(hash, *blob);
  finish(hash, blob);
}

void Blobs::finish(const Digest& hash, const Result<Blob>& blob) {
  auto waiters = std::move(searches_.extract(hash).mapped()->waiters);
  for (Done<Blob>& waiter : waiters) waiter(blob);
}

void Blobs::keep(const Keep& request, Done<Keep::Reply> done) {
  auto write = [this, blobs = std::vector<Bytes>(request.blobs.begin(), request.blobs.end())]() -> Result<Keep::Reply> {
    for (const Bytes& blob : blobs) TH_TRY(files_.write(blob));
    return {};
  };
  offload(env_, Pool::storage, std::move(write), std::move(done));
}

bool Blobs::is_keeper() const { return contains(keepers(*cluster_.catalog()), env_.self); }

void Blobs::stock() {
  const Catalog& catalog = *cluster_.catalog();
  const NodeInfo* self = catalog.find(env_.self);
  const bool counts = is_keeper() || (self != nullptr && self->state == NodeState::draining);
  std::map<Digest, Shelved> before = std::exchange(shelf_, {});
  for (const Digest& hash : counts ? catalog.artifacts() : std::set<Digest>()) {
    const Shelved state = shelf_[hash] = before[hash];
    if (state == Shelved::unknown && !looking_.contains(hash)) look_for(hash);
  }
  report_stocked();
}

void Blobs::look_for(const Digest& hash) {
  looking_.insert(hash);
  const auto store = [this, hash](const Result<Blob>& blob) {
    if (!blob) return end_look(hash, Shelved::missing);
    // get() stores it too, and reports a failure, but does not wait for the disk.
    offload(
        env_, Pool::storage, [this, blob = *blob] { return files_.write(*blob); },
        [this, hash](const Result<>& written) { end_look(hash, written ? Shelved::held : Shelved::missing); });
  };
  offload(
      env_, Pool::storage, [this, hash] { return files_.read(hash).has_value(); },
      [this, hash, store](bool held) {
        if (held || !is_keeper()) return end_look(hash, held ? Shelved::held : Shelved::missing);
        get(hash, NodeId(), store);
      });
}

void Blobs::end_look(const Digest& hash, Shelved state) {
  looking_.erase(hash);
  if (const auto shelved = shelf_.find(hash); shelved != shelf_.end()) shelved->second = state;
  if (state == Shelved::missing && !next_restock_.pending()) next_restock_.start(kRestockAfter, [this] { restock(); });
  report_stocked();
}

void Blobs::restock() {
  for (const auto& [hash, state] : shelf_) {
    if (state == Shelved::missing && !looking_.contains(hash)) look_for(hash);
  }
}

// A blob that cannot be had now must not keep the node from serving.
void Blobs::report_stocked() {
  cluster_.set_stocked(!std::ranges::any_of(looking_, [this](const Digest& hash) {
    const auto shelved = shelf_.find(hash);
    return shelved != shelf_.end() && shelved->second == Shelved::unknown;
  }));
}

// Native code is not missed by a node that has its module, since it can be made again.
Stock Blobs::take_stock() const {
  const auto can_remake = [this](const Digest& native) {
    const std::map<Digest, Digest> modules = modules_of(*cluster_.catalog());
    const auto module = modules.contains(native) ? shelf_.find(modules.at(native)) : shelf_.end();
    return module != shelf_.end() && module->second == Shelved::held;
  };
  Stock stock;
  for (const auto& [hash, state] : shelf_) {
    stock.checked = stock.checked && state != Shelved::unknown;
    if (state == Shelved::missing && !can_remake(hash)) stock.missing.push_back(hash);
  }
  return stock;
}

void Blobs::sweep() {
  offload(
      env_, Pool::storage, [this] { return files_.list(); },
      [this](const Result<std::vector<BlobFiles::Listed>>& stored) {
        if (stored) reconcile(*stored);
        next_sweep_.start(kSweepInterval, [this] { sweep(); });
      });
}

void Blobs::reconcile(const std::vector<BlobFiles::Listed>& stored) {
  std::set<Digest> missing = cluster_.catalog()->artifacts();
  std::map<Digest, Instant> unlisted;
  bool any_expired = false;
  for (const auto& [hash, written] : stored) {
    if (missing.erase(hash) > 0) continue;
    if (written) unlisted_since_.erase(hash);
    const Instant since = unlisted_since_.try_emplace(hash, env_.loop.now()).first->second;
    unlisted.emplace(hash, since);
    any_expired |= env_.loop.now() - since >= env_.limits.unlisted_artifact_life;
  }
  unlisted_since_ = std::move(unlisted);

  // Besides those that have gone, one a sweep is read through, in turn.
  auto next = shelf_.upper_bound(last_read_);
  if (next == shelf_.end()) next = shelf_.begin();
  if (next != shelf_.end()) missing.insert(last_read_ = next->first);
  for (const Digest& hash : missing) {
    if (shelf_.contains(hash) && !looking_.contains(hash)) look_for(hash);
  }
  // A stale copy of the catalog must never be the reason to delete a blob.
  if (!any_expired) return;
  cluster_.refresh(kRefreshTimeout, [this](const Result<>& fresh) {
    if (fresh) remove_expired();
  });
}

void Blobs::remove_expired() {
  const std::set<Digest> listed = cluster_.catalog()->artifacts();
  for (const auto& [hash, since] : unlisted_since_) {
    if (listed.contains(hash) || env_.loop.now() - since < env_.limits.unlisted_artifact_life) continue;
    env_.executor.post(Pool::storage, [this, hash] { std::ignore = files_.remove(hash); });
  }
}

}  // namespace th::deploy
