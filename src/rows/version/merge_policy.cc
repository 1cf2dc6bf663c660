#include "rows/version/merge_policy.h"

#include <numeric>

#include "base/check.h"

namespace th::rows {
namespace {

constexpr std::uint64_t kMergeBytes = 32_MiB;
constexpr std::size_t kLeastOverlapping = 4;
constexpr std::size_t kMostOverlapping = 8;
// The first and last block that come of these still overlap their neighbours, so more leave less of that.
constexpr std::size_t kMostInterleaved = 16;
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

// Some full segments that have at least half of their joint range in common. Sorting them apart at least halves the sum
// of their spreads, so this comes to an end.
std::vector<Segment> choose_overlapping(const Layout& layout, std::uint32_t block_rows) {
  std::vector<const Segment*> full;
  for (const Segment& segment : layout.segments) {
    if (is_full(segment, block_rows) && segment.order.spread() > 0) full.push_back(&segment);
  }
  std::ranges::sort(full, {}, [](const Segment* segment) {
    const Range order = segment->order;
    return std::tuple(std::bit_width(order.spread()), std::midpoint(order.min, order.max), segment);
  });
  for (std::size_t begin = 0, end = 0; begin < full.size(); end = ++begin) {
    Range common = Range::all();
    Range joint;
    for (std::uint64_t bytes = 0; end < full.size() && end - begin < kMostOverlapping; ++end) {
      common = common & full[end]->order;
      joint = joint | full[end]->order;
      bytes += weight_bytes(*full[end]);
      if (common.empty() || common.spread() < joint.spread() / 2 || bytes > kLeastOverlapping * kMergeBytes) break;
    }
    if (end - begin < kLeastOverlapping) continue;
    std::vector<Segment> chosen;
    for (; begin < end; ++begin) chosen.push_back(*full[begin]);
    return chosen;
  }
  return {};
}

// The pieces of a parallel load arrive a little out of turn, so that each block interleaves with the next few, and an
// edge of a window cuts them all. This chooses neighbours that cover their joint range one and a half times, though
// none covers half of it, as a block of stragglers would. Sorting them apart takes a third off the sum of their
// spreads, so this too comes to an end.
std::vector<Segment> choose_interleaved(const Layout& layout, std::uint32_t block_rows) {
  std::vector<const Segment*> large;
  for (const Segment& segment : layout.segments) {
    if (!is_small(segment, block_rows) && segment.order.spread() > 0) large.push_back(&segment);
  }
  for (auto rest = std::span(large); !rest.empty(); rest = rest.subspan(1)) {
    Range joint;
    double covered = 0;
    std::uint64_t widest = 0;
    std::uint64_t bytes = 0;
    std::size_t full = 0;
    std::size_t tangled = 0;  // With the one before. Those that were sorted apart are not.
    std::size_t worthy = 0;
    for (std::size_t count = 1; count <= std::min(rest.size(), kMostInterleaved); ++count) {
      const Segment& next = *rest[count - 1];
      if (count > 1 && next.order.overlaps(rest[count - 2]->order)) ++tangled;
      if (count == 2 && tangled == 0) break;
      joint = joint | next.order;
      covered += static_cast<double>(next.order.spread());
      widest = std::max(widest, next.order.spread());
      full += is_full(next, block_rows) ? 1 : 0;
      if ((bytes += weight_bytes(next)) > kLeastOverlapping * kMergeBytes) break;
      if (full >= kLeastOverlapping && 2 * tangled >= count && widest <= joint.spread() / 2 &&
          covered >= 1.5 * static_cast<double>(joint.spread()))
        worthy = count;
    }
    if (worthy == 0) continue;
    std::vector<Segment> chosen(worthy);
    std::ranges::transform(rest.first(worthy), chosen.begin(), [](const Segment* segment) { return *segment; });
    return chosen;
  }
  return {};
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

std::optional<MergePlan> choose_merge(const Layout& layout, Effort effort, std::uint32_t block_rows) {
  const std::span<const Segment> segments = layout.segments;
  const auto into_one = [&](std::span<const Segment> sources) {
    return MergePlan{layout.shape, {sources.begin(), sources.end()}, 1, block_rows / 2 + 1};
  };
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
  if (!layout.shape->order) return std::nullopt;
  if (const auto stranded = choose_stranded(layout, effort, block_rows); !stranded.empty()) return into_one(stranded);
  if (effort == Effort::thrifty) return std::nullopt;
  if (std::vector<Segment> overlapping = choose_overlapping(layout, block_rows); !overlapping.empty()) {
    TH_PROBE("rows_blocks_sorted_apart");
    const auto blocks = static_cast<std::uint32_t>(overlapping.size());
    return MergePlan{layout.shape, std::move(overlapping), blocks};
  }
  const std::vector<Segment> interleaved = choose_interleaved(layout, block_rows);
  if (interleaved.empty()) return std::nullopt;
  return MergePlan{layout.shape, interleaved, fewest_blocks(interleaved, block_rows)};
}

}  // namespace th::rows
