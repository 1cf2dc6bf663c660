#include "shard/tree/outline.h"

#include <ranges>

#include "base/check.h"
#include "base/hash.h"

namespace th::slices {
namespace {

// As much as the slice of a top takes. The scrub rewrites a block with dead rows once an hour.
constexpr std::size_t kMostListedDead = 1024;
// A block is wide if it spans this many times as much as half of its neighbours on either side. Those of a load by a
// few clients overlap, but are about as wide as each other.
constexpr std::uint64_t kTimesAsWide = 8;
constexpr std::size_t kNeighbours = 4;
// Only a block that is far larger than slice_rows would have more.
constexpr std::uint32_t kMostLeaves = 32;
// Each correction makes a new layout, while the builder and the orders in the queue still have earlier ones.
constexpr std::size_t kMostOutlines = 8;

std::uint64_t mixed(std::uint64_t hash, std::uint64_t more) {
  return rows::mix_key(rows::mix_key(hash, 1), static_cast<std::int64_t>(more));
}

const DeadList& no_rows() {
  static const DeadList kNone = std::make_shared<std::vector<std::uint32_t>>();
  return kNone;
}

}  // namespace

Outline::Outline(const std::shared_ptr<const rows::Layout>& layout, const Sizes& sizes, const Outline* earlier)
    : layout_(layout),
      leaf_rows_(sizes.leaf),
      most_leaves_(static_cast<double>(layout->live_rows) > sizes.leafless ? 1 : kMostLeaves) {
  const auto blocks = static_cast<std::uint32_t>(layout->segments.size());
  parts_.reserve(2 * std::size_t{blocks});
  Earlier known;
  for (std::size_t at = 0; earlier != nullptr && at < earlier->dead_.size(); ++at) {
    if (earlier->dead_[at]) known[earlier->dead_[at].get()] = &earlier->parts_[at];
  }
  for (const rows::Segment& segment : layout->segments) add_block(segment, known);

  const auto first_order = [this](std::uint32_t block) { return std::pair(parts_[block].orders.min, block); };
  std::vector<std::uint32_t> large;
  std::uint32_t last_full = 0;
  for (std::uint32_t block = 0; block < blocks; ++block) {
    if (parts_[block].rows >= sizes.least_block) large.push_back(block);
    if (static_cast<double>(parts_[block].rows) > sizes.block / 2) last_full = block;
  }
  std::ranges::sort(large, {}, first_order);
  // A block of corrections reaches over many others, and no window would contain its groups.
  const auto is_wide = [&](std::uint32_t block) {
    const std::size_t at = std::ranges::lower_bound(large, first_order(block), {}, first_order) - large.begin();
    const auto near = std::span(large).subspan(at - std::min(at, kNeighbours));
    const auto others = near.first(std::min(near.size(), 2 * kNeighbours + 1));
    const auto is_narrow = [&](std::uint32_t other) {
      return parts_[other].orders.spread() < parts_[block].orders.spread() / kTimesAsWide;
    };
    return 2 * std::ranges::count_if(others, is_narrow) >= std::ssize(others);
  };
  std::vector<std::uint32_t> narrow;
  for (std::uint32_t block = 0; block < blocks; ++block) {
    // A load leaves small blocks of late rows between full ones, and those stay.
    const bool is_large = parts_[block].rows >= sizes.least_block;
    const bool is_grouped = (is_large || block < last_full) && !is_wide(block);
    parts_[block].is_sliced = is_large || is_grouped;
    (is_grouped ? narrow : roots_).push_back(block);
  }
  std::ranges::sort(narrow, {}, first_order);
  add_groups(std::move(narrow));
}

void Outline::add_groups(std::vector<std::uint32_t> level) {
  // Of the first order if that tells blocks apart, so that one which is written again stays in its group.
  std::vector<std::uint64_t> hashes;
  for (std::size_t at = 0; at < level.size(); ++at) {
    const Part& block = parts_[level[at]];
    const bool is_tied = at > 0 && block.orders.min == parts_[level[at - 1]].orders.min;
    hashes.push_back(is_tied ? block.name : static_cast<std::uint64_t>(block.orders.min));
  }
  while (!level.empty()) {
    for (std::uint64_t& hash : hashes) hash = mixed(hash, 0);
    std::vector<std::uint32_t> groups;
    std::vector<std::uint64_t> their_hashes;
    std::size_t begin = 0;
    for (std::size_t at = 1; at + 1 < level.size(); ++at) {
      if (hashes[at] >= std::min(hashes[at - 1], hashes[at + 1])) continue;
      groups.push_back(add_group(std::span(level).subspan(begin, at + 1 - begin)));
      their_hashes.push_back(hashes[at]);
      begin = at + 1;
    }
    roots_.insert(roots_.end(), level.begin() + std::ptrdiff_t(begin), level.end());
    std::tie(level, hashes) = std::pair(std::move(groups), std::move(their_hashes));
  }
}

void Outline::add_block(const rows::Segment& segment, const Earlier& earlier) {
  const auto at = static_cast<std::uint32_t>(parts_.size());
  Part& part = parts_.emplace_back(Part{.name = mixed(segment.block->summary().sum, segment.rows),
                                        .orders = segment.order,
                                        .rows = segment.rows,
                                        .segment = at,
                                        .dead = no_rows()});
  if (!dead_.emplace_back(segment.dead)) return;
  if (const auto same = earlier.find(segment.dead.get()); same != earlier.end()) {
    std::tie(part.stamp, part.dead) = std::tie(same->second->stamp, same->second->dead);
    return;
  }
  std::vector<std::uint32_t> dead;
  segment.dead->list(0, dead);
  part.stamp = checksum({reinterpret_cast<const char*>(dead.data()), std::span(dead).size_bytes()});
  part.dead = dead.size() <= kMostListedDead ? std::make_shared<std::vector<std::uint32_t>>(std::move(dead)) : nullptr;
}

std::uint32_t Outline::add_group(std::span<const std::uint32_t> children) {
  TH_CHECK(children.size() > 1);
  Part group{.children = {children.begin(), children.end()}, .level = parts_[children[0]].level + 1};
  std::vector<std::uint32_t> dead;
  bool are_listed = true;
  for (const std::uint32_t child : children) {
    are_listed = are_listed && parts_[child].dead;
    for (const std::uint32_t row : *(are_listed ? parts_[child].dead : no_rows()))
      dead.push_back(static_cast<std::uint32_t>(group.rows + row));
    parts_[child].parent = static_cast<std::uint32_t>(parts_.size());
    group.name = mixed(group.name, parts_[child].name);
    group.stamp = mixed(group.stamp, parts_[child].stamp);
    group.orders = group.orders | parts_[child].orders;
    group.rows += parts_[child].rows;
  }
  if (are_listed && dead.size() <= kMostListedDead && group.rows <= UINT32_MAX)
    group.dead = dead.empty() ? no_rows() : std::make_shared<std::vector<std::uint32_t>>(std::move(dead));
  parts_.push_back(std::move(group));
  return static_cast<std::uint32_t>(parts_.size() - 1);
}

std::uint32_t Outline::leaf_rows(const Part& block) const {
  return block.is_block() && block.rows > leaf_rows_
             ? std::max(leaf_rows_, static_cast<std::uint32_t>(block.rows) / most_leaves_)
             : 0;
}

absl::InlinedVector<rows::Run, 8> Outline::leaves(const Part& block) const {
  absl::InlinedVector<rows::Run, 8> runs;
  const std::uint32_t size = leaf_rows(block);
  for (std::uint32_t begin = 0; size != 0 && size < block.rows && begin < block.rows; begin += size)
    runs.push_back(rows::Run{begin, static_cast<std::uint32_t>(block.rows)}.first(size));
  return runs;
}

absl::InlinedVector<const Outline::Part*, 16> Outline::blocks_of(const Part& part) const {
  if (part.is_block()) return {&part};
  absl::InlinedVector<const Part*, 16> blocks;
  for (const std::uint32_t child : part.children)
    std::ranges::copy(blocks_of(parts_[child]), std::back_inserter(blocks));
  return blocks;
}

Outline::Cover Outline::cover(Range window, double grain_rows) const {
  Cover found;
  for (const std::uint32_t root : roots_) cover(parts_[root], window, grain_rows, found);
  std::ranges::sort(found.inside, std::greater(), [](const Part* part) { return std::pair(part->orders.max, part); });
  return found;
}

void Outline::cover(const Part& part, Range window, double grain_rows, Cover& found) const {
  if (!window.overlaps(part.orders)) return;
  if (window.contains(part.orders) && part.is_sliced) return found.inside.push_back(&part);
  if (part.is_atom(grain_rows)) return found.cut.push_back(&part);
  for (const std::uint32_t child : part.children) cover(parts_[child], window, grain_rows, found);
}

std::shared_ptr<const Outline> Outlines::of(PartitionId partition, const std::shared_ptr<const rows::Layout>& layout,
                                            const Sizes& sizes) {
  const std::pair name(layout->shape->table, partition);
  std::unique_lock lock(mutex_);
  std::shared_ptr<const Outline> earlier;
  for (const auto& each : latest_[name] | std::views::reverse) {
    if (each->is_of(layout)) return each;
    if (!earlier) earlier = each;
  }
  lock.unlock();
  auto outline = std::make_shared<const Outline>(layout, sizes, earlier.get());
  lock.lock();
  auto& kept = latest_[name];
  std::erase_if(kept, std::mem_fn(&Outline::is_past));
  if (kept.size() == kMostOutlines) kept.erase(kept.begin());
  return kept.emplace_back(std::move(outline));
}

void Outlines::drop_past() {
  const std::lock_guard lock(mutex_);
  for (auto& [name, kept] : latest_) std::erase_if(kept, std::mem_fn(&Outline::is_past));
  std::erase_if(latest_, [](const auto& each) { return each.second.empty(); });
}

Steps::Steps(rows::Run run, std::uint32_t step_rows, std::uint32_t all_rows) : before(run) {
  TH_CHECK(run.begin <= run.end && run.end <= all_rows && step_rows > 0);
  const std::uint32_t begin = (run.begin + step_rows - 1) / step_rows * step_rows;
  const std::uint32_t end = run.end == all_rows ? all_rows : run.end / step_rows * step_rows;
  if (begin >= end) return;
  before.end = begin;
  whole = {begin, end};
  after = {end, run.end};
}

}  // namespace th::slices
