#include "shard/recent/copy.h"

#include <numeric>

#include "base/check.h"
#include "base/planted.h"

namespace th::recent {
namespace {

using rows::Range;

// Copying a row costs about as much as this many scans of it.
constexpr std::uint32_t kWishesForACopy = 16;
constexpr Duration kIdleLife = 1min;
// A layer takes in the next while it has at most this many times its rows.
constexpr std::uint32_t kMergedUpTo = 4;
// The estimate of rows may be far off.
constexpr double kMostLayersAtOnce = 8;
// With more, it is cheaper to begin afresh than to subtract them.
constexpr double kMostRemovedShare = 0.25;

Range from_on(std::int64_t order) { return {order, INT64_MAX}; }

rows::Stretch stretch_of(const Copy::Held& held) {
  return Sheet::stretch(held.layer->rows(), held.layer->rows()->run_of(from_on(held.first)));
}

}  // namespace

double Copy::rows_of(Kind kind) const {
  double rows = 0;
  for (const Held& held : layers[kind]) rows += held.layer->rows()->rows();
  return rows;
}

std::uint64_t Copy::size_bytes() const {
  std::uint64_t total = 0;
  for (const Held& held : layers | std::views::join) total += held.layer->size_bytes();
  return total;
}

bool Copy::add(Kind kind, const Sheet::ShapePtr& shape, timeline::Stretches stretches, const Sizes& sizes,
               Instant now) {
  std::vector<Held>& own = layers[kind];
  double rows = timeline::rows_in(stretches);
  if (rows == 0) return true;
  for (; !own.empty(); own.pop_back()) {
    const double earlier = own.back().layer->rows()->rows();
    if (earlier > kMergedUpTo * rows || earlier + rows > sizes.layer) break;
    TH_PROBE("recent.layers_merged");
    stretches.push_back(stretch_of(own.back()));
    rows += earlier;
  }
  std::erase_if(stretches, [](const rows::Stretch& each) { return each.run.size() == 0; });
  Sheet::Shared sheet = Sheet::of_stretches(shape, stretches, columns, *shape->order);
  if (sheet && sheet->rows() > 0) own.push_back({std::make_shared<Layer>(sheet, now)});
  return sheet != nullptr;
}

bool Copy::fold(const timeline::Scope& scope, const Sizes& sizes, Instant now) {
  const std::uint64_t earlier = std::exchange(position, scope.moment->position());
  if (!from || earlier == position) return true;
  auto patch = scope.timeline->patch(from_on(*from), earlier, position);
  if (!patch) return false;
  if (planted(PlantedFault::missed_change)) patch->removed.clear();
  const Sheet::ShapePtr& shape = scope.moment->members()[0].table->layout->shape;
  const Sheet::Shared added = Sheet::of_stretches(shape, patch->added, columns, *shape->order);
  if (!added) return false;
  const rows::Run fresh = added->run_of(from_on(late_below));
  if (added->rows() > 0) late_below = added->value_at(added->rows() / 2);
  return add(kFresh, shape, {Sheet::stretch(added, fresh)}, sizes, now) &&
         add(kLate, shape, {Sheet::stretch(added, {0, added->rows() - fresh.size()})}, sizes, now) &&
         add(kRemoved, shape, std::move(patch->removed), sizes, now) &&
         rows_of(kRemoved) <= kMostRemovedShare * rows_of(kFresh) + sizes.fold;
}

bool Copy::extend(const timeline::Moment& moment, std::int64_t wanted, const Sizes& sizes, Instant now) {
  const std::int64_t last = from ? *from - 1 : INT64_MAX;
  const auto fits = [&](std::int64_t first) { return moment.estimate_rows({first, last}) <= sizes.layer; };
  // A whole layer, or windows that each start a little earlier would leave many small ones.
  Range starts{std::min(moment.orders().min, wanted), std::min(last, std::max(moment.orders().max, wanted))};
  while (starts.min < starts.max) {
    const std::int64_t middle = std::midpoint(starts.min, starts.max);
    starts = fits(middle) ? Range{starts.min, middle} : Range{middle + 1, starts.max};
  }
  const std::int64_t first = starts.min <= moment.orders().min ? INT64_MIN : starts.min;
  const Sheet::Shared sheet = Sheet::of_moment(moment, {first, last}, columns, kMostLayersAtOnce * sizes.layer);
  if (!sheet) return false;
  TH_PROBE("recent.extended");
  from = first;
  if (sheet->rows() > 0) layers[kFresh].insert(layers[kFresh].begin(), {std::make_shared<Layer>(sheet, now)});
  return true;
}

void Copy::trim(const Sizes& sizes, Instant now) {
  if (layers[kFresh].size() < 2) return;
  const Layer& earliest = *layers[kFresh][0].layer;
  const std::int64_t last = earliest.rows()->values().max;
  const bool is_wanted =
      now < earliest.used.load() + kIdleLife && rows_of(kFresh) + rows_of(kLate) <= 2 * sizes.most_rows;
  if (is_wanted || last == INT64_MAX) return;
  TH_PROBE("recent.trimmed");
  from = std::max(*from, last + 1);
  for (std::vector<Held>& own : layers) {
    std::erase_if(own, [&](const Held& held) { return held.layer->rows()->values().max < *from; });
    for (Held& held : own) held.first = std::max(held.first, *from);
  }
}

std::shared_ptr<const Copy> CopyKeeper::copy() const {
  const std::lock_guard lock(mutex_);
  return copy_;
}

std::optional<CopyKeeper::View> CopyKeeper::view(const timeline::Scope& scope, Range window,
                                                 std::span<const std::uint32_t> columns) {
  std::shared_ptr<const Copy> present = copy();
  if (!present->has(columns) || !present->covers(window)) return std::nullopt;
  // Another order may have taken it beyond this one's moment.
  auto patch = scope.timeline->patch(window, present->position, scope.moment->position());
  if (!patch) return std::nullopt;
  return View{std::move(present), *std::move(patch)};
}

std::optional<CopyKeeper::View> CopyKeeper::find(const timeline::Scope& scope, Range window,
                                                 std::span<const std::uint32_t> columns, const Sizes& sizes,
                                                 Instant now) {
  std::optional<View> found = view(scope, window, columns);
  if (found && scope.moment->position() < found->copy->position + sizes.fold) return found;
  const std::unique_lock lock(updating_, std::try_to_lock);
  if (!lock || scope.moment->position() < copy()->position) return found;
  update(scope, window, columns, sizes, now);
  return view(scope, window, columns);
}

void CopyKeeper::update(const timeline::Scope& scope, Range window, std::span<const std::uint32_t> columns,
                        const Sizes& sizes, Instant now) {
  auto next = std::make_shared<Copy>(*copy());
  const auto begin_afresh = [&] {
    TH_PROBE("recent.begun_afresh");
    *next = {.columns = wanted_columns_, .position = scope.moment->position()};
    wishes_ = 0;
  };
  if (!next->fold(scope, sizes, now)) begin_afresh();
  if (!next->has(columns)) {
    std::vector<std::uint32_t> all;
    std::ranges::set_union(wanted_columns_, columns, std::back_inserter(all));
    wanted_columns_ = std::move(all);
  }
  if (next->has(columns) && next->covers(window)) {
    next->trim(sizes, now);
  } else if (++wishes_ >= kWishesForACopy) {
    if (next->columns != wanted_columns_) begin_afresh();
    wishes_ = kWishesForACopy;
    // The rows may lie far denser than the order has guessed.
    const bool has_room = next->rows_of(Copy::kFresh) < sizes.most_rows + sizes.layer;
    if (!has_room || !next->extend(*scope.moment, window.min, sizes, now)) wishes_ = 0;
  }
  std::shared_ptr<const Copy> replaced = std::move(next);  // The last one is freed outside the lock.
  const std::lock_guard lock(mutex_);
  copy_.swap(replaced);
}

std::optional<std::uint64_t> CopyKeeper::size_bytes_if_due(Instant now) {
  Instant last = sized_at_;
  if (last > now - 1s || !sized_at_.compare_exchange_strong(last, now)) return std::nullopt;
  return copy()->size_bytes();
}

}  // namespace th::recent
