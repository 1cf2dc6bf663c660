#include "shard/timeline/moment.h"

#include <numeric>

namespace th::timeline {
namespace {

using rows::Range;

constexpr std::uint64_t kMeasuredAgainAfterOneIn = 16;

}  // namespace

Moment::Moment(std::vector<Member> members, const Moment* earlier) : members_(std::move(members)) {
  for (Member& member : members_) {
    if (!std::exchange(member.noted, true)) {
      member.index = member.version->index();
      member.position = member.table->position;
      member.rows = member.table->live_rows();
      member.orders = member.table->orders();
    }
    position_ += member.position;
    rows_ += member.rows;
    orders_ = orders_ | member.orders;
  }
  if (earlier != nullptr && std::max(rows_, earlier->measured_rows_) - std::min(rows_, earlier->measured_rows_) <=
                                earlier->measured_rows_ / kMeasuredAgainAfterOneIn) {
    std::tie(density_, dense_, measured_rows_) = std::tie(earlier->density_, earlier->dense_, earlier->measured_rows_);
  } else if (rows_ > 0) {
    measured_rows_ = rows_;
    const Range middle{quantile(0.25), quantile(0.75)};
    density_ = static_cast<double>(rows_) / 2 / length(middle);
    const auto reach = [&](std::int64_t from, int direction) {
      const __int128 order = from + __int128{direction} * middle.spread();
      return static_cast<std::int64_t>(std::clamp<__int128>(order, INT64_MIN, INT64_MAX));
    };
    dense_ = {reach(middle.min, -1), reach(middle.max, 1)};
  }
}

Moment::Overlap Moment::overlap(Range range) const {
  Overlap total;
  const auto add = [&](Range orders, double rows) {
    if (!orders.overlaps(range)) return;
    total.if_even += rows * length(orders & range) / length(orders);
    total.at_most += rows;
  };
  for (const Member& member : members_) {
    const rows::Layout& layout = *member.table->layout;
    for (std::size_t end = layout.segments.size(); (end = layout.end_of_overlapping(end, range)) > 0; --end)
      add(layout.segments[end - 1].order, layout.segments[end - 1].rows);
    add(member.table->memory_order, member.table->memory_rows);
  }
  return total;
}

std::int64_t Moment::quantile(double share) const {
  const double wanted = share * overlap(orders_).at_most;
  Range between = orders_;
  while (between.min < between.max) {
    const std::int64_t middle = std::midpoint(between.min, between.max);
    between =
        overlap({orders_.min, middle}).if_even < wanted ? Range{middle + 1, between.max} : Range{between.min, middle};
  }
  return between.min;
}

double Moment::guess_rows(Range range) const {
  const auto all = static_cast<double>(rows_);
  return range.contains(orders_) ? all : std::min(density_ * length(range & orders_), all);
}

double Moment::estimate_rows(Range range) const {
  const Overlap blocks = overlap(range);
  return std::min(std::max(guess_rows(range & dense_), blocks.if_even), blocks.at_most);
}

std::vector<CoveredDetail> Moment::share_out(std::uint64_t rows, std::uint64_t read_rows, Duration worked) const {
  std::vector<CoveredDetail> details;
  details.reserve(members_.size());
  std::uint64_t rows_left = rows;
  for (const Member& member : members_) {
    const double share = static_cast<double>(member.rows) / static_cast<double>(rows_ + 1);
    const auto part = [share](auto whole) { return static_cast<std::uint64_t>(share * static_cast<double>(whole)); };
    rows_left -= details.emplace_back(member.index, std::min(rows_left, part(rows)), part(worked.count())).rows;
  }
  details[0].rows += rows_left;
  details[0].read_rows = read_rows;
  return details;
}

}  // namespace th::timeline
