#include "rows/version/merge_policy.h"

#include <ranges>

#include "base/check.h"

namespace th::rows {
namespace {

constexpr std::uint64_t kMergeBytes = 32_MiB;
constexpr std::size_t kLeastOverlapping = 2;
constexpr std::uint64_t kOverlappingBytes = 4 * kMergeBytes;
// With this many at a time, blocks that lie 20 deep are sorted apart in 1.8 rewrites of each row, and with 32 in 1.5.
constexpr std::size_t kMostOverlapping = 16;
// Each block over a time is one more edge for a reader. Below this, a rewrite gains too little
// (journal/one-sorted-run.md).
constexpr double kLeastDepth = 1.2;
// By default, the blocks that are too small for a filter.
constexpr std::uint32_t kSmallOneIn = 16;
// No larger block is merged with stragglers into a range of more than this many times its own.
constexpr std::uint64_t kMostStretch = 8;

// The most segments from the end of `open` whose oldest is small enough, beside the newer ones, to be worth rewriting.
std::span<const Segment> choose_among(std::span<const Segment> open, Effort effort, std::uint32_t block_rows) {
  std::size_t first = open.size();
  std::uint64_t newer_rows = 0;
  for (std::size_t at = open.size(); at-- > 0;) {
    const std::uint64_t rows = open[at].live_rows();
    const bool worth_it = effort == Effort::thrifty ? rows * 4 <= newer_rows : rows <= newer_rows * 16;
    if (worth_it) first = at;
    newer_rows += rows;
  }
  std::size_t end = first;
  for (std::uint64_t rows = 0, bytes = 0; end < open.size(); ++end) {
    rows += open[end].live_rows();
    bytes += weight_bytes(open[end]);
    if (rows > block_rows || bytes > kMergeBytes) break;
  }
  return open.subspan(first, end - first);
}

// As choose_among(), for neighbours that follow `before`. If they reach back over all of it they have stragglers, and
// so they do not become full until they can spare a ninth of their rows and stay so.
std::span<const Segment> choose_neighbours(const Segment* before, std::span<const Segment> open, Effort effort,
                                           std::uint32_t block_rows) {
  const auto chosen = choose_among(open, effort, block_rows);
  std::uint64_t rows = 0;
  Range orders;
  for (const Segment& segment : chosen) {
    rows += segment.live_rows();
    orders = orders | segment.order;
  }
  const bool barely_full = rows > block_rows / 2 && rows <= block_rows / 2 + block_rows / 16;
  const bool straggling = before != nullptr && orders.min < before->order.min && orders.overlaps(before->order);
  if (!barely_full || !straggling) return chosen;
  return choose_among({chosen.begin() + 1, open.end()}, effort, block_rows);
}

// Blocks of stragglers lie between full ones, so they are merged not with their neighbours but with those that they
// overlap. Once full, they are sorted apart like any others. A load also leaves blocks that are not full between full
// ones. Those keep their narrow ranges, or every scan and every search for a key would have to look into them.
std::vector<Segment> choose_stranded(const Layout& layout, Effort effort, std::uint32_t block_rows) {
  const auto full = [&](const Segment& segment) { return is_full(segment, block_rows); };
  const auto last_full = std::find_if(layout.segments.rbegin(), layout.segments.rend(), full);
  std::vector<Segment> stranded;
  std::remove_copy_if(last_full, layout.segments.rend(), std::back_inserter(stranded), full);
  std::ranges::stable_sort(stranded, {}, [](const Segment& segment) { return segment.order.min; });
  for (auto begin = stranded.begin(), end = begin; begin != stranded.end(); begin = end) {
    Range joint = begin->order;
    for (; end != stranded.end() && end->order.overlaps(joint); ++end) joint = joint | end->order;
    std::vector<Segment> alike;
    std::remove_copy_if(begin, end, std::back_inserter(alike), [&](const Segment& segment) {
      return !is_small(segment, block_rows) && segment.order.spread() < joint.spread() / kMostStretch;
    });
    std::ranges::stable_sort(alike, std::greater(), &Segment::live_rows);
    const auto chosen = choose_among(alike, effort, block_rows);
    if (chosen.size() > 1) return {chosen.begin(), chosen.end()};
  }
  return {};
}

// An edge of a window cuts every block that lies over it, which after a load out of order are many. This chooses the
// latest neighbours whose full blocks cover their joint range kLeastDepth times. Sorting them apart takes a sixth off
// the sum of their spreads, so this comes to an end. `blocks` descend by their last orders.
std::vector<Segment> choose_overlapping(std::span<const Segment* const> blocks, std::uint32_t block_rows) {
  for (; blocks.size() >= kLeastOverlapping; blocks = blocks.subspan(1)) {
    Range joint = blocks[0]->order;
    double covered = 0;
    std::uint64_t bytes = 0;
    std::size_t worthy = 0;
    for (std::size_t count = 1, full = 0; count <= std::min(blocks.size(), kMostOverlapping); ++count) {
      const Segment& next = *blocks[count - 1];
      if (!next.order.overlaps(joint) || (bytes += weight_bytes(next)) > kOverlappingBytes) break;
      joint = joint | next.order;
      if (is_full(next, block_rows)) {
        covered += static_cast<double>(next.order.spread());
        ++full;
      }
      if (full >= kLeastOverlapping && covered >= kLeastDepth * static_cast<double>(joint.spread())) worthy = count;
    }
    if (worthy == 0) continue;
    std::vector<Segment> chosen(worthy);
    std::ranges::transform(blocks.first(worthy), chosen.begin(), [](const Segment* block) { return *block; });
    return chosen;
  }
  return {};
}

// Blocks that are far wider than most, as those of corrections, are also neighbours among themselves.
std::vector<Segment> choose_overlapping(const Layout& layout, std::uint32_t block_rows) {
  const auto spread_of = [](const Segment* block) { return block->order.spread(); };
  std::vector<const Segment*> blocks;
  for (const Segment& segment : layout.segments | std::views::reverse) {
    if (!is_small(segment, block_rows) && segment.order.spread() > 0) blocks.push_back(&segment);
  }
  std::ranges::stable_sort(blocks, std::greater(), [](const Segment* block) { return block->order.max; });
  while (blocks.size() >= kLeastOverlapping) {
    if (std::vector<Segment> chosen = choose_overlapping(blocks, block_rows); !chosen.empty()) return chosen;
    std::vector<std::uint64_t> spreads(blocks.size());
    std::ranges::transform(blocks, spreads.begin(), spread_of);
    const auto median = spreads.begin() + std::ssize(spreads) / 2;
    std::ranges::nth_element(spreads, median);
    std::erase_if(blocks, [&](const Segment* block) { return spread_of(block) / kMostStretch < *median; });
  }
  return {};
}

// Readers of stored sums keep copies of dead rows, and scan the blocks of those that are too many. Expired rows need
// no copy.
const Segment* choose_most_dead(const Layout& layout, std::uint32_t block_rows) {
  const auto dead_rows = [](const Segment& segment) {
    return segment.dead ? segment.dead->size() - segment.dead->first_gap() : 0;
  };
  std::uint64_t all = 0;
  for (const Segment& segment : layout.segments) all += dead_rows(segment);
  return all > tolerated_dead_rows(layout, block_rows) ? &*std::ranges::max_element(layout.segments, {}, dead_rows)
                                                       : nullptr;
}

std::uint32_t fewest_blocks(std::span<const Segment> segments, std::uint32_t block_rows) {
  std::uint64_t rows = 0;
  std::uint64_t bytes = 0;
  for (const Segment& segment : segments) {
    rows += segment.live_rows();
    bytes += weight_bytes(segment);
  }
  return static_cast<std::uint32_t>(1 + std::max((rows - 1) / block_rows, (bytes - 1) / kMergeBytes));
}

}  // namespace

std::uint64_t weight_bytes(const Segment& segment) {
  return segment.block->summary().size_bytes + segment.block->summary().text_bytes;
}

bool is_small(const Segment& segment, std::uint32_t block_rows) {
  return segment.live_rows() <= block_rows / kSmallOneIn;
}

bool is_full(const Segment& segment, std::uint32_t block_rows) {
  return segment.live_rows() > block_rows / 2 || weight_bytes(segment) > kMergeBytes / 2;
}

std::uint32_t tolerated_dead_rows(const Layout& layout, std::uint32_t block_rows) {
  // The block with the most has then lost one row in this many, which bounds what is rewritten for a correction.
  constexpr std::uint64_t kDeadOneIn = 512;
  const std::uint64_t rows = std::max<std::uint64_t>(layout.live_rows / kDeadOneIn, block_rows / 2);
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(rows, kMaxBlockRows / 4));
}

