#include "shard/tree/copy_cache.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"

namespace th {
namespace {

constexpr std::size_t kFamilyEntries = 1024;
constexpr std::uint64_t kEntryOverheadBytes = 512;
// Where the value's range varies too, a search looks at this many times the root of the number of entries at least.
constexpr double kVisitsPerRoot = 4;
// An order's partial is kept if more than one row in this many had to be read, and more than a few.
constexpr std::uint64_t kReadOneIn = 256;
constexpr std::uint64_t kFewRows = 128;
// So that an entry gets a chance to be used.
constexpr Duration kLeastIdle = 500ms;

struct FamilyName {
  Digest native;
  std::uint32_t stage;
  std::string_view args;
  std::vector<abi::Rank> ranks;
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
  if (targets.keys || job.wants_receipt) return std::nullopt;
  if (env_.limits.partial_cache_bytes == 0 || env_.limits.table_copy_bytes == 0) return std::nullopt;
  const rows::TableVersion* const first = shards[0].version->find(job.inputs[0].table);
  if (first == nullptr) return std::nullopt;
  std::optional<rows::Selection> selection = rows::Selection::of(job.inputs[0], *first->layout->shape);
  if (!selection || selection->box.order.empty() || selection->box.value.empty()) return std::nullopt;

  const Digest name =
      sha256(encode(FamilyName{job.native, job.stage, job.args, job.ranks, job.budget, selection->graded}) +
             encode(selection->fixed));
  Family* const family = families_.admit(name);
  if (family == nullptr) return std::nullopt;
  CopyKeeper::Copy copy = keeper_.find({{targets, shards, pinned}, *selection});
  if (!copy.rows && !copy.coming) return std::nullopt;
  auto base = find(*family, selection->box, copy.serial);
  return CopyPlan{*std::move(selection), std::move(copy), std::move(base), name, family->standing};
}

// The largest starts soon after the box does, so the search ends a little beyond the largest so far.
CopyCache::Entry* CopyCache::Family::largest_in(const rows::Box& box, std::uint64_t copy) {
  Entry* best = nullptr;
  std::uint64_t best_score = 0;
  const auto visit = [&](Entry& entry) {
    // Whether it fits is a coin toss, and whether it is the best so far is not.
    const unsigned fits = unsigned{entry.copy == copy} & unsigned{entry.box.order.min >= box.order.min} &
                          unsigned{entry.box.order.max <= box.order.max} &
                          unsigned{entry.box.value.min >= box.value.min} &
                          unsigned{entry.box.value.max <= box.value.max};
    const std::uint64_t score = (entry.rows + 1) * fits;
    if (score > best_score) std::tie(best, best_score) = std::pair(&entry, score);
  };
  const auto sorted = std::span(entries).first(entries.size() - unsorted);
  const auto first = std::ranges::lower_bound(sorted, std::pair(copy, box.order.min), {}, &Entry::place);
  const auto least_visits = box.value.contains(rows::Range::all())
                                ? 2
                                : static_cast<std::ptrdiff_t>(kVisitsPerRoot * std::sqrt(sorted.size()));
  const auto gap = [&](const Entry& entry) { return rows::Range{box.order.min, entry.box.order.min}.spread(); };
  for (auto entry = first; entry != sorted.end() && entry->place() <= std::pair(copy, box.order.max); ++entry) {
    if (best != nullptr && entry - first > least_visits && gap(*entry) / 2 > gap(*best)) break;
    visit(*entry);
  }
  for (Entry& entry : std::span(entries).last(unsorted)) visit(entry);
  return best;
}

void CopyCache::Family::sort() {
  const auto middle = entries.end() - static_cast<std::ptrdiff_t>(std::exchange(unsorted, 0));
  std::ranges::sort(middle, entries.end(), {}, &Entry::place);
  std::vector<Entry> merged;
  merged.reserve(entries.capacity());
  const auto moved = [](auto entry) { return std::make_move_iterator(entry); };
  std::merge(moved(entries.begin()), moved(middle), moved(middle), moved(entries.end()), std::back_inserter(merged),
             [](const Entry& a, const Entry& b) { return a.place() < b.place(); });
  entries = std::move(merged);
}

std::shared_ptr<const CopyPartial> CopyCache::find(Family& family, const rows::Box& box, std::uint64_t copy) {
  while (Entry* const best = family.largest_in(box, copy)) {
    best->used = env_.loop.now();
    if (!best->partial) {
      TH_PROBE("copy_cache.outgrown");
      drop_if(family, [best](const Entry& entry) { return &entry == best; });
      return nullptr;
    }
    if (!*best->partial->spoiled) return best->partial;
    drop_if(family, [](const Entry& entry) { return entry.partial && *entry.partial->spoiled; });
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
  if (plan.outdated_by) {
    TH_PROBE("copy_cache.outdated");
    drop_if(family, [&](const Entry& entry) {
      return entry.copy == plan.copy.serial && entry.partial && !entry.partial->mark.outlasts(*plan.outdated_by);
    });
  }
  const std::uint64_t read = made->rows - (plan.base ? plan.base->rows : 0);
  if (made->mark.box.order.empty() || (plan.base && read <= std::max(made->rows / kReadOneIn, kFewRows))) return;
  if (made->partial.wasteful(env_.limits.whole_tally_keys)) return plan.standing->give_up();

  Entry entry{
      plan.copy.serial, made->mark.box, made->rows, env_.loop.now(),
      static_cast<double>(read + kFewRows) / static_cast<double>(kEntryOverheadBytes + made->partial.size_bytes())};
  if (!made->partial.outgrown(env_.limits.whole_tally_keys)) {
    if (made->partial.size_bytes() > env_.limits.partial_cache_bytes / 32) return plan.standing->give_up();
    entry.partial = std::move(made);
  }
  charge(entry, 1);
  family.entries.push_back(std::move(entry));
  // This balances the searches of the unsorted entries against the merges.
  if (++family.unsorted; family.unsorted * family.unsorted > family.entries.size()) family.sort();
  if (family.entries.size() > kFamilyEntries) make_room(std::array{&family});
  // The other half is for the partials of partitions.
  while (size_bytes_ > env_.limits.partial_cache_bytes / 8) {
    std::vector<Family*> all;
    families_.for_each([&](Family& each) { all.push_back(&each); });
    make_room(all);
  }
}

void CopyCache::charge(const Entry& entry, int sign) {
  std::uint64_t size_bytes = kEntryOverheadBytes;
  if (entry.partial) {
    size_bytes += entry.partial->partial.size_bytes();
    entry.partial->partial.each_shared([&](const void* address, std::uint64_t shared_bytes) {
      const int sharers = sharers_[address] += sign;
      if (sharers == (sign > 0 ? 1 : 0)) size_bytes += shared_bytes;
      if (sharers == 0) sharers_.erase(address);
    });
  }
  size_bytes_ = sign > 0 ? size_bytes_ + size_bytes : size_bytes_ - size_bytes;
  size_gauge_.Increment(sign * static_cast<double>(size_bytes));
}

void CopyCache::drop_if(Family& family, absl::FunctionRef<bool(const Entry&)> unwanted) {
  const Entry* const first_unsorted = family.entries.data() + (family.entries.size() - family.unsorted);
  std::erase_if(family.entries, [&](const Entry& entry) {
    if (!unwanted(entry)) return false;
    charge(entry, -1);
    if (&entry >= first_unsorted) --family.unsorted;
    return true;
  });
}

void CopyCache::drop_unused_since(Instant when) {
  families_.for_each(
      [&](Family& family) { drop_if(family, [when](const Entry& entry) { return entry.used <= when; }); });
}

// Drops an eighth of their entries at once, as it takes a look at every one: those that save least for their size and
// the time that they lie idle.
void CopyCache::make_room(std::span<Family* const> families) {
  const auto merit = [now = env_.loop.now()](const Entry& entry) {
    return entry.worth / static_cast<double>((now - entry.used + kLeastIdle).count());
  };
  std::vector<double> merits;
  for (const Family* family : families) std::ranges::transform(family->entries, std::back_inserter(merits), merit);
  const auto last = merits.begin() + std::ssize(merits) / 8;
  std::ranges::nth_element(merits, last);
  for (Family* family : families) drop_if(*family, [&](const Entry& entry) { return merit(entry) <= *last; });
}

}  // namespace th
