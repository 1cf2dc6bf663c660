#include "shard/tree/stack.h"

#include "base/check.h"

namespace th::slices {
namespace {

// A stack is made once this many of some orders in a row have wanted it. Windows that lie anywhere seldom do that.
constexpr std::uint32_t kWishes = 4;
// In a few large partitions, a stack spares few visits, and takes memory that their trees need.
constexpr std::uint32_t kWishesIfLarge = 32;
// Unless all its rows would be scanned, as for a threshold that never repeats.
constexpr std::uint32_t kWishesIfScanned = 8;
constexpr std::uint64_t kAmongOrders = 2048;
// A new sheet, with the blocks and sums that are made of it, costs as much as reading each of its rows this often.
constexpr std::uint64_t kCostOfRemaking = 64;
// A visit to a partition costs as much as sorting this many rows.
constexpr std::uint64_t kRowsLikeAVisit = 128;
// Where rows lie this many times as densely as usual, a cell gets no stack.
constexpr double kMostCrowding = 4;

std::uint64_t rows_of(const std::shared_ptr<const Sheet>& sheet) { return sheet ? sheet->rows() : 0; }

const std::shared_ptr<const rows::Shape>& shape_of(const Moment& moment) {
  return moment.members()[0].table->layout->shape;
}

SliceStore::Key key_of(const Scope& scope, Cell cell) {
  return {SliceStore::Kind::stack, 0, scope.timeline->id(), static_cast<std::uint64_t>(cell.orders.min),
          static_cast<std::uint64_t>(cell.width_bits)};
}

}  // namespace

bool Stack::exists(Shelf& shelf, const Scope& scope, Cell cell) {
  return shelf.store.find(key_of(scope, cell), SliceStore::Use::lasting) != nullptr;
}

Stack::Current Stack::find(Shelf& shelf, const Scope& scope, const Wish& wish, double& allowed_rows) {
  std::optional<Current> found = try_to_find(shelf, scope, wish, allowed_rows);
  if (!found) found = try_to_find(shelf, scope, wish, allowed_rows);
  return std::move(found).value_or(Current());
}

// Nothing if another worker has been making it meanwhile.
std::optional<Stack::Current> Stack::try_to_find(Shelf& shelf, const Scope& scope, const Wish& wish,
                                                 double& allowed_rows) {
  const Moment& moment = *scope.moment;
  const Cell& cell = wish.cell;
  const SliceStore::Key key = key_of(scope, cell);
  const auto keep = [&](std::unique_ptr<Stack> stack) {
    const double cost_rows = Sheet::kCostOfSorting * stack->base->rows();
    return Current{shelf.store.put(key, {.stamp = moment.position(), .other = std::move(stack)}, cost_rows,
                                   SliceStore::Use::lasting)};
  };
  Current found{shelf.store.find(key, SliceStore::Use::lasting)};
  std::optional<ChangeLog::Patch> patch;
  if (found.kept && found.stack().base->has(wish.columns)) {
    const std::uint64_t stamp = found.kept->stamp;
    patch =
        stamp == moment.position() ? ChangeLog::Patch() : scope.timeline->patch(cell.orders, stamp, moment.position());
  }
  bool takes_patch = false;
  const Shared stored = found.kept;
  if (patch && (wish.subtracts || (patch->removed.empty() && !found.stack().removed))) {
    const Stack& old = found.stack();
    found.patch = *std::move(patch);
    const auto changes =
        static_cast<std::uint64_t>(rows_in(found.patch.added) + rows_in(found.patch.removed)) + rows_of(old.removed);
    const std::uint64_t small_rows = rows_of(old.added) + rows_of(old.removed) + std::uint64_t{2} * shelf.sizes.step;
    // Only the order that crosses the line does the work, so that others do not at the same time.
    const bool is_due = changes != 0 && (old.read_changes_ += changes) % (kCostOfRemaking * small_rows) < changes;
    if ((!is_due && found.patch.lasts) || found.kept->stamp > moment.position()) return found;
    takes_patch = old.spent_rows_ + 2 * small_rows < old.base->rows() + kRowsLikeAVisit * moment.members().size();
  } else {
    found = {};
  }
  const Claims::Claim claim(shelf.claims, key);
  const bool is_too_late = !claim.is_held() || shelf.store.find(key, SliceStore::Use::lasting) != stored;
  if (is_too_late && found.kept) return found;
  if (is_too_late) {
    // Doing without it would visit every partition, and take the cores from the worker that makes it.
    if (!claim.is_held()) claim.await_holder();
    return std::nullopt;
  }
  const double large_rows = shelf.sizes.most_read * static_cast<double>(moment.members().size());
  const std::uint32_t wishes = static_cast<double>(moment.rows()) <= large_rows ? kWishes
                               : wish.has_trees                                 ? kWishesIfLarge
                                                                                : kWishesIfScanned;
  if (!stored &&
      !shelf.sightings.is_nth(
          {key.owner, key.name, key.detail, shelf.orders / kAmongOrders, shelf.store.epoch(), wishes}, wishes))
    return found;
  if (auto next = takes_patch ? found.stack().with(shelf, moment, found.patch) : nullptr) return keep(std::move(next));
  if (allowed_rows <= 0) return found;
  auto stack = make(shelf, scope, cell);
  allowed_rows -= stack ? Sheet::kCostOfSorting * stack->base->rows() : shelf.sizes.turn;
  return stack && stack->base->has(wish.columns) ? keep(std::move(stack)) : found;
}

std::unique_ptr<Stack> Stack::make(Shelf& shelf, const Scope& scope, Cell cell) {
  const Moment& moment = *scope.moment;
  const double most_rows = kMostCrowding * std::max(moment.density() * length(cell.orders), 1.0);
  if (moment.estimate_rows(cell.orders) > most_rows) return nullptr;
  auto stack = std::make_unique<Stack>();
  stack->base = Sheet::of_moment(moment, cell.orders, *scope.timeline->columns(), most_rows, ++shelf.sheets);
  return stack->base ? std::move(stack) : nullptr;
}

std::unique_ptr<Stack> Stack::with(Shelf& shelf, const Moment& moment, ChangeLog::Patch patch) const {
  TH_PROBE("slices.changes_stacked");
  auto next = std::make_unique<Stack>();
  next->base = base;
  next->spent_rows_ = spent_rows_ + read_changes_ / kCostOfRemaking;
  const auto join = [&](const std::shared_ptr<const Sheet>& old, Stretches& more, std::shared_ptr<const Sheet>& both) {
    both = old;
    if (more.empty()) return true;
    if (old) more.push_back(Sheet::stretch(old, {0, old->rows()}));
    both = Sheet::of_stretches(shape_of(moment), more, base->columns(), base->axis(), ++shelf.sheets);
    next->spent_rows_ += rows_of(both);
    return both != nullptr;
  };
  const bool joined = join(added, patch.added, next->added) && join(removed, patch.removed, next->removed);
  return joined ? std::move(next) : nullptr;
}

std::uint64_t Stack::size_bytes() const {
  std::uint64_t total = sizeof *this;
  for (const auto* sheet : {base.get(), added.get(), removed.get()})
    total += sheet != nullptr ? sheet->size_bytes() : 0;
  return total;
}

}  // namespace th::slices