MergePlan plan_one_block(const Layout& layout, std::span<const Segment> sources, std::uint32_t block_rows) {
  return {layout.shape, {sources.begin(), sources.end()}, 1, block_rows / 2 + 1};
}

std::optional<MergePlan> choose_merge(const Layout& layout, Effort effort, std::uint32_t block_rows) {
  const std::span<const Segment> segments = layout.segments;
  const auto into_one = [&](std::span<const Segment> sources) { return plan_one_block(layout, sources, block_rows); };
  for (std::size_t begin = 0, end = 0; begin < segments.size(); begin = ++end) {
    while (end < segments.size() && !is_full(segments[end], block_rows)) ++end;
    const auto chosen = choose_neighbours(begin > 0 ? &segments[begin - 1] : nullptr,
                                          segments.subspan(begin, end - begin), effort, block_rows);
    if (chosen.size() > 1) return into_one(chosen);
  }
  for (const Segment& segment : segments) {
    const bool purges = segment.dead && (effort == Effort::purge || segment.live_rows() < segment.rows / 2);
    if (purges) return into_one({&segment, 1});
  }
  if (const Segment* worst = effort == Effort::tidy ? choose_most_dead(layout, block_rows) : nullptr) {
    TH_PROBE("rows_most_dead_rewritten");
    return into_one({worst, 1});
  }
  if (!layout.shape->order) return std::nullopt;
  if (const auto stranded = choose_stranded(layout, effort, block_rows); !stranded.empty()) return into_one(stranded);
  if (effort == Effort::thrifty) return std::nullopt;
  const std::vector<Segment> overlapping = choose_overlapping(layout, block_rows);
  if (overlapping.empty()) return std::nullopt;
  TH_PROBE("rows_blocks_sorted_apart");
  return MergePlan{layout.shape, overlapping, fewest_blocks(overlapping, block_rows)};
}

}  // namespace th::rows
