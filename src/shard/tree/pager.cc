#include "shard/tree/pager.h"

#include "base/check.h"

namespace th::slices {
namespace {

// Making a page costs about as much as reading its rows from the partitions this many times. So pages that corrections
// keep ending at most double the cost of having none.
constexpr std::uint32_t kWishesForAPage = 8;
// Rows lie unevenly, and a page with many times the expected rows would hold up its order.
constexpr double kMostOverfull = 4;

}  // namespace

void Pager::add_edge(const Scope& scope, Range orders, Reading& reading) {
  const Moment& moment = *scope.moment;
  const auto& axis = moment.members()[0].table->layout->shape->order;
  if (!axis || moment.guess_rows(orders) > shelf_.sizes.paged(moment.members().size())) {
    return reading.ranges.push_back(orders);
  }
  add_band(scope, orders, *axis, orders, reading);
}

void Pager::add_band(const Scope& scope, Range orders, std::uint32_t axis, Range values, Reading& reading) {
  const Moment& moment = *scope.moment;
  orders = orders & moment.orders();
  if (orders.empty()) return;
  // A range that reaches to a wild order has more pages than rows.
  if (moment.rows() == 0 || moment.density() * length(orders) > kMostOverfull * shelf_.sizes.turn) {
    return reading.ranges.push_back(orders);
  }
  const Level level = level_within(shelf_.sizes.page(moment.members().size()) / moment.density());
  bool joins = false;
  for (Range each = slice_at(orders.max, level);; each = slice_at(each.min - 1, level)) {
    const Range wanted = each & orders;
    const std::size_t before = reading.stretches.size();
    const auto page = current_page(scope, each, axis, reading.stretches);
    if (page) {
      for (rows::Stretch& newer : std::span(reading.stretches).subspan(before)) newer.orders = wanted;
      reading.stretches.push_back(page->around(values));
      if (!wanted.contains(each)) reading.stretches.back().orders = wanted;
    } else if (joins) {
      reading.ranges.back().min = wanted.min;
    } else {
      reading.ranges.push_back(wanted);
    }
    joins = !page;
    if (each.min <= orders.min) return;
  }
}

// With the rows that it appends to `newer`, the page has those of the scope's moment.
std::shared_ptr<const Page> Pager::current_page(const Scope& scope, Range orders, std::uint32_t axis,
                                                Stretches& newer) {
  const Sizes& sizes = shelf_.sizes;
  const std::uint64_t position = scope.moment->position();
  const std::shared_ptr<const std::vector<std::uint32_t>> columns = scope.timeline->columns();
  // Columns are only ever added, so their number names them.
  const SliceStore::Key key{0, scope.timeline->id(), columns->size() << 32 | axis, orders.min, orders.max};
  SliceStore::Found found = shelf_.store.find(key);
  if (found.page && found.position == position) return found.page;
  // Its order's versions were older than the timeline's.
  if (found.position > position) return nullptr;

  const bool may_make = made_rows_ < sizes.leaf / 4;
  auto patch = found.page ? scope.timeline->patch(orders, found.position, position) : std::nullopt;
  const bool patches = patch && patch->removed.empty();
  if (patches && (patch->added.empty() || (rows_in(patch->added) <= 2 * sizes.newer && patch->lasts) || !may_make)) {
    TH_PROBE("slices.page_read");
    if (patch->added.empty()) shelf_.store.put(key, {.page = found.page, .position = position});
    std::ranges::move(patch->added, std::back_inserter(newer));
    return found.page;
  }
  if (!may_make) return nullptr;
  if (!patches && !shelf_.sightings.is_nth({key.timeline, key.era, std::uint64_t(key.min)}, kWishesForAPage))
    return nullptr;
  const double page_rows = sizes.page(scope.moment->members().size());
  found = {.page = Page::make(*scope.moment, orders, *columns, axis, kMostOverfull * page_rows), .position = position};
  made_rows_ += page_rows;
  if (found.page) shelf_.store.put(key, found, kWishesForAPage * page_rows);
  return found.page;
}

}  // namespace th::slices
