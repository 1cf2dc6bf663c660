#include "cluster/membership/split_finder.h"

#include "base/contains.h"
#include "base/limits.h"
#include "base/log.h"
#include "catalog/commands.h"
#include "catalog/reconcile.h"
#include "cluster/routing/detour.h"

namespace th::cluster {
namespace {

constexpr Duration kFetchTimeout = 2s;

// Catalogs of format 4 and earlier noted no declarations.
bool has_early_loss(const Catalog& catalog) {
  return std::ranges::any_of(catalog.lost, [&](Member lost) {
    return std::ranges::none_of(catalog.declarations, [&](const auto& named) { return contains(named, lost); });
  });
}

}  // namespace

SplitFinder::SplitFinder(Context context) : context_(context), timer_(context.env.loop) { look_later(); }

void SplitFinder::look_later() {
  timer_.start(context_.env.limits.sweep_interval, [this] { look(); });
}

void SplitFinder::look() {
  if (!context_.replicas.leads(kCatalogGroup) || !has_early_loss(*context_.catalog)) return look_later();
  std::vector<NodeId> nodes = context_.catalog->current_nodes();
  std::erase_if(nodes, [this](NodeId id) { return id == context_.env.self || compared_.contains(id); });
  if (nodes.empty()) return look_later();
  const auto next = std::ranges::upper_bound(nodes, last_asked_);
  last_asked_ = next != nodes.end() ? *next : nodes.front();
  detour::ask(context_.bus, Way{last_asked_}, FetchCatalog{}, kFetchTimeout, [this](const Result<Fetched>& fetched) {
    const bool counts = fetched && fetched->update.whole && !context_.replicas.is_ousted(fetched->member);
    if (counts && compare(*fetched->update.whole)) compared_.insert(last_asked_);
    look_later();
  });
}

bool SplitFinder::compare(const Catalog& copy) {
  const std::shared_ptr<const Catalog> group = context_.catalog.replicated();
  if (!group || group->lineage.empty() || copy.version != group->version || !group->includes(copy.stamp()))
    return false;
  std::optional<Catalog> mended = mend_split(*group, copy, context_.env.loop.random());
  if (!mended) return true;
  log::warn("node {} has a catalog that an earlier release split; keeping only the access that both give", last_asked_);
  context_.replicas.propose(
      kCatalogGroup, encode(CatalogCommand(ReplaceCatalog{group->version, *std::move(mended)})),
      [this](const Result<Bytes>& /*the next look shows it*/) { context_.catalog.absorb_local(); });
  return false;
}

}  // namespace th::cluster
