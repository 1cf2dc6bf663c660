#include "shard/tree/sheet_sum.h"

#include <cmath>

#include "base/check.h"

namespace th::slices {
namespace {

// A wide cell is eight narrow ones, and has up to 65,536 rows, which take 2 ms to sort.
constexpr int kWiderBits = 3;
constexpr int kMostWidthBits = 62 - kWiderBits;
// A sheet is made once this many of some orders in a row have wanted it. Windows that lie anywhere seldom do that.
constexpr std::uint32_t kWishes = 4;
constexpr std::uint64_t kAmongOrders = 2048;
// Sorting a row into a sheet costs as much as reading this many, and with all the slices of a busy sheet that many.
constexpr double kCostOfSorting = 4;
constexpr std::uint64_t kCostOfRemaking = 32;
// A visit to a partition costs as much as sorting this many rows.
constexpr std::uint64_t kRowsLikeAVisit = 128;
// So a threshold reads a 128th of a wide sheet on average.
constexpr std::uint32_t kSteps = 64;
// So the slices of all thresholds read each row of a sheet eight times, and not 32.
constexpr std::uint32_t kStepsOfAStride = 8;
// A key has this many for each end of a run, beside eight for the axis and eight for the width.
constexpr int kRowBits = 24;
static_assert(kMaxColumns <= 256);
// Where rows lie this many times as densely as usual, a cell gets no sheet.
constexpr double kMostCrowding = 4;

}  // namespace

int width_bits_for(const Moment& moment, double rows) {
  return rows > moment.density() ? std::min(std::ilogb(rows / moment.density()), kMostWidthBits) : 0;
}

SheetSum::SheetSum(Work& work, Family& family, const Scope& scope, Range window)
    : work_(work),
      shelf_(work.shelf()),
      family_(family),
      scope_(scope),
      moment_(*scope.moment),
      narrow_bits_(width_bits_for(moment_, shelf_.sizes.leaf / 2.0)) {
  if (moment_.guess_rows(window) < shelf_.sizes.many * 2) narrow_bits_ = std::max(narrow_bits_ - kWiderBits, 0);
}

Result<SheetSum::Ranges> SheetSum::add(Range window, Using slices, const Wanted& wanted, Terms& terms) {
  const Range filled = window & moment_.orders() & moment_.dense();
  if (!moment_.ordered() || filled.empty() || moment_.density() * length(filled) > shelf_.sizes.turn)
    return Ranges{window};

  const auto cell_at = [](std::int64_t order, int bits) {
    const std::int64_t mask = (std::int64_t{1} << bits) - 1;
    return Cell{{order & ~mask, order | mask}, bits};
  };
  Ranges rest;
  Range ahead = window;
  for (std::int64_t order = filled.min;;) {
    Cell cell = cell_at(order, narrow_bits_ + kWiderBits);
    // Cutting a sheet by time needs it sorted by time, and then it has no slices for an axis.
    const bool suits = family_.axis() != nullptr && !cuts_by_value(slices)
                           ? window.contains(cell.orders & moment_.orders())
                           : (cell.orders & filled).spread() >> narrow_bits_ > 1;
    const bool starts = order == cell.orders.min || order == filled.min;
    bool added = suits && starts && TH_TRY(add_cell(cell, window, slices, wanted, terms));
    if (!added) added = TH_TRY(add_cell(cell = cell_at(order, narrow_bits_), window, slices, wanted, terms));
    if (added && ahead.min < cell.orders.min) rest.push_back({ahead.min, cell.orders.min - 1});
    if (added) ahead = cell.orders.max < window.max ? Range{cell.orders.max + 1, window.max} : Range();
    if (cell.orders.max >= filled.max) break;
    order = cell.orders.max + 1;
  }
  rest.push_back(ahead);
  rest.erase(std::ranges::remove_if(rest, [this](Range each) { return !each.overlaps(moment_.orders()); }).begin(),
             rest.end());
  return rest;
}

// The rows of one value are few, so testing their orders costs less than visiting narrower cells.
bool SheetSum::cuts_by_value(Using slices) const {
  return slices != Using::none && family_.axis() != nullptr && family_.axis()->filter.compare == abi::Compare::eq;
}

// False if the cell has no sheet.
Result<bool> SheetSum::add_cell(Cell cell, Range window, Using slices, const Wanted& wanted, Terms& terms) {
  const rows::Shape& shape = *moment_.members()[0].table->layout->shape;
  const bool is_inside = window.contains(cell.orders & moment_.orders());
  const Family::Axis* axis = is_inside || cuts_by_value(slices) ? family_.axis() : nullptr;
  const bool tests_orders = axis != nullptr && !is_inside;
  const std::uint32_t position = axis != nullptr ? axis->position : shape.order.value_or(0);
  auto [kept, patch] = current_sheet(cell, position);
  if (!kept) return false;
  TH_PROBE("slices.sheet_read");
  const Sheet& sheet = *kept->sheet;
  Family& owner = axis != nullptr ? *axis->wider : family_;
  const rows::Run run = sheet.run_of(
      axis != nullptr ? rows::Predicate(shape, position, axis->filter.compare, axis->filter.values).bounds() : window);
  const auto stretch_of = [&](rows::Run some) {
    return rows::Stretch{{kept, &sheet.views()}, some, tests_orders ? window : Range::all()};
  };

  for (Stretches* changes : {&patch.added, &patch.removed}) {
    for (rows::Stretch& stretch : *changes)
      stretch.orders = axis != nullptr && is_inside ? cell.orders : cell.orders & window;
  }
  add_rows(family_.input(), std::move(patch.added), terms.added);
  add_rows(family_.input(), std::move(patch.removed), terms.removed);

  const std::uint32_t step_rows = std::max(shelf_.sizes.step, sheet.rows() / kSteps);
  // The run of one value is the same for all who ask for it, so its slice needs no steps.
  const bool is_of_a_value = axis != nullptr && axis->filter.compare == abi::Compare::eq;
  const std::uint32_t least_rows = is_of_a_value && !owner.form().abridges_any ? shelf_.sizes.step / 2 : step_rows;
  const Steps steps(run, is_of_a_value ? 1 : step_rows, sheet.rows());
  Shared slice;
  if (slices != Using::none && steps.whole.size() >= least_rows && (is_inside || family_.axis() == nullptr)) {
    slice = TH_TRY(
        slice_of({owner, cell, position, kept, is_of_a_value ? sheet.rows() : step_rows}, steps.whole, slices, wanted));
  }
  if (slice) TH_PROBE("slices.sheet_sliced");
  terms.unsliced_rows += run.size() - (slice ? steps.whole.size() : 0);
  add_rows(owner.input(),
           slice ? Stretches{stretch_of(steps.before), stretch_of(steps.after)} : Stretches{stretch_of(run)},
           terms.added);
  if (slice) terms.slices.push_back(std::move(slice));
  return true;
}

// Null if there is none of that kind. Most are made from that of the next start that is a multiple of a few steps.
Result<Shared> SheetSum::slice_of(const Sliced& of, rows::Run run, Using slices, const Wanted& wanted) {
  const auto& [owner, cell, axis, kept, step_rows] = of;
  const std::uint64_t which_sheet = std::uint64_t{axis} << 8 | static_cast<std::uint64_t>(cell.width_bits);
  const SliceStore::Key key{SliceStore::Kind::run_of_sheet, owner.id(), scope_.timeline->id(),
                            static_cast<std::uint64_t>(cell.orders.min),
                            (which_sheet << kRowBits | run.begin) << kRowBits | run.end};
  Shared old = shelf_.store.find(key, use_by(owner));
  const bool serves = old && old->stamp == kept->sheet->serial() && wanted.are_in(old->slice);
  if (slices == Using::whole_ones) return serves && !old->slice.abridged() ? old : nullptr;
  if (serves) return old;

  Terms terms;
  rows::Run unsliced = run;
  const std::uint32_t stride_rows = kStepsOfAStride * step_rows;
  if (const std::uint32_t next = (run.begin / stride_rows + 1) * stride_rows;
      run.begin % stride_rows != 0 && next < run.end) {
    terms.slices.push_back(TH_TRY(slice_of(of, {next, run.end}, slices, wanted)));
    unsliced.end = next;
  }
  add_rows(owner.input(), {{{kept, &kept->sheet->views()}, unsliced}}, terms.added);
  terms.unsliced_rows = unsliced.size();
  Total total(owner.form(), work_.budget());
  TH_TRY(work_.add(terms, total));
  return shelf_.store.put(key, {work_.cut(total, owner, Family::kSheets, 0, wanted, old.get()), kept->sheet->serial()},
                          run.size(), use_by(owner));
}

// With the changes since it was made. It is made again once reading those has cost as much as that does.
std::pair<Shared, ChangeLog::Patch> SheetSum::current_sheet(Cell cell, std::uint32_t axis) {
  const SliceStore::Key key{SliceStore::Kind::sheet, 0, scope_.timeline->id(),
                            static_cast<std::uint64_t>(cell.orders.min),
                            std::uint64_t{axis} << 8 | static_cast<std::uint64_t>(cell.width_bits)};
  const Shared old = shelf_.store.find(key, SliceStore::Use::lasting);
  if (old && old->sheet->has(family_.columns())) {
    if (old->stamp == moment_.position()) return {old, {}};
    auto patch = scope_.timeline->patch(cell.orders, old->stamp, moment_.position());
    if (patch && (subtracts_ || patch->removed.empty())) {
      const auto changes = static_cast<std::uint64_t>(rows_in(patch->added) + rows_in(patch->removed));
      const std::uint64_t cost = kCostOfRemaking * (old->sheet->rows() + kRowsLikeAVisit * moment_.members().size());
      // Only the order that crosses the line makes it again, so that others do not at the same time.
      if (old->sheet->count_changes(changes) % cost >= changes) return {old, *std::move(patch)};
    }
  }
  if (!old && !shelf_.sightings.is_nth({key.owner, key.name, key.detail, shelf_.orders / kAmongOrders}, kWishes))
    return {};
  const double most_rows = kMostCrowding * std::max(moment_.density() * length(cell.orders), 1.0);
  if (made_rows_ * kCostOfSorting > shelf_.sizes.turn || moment_.estimate_rows(cell.orders) > most_rows) return {};
  auto sheet = Sheet::make(moment_, cell.orders, *scope_.timeline->columns(), axis, most_rows, ++shelf_.sheets);
  made_rows_ += sheet ? sheet->rows() : shelf_.sizes.turn;
  if (!sheet || sheet->rows() >> kRowBits != 0 || !sheet->has(family_.columns())) return {};
  const double cost_rows = kCostOfSorting * sheet->rows();
  return {shelf_.store.put(key, {.stamp = moment_.position(), .sheet = std::move(sheet)}, cost_rows,
                           SliceStore::Use::lasting),
          {}};
}

// One reading for each input, so that their rows share chunks.
void SheetSum::add_rows(const ScanSpec& input, Stretches stretches, std::vector<Reading>& readings) const {
  std::erase_if(stretches, [](const rows::Stretch& stretch) { return stretch.run.size() == 0; });
  if (stretches.empty()) return;
  const auto same = std::ranges::find_if(readings, [&](const Reading& each) {
    return each.input == &input && std::holds_alternative<Stretches>(each.source);
  });
  if (same == readings.end()) return readings.push_back({&input, moment_.members()[0].table, std::move(stretches)});
  std::ranges::move(stretches, std::back_inserter(std::get<Stretches>(same->source)));
}

}  // namespace th::slices
