#include "rows/index/locators.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"

namespace th::rows {
namespace {

// Sorting the keys of the blocks that join takes 16 bytes a row, and may use a third of the memory for new rows.
constexpr std::uint32_t kBudgetBytesARow = 48;
// Writing this many takes half a second. A key that is not there then matches the 32 bits of some row once in 64 times.
constexpr std::uint32_t kMostRows = 1U << 26;
// Each locator is this much larger than the one before, so 33 M rows have three or four. A row is rewritten about half
// as many times at each size, in 5 ns each.
constexpr std::uint32_t kGrowth = 8;
constexpr Duration kPauseAfterFailure = 10s;

}  // namespace

template <class Test>
void Locators::remove_if(Test test) {
  std::erase_if(entries_, [&](const Entry& entry) {
    if (!test(entry)) return false;
    entry.locator->remove_file();
    return true;
  });
}

bool Locators::adopt(const Layout& layout, const std::string& name, const std::shared_ptr<File>& file,
                     const Locator::Head& head) {
  auto locator = Locator::reopen(home_, name, file, head, layout);
  if (!locator) return false;
  // A crash may leave a locator beside those that it was made from.
  refresh(layout);
  absl::flat_hash_set<const Block*> loose;
  for (const Loose& one : loose_) loose.insert(layout.segments[one.segment].block.get());
  const auto is_located = [&](const Locator::Part& part) {
    return !part.block.expired() && !loose.contains(part.block.lock().get());
  };
  if (std::ranges::any_of(locator->parts(), is_located)) return false;
  entries_.push_back({std::move(locator)});
  stale_ = used_ = true;
  return true;
}

void Locators::remove_all() {
  remove_if([](const Entry& /*entry*/) { return true; });
  *this = Locators(home_);
}

void Locators::remove_outdated(const Layout& layout) {
  refresh(layout);
  remove_if([](const Entry& entry) { return std::ranges::count(entry.segments, kGone) > 0; });
  stale_ = true;
  making_.reset();
}

void Locators::refresh(const Layout& layout) {
  if (!std::exchange(stale_, false)) return;
  absl::flat_hash_map<const Block*, std::uint32_t> numbers;
  for (std::uint32_t at = 0; at < layout.segments.size() && !entries_.empty(); ++at)
    numbers.emplace(layout.segments[at].block.get(), at);
  std::vector<bool> located(layout.segments.size());
  for (Entry& entry : entries_) {
    entry.segments.clear();
    entry.live_stretches = 0;
    entry.key_ranks.assign(layout.shape->primary_key.size(), Range{});
    for (const Locator::Part& part : entry.locator->parts()) {
      const auto number = numbers.find(part.block.lock().get());
      entry.segments.push_back(number == numbers.end() ? kGone : number->second);
      if (number == numbers.end()) continue;
      located[number->second] = true;
      entry.live_stretches += part.stretches;
      const std::vector<Range>& ranks = layout.segments[number->second].block->summary().key_ranks;
      for (std::size_t key = 0; key < ranks.size(); ++key) entry.key_ranks[key] = entry.key_ranks[key] | ranks[key];
    }
  }
  remove_if([](const Entry& entry) { return entry.live_stretches == 0; });
  std::ranges::stable_sort(entries_, {}, &Entry::live_stretches);

  loose_.clear();
  loose_ranks_.clear();
  const std::uint32_t block_rows = home_->env.limits.block_rows;
  std::size_t full_end = layout.segments.size();
  while (full_end > 0 && !is_full(layout.segments[full_end - 1], block_rows)) --full_end;
  for (std::uint32_t at = 0; at < layout.segments.size(); ++at) {
    if (located[at]) continue;
    const Segment& segment = layout.segments[at];
    const bool full = is_full(segment, block_rows);
    loose_.push_back({at, full, full || (at < full_end && !is_small(segment, block_rows))});
    std::ranges::copy(segment.block->summary().key_ranks, std::back_inserter(loose_ranks_));
  }
}

std::vector<Locators::Lead> Locators::locate(const Layout& layout, std::span<const std::uint64_t> hashes,
                                             std::span<const std::int64_t> ranks) {
  refresh(layout);
  std::vector<Lead> leads;
  std::vector<Locator::Hit> hits;
  std::vector<std::uint32_t> keys;
  std::vector<std::uint64_t> their_hashes;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    hits.clear();
    keys.clear();
    their_hashes.clear();
    const std::size_t columns = entry->key_ranks.size();
    for (std::uint32_t key = 0; key < hashes.size(); ++key) {
      if (!std::ranges::equal(entry->key_ranks, ranks.subspan(key * columns, columns),
                              [](Range range, std::int64_t rank) { return range.contains(rank); }))
        continue;
      keys.push_back(key);
      their_hashes.push_back(hashes[key]);
    }
    if (const Result<> found = entry->locator->find(their_hashes, hits); !found) {
      TH_PROBE("rows_locator_unreadable");
      log::warn("a locator in {} will be made again: {}", home_->folder, found.error().detail);
      entry->locator->remove_file();
      entries_.erase(entry);
      stale_ = true;
      return locate(layout, hashes, ranks);
    }
    for (const auto& [key, part, first_row] : hits) {
      const std::uint32_t segment = entry->segments[part];
      if (segment != kGone)
        leads.push_back(
            {segment, Run{first_row, layout.segments[segment].rows}.first(Locator::kStretchRows), keys[key]});
    }
  }
  used_ = true;
  return leads;
}

