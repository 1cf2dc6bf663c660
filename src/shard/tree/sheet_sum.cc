#include "shard/tree/sheet_sum.h"

#include <cmath>

#include "base/check.h"

namespace th::slices {
namespace {

// A cell has up to Sizes::scale rows, or an eighth or a 64th of that if the window has under a quarter of them
// and the wider cells have no stacks.
constexpr int kNarrowerBits = 3;
constexpr int kWidths = 3;
constexpr int kMostWidthBits = 62;
// Blocks and step sums are made once doing without them has cost about as much.
constexpr std::uint32_t kWishesForABlock = 8;
constexpr std::uint32_t kWishesForSteps = 2;
constexpr std::uint32_t kWishesForARoster = 4;
// The least block has this many steps: 4,096 rows. The next size is eight of those, and the last is the whole sheet.
// Each size takes up to 140 bytes a row, and twice as many would spare a threshold only three or four pieces.
constexpr std::uint32_t kStepsOfTheLeastBlock = 16;
constexpr std::uint32_t kBlocksOfALargerOne = 8;
// So step sums take up to 8 bytes a row. Twice as many make no order quicker.
constexpr std::uint32_t kSumsForARow = 2;
// So a threshold reads a 128th of a sheet on average, if it has slices in place of step sums.
constexpr std::uint32_t kSlicedSteps = 64;
// A slice of one value has few users, so its steps are this many times as long.
constexpr std::uint32_t kStepsOfAValue = 16;
// So the slices of all thresholds read each row of a sheet eight times, and not 32.
constexpr std::uint32_t kStepsOfAStride = 8;

}  // namespace

int width_bits_for(const Moment& moment, double rows) {
  return rows > moment.density() ? std::min(std::ilogb(rows / moment.density()), kMostWidthBits) : 0;
}

SheetSum::SheetSum(Work& work, Family& family, const Scope& scope)
    : work_(work),
      shelf_(work.shelf()),
      family_(family),
      wider_(family.axis() != nullptr ? *family.axis()->wider : family),
      scope_(scope),
      moment_(*scope.moment),
      allowed_rows_(scope_.timeline && scope_.timeline->is_passing() ? 0 : shelf_.sizes.turn) {}

void SheetSum::avoid_subtracting() {
  subtracts_ = false;
  cover_.reset();
}

const SheetSum::Cover& SheetSum::cover(Range window) {
  if (cover_ && cover_->window.min == window.min && cover_->window.max == window.max) return *cover_;
  Cover& cover = cover_.emplace(window);
  const Range filled = window & moment_.orders() & moment_.dense();
  const double rows = moment_.density() * length(filled);
  if (!moment_.ordered() || filled.empty() || rows > shelf_.sizes.turn) {
    cover.rest = {window};
    return cover;
  }
  std::uint32_t cell_rows = shelf_.sizes.scale;
  int bits = width_bits_for(moment_, cell_rows);
  const auto has_stack = [&](std::int64_t order) { return Stack::exists(shelf_, scope_, Cell::around(order, bits)); };
  for (int width = 1; width < kWidths && 4 * rows < cell_rows; ++width) {
    if (has_stack(filled.min) && has_stack(filled.max)) break;
    cell_rows >>= kNarrowerBits;
    bits = width_bits_for(moment_, std::max(cell_rows, shelf_.sizes.leaf / 4));
  }

  Range ahead = window;
  for (Cell cell = Cell::around(filled.min, bits);; cell = Cell::around(cell.orders.max + 1, bits)) {
    if (cover_cell(cell, cover)) {
      if (ahead.min < cell.orders.min) cover.rest.push_back({ahead.min, cell.orders.min - 1});
      ahead = cell.orders.max < window.max ? Range{cell.orders.max + 1, window.max} : Range();
    }
    if (cell.orders.max >= filled.max) break;
  }
  // Only now, since a string may get its code while a sheet is made.
  if (const Family::Axis* axis = family_.axis()) {
    const rows::Shape& shape = *moment_.members()[0].table->layout->shape;
    const Range values = rows::Predicate(shape, axis->position, axis->filter.compare, axis->filter.values).bounds();
    for (int depth = 0; depth < Sheet::kDepths; ++depth) {
      for (const Piece& piece : cover.pieces) {
        piece.sheet->prefetch(values.min, depth);
        if (depth > 0 && values.max != INT64_MAX) piece.sheet->prefetch(values.max + 1, depth);
      }
    }
    for (Piece& piece : cover.pieces) {
      piece.run = piece.sheet->run_of(values);
      if (!is_of_a_value()) continue;
      TH_CHECK(values.min >= values.max);
      piece.of_value = piece.run;
      piece.run = piece.sheet->narrow(piece.run, shape.order.value_or(0), piece.orders, window);
    }
  }
  const auto is_empty = [](const Piece& piece) { return piece.run.size() == 0; };
  cover.pieces.erase(std::ranges::remove_if(cover.pieces, is_empty).begin(), cover.pieces.end());
  for (const Piece& piece : cover.pieces) cover.rows += piece.run.size();
  cover.rest.push_back(ahead);
  const auto has_no_rows = [this](Range each) { return !each.overlaps(moment_.orders()); };
  cover.rest.erase(std::ranges::remove_if(cover.rest, has_no_rows).begin(), cover.rest.end());
  return cover;
}

// False if the cell has no stack.
bool SheetSum::cover_cell(Cell cell, Cover& cover) {
  Stack::Current current =
      Stack::find(shelf_, scope_, {cell, family_.columns(), subtracts_, family_.repeats()}, allowed_rows_);
  if (!current.kept) return false;
  TH_PROBE("slices.sheet_read");
  const Stack& stack = current.stack();
  const std::uint64_t name = rows::mix_key(static_cast<std::uint64_t>(cell.width_bits), cell.orders.min);
  cover_run(stack.base, name, cell.orders, cover);
  if (stack.added) cover_run(stack.added, ~name, cell.orders, cover);
  if (stack.removed)
    cover.changes.removed.push_back(Sheet::stretch(stack.removed, stack.removed->run_of(cover.window)));
  for (const auto part : {&ChangeLog::Patch::added, &ChangeLog::Patch::removed}) {
    for (rows::Stretch& stretch : current.patch.*part)
      (cover.changes.*part).emplace_back(std::move(stretch)).orders = cell.orders & cover.window;
  }
  return true;
}

void SheetSum::cover_run(const std::shared_ptr<const Sheet>& sheet, std::uint64_t name, Range orders, Cover& cover) {
  const rows::Run run = sheet->run_of(cover.window);
  if (family_.axis() == nullptr) return cover.pieces.push_back({sheet, run, name});

  if (run.size() == 0) return;
  const auto add_block = [&](std::uint32_t begin, std::uint32_t size) {
    const std::uint64_t block_name =
        rows::mix_key(rows::mix_key(name, family_.axis()->position), std::int64_t{begin} << 32 | size);
    auto sorted = block_of(sheet, {begin, std::min(begin + size, sheet->rows())}, block_name);
    if (!sorted) return false;
    cover.pieces.push_back({std::move(sorted), {}, block_name, orders});
    return true;
  };
  const std::uint32_t least = std::bit_floor(kStepsOfTheLeastBlock * shelf_.sizes.step);
  const std::uint32_t all = std::bit_ceil(sheet->rows());
  const std::uint32_t end = run.end == sheet->rows() ? all : run.end;  // The last block may be short.
  std::uint32_t covered = run.begin;
  const auto read_up_to = [&](std::uint32_t row) {
    if (covered < row) cover.changes.added.push_back(Sheet::stretch(sheet, {covered, row}));
  };
  if (is_of_a_value()) {
    if (sheet->rows() < shelf_.sizes.step || !add_block(0, all)) read_up_to(run.end);
    return;
  }
  for (std::uint32_t begin = (run.begin + least - 1) / least * least; begin < run.end;) {
    const std::uint32_t room = std::min(begin == 0 ? all : begin & -begin, end - begin);
    const std::uint32_t larger = kBlocksOfALargerOne * least;
    const std::uint32_t size = room == all ? all : room >= larger ? larger : least;
    const rows::Run block{begin, std::min(begin + size, sheet->rows())};
    if (size > room || block.size() < shelf_.sizes.step) break;
    if (add_block(begin, size)) {
      read_up_to(begin);
      covered = block.end;
    }
    begin = block.end;
  }
  read_up_to(run.end);
}

// Whether this order is to make something. One that was worth having is made again at once, by one order.
bool SheetSum::is_due(const Shared& old, std::initializer_list<std::uint64_t> wanted, std::uint32_t wishes,
                      double cost_rows) {
  if (allowed_rows_ <= 0 || shelf_.sightings.count(wanted) % wishes != (old ? 1 : 0)) return false;
  allowed_rows_ -= cost_rows;
  return true;
}

// Null if there is none.
std::shared_ptr<const Sheet> SheetSum::block_of(const std::shared_ptr<const Sheet>& sheet, rows::Run block,
                                                std::uint64_t name) {
  const std::uint32_t axis = family_.axis()->position;
  const SliceStore::Key key{
      SliceStore::Kind::block_of_sheet, 0, scope_.timeline->id(), name,
      std::uint64_t{axis} << 40 | std::uint64_t{block.begin} << 8 | std::bit_width(block.size() - 1)};
  Shared kept = shelf_.store.find(key, SliceStore::Use::lasting);
  const double cost_rows = Sheet::kCostOfSorting * block.size();
  if (!kept || kept->stamp != sheet->serial() || kept->window.max != block.end) {
    if (!is_due(kept, {sheet->serial(), name, shelf_.store.epoch()}, kWishesForABlock, cost_rows)) return nullptr;
    const Claims::Claim claim(shelf_.claims, key);
    if (!claim.is_held()) return nullptr;
    auto sorted = Sheet::of_run(moment_.members()[0].table->layout->shape, sheet, block, axis, ++shelf_.sheets);
    if (!sorted) return nullptr;
    kept = shelf_.store.put(key,
                            {.stamp = sheet->serial(), .window = {block.begin, block.end}, .other = std::move(sorted)},
                            cost_rows, SliceStore::Use::lasting);
  }
  const Sheet* const sorted = &kept->as<Sheet>();
  rows::prefetch(sorted, sizeof *sorted);
  return {std::move(kept), sorted};
}

SliceStore::Key SheetSum::roster_key() const { return {SliceStore::Kind::roster, wider_.id(), scope_.timeline->id()}; }

// A float's zero is two values.
bool SheetSum::is_of_a_value() const {
  const Family::Axis* const axis = family_.axis();
  return axis != nullptr && axis->filter.compare == abi::Compare::eq &&
         !std::holds_alternative<std::vector<double>>(axis->filter.values);
}

// One value has leaders of its own, which the slices of its runs list.
bool SheetSum::shuns_roster() const { return is_of_a_value() && wider_.form().abridges_any; }

Result<std::optional<Slice>> SheetSum::sum_by_roster(Range window) {
  if (shuns_roster()) return std::nullopt;
  const Cover& covered = cover(window);
  is_covered_ = covered.rest.empty();
  const Shared kept = is_covered_ ? shelf_.store.find(roster_key(), SliceStore::Use::lasting) : nullptr;
  if (!kept) return std::nullopt;
  const auto& roster = kept->as<Roster>();
  if (!roster.is_usable() || !roster.is_worth_trying(covered.rows)) return std::nullopt;
  roster.note_try(covered.rows);
  Result<Slice> sum = add_steps(covered, roster);
  if (sum || sum.error().reason != FlatSum::kUnfit) return TH_TRY(std::move(sum));
  TH_PROBE("slices.unfit_for_roster");
  roster.note_miss(covered.rows);
  return std::nullopt;
}

void SheetSum::note_too_loose(Range window) {
  if (shuns_roster()) return;
  const Cover& covered = cover(window);
  is_covered_ = covered.rest.empty();
  if (const Shared kept = is_covered_ ? shelf_.store.find(roster_key(), SliceStore::Use::in_passing) : nullptr)
    kept->as<Roster>().note_miss(covered.rows);
}

void SheetSum::learn_from(const Slice& sum) {
  if (!is_covered_) return;
  const Shared last = shelf_.store.find(roster_key(), SliceStore::Use::in_passing);
  if (last ? !last->as<Roster>().is_outdated_by(sum)
           : !shelf_.sightings.is_nth({wider_.id(), scope_.timeline->id()}, kWishesForARoster))
    return;
  if (last) TH_PROBE("slices.roster_replaced");
  auto roster = std::make_unique<Roster>(wider_.form(), sum, last ? &last->as<Roster>() : nullptr, ++shelf_.sheets);
  shelf_.store.put(roster_key(), {.other = std::move(roster)}, shelf_.sizes.turn, SliceStore::Use::lasting);
}

Result<Slice> SheetSum::add_steps(const Cover& cover, const Roster& roster) {
  FlatSum sum(roster);
  Terms terms;
  for (const Piece& piece : cover.pieces) {
    const auto [begin, end] = piece.run;
    const Shared steps = end - begin > shelf_.sizes.step / 2 ? TH_TRY(steps_of(piece, roster)) : nullptr;
    rows::Run summed = steps ? TH_TRY(steps->as<StepSums>().add(piece.run, sum)) : rows::Run();
    if (summed.size() > 0) TH_PROBE("slices.steps_summed");
    if (summed.size() == 0) summed = {end, end};
    // Each end of the steps falls short of the run's, or lies beyond it.
    for (const auto [from, to] : {std::pair(begin, summed.begin), std::pair(summed.end, end)}) {
      add_rows(wider_.input(), Sheet::stretch(piece.sheet, {std::min(from, to), std::max(from, to)}),
               from < to ? terms.added : terms.removed);
    }
  }
  add_changes(cover, terms);
  sum.count_rows(TH_TRY(work_.run(terms.added, sum)));
  sum.subtract_from_now();
  sum.count_rows(TH_TRY(work_.run(terms.removed, sum)));
  return sum.slice();
}

// Null if there are none.
Result<Shared> SheetSum::steps_of(const Piece& piece, const Roster& roster) {
  const Sheet& sheet = *piece.sheet;
  const SliceStore::Key key{SliceStore::Kind::step_sums, wider_.id(), scope_.timeline->id(), piece.name};
  Shared old = shelf_.store.find(key, SliceStore::Use::lasting);
  if (old && old->as<StepSums>().is_of(roster, sheet)) return old;
  if (!is_due(old, {sheet.serial(), roster.serial(), shelf_.store.epoch()}, kWishesForSteps, sheet.rows()))
    return nullptr;
  const Claims::Claim claim(shelf_.claims, key);
  if (!claim.is_held()) return nullptr;
  const auto read = [&](rows::Run step, FlatSum& sum) -> Result<> {
    const Reading reading{&wider_.input(), moment_.members()[0].table, Stretches{Sheet::stretch(piece.sheet, step)}};
    sum.count_rows(TH_TRY(work_.run({&reading, 1}, sum)));
    return {};
  };
  const std::uint32_t step_rows = std::max(shelf_.sizes.step, roster.sums() / kSumsForARow);
  return shelf_.store.put(key, {.other = TH_TRY(StepSums::make(roster, sheet, step_rows, read))}, sheet.rows(),
                          SliceStore::Use::lasting);
}

Result<SheetSum::Ranges> SheetSum::add(Range window, Using slices, const Wanted& wanted, Terms& terms) {
  const Cover& covered = cover(window);
  const bool is_of_a_value = this->is_of_a_value();
  // The slices of a top would list most keys of so few rows, and still prove less.
  if (wider_.form().abridges_any && covered.rest.empty() && covered.rows <= shelf_.sizes.leaf / 2.0)
    slices = Using::none;
  for (const Piece& piece : covered.pieces) {
    const rows::Run stepped = is_of_a_value ? piece.of_value : rows::Run{0, piece.sheet->rows()};
    const std::uint32_t step_rows =
        std::max(shelf_.sizes.step * (is_of_a_value ? kStepsOfAValue : 1), stepped.size() / kSlicedSteps);
    const Steps steps(piece.run, piece.run == piece.of_value ? 1 : step_rows, stepped.end);
    Shared slice;
    if (slices != Using::none && steps.whole.size() >= (is_of_a_value ? shelf_.sizes.step : step_rows))
      slice = TH_TRY(slice_of(piece, steps.whole, step_rows, slices, wanted));
    if (slice) TH_PROBE("slices.sheet_sliced");
    terms.unsliced_rows += piece.run.size() - (slice ? steps.whole.size() : 0);
    for (const rows::Run run : {slice ? steps.before : piece.run, slice ? steps.after : rows::Run()})
      add_rows(wider_.input(), Sheet::stretch(piece.sheet, run), terms.added);
    if (slice) terms.slices.push_back(std::move(slice));
  }
  terms.unsliced_rows += rows_in(covered.changes.added);
  add_changes(covered, terms);
  return covered.rest;
}

// Null if there is none of that kind. Most are made from that of the next start that is a multiple of a few steps.
Result<Shared> SheetSum::slice_of(const Piece& piece, rows::Run run, std::uint32_t step_rows, Using slices,
                                  const Wanted& wanted) {
  const SliceStore::Key key{SliceStore::Kind::run_of_sheet, wider_.id(), scope_.timeline->id(), piece.name,
                            std::uint64_t{run.begin} << 32 | run.end};
  Shared old = shelf_.store.find(key, use_by(wider_));
  const bool serves = old && old->stamp == piece.sheet->serial() && wanted.are_in(old->slice);
  if (slices == Using::whole_ones) return serves && !old->slice.abridged() ? old : nullptr;
  if (serves) return old;

  Terms terms;
  rows::Run unsliced = run;
  const std::uint64_t stride_rows = std::uint64_t{kStepsOfAStride} * step_rows;
  if (const std::uint64_t next = (run.begin / stride_rows + 1) * stride_rows;
      run.begin % stride_rows != 0 && next < run.end) {
    unsliced.end = static_cast<std::uint32_t>(next);
    terms.slices.push_back(TH_TRY(slice_of(piece, {unsliced.end, run.end}, step_rows, slices, wanted)));
  }
  add_rows(wider_.input(), Sheet::stretch(piece.sheet, unsliced), terms.added);
  terms.unsliced_rows = unsliced.size();
  Total total(wider_.form(), work_.budget());
  std::ignore = TH_TRY(work_.add_up(terms, total));
  return shelf_.store.put(key, {work_.cut(total, wider_, Family::kSheets, 0, wanted, old.get()), piece.sheet->serial()},
                          run.size(), use_by(wider_));
}

// One reading for each input, so that their rows share chunks.
void SheetSum::add_rows(const ScanSpec& input, rows::Stretch stretch, std::vector<Reading>& readings) const {
  if (stretch.run.size() == 0) return;
  auto same = std::ranges::find_if(readings, [&](const Reading& each) {
    return each.input == &input && std::holds_alternative<Stretches>(each.source);
  });
  if (same == readings.end()) {
    same = readings.insert(same, {&input, moment_.members()[0].table, Stretches()});
    std::get<Stretches>(same->source).reserve(cover_->pieces.size() + cover_->changes.added.size());
  }
  std::get<Stretches>(same->source).push_back(std::move(stretch));
}

void SheetSum::add_changes(const Cover& cover, Terms& terms) const {
  for (const rows::Stretch& stretch : cover.changes.added) add_rows(family_.input(), stretch, terms.added);
  for (const rows::Stretch& stretch : cover.changes.removed) add_rows(family_.input(), stretch, terms.removed);
}

}  // namespace th::slices
