#include "shard/tree/chain.h"

#include <numeric>

#include "base/check.h"
#include "base/codec.h"
#include "rows/column/predicate.h"

namespace th::slices {
namespace {

using rows::Range;

constexpr std::size_t kMostLinks = 1 << 14;  // Their steps are numbered in 16 bits.
// Thresholds crowd where the values do. With this many, few buckets have more than two steps even so.
constexpr std::size_t kBucketsForAStep = 128;
constexpr std::size_t kMostBuckets = 1 << 15;
// Vectors test a row against this many links in the time that it takes to look up its band and sort it by that.
constexpr std::size_t kMostTestedLinks = 16;

// A list of filters, taken apart.
struct Box {
  Box(std::uint32_t its_list, const Chain::Filters& filters, const rows::Shape& shape) : list(its_list) {
    for (const BoundFilter& filter : filters) {
      const std::uint32_t position = shape.position_of(filter.column).value_or(0);
      const auto range = shape.type(position) != ColumnType::string
                             ? rows::Predicate(shape, position, filter.compare, filter.values).range()
                             : std::nullopt;
      if (range) {
        Range& all = ranges.try_emplace(filter.column, Range::all()).first->second;
        all = all.overlaps(*range) ? all & *range : Range();
      } else {
        others += encode(filter);
      }
    }
    for (const auto& [column, range] : ranges) narrowness.emplace_back(column, range.empty(), ~range.spread());
  }

  std::optional<Range> range_of(ColumnId column) const {
    const auto found = ranges.find(column);
    return found != ranges.end() ? std::optional(found->second) : std::nullopt;
  }
  bool contains(const Box& inner) const {
    return others == inner.others && std::ranges::all_of(ranges, [&](const auto& own) {
             const auto its = inner.range_of(own.first);
             return its && own.second.contains(*its);
           });
  }

