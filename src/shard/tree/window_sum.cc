#include "shard/tree/window_sum.h"

#include <cmath>

#include "base/check.h"
#include "base/ensure.h"
#include "base/planted.h"

namespace th::slices {
namespace {

// A slice has about this many children.
constexpr double kChildren = 4;
// Adding a byte of a slice to a sum takes about as long as reading this many rows, and adding to one that many bytes.
constexpr double kRowsLikeASummedByte = 0.25;
constexpr double kRowsLikeACopiedByte = 0.01;
// Insides are tried at this many levels. The coarsest changes 20 times less often than the finest.
constexpr int kTiers = 3;
// Making one costs a second sum, and its memory.
constexpr std::uint32_t kWishesForAnInside = 2;
// Small slices cost two or three times as much as reading their rows in one go.
constexpr std::uint32_t kCutsForSmallSlices = 3;
// Adding an abridged slice costs about as much as reading its keys as rows, so it pays at this many times the size.
constexpr double kLargerIfAbridged = 4;
// See `scans_`. This is the size of a leaf that is just too small to be abridged.
constexpr double kSmallerIfScanned = 0.25;
// A row of a page that a filter turns down costs about this share of one that passes.
constexpr double kShareOfAPassingRow = 1.0 / 8;
// And a row of a block that it turns down, this share of one that goes into a large whole tally.
constexpr double kShareOfATalliedRow = 1.0 / 16;
// The rows of a band are about this share of its window, and edges may as well be as long.
constexpr double kShareOfABand = 1.0 / 64;

auto not_by_slices() { return fail(Code::unavailable, "not_by_slices", "the window is not to be had from slices"); }

// A window with the same rows at this moment, and as few slices as may be. It ends at the newest row, so that rows
// which come in order fall into no slice.
Range fitted(Range window, const Moment& moment) {
  const Range orders = moment.orders();
  if (!window.overlaps(orders)) return {};
  if (window.min <= orders.min) window.min = slice_at(orders.min, level_within(length(orders & window))).min;
  return {window.min, std::min(window.max, orders.max)};
}

// The highest whose slices of one partition are made from rows, by the average partition.
Level leaf_level(const Moment& moment, const Sizes& sizes) {
  return level_within(sizes.leaf * static_cast<double>(moment.members().size()) / moment.density());
}

}  // namespace

WindowSum::WindowSum(Shelf& shelf, const Scope& scope, Setup setup)
    : shelf_(shelf),
      sizes_(shelf.sizes),
      setup_(setup),
      input_(setup.family.job().inputs[0]),
      runner_({shelf.env.loop, setup.program, setup.family.job(), setup.budget, setup.deadline,
               setup.shared_pages != nullptr                               ? setup.shared_pages
               : static_cast<double>(scope.moment->rows()) > sizes_.cached ? &own_pages_
                                                                           : nullptr}) {}

Result<> WindowSum::abridge(const Scope& scope, Range window) {
  const Moment& moment = *scope.moment;
  std::vector<PartitionId> partitions(moment.members().size());
  std::ranges::transform(moment.members(), partitions.begin(), &Moment::Member::partition);
  while (true) {
    Family::Seeding seeding = setup_.family.rosters_for(partitions);
    if (seeding.unsampled.empty()) {
      if (!seeding.rosters->empty()) rosters_ = std::move(seeding.rosters);
      return {};
    }
    std::vector<Moment::Member> members;
    std::ranges::copy_if(moment.members(), std::back_inserter(members), [&](const Moment::Member& member) {
      return std::ranges::count(seeding.unsampled, member.partition) > 0;
    });
    // The newest rows of the window, and more of them if few pass the filters.
    const auto sample_of = [&](double rows) {
      const std::int64_t newest = std::min({window.max, moment.orders().max, moment.dense().max});
      const double from = static_cast<double>(newest) - rows / moment.density();
      const bool all = !moment.ordered() || !(from > static_cast<double>(moment.orders().min));
      const Range orders{all ? INT64_MIN : static_cast<std::int64_t>(from), window.max};
      return runner_.run(std::array{Reading{input_, members, {}, {orders}}}, SlicePartial::kTallied);
    };
    Slice sample = TH_TRY(sample_of(sizes_.leaf / 2));
    const double sampled = std::min(sizes_.leaf / 2, moment.guess_rows({INT64_MIN, window.max}));
    if (members.size() == partitions.size() && sampled >= sizes_.abridged) {
      setup_.family.note_selectivity(static_cast<double>(sample.rows) / sampled);
    }
    const auto ranked = [](const abi::TallyView& tally) { return tally.header.ranking != abi::Ranking::none; };
    if (static_cast<double>(sample.rows) < sizes_.leaf / 8 && std::ranges::any_of(sample.partial.views(), ranked)) {
      const double share = static_cast<double>(sample.rows + 1) / (sizes_.leaf / 2);
      sample = TH_TRY(sample_of(std::min(sizes_.leaf / 4 / share, sizes_.largest_leaf)));
    }
    setup_.family.seed(seeding, sample.partial);
  }
}

Result<Slice> WindowSum::sum(const Scope& scope, Range window) {
  const Moment& moment = *scope.moment;
  Terms terms;
  if (!moment.ordered()) {
    TH_TRY(add_slice(scope, Range::all(), 0, terms));
    return add_up(scope, std::move(terms));
  }
  slides_ = shelf_.sightings.seen_before({setup_.family.id(), scope.timeline->id(), window.spread()});
  if (const Cut parts = cut(window, leaf_level(moment, sizes_));
      !slides_ && !parts.slices.empty() &&
      (parts.before.overlaps(moment.dense()) || parts.after.overlaps(moment.dense()))) {
    setup_.family.note_odd_window(++shelf_.odd_windows);
  }
  window = fitted(window, moment);

  // Most of a window stays the same while it slides, so the sum of that inside is kept as well. The larger it is, the
  // dearer it is to make, and the longer the edges may be.
  const double rows = moment.guess_rows(window);
  // By its length and not its rows: a window that reaches to a wild order has more leaves than could be visited.
  scans_ = rosters_ == nullptr && setup_.family.abridges_long_windows() &&
           is_quick_to_scan(moment.density() * length(window));
  edge_rows_ = std::max(sizes_.edge / std::max(setup_.family.selectivity(), kShareOfAPassingRow),
                        setup_.band != nullptr ? kShareOfABand * rows : 0);
  const auto bytes = static_cast<double>(setup_.family.slice_bytes(rosters_ != nullptr, rows));
  const Level level = level_within(std::max(edge_rows_, kRowsLikeACopiedByte * bytes) / moment.density());
  TH_TRY(add_inside(scope, window, level, kTiers, terms));
  return add_up(scope, std::move(terms), setup_.band != nullptr ? window : Range());
}

Result<> WindowSum::prepare(const Scope& scope, Range window) {
  Terms terms;
  if (!scope.moment->ordered()) return add_slices(scope, Range::all(), 0, terms);
  window = fitted(window, *scope.moment);
  return cover(scope, window, level_within(length(window)), terms);
}

Result<std::optional<RowSum>> WindowSum::begin_leaf(const Scope& scope, Range leaf) {
  if (Terms terms; TH_TRY(add_kept(scope, leaf, terms))) return std::nullopt;
  return RowSum(runner_, sizes_, rosters_.get(), scope.moment->guess_rows(leaf) * setup_.family.selectivity());
}

Result<> WindowSum::end_leaf(const Scope& scope, Range leaf, RowSum& rows) {
  const double all_rows = scope.moment->estimate_rows(leaf);
  keep(scope, leaf, TH_TRY(rows.finish()), all_rows, all_rows);
  return {};
}

SliceStore::Key WindowSum::key_of(const Scope& scope, Range range, bool abridged) const {
  return {setup_.family.id(), scope.timeline->id(), abridged ? rosters_->era() : 0, range.min, range.max};
}

// A slice of few keys stays whole under any rosters, and so serves both ways of summing.
std::pair<SliceStore::Key, SliceStore::Found> WindowSum::find(const Scope& scope, Range range) const {
  if (rosters_ != nullptr) {
    const SliceStore::Key key = key_of(scope, range, true);
    if (SliceStore::Found found = shelf_.store.find(key); found.slice) return {key, std::move(found)};
  }
  const SliceStore::Key key = key_of(scope, range, false);
  SliceStore::Found found = shelf_.store.find(key);
  if (found.slice && rosters_ != nullptr && !found.slice->partial.stays_whole(*rosters_)) found = {};
  return {key, std::move(found)};
}

bool WindowSum::is_worth_keeping(double rows) const {
  const double share = rosters_ != nullptr ? kLargerIfAbridged : scans_ ? kSmallerIfScanned : 1;
  return static_cast<double>(setup_.family.slice_bytes(rosters_ != nullptr, rows)) <=
         rows * sizes_.bytes_for_a_row * share;
}

// Beyond this a plain run is better, which has all the workers and takes turns with other calls.
bool WindowSum::is_quick_to_scan(double rows) const {
  return rows * std::max(setup_.family.selectivity(), kShareOfATalliedRow) <= sizes_.turn;
}

// Slices of this level and higher ones belong to a partition each, and so outlive a change of leader.
Level WindowSum::lowest_base_level(const Moment& moment) const { return leaf_level(moment, sizes_) - (fine_ ? 1 : 0); }

std::size_t WindowSum::owners_of(const Moment& moment, Level level) const {
  return moment.ordered() && level >= lowest_base_level(moment) ? moment.members().size() : 1;
}

// Covers the range by its inside at this level, if that is asked for often. Otherwise a coarser inside may be.
Result<> WindowSum::add_inside(const Scope& scope, Range range, Level level, int tiers, Terms& sum) {
  const Cut parts = tiers > 0 && level <= kTopLevel ? cut(range, level) : Cut();
  const Range inside = parts.slices;
  if (inside.empty()) return cover(scope, range, level_within(length(range)), sum);
  if (!TH_TRY(add_kept(scope, inside, sum))) {
    Terms terms;
    if (!TH_TRY(add_neighbour(scope, inside, level, terms))) {
      const bool wanted = (slides_ && tiers == kTiers) ||
                          shelf_.sightings.is_nth(
                              {setup_.family.id(), scope.timeline->id(), std::uint64_t(inside.min), inside.spread()},
                              kWishesForAnInside);
      if (!wanted) return add_inside(scope, range, level + 1, tiers - 1, sum);
      TH_TRY(add_inside(scope, inside, level + 1, tiers - 1, terms));
    }
    double cost_rows = 0;
    for (const Range edge : terms.edges) cost_rows += scope.moment->guess_rows(edge);
    for (const Shared& each : terms.slices) {
      cost_rows += kRowsLikeASummedByte * static_cast<double>(each->partial.size_bytes());
    }
    const double rows = scope.moment->guess_rows(inside);
    if (terms.slices.size() == 1 && terms.edges.empty()) cost_rows = rows;
    sum.slices.push_back(keep(scope, inside, TH_TRY(add_up(scope, std::move(terms))), rows, cost_rows));
  }
  TH_TRY(cover(scope, parts.after, level - 1, sum));
  return cover(scope, parts.before, level - 1, sum);
}

// Partials that are nearly as large as their rows have no slices. Their inside is made from one that is a little
// shorter, as is that of the same start from before the newest rows came.
Result<bool> WindowSum::add_neighbour(const Scope& scope, Range inside, Level level, Terms& terms) {
  if (is_worth_keeping(scope.moment->guess_rows(inside) / kChildren)) return false;
  for (std::int64_t less = width(level); less <= kChildren * width(level) && less < length(inside);
       less += width(level)) {
    if (TH_TRY(add_kept(scope, {inside.min, inside.max - less}, terms))) {
      terms.edges = {{inside.max - less + 1, inside.max}};
    } else if (TH_TRY(add_kept(scope, {inside.min + less, inside.max}, terms))) {
      terms.edges = {{inside.min, inside.min + less - 1}};
    }
    if (!terms.slices.empty()) return true;
  }
  return false;
}

// With slices of this level and lower ones, and edges where those would be too small.
Result<> WindowSum::cover(const Scope& scope, Range range, Level level, Terms& terms) {
  if (range.empty()) return {};
  if (scans_) level = std::min(level, leaf_level(*scope.moment, sizes_));
  const double rows = level < 0 ? 0 : scope.moment->density() * static_cast<double>(width(level));
  if (rows > edge_rows_ && is_worth_keeping(rows / static_cast<double>(owners_of(*scope.moment, level)))) {
    const Cut parts = cut(range, level);
    if (parts.slices.empty()) return cover(scope, range, level - 1, terms);
    const auto parent = static_cast<std::uint64_t>(slice_at(range.min, std::min(level + 1, kTopLevel)).min);
    if (level >= lowest_base_level(*scope.moment) || rows >= sizes_.made_at_first_sight || slides_ ||
        shelf_.sightings.seen_often({setup_.family.id(), scope.timeline->id(), parent, std::uint64_t(level)},
                                    kCutsForSmallSlices)) {
      TH_TRY(cover(scope, parts.after, level - 1, terms));
      TH_TRY(add_slices(scope, parts.slices, level, terms));
      return cover(scope, parts.before, level - 1, terms);
    }
  }
  // Partials that are as large as their rows gain nothing here.
  const double edge_rows = scope.moment->guess_rows(range);
  const bool whole_window = terms.slices.empty() && level >= level_within(length(range));
  if (!is_quick_to_scan(edge_rows) && (whole_window || edge_rows > sizes_.largest_leaf)) return not_by_slices();
  terms.edges.push_back(range);
  return {};
}

Result<> WindowSum::add_slices(const Scope& scope, Range slices, Level level, Terms& terms) {
  const Moment& moment = *scope.moment;
  const std::size_t owners = owners_of(moment, level);
  for (Range each = slices;; each.max = each.min - 1) {
    if (moment.ordered()) each.min = each.max - (width(level) - 1);
    for (std::size_t member = 0; member < owners; ++member) {
      TH_TRY(add_slice(owners > 1 ? member_scope(scope, member) : scope, each, level, terms));
    }
    if (each.min <= slices.min) return {};
  }
}

const Scope& WindowSum::member_scope(const Scope& scope, std::size_t member) {
  member_scopes_.resize(scope.moment->members().size());
  Scope& alone = member_scopes_[member];
  if (!alone.timeline) {
    alone = shelf_.timelines.reach_alone(setup_.family.table(), scope.moment->members()[member],
                                         setup_.family.columns(), shelf_.env.loop.now());
  }
  return alone;
}

Result<> WindowSum::add_slice(const Scope& scope, Range range, Level level, Terms& sum) {
  if (TH_TRY(add_kept(scope, range, sum))) return {};
  const double rows = scope.moment->estimate_rows(range);
  Terms terms;
  // The newest slices come into a window one by one, before their parent does.
  const auto has_children = [&] { return find(scope, slice_at(range.min, level - 1)).second.slice != nullptr; };
  if (level > 0 && ((rows > sizes_.leaf && is_worth_keeping(rows / kChildren)) || has_children())) {
    TH_TRY(add_slices(scope, range, level - 1, terms));
  } else if (rows > sizes_.largest_leaf) {
    return not_by_slices();
  } else if (spent_rows_ >= setup_.allowance_rows && rows > sizes_.small) {
    stall_ = {scope.timeline, range, rows};
    return not_by_slices();
  } else {
    spent_rows_ += rows;
    terms.edges = {range};
  }
  const bool has_parts = !terms.slices.empty();
  sum.slices.push_back(keep(scope, range, TH_TRY(add_up(scope, std::move(terms))), rows, rows));
  if (setup_.stands_by && has_parts && rows <= sizes_.turn) slight_children(scope, range, level);
  return {};
}

void WindowSum::slight_children(const Scope& scope, Range range, Level level) {
  for (Range each = slice_at(range.min, level - 1);; each = slice_at(each.max + 1, level - 1)) {
    shelf_.store.slight(find(scope, each).first);
    if (each.max >= range.max) return;
  }
}

WindowSum::Shared WindowSum::keep(const Scope& scope, Range range, Slice made, double rows, double cost_rows) {
  setup_.family.note_slice(rosters_ != nullptr, rows, made.partial.size_bytes());
  auto shared = std::make_shared<const Slice>(std::move(made));
  shelf_.store.put(key_of(scope, range, shared->partial.abridged()),
                   {.slice = shared, .position = scope.moment->position()}, cost_rows);
  return shared;
}

// False if the slice has to be made. One that only lacks a few rows stays as it is, and those are read with the edges.
Result<bool> WindowSum::add_kept(const Scope& scope, Range range, Terms& terms) {
  auto [key, found] = find(scope, range);
  const std::uint64_t position = scope.moment->position();
  if (found.slice && found.position != position && !planted(PlantedFault::stale_slice)) {
    auto patch = scope.timeline->patch(range, found.position, position);
    if (!patch) return false;
    if (patch->removed.empty() && !patch->added.empty() && rows_in(patch->added) < sizes_.newer && patch->lasts) {
      std::ranges::move(patch->added, std::back_inserter(terms.newer));
    } else if ((found.slice =
                    TH_TRY(patched(scope, found.slice, *std::move(patch), key.era != 0 ? rosters_.get() : nullptr)))) {
      shelf_.store.put(key, {.slice = found.slice, .position = position});
    }
  }
  if (!found.slice) return false;
  terms.slices.push_back(std::move(found.slice));
  return true;
}

// Null if the removed rows cannot be subtracted. Rows are added first, since some that went may be among them.
Result<WindowSum::Shared> WindowSum::patched(const Scope& scope, const Shared& old, ChangeLog::Patch patch,
                                             const Rosters* rosters) {
  const auto run = [&](Stretches& stretches) -> Result<Slice> {
    if (stretches.empty()) return Slice();
    return runner_.run(std::array{Reading{input_, scope.moment->members(), std::move(stretches)}},
                       SlicePartial::kListed);
  };
  const Slice added = TH_TRY(run(patch.added));
  const Slice removed = TH_TRY(run(patch.removed));
  if (added.rows == 0 && removed.rows == 0) return old;
  TH_PROBE("slices.patched");
  Slice sum = added.rows == 0 ? *old : TH_TRY(plus(*old, added, rosters));
  if (removed.rows == 0) return std::make_shared<const Slice>(std::move(sum));

  if (!blank_) blank_ = TH_TRY(runner_.run({}, SlicePartial::kListed));
  const SlicePartial gone = TH_TRY(plus({}, removed, nullptr)).partial;
  auto rest = TH_TRY(sum.partial.minus(gone, blank_->partial, rosters, setup_.budget));
  TH_ENSURE(sum.rows >= removed.rows, "a slice has the rows that were removed from it");
  if (!rest) {
    TH_PROBE("slices.cannot_subtract");
    return nullptr;
  }
  TH_PROBE("slices.subtracted");
  return std::make_shared<const Slice>(*std::move(rest), sum.rows - removed.rows);
}

Result<Slice> WindowSum::plus(const Slice& base, const Slice& further, const Rosters* rosters) const {
  return Slice{TH_TRY(SlicePartial::sum(std::array{&base.partial, &further.partial}, rosters, setup_.budget)),
               base.rows + further.rows};
}

// With the band's rows in `banded`.
Result<Slice> WindowSum::add_up(const Scope& scope, Terms terms, Range banded) {
  const Moment& moment = *scope.moment;
  absl::InlinedVector<Reading, 2> readings;
  Reading& own = readings.emplace_back(input_, moment.members(), std::move(terms.newer));
  double edge_rows = 0;
  for (const Range edge : terms.edges) {
    if (edge.empty()) continue;
    edge_rows += moment.guess_rows(edge);
    pager_.add_edge(scope, edge, own);
  }
  if (!banded.empty()) {
    TH_PROBE("slices.band_read");
    const Band& band = *setup_.band;
    pager_.add_band(scope, banded, band.axis, band.values, readings.emplace_back(band.input, moment.members()));
  }
  RowSum sum(runner_, sizes_, rosters_.get(), edge_rows * setup_.family.selectivity());
  if (terms.slices.empty() || !banded.empty() || !own.stretches.empty() || !own.ranges.empty()) {
    TH_TRY(sum.read(readings));
  }
  return sum.finish(terms.slices);
}

}  // namespace th::slices
