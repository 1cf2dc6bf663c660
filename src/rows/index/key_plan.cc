#include "rows/index/key_plan.h"

#include <ranges>

#include "base/contains.h"
#include "rows/version/merge_policy.h"

namespace th::rows {
namespace {

// A file of 32 full blocks takes about 0.1 s and 80 MB to make, and a year of the benchmark's partition is 8 of them.
constexpr std::uint64_t kMostBlocks = 32;
constexpr std::uint64_t kMostBytes = 128_MiB;
// Small files are joined four of a size at a time, so a block is copied about three times as a table grows.
constexpr std::size_t kFanIn = 4;

class Planner {
 public:
  Planner(const Layout& layout, const KeyWish& wish, std::int64_t urgent_from, std::uint32_t block_rows, bool roomy)
      : segments_(layout.segments), wish_(wish), urgent_from_(urgent_from), block_rows_(block_rows), roomy_(roomy) {}

  std::optional<KeyPlan> cover_loose(std::span<const std::uint32_t> loose) const {
    // Blocks after the last full one are still being merged.
    std::size_t settled = segments_.size();
    while (settled > 0 && (is_recent(segments_.subspan(settled - 1)) || !is_full(segments_[settled - 1], block_rows_)))
      --settled;
    KeyPlan plan;
    for (const std::uint32_t segment : std::views::reverse(loose)) {
      if (segment >= settled || (plan.segments.empty() && !wish_.covers_all && !has_columns({&segment, 1}))) continue;
      plan.segments.push_back(segment);
      if (plan.segments.size() == 1 || share_of_a_file(plan.segments) <= 1) continue;
      plan.segments.pop_back();
      break;
    }
    if (plan.segments.empty()) return std::nullopt;
    std::ranges::sort(plan.segments);
    plan.urgent = reaches(plan.segments, urgent_from_);
    return plan;
  }

  std::optional<KeyPlan> remake(const KeyCover::Entry& entry, bool doomed) const {
    std::uint64_t rows = 0;
    for (const KeyedPart& part : entry.parts) rows += part.rows.size();
    KeyPlan plan = joined({}, entry);
    const bool lacks_columns =
        has_columns(plan.segments) && !std::ranges::includes(entry.file->positions(), wish_.columns.positions);
    const bool wasteful = rows * 4 < std::uint64_t{entry.file->rows()} * 3;
    if (!doomed && !lacks_columns && !wasteful) return std::nullopt;
    plan.urgent = rows == 0 || (lacks_columns && reaches(plan.segments, urgent_from_));
    return plan;
  }

  // Among the files that take from `least` up to `most` of what a file may.
  std::optional<KeyPlan> join_small(std::span<const KeyCover::Entry> entries, double least, double most) const {
    KeyPlan plan;
    std::size_t small = 0;
    for (const KeyCover::Entry& entry : entries) {
      const double share = share_of_a_file(joined({}, entry).segments);
      if (share < least || share >= most) continue;
      ++small;
      if (share_of_a_file(plan.segments) + share <= 1) plan = joined(std::move(plan), entry);
    }
    return small >= kFanIn ? std::optional(std::move(plan)) : std::nullopt;
  }

  bool has_columns(std::span<const std::uint32_t> chosen) const { return reaches(chosen, wish_.columns.from); }

 private:
  static KeyPlan joined(KeyPlan plan, const KeyCover::Entry& entry) {
    for (const KeyedPart& part : entry.parts) plan.segments.push_back(part.segment);
    std::ranges::sort(plan.segments);
    plan.replaced.push_back(entry.file);
    return plan;
  }

  double share_of_a_file(std::span<const std::uint32_t> chosen) const {
    double rows = 0;
    double bytes = 0;
    for (const std::uint32_t segment : chosen) {
      rows += segments_[segment].rows;
      bytes += static_cast<double>(weight_bytes(segments_[segment]));
    }
    return std::max(rows / kMostBlocks / block_rows_, bytes / kMostBytes) / (roomy_ ? 2 : 1);
  }

  bool reaches(std::span<const std::uint32_t> chosen, std::int64_t from) const {
    return from != INT64_MAX &&
           std::ranges::any_of(chosen, [&](std::uint32_t at) { return segments_[at].order.max >= from; });
  }

  std::span<const Segment> segments_;
  const KeyWish& wish_;
  std::int64_t urgent_from_;
  std::uint32_t block_rows_;
  bool roomy_;
};

}  // namespace

void KeyWish::add(const KeyWish& other) {
  for (const std::uint32_t position : other.columns.positions) {
    const auto at = std::ranges::lower_bound(columns.positions, position);
    if (at == columns.positions.end() || *at != position) columns.positions.insert(at, position);
  }
  columns.from = std::min(columns.from, other.columns.from);
  covers_all |= other.covers_all;
}

std::optional<KeyPlan> choose_key_plan(const Layout& layout, const KeyCover& cover, const KeyWish& wish,
                                       std::int64_t urgent_from, std::span<const std::shared_ptr<const KeyFile>> doomed,
                                       std::uint32_t block_rows, bool roomy) {
  const Planner planner(layout, wish, urgent_from, block_rows, roomy);
  std::optional<KeyPlan> best = planner.cover_loose(cover.loose);
  for (const KeyCover::Entry& entry : cover.entries) {
    if (best && best->urgent) break;
    const bool is_doomed = contains(doomed, entry.file);
    auto plan = planner.remake(entry, is_doomed);
    const bool is_newer = plan && best && doomed.empty() && plan->segments > best->segments;
    if (plan && (!best || plan->urgent || is_doomed || is_newer)) best = std::move(plan);
  }
  constexpr double kSmall = 0.5;
  if (!best) best = planner.join_small(cover.entries, 0, kSmall / kFanIn);
  if (!best) best = planner.join_small(cover.entries, kSmall / kFanIn, kSmall);
  if (best) best->has_columns = planner.has_columns(best->segments);
  return best;
}

}  // namespace th::rows