  std::uint32_t list;
  std::map<ColumnId, Range> ranges;
  Bytes others;
  std::vector<std::tuple<ColumnId, bool, std::uint64_t>> narrowness;
};

}  // namespace

std::vector<Chain> Chain::of(std::span<const Filters* const> lists, const rows::Shape& shape) {
  std::vector<Box> boxes;
  boxes.reserve(lists.size());
  for (const Filters* filters : lists) boxes.emplace_back(boxes.size(), *filters, shape);
  // The widest first. One on two columns comes late, or it would end the chain of either's thresholds.
  std::ranges::sort(boxes, {}, [](const Box& box) {
    return std::tuple_cat(std::tuple(box.ranges.size()), std::tie(box.narrowness, box.list));
  });
  std::vector<std::vector<const Box*>> nests;
  for (const Box& box : boxes) {
    const auto nest = std::ranges::find_if(
        nests, [&](const auto& each) { return each.size() < kMostLinks && each.back()->contains(box); });
    if (nest != nests.end()) TH_PROBE("slices.made_from_a_stricter");
    (nest != nests.end() ? *nest : nests.emplace_back()).push_back(&box);
  }
  std::vector<Chain> chains;
  for (std::vector<const Box*>& nest : nests) {
    std::ranges::reverse(nest);
    Chain& chain = chains.emplace_back();
    for (const Box* box : nest) chain.filters_.push_back(lists[box->list]);
    for (const Box* box : nest) chain.links_.push_back(box->list);
    for (const auto& [column, narrowest] : nest[0]->ranges) {
      if (const auto widest = nest.back()->range_of(column); widest && narrowest.contains(*widest)) continue;
      std::vector<std::optional<Range>> ranges;
      ranges.reserve(nest.size());
      for (const Box* box : nest) ranges.push_back(box->range_of(column));
      chain.scales_.emplace_back(column, ranges);
    }
  }
  return chains;
}

Chain::Scale::Scale(ColumnId column, std::span<const std::optional<Range>> ranges) : column_(column) {
  lasts_.push_back(INT64_MAX);
  for (const std::optional<Range>& range : ranges) {
    if (!range) break;
    ++band_of_null_;
    if (range->min != INT64_MIN) lasts_.push_back(range->min - 1);
    lasts_.push_back(range->max);
  }
  std::ranges::sort(lasts_);
  lasts_.erase(std::ranges::unique(lasts_).begin(), lasts_.end());
  for (const std::int64_t value : lasts_) {
    const auto fails = [value](const std::optional<Range>& range) { return range && !range->contains(value); };
    bands_.push_back(static_cast<std::uint16_t>(std::ranges::partition_point(ranges, fails) - ranges.begin()));
  }
  tabled_ = {lasts_[0], lasts_[std::max<std::size_t>(lasts_.size(), 2) - 2]};
  while (tabled_.spread() >> bucket_bits_ >= std::min(kBucketsForAStep * lasts_.size(), kMostBuckets)) ++bucket_bits_;
  for (std::uint16_t step = 0; step < lasts_.size() && lasts_[step] <= tabled_.max; ++step)
    steps_.resize((Range{tabled_.min, lasts_[step]}.spread() >> bucket_bits_) + 1, step);
}

void Chain::Scale::raise(const rows::ColumnView& view, std::span<const std::uint32_t> rows,
                         std::uint16_t* __restrict bands) const {
  const auto by = [&, tabled = tabled_, bits = bucket_bits_, steps = steps_.data(), lasts = lasts_.data(),
                   its_bands = bands_.data()](auto value_of) {
    for (std::size_t at = 0; at < rows.size(); ++at) {
      const std::int64_t value = value_of(rows[at]);
      std::size_t step = steps[Range{tabled.min, std::min(std::max(value, tabled.min), tabled.max)}.spread() >> bits];
      step += value > lasts[step] ? 1 : 0;
      while (value > lasts[step]) [[unlikely]]
        ++step;
      bands[at] = std::max(bands[at], its_bands[step]);
    }
  };
  const auto base = static_cast<std::uint64_t>(view.values.base);
  if (view.values.width == 0) by([&](std::uint32_t /*row*/) { return view.values.base; });
  rows::with_type_of(view.values.width, [&]<class T>(T) {
    by([base, offsets = view.values.as<T>()](std::uint32_t row) {
      return static_cast<std::int64_t>(base + offsets[row]);
    });
  });
  for (std::size_t at = 0; view.has_nulls() && at < rows.size(); ++at) {
    if (view.is_null(rows[at])) bands[at] = std::max(bands[at], band_of_null_);
  }
}

Result<Chain::Sorted> Chain::sort(BlockRows& block, std::span<const rows::Run> runs) const {
  Sorted sorted{links_.size(), {}, {0}};
  std::vector<std::uint64_t> taken;
  if (links_.size() <= kMostTestedLinks) {
    std::vector<std::vector<std::uint32_t>> by_band;
    std::size_t count = 0;
    for (const Filters* filters : filters_) count += by_band.emplace_back(TH_TRY(block.select(*filters, taken))).size();
    sorted.rows.reserve(count);
    for (const rows::Run run : runs) {
      for (const std::vector<std::uint32_t>& band : by_band) {
        sorted.rows.insert(sorted.rows.end(), std::ranges::lower_bound(band, run.begin),
                           std::ranges::lower_bound(band, run.end));
        sorted.starts.push_back(static_cast<std::uint32_t>(sorted.rows.size()));
      }
    }
    return sorted;
  }
  const std::vector<std::uint32_t> passing = TH_TRY(block.select(*filters_.back(), taken));
  const auto place_of = [&](std::uint32_t row) {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(passing, row) - passing.begin());
  };
  std::vector<std::uint16_t> bands(passing.size());
  for (const Scale& scale : scales_) scale.raise(*TH_TRY(block.column(scale.column())), passing, bands.data());
  sorted.rows.resize(passing.size());
  std::vector<std::uint32_t> next;
  for (const rows::Run run : runs) {
    const rows::Run places{place_of(run.begin), place_of(run.end)};
    next.assign(links_.size(), 0);
    for (std::uint32_t at = places.begin; at < places.end; ++at) ++next[bands[at]];
    for (std::uint32_t& count : next) {
      const std::uint32_t start = sorted.starts.back();
      sorted.starts.push_back(start + std::exchange(count, start));
    }
    for (std::uint32_t at = places.begin; at < places.end; ++at) sorted.rows[next[bands[at]]++] = passing[at];
  }
  return sorted;
}

}  // namespace th::slices