void Locators::want(const Segment& segment) { wished_ = wanted_.emplace(segment.block).second || wished_; }

std::optional<LocatorPlan> Locators::choose(const Layout& layout, Effort effort) {
  if (!making_.expired() || (entries_.empty() && wanted_.empty())) return std::nullopt;
  const Instant now = home_->env.loop.now();
  if (std::exchange(used_, false)) used_at_ = now;
  if (now - used_at_ > home_->env.limits.scrub_interval) {
    remove_all();
    return std::nullopt;
  }
  if (now < retry_at_) wanted_.clear();
  refresh(layout);

  LocatorPlan plan{layout.shape};
  const auto most_new_rows = std::min<std::uint64_t>(home_->env.limits.new_rows_bytes / kBudgetBytesARow, kMostRows);
  std::set<std::weak_ptr<const Block>, std::owner_less<>> still_wanted;
  for (auto loose = loose_.begin(); loose != loose_.end() && !wanted_.empty(); ++loose) {
    const Segment& segment = layout.segments[loose->segment];
    if (!wanted_.contains(segment.block)) continue;
    still_wanted.emplace(segment.block);
    if (plan.rows > 0 && plan.rows + segment.rows > most_new_rows) continue;
    plan.segments.push_back(segment);
    plan.rows += segment.rows;
  }
  wanted_ = std::move(still_wanted);
  for (const Entry& entry : entries_) {
    const Locator::Part& last = entry.locator->parts().back();
    const std::uint32_t stretches = last.first_stretch + last.stretches;
    const std::uint32_t rows = entry.live_stretches * Locator::kStretchRows;
    const bool outworn = entry.live_stretches < (effort == Effort::purge ? stretches : stretches / 2);
    const bool small = Locator::stretches_of(plan.rows) * kGrowth >= entry.live_stretches;
    if (!(outworn || small) || plan.rows + rows > kMostRows || now < retry_at_) continue;
    Locator::Source& source = plan.sources.emplace_back(entry.locator);
    for (const std::uint32_t segment : entry.segments) source.kept.push_back(segment != kGone);
    plan.rows += rows;
  }
  if (plan.rows == 0) return std::nullopt;
  making_ = plan.ticket;
  return plan;
}

// After a failure the sources go as well, since one of them may be the cause.
bool Locators::install(const LocatorPlan& plan, const Result<std::shared_ptr<Locator>>& made) {
  if (making_.lock() != plan.ticket) return false;
  stale_ = true;
  remove_if([&](const Entry& entry) {
    return std::ranges::count(plan.sources, entry.locator, &Locator::Source::locator) > 0;
  });
  if (made) {
    TH_PROBE("rows_locator_made");
    entries_.push_back({*made});
    return true;
  }
  if (made.error().code != Code::disk_full)
    log::warn("writes to {} go without a locator for now: {}", home_->folder, made.error().detail);
  retry_at_ = home_->env.loop.now() + kPauseAfterFailure;
  return true;
}

}  // namespace th::rows
