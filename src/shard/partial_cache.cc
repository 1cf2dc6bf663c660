#include "shard/partial_cache.h"

#include <algorithm>

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "rows/copy_scan.h"

namespace th {
namespace {

constexpr std::size_t kFamilyEntries = 128;
// A base may leave one part in this many of a range to be scanned.
constexpr std::uint64_t kScannedOneIn = 16;

// A family whose bases keep failing or going stale rests, so that it costs little more than it would with no cache.
constexpr std::uint32_t kFallBackWeight = 4;
constexpr std::uint32_t kSetbacksBeforeRest = 48;

std::uint64_t size_of(const CachedPartial& cached) {
  constexpr std::uint64_t kOverheadBytes = 1_KiB;
  return kOverheadBytes + cached.partial.size_bytes() + cached.parts.size() * sizeof(Feed::Counted);
}

enum class Fit : std::uint8_t { good, too_new, stale };

Fit fit_of(const CachedPartial& cached, TableId table, std::span<const Feed::Shard> shards) {
  for (std::size_t at = 0; at < shards.size(); ++at) {
    const PartitionVersion& version = *shards[at].version;
    if (version.index() < cached.parts[at].index) return Fit::too_new;
    if (!version.find(table)->history.reaches(cached.parts[at].mark)) return Fit::stale;
  }
  return Fit::good;
}

}  // namespace

CachedPartial::CachedPartial(BasePartial made, TableId table, rows::Range window, std::span<const Feed::Shard> shards,
                             std::span<const CoveredDetail> details)
    : partial(std::move(made)) {
  parts.reserve(shards.size());
  for (std::size_t at = 0; at < shards.size(); ++at) {
    const PartitionVersion& version = *shards[at].version;
    parts.push_back({version.find(table)->history.bookmark(window), version.index(), details[at].rows});
    if (!parts.back().mark.order.empty()) order = order | parts.back().mark.order;
    rows += details[at].rows;
  }
}

PartialCache::PartialCache(Env& env)
    : env_(env),
      families_(env.loop, [this](Instant when) { drop_unused_since(when); }),
      hits_(env.metrics.counter("partial_cache_hits_total", "Orders that built on a cached partial")),
      misses_(env.metrics.counter("partial_cache_misses_total", "Orders that could have, and scanned everything")),
      size_gauge_(env.metrics.gauge("partial_cache_bytes", "Memory held by cached partials")) {}

Reuse PartialCache::plan(const Job& job, const Targets& targets, std::span<const Feed::Shard> shards) {
  if (env_.limits.partial_cache_bytes == 0 || targets.keys || job.inputs.size() != 1 || job.inputs[0].grouped)
    return {};
  const TableId table = job.inputs[0].table;
  const rows::TableVersion* const first = shards[0].version->find(table);
  if (first == nullptr) return {};
  const rows::Shape& shape = *first->layout->shape;
  if (!shape.order) return {};

  Job common = job;
  common.wants_receipt = false;
  common.forecast.clear();
  Reuse reuse{.window = rows::take_range(common.inputs[0], shape, *shape.order)};
  std::vector<PartitionId> partitions;
  partitions.reserve(shards.size());
  for (const Feed::Shard& shard : shards) partitions.push_back(targets.partitions[shard.position]);
  reuse.family = sha256(encode(common) + encode(partitions));
  Family* const family = families_.admit(reuse.family);
  if (family == nullptr) return {};

  rows::Range orders;
  for (const Feed::Shard& shard : shards) {
    const rows::TableVersion* const version = shard.version->find(table);
    if (version == nullptr) return {};
    version->history.watch();
    orders = orders | version->history.orders();
  }
  if (!orders.overlaps(reuse.window)) return {};
  reuse.base = find(*family, table, orders & reuse.window, shards);
  reuse.keep = !reuse.base;
  return reuse;
}

std::shared_ptr<const CachedPartial> PartialCache::find(Family& family, TableId table, rows::Range wanted,
                                                        std::span<const Feed::Shard> shards) {
  const auto spread = [](Entries::iterator entry) { return entry->partial->order.spread(); };
  std::vector<Entries::iterator> candidates;
  std::ranges::copy_if(family.entries, std::back_inserter(candidates), [&](Entries::iterator entry) {
    return wanted.contains(entry->partial->order) && wanted.spread() - spread(entry) <= wanted.spread() / kScannedOneIn;
  });
  // The widest first, and of those the last used. Ties must not depend on addresses.
  std::ranges::sort(candidates, std::greater(),
                    [&](Entries::iterator entry) { return std::pair(spread(entry), entry->used); });
  bool met_stale = false;
  for (const Entries::iterator entry : candidates) {
    const Fit fit = fit_of(*entry->partial, table, shards);
    if (fit == Fit::good) {
      entry->used = env_.loop.now();
      entries_.splice(entries_.begin(), entries_, entry);
      return entry->partial;
    }
    if (fit == Fit::too_new) continue;
    TH_PROBE("partial_cache.stale");
    met_stale = true;
    drop(entry);
  }
  if (met_stale) family.set_back(1);
  return nullptr;
}

void PartialCache::Family::set_back(std::uint32_t weight) {
  setbacks += weight;
  if (setbacks < kSetbacksBeforeRest) return;
  setbacks = kSetbacksBeforeRest / 2;
  rest_due = true;
}

void PartialCache::learn(const Reuse& planned, bool fell_back, std::uint64_t rows,
                         std::shared_ptr<const CachedPartial> made) {
  const bool hit = planned.base && !fell_back;
  (hit ? hits_ : misses_).Increment();
  Family* const found = families_.find(planned.family);
  if (found == nullptr) return;
  Family& family = *found;
  if (fell_back) family.set_back(kFallBackWeight);
  if (hit) {
    TH_PROBE("partial_cache.hit");
    if (family.setbacks > 0) --family.setbacks;
  }
  // A range can be nearly covered while its rows are not, as when many came late.
  if (planned.base && (fell_back || rows - planned.base->rows > rows / 2)) {
    const auto used = std::ranges::find(family.entries, planned.base, &Entry::partial);
    if (used != family.entries.end()) drop(*used);
  }
  if (!made || made->order.empty() || size_of(*made) > env_.limits.partial_cache_bytes / 8) return;
  if (family.entries.size() >= kFamilyEntries) drop(*std::ranges::min_element(family.entries, {}, &Entry::used));
  size_bytes_ += size_of(*made);
  size_gauge_.Increment(static_cast<double>(size_of(*made)));
  entries_.push_front({std::move(made), planned.family, env_.loop.now()});
  family.entries.push_back(entries_.begin());
  // The other half is for the partials of table copies.
  while (size_bytes_ > env_.limits.partial_cache_bytes / 2) drop(std::prev(entries_.end()));
}

void PartialCache::drop(Entries::iterator entry) {
  std::erase(families_.find(entry->family)->entries, entry);
  size_bytes_ -= size_of(*entry->partial);
  size_gauge_.Decrement(static_cast<double>(size_of(*entry->partial)));
  entries_.erase(entry);
}

void PartialCache::drop_unused_since(Instant when) {
  while (!entries_.empty() && entries_.back().used <= when) drop(std::prev(entries_.end()));
}

}  // namespace th
