#include "shard/copy_cache.h"

#include <algorithm>

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"

namespace th {
namespace {

constexpr std::size_t kFamilyEntries = 512;
constexpr std::uint64_t kEntryOverheadBytes = 512;
// An order's partial is kept if more than one row in this many had to be read.
constexpr std::uint64_t kReadOneIn = 64;

struct FamilyName {
  Digest native;
  std::uint32_t stage;
  std::string_view args;
  abi::Budget budget;
  std::optional<std::uint32_t> graded;
};

}  // namespace

CopyCache::CopyCache(Env& env)
    : env_(env),
      keeper_(env),
      families_(env.loop, [this](Instant when) { drop_unused_since(when); }),
      hits_(env.metrics.counter("partial_cache_hits_total", "Orders that built on a cached partial")),
      misses_(env.metrics.counter("partial_cache_misses_total", "Orders that could have, and scanned everything")),
      size_gauge_(env.metrics.gauge("partial_cache_bytes", "Memory held by cached partials")) {}

std::optional<CopyPlan> CopyCache::plan(const Job& job, const Targets& targets, std::span<const Feed::Shard> shards,
                                        const std::shared_ptr<const void>& pinned) {
  // A receipt counts the rows of each partition, which a copy does not know.
  if (targets.keys || job.wants_receipt || job.inputs.size() != 1) return std::nullopt;
  if (env_.limits.partial_cache_bytes == 0 || env_.limits.table_copy_bytes == 0) return std::nullopt;
  const rows::TableVersion* const first = shards[0].version->find(job.inputs[0].table);
  if (first == nullptr) return std::nullopt;
  std::optional<rows::Selection> selection = rows::Selection::of(job.inputs[0], *first->layout->shape);
  if (!selection || selection->box.order.empty() || selection->box.value.empty()) return std::nullopt;

  const Digest name = sha256(encode(FamilyName{job.native, job.stage, job.args, job.budget, selection->graded}) +
                             encode(selection->fixed));
  Family* const family = families_.admit(name);
  if (family == nullptr) return std::nullopt;
  CopyKeeper::Copy copy = keeper_.find({*selection, targets, shards, pinned});
  if (!copy.rows && !copy.coming) return std::nullopt;
  auto base = find(*family, selection->box, copy.serial);
  return CopyPlan{*std::move(selection), std::move(copy), std::move(base), name, family->standing};
}

std::shared_ptr<const CopyPartial> CopyCache::find(Family& family, const rows::Box& box, std::uint64_t copy) {
  for (auto entry = family.entries.begin(); entry != family.entries.end();) {
    if (!box.contains(entry->box) || entry->copy != copy) {
      ++entry;
    } else if (!entry->partial) {
      TH_PROBE("copy_cache.outgrown");
      drop(family, entry);
      return nullptr;
    } else if (*entry->partial->spoiled) {
      entry = drop(family, entry);
    } else {
      entry->used = env_.loop.now();
      return entry->partial;
    }
  }
  return nullptr;
}

void CopyCache::learn(const CopyPlan& plan, std::shared_ptr<const CopyPartial> made) {
  Family* const found = families_.find(plan.family);
  if (found == nullptr) return;
  Family& family = *found;
  (plan.base ? hits_ : misses_).Increment();
  if (plan.base) TH_PROBE("copy_cache.hit");
  family.standing->succeed();
  if (made->partial.wasteful(env_.limits.whole_tally_keys)) return plan.standing->give_up();
  if (made->mark.box.order.empty() || (plan.base && made->rows - plan.base->rows <= made->rows / kReadOneIn)) return;

  Entry entry{made->mark.box, plan.copy.serial, made->rows, env_.loop.now(), kEntryOverheadBytes};
  if (!made->partial.outgrown(env_.limits.whole_tally_keys)) {
    entry.size_bytes += made->partial.size_bytes();
    entry.partial = std::move(made);
  }
  if (entry.size_bytes > env_.limits.partial_cache_bytes / 8) return plan.standing->give_up();
  if (family.entries.size() >= kFamilyEntries) drop(family, std::ranges::min_element(family.entries, {}, &Entry::used));
  size_bytes_ += entry.size_bytes;
  size_gauge_.Increment(static_cast<double>(entry.size_bytes));
  const auto place = std::ranges::lower_bound(family.entries, entry.rows, std::greater(), &Entry::rows);
  family.entries.insert(place, std::move(entry));
  // The other half is for the partials of partitions.
  if (size_bytes_ > env_.limits.partial_cache_bytes / 2) make_room();
}

std::vector<CopyCache::Entry>::iterator CopyCache::drop(Family& family, std::vector<Entry>::iterator entry) {
  size_bytes_ -= entry->size_bytes;
  size_gauge_.Decrement(static_cast<double>(entry->size_bytes));
  return family.entries.erase(entry);
}

void CopyCache::drop_unused_since(Instant when) {
  const std::uint64_t before_bytes = size_bytes_;
  families_.for_each([&](Family& family) {
    std::erase_if(family.entries, [&](const Entry& entry) {
      if (entry.used <= when) size_bytes_ -= entry.size_bytes;
      return entry.used <= when;
    });
  });
  size_gauge_.Decrement(static_cast<double>(before_bytes - size_bytes_));
}

// Frees an eighth at once, as it takes a look at every entry.
void CopyCache::make_room() {
  std::vector<std::pair<Instant, std::uint64_t>> ages;
  families_.for_each([&](const Family& family) {
    for (const Entry& entry : family.entries) ages.emplace_back(entry.used, entry.size_bytes);
  });
  std::ranges::sort(ages);
  std::uint64_t left_bytes = size_bytes_;
  for (const auto& [used, size_bytes] : ages) {
    left_bytes -= size_bytes;
    if (left_bytes <= env_.limits.partial_cache_bytes / 16 * 7) return drop_unused_since(used);
  }
}

}  // namespace th
