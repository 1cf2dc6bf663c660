#include "shard/tree/window_sum.h"

#include "base/check.h"
#include "base/ensure.h"
#include "base/planted.h"
#include "shard/tree/tree_sum.h"
#include "shard/tree/whole_sum.h"

namespace th::slices {
namespace {

// Looking contenders up lowers the bar if they turn out to have refunds, and so may make others contend.
constexpr int kMostLookUps = 2;
// A kept sum is moved by at most a leaf's rows, or this share of its window.
constexpr double kMostMovedShare = 1.0 / 16;
// And by this many times fewer in a short window, which sheets add up for the price of some thousand rows.
constexpr double kNearerOnSheets = 4;
// A sum is taken over from the key before only this near its end, so that it seldom travels further than that.
constexpr std::uint64_t kJustCrossedOneIn = 3;
// Step sums add a window up for the price of reading about this many steps.
constexpr double kStepsWorthMoving = 2;
// A kept sum stays where it is while up to this share of a step's rows lie in between, and none of them passes.
constexpr double kPassedOverOneIn = 4;
// Amending a whole sum takes its rows through one more tally. That pays once it has about two keys for each.
constexpr double kBytesWorthAmending = 32;
// The edges of a coarse family may be this many times what an order reads otherwise. Its window may be a year.
constexpr double kMostLongerEdges = 7;
// About 25,000 keys. Among more rows than those have, no single value wins.
constexpr std::size_t kMostKeptWholeBytes = 256_KiB;

auto not_by_slices() { return fail(Code::unavailable, "not_by_slices", "the window is not to be had from slices"); }

Shared unkept(Slice slice) { return std::make_shared<const Kept>(std::move(slice)); }

// Whether the rows that are subtracted at a window's edges are unlikely to hold a minimum or a maximum.
bool seldom_loses_an_extreme(const Form& form, bool is_long) {
  return std::ranges::all_of(form.tallies, [is_long](const abi::TallyLayout& tally) {
    return std::ranges::all_of(tally.columns, [&](abi::ColumnHeader column) {
      return column.merge == abi::Merge::sum || (is_long && tally.scalar && !column.sparse);
    });
  });
}

// Such a window comes again, if only after minutes. Every zone is a multiple of 15 minutes from UTC.
bool is_of_a_calendar(Range window) {
  constexpr std::int64_t kStepUs = Duration(15min).count();
  return window.min % kStepUs == 0 && (window.max % kStepUs == 0 || window.max % kStepUs == kStepUs - 1);
}

// The parts of the first that lie before and after the second, which it overlaps.
std::array<Range, 2> outside(Range some, Range other) {
  return {some.min < other.min ? Range{some.min, other.min - 1} : Range(),
          some.max > other.max ? Range{other.max + 1, some.max} : Range()};
}

}  // namespace

WindowSum::WindowSum(Work& work, Setup setup)
    : work_(work),
      shelf_(work.shelf()),
      setup_(std::move(setup)),
      moment_(*setup_.scope.moment),
      form_(setup_.family->form()),
      window_(setup_.window),
      sheets_(work, *setup_.family, setup_.scope) {
  subtracts_ = seldom_loses_an_extreme(form_, moment_.guess_rows(window_) >= shelf_.sizes.scale);
  const Range orders = moment_.orders();
  const Range filled = window_ & orders;
  if (!filled.empty() && window_.min <= orders.min) window_.min = INT64_MIN;
  if (!filled.empty() && window_.max >= orders.max) window_.max = INT64_MAX;
  if (!setup_.scope.timeline) {
    rows_.resize(moment_.members().size());
    return;
  }
  const double rows = moment_.guess_rows(filled);
  // In a large table, sheets would take the memory that its edges need, so they have to save more than those rows.
  const double edge_rows = shelf_.sizes.leaf / 2.0 * static_cast<double>(moment_.members().size());
  takes_sheets_ = work.caching() == rows::Caching::on || rows <= edge_rows || !setup_.family->wants_leaves();
  // Windows whose ends lie close together share a key, whether they are fixed, slide or grow.
  const double moved_rows =
      std::min(kMostMovedShare * rows, shelf_.sizes.leaf / (rows <= shelf_.sizes.turn ? kNearerOnSheets : 1));
  const int bits = width_bits_for(moment_, moved_rows);
  key_width_ = std::uint64_t{1} << bits;
  key_ = {SliceStore::Kind::window, setup_.family->id(), setup_.scope.timeline->id(),
          static_cast<std::uint64_t>(filled.min) >> bits << bits,
          static_cast<std::uint64_t>(window_.max) >> bits << bits};
}

bool WindowSum::is_clear(const Slice& slice) const {
  return judge(slice, form_, setup_.ranks, setup_.proof).kind == Verdict::Kind::clear;
}

Result<Shared> WindowSum::sum() {
  if (!window_.overlaps(moment_.orders())) return unkept(Total(form_, work_.budget()).unabridged());
  const Shared old = setup_.scope.timeline ? find_kept() : nullptr;
  const bool is_near = old && rows_between(old->window) <= shelf_.sizes.step;
  if (Shared moved = is_near ? TH_TRY(move_kept(old, kStepsWorthMoving * shelf_.sizes.step)) : nullptr) return moved;
  if (auto flat = takes_sheets_ ? TH_TRY(sheets_.sum_by_roster(window_)) : std::nullopt) {
    // Windows that jump to and fro leave the kept sum where it is.
    if (is_clear(*flat)) return !old || is_near || has_crossed_ ? keep(*std::move(flat)) : unkept(*std::move(flat));
    sheets_.note_too_loose(window_);
  }
  Shared made = old ? TH_TRY(move_kept(old, shelf_.sizes.turn)) : nullptr;
  if (!made) made = TH_TRY(add_afresh());
  sheets_.learn_from(made->slice);
  return made;
}

double WindowSum::rows_between(Range other) const {
  double rows = 0;
  for (const auto& parts : {outside(other, window_), outside(window_, other)})
    rows += moment_.guess_rows(parts[0]) + moment_.guess_rows(parts[1]);
  return rows;
}

Result<Shared> WindowSum::add_afresh() {
  const double rows = moment_.guess_rows(window_);
  // The abridged leaves of a short window would seldom prove its top.
  const bool is_short = form_.abridges_any && rows < shelf_.sizes.scale / 2.0;
  const Using slices = is_short ? Using::no_leaves : Using::all;
  if (form_.abridges_any && setup_.family->is_flat(rows, shelf_.env.loop.now())) {
    TH_PROBE("slices.known_to_be_flat");
    return settle_whole(*TH_TRY(whole_total(Needs::leaders)));
  }
  for (int look_ups = 0; look_ups <= kMostLookUps; ++look_ups) {
    Plan parts = TH_TRY(plan(setup_.family, slices));
    double sliced_rows = 0;
    bool abridged = parts.of_sheets.has_abridged();
    for (const Shared& kept : parts.of_sheets.slices) sliced_rows += static_cast<double>(kept->slice.rows);
    for (const Terms& terms : parts.of_members) {
      abridged = abridged || terms.has_abridged();
      for (const Shared& kept : terms.slices) sliced_rows += static_cast<double>(kept->slice.rows);
    }
    // The slices of busy sheets soon list all contenders.
    if (abridged && !parts.of_members.empty() && sliced_rows < shelf_.sizes.many) break;

    const std::unique_ptr<Total> total = TH_TRY(add_up(std::move(parts), setup_.family, slices));
    if (total->is_whole()) return settle_whole(*total);
    Slice sum = total->abridged({}, cut());
    const Verdict verdict = judge(sum, form_, setup_.ranks, setup_.proof);
    if (visited_ && !is_short && sum.abridged()) {
      verdict.kind == Verdict::Kind::flat ? setup_.family->note_flat(rows, shelf_.env.loop.now())
                                          : setup_.family->note_clear(rows);
      if (static_cast<double>(sum.rows) >= shelf_.sizes.turn)
        setup_.family->note_large_top(verdict.kind == Verdict::Kind::flat);
    }
    if (verdict.kind == Verdict::Kind::clear) return keep(std::move(sum));
    if (verdict.kind == Verdict::Kind::flat) break;
    TH_PROBE("slices.contenders_looked_up");
    wanted_.assign(moment_.members().size(), {});
    for (std::uint32_t member = 0; visited_ && member < wanted_.size(); ++member)
      wanted_[member] = Wanted(total->keys_in(member, verdict.contenders));
    wanted_.emplace_back(verdict.contenders);
  }
  TH_PROBE("slices.bounds_too_loose");
  return settle_whole(*TH_TRY(whole_total(Needs::leaders)));
}

Result<Shared> WindowSum::whole() {
  if (takes_sheets_) sheets_.note_too_loose(window_);
  const bool has_rows = window_.overlaps(moment_.orders());
  // A key that wins by one host's rows is unlisted at the others, so many calls of that window ask them for it.
  WindowSum all_keys(work_, setup_);
  all_keys.key_.kind = SliceStore::Kind::whole_window;
  if (const Shared old = has_rows && setup_.scope.timeline ? all_keys.find_kept() : nullptr) {
    if (Shared moved = TH_TRY(all_keys.move_kept(old, shelf_.sizes.turn))) {
      TH_PROBE("slices.whole_moved");
      Total total(form_, work_.budget());
      TH_TRY(total.add(moved->slice));
      keep(total.abridged({}, {.forecast = setup_.forecast}));
      return moved;
    }
  }
  const std::unique_ptr<Total> total = TH_TRY(whole_total(Needs::all_keys));
  if (has_rows) sheets_.learn_from(keep(total->abridged({}, {.forecast = setup_.forecast}))->slice);
  Slice whole = total->unabridged();
  return has_rows && whole.tallies.size() <= kMostKeptWholeBytes ? all_keys.keep(std::move(whole))
                                                                 : unkept(std::move(whole));
}

Result<std::unique_ptr<Total>> WindowSum::whole_total(Needs needs) {
  wanted_.clear();
  // Whole slices are large, and so have a coarse grain.
  const double edge_rows = shelf_.sizes.turn / 2 * static_cast<double>(moment_.members().size());
  const bool is_flat = setup_.family->is_flat_throughout();
  const double most_rows = std::min(shelf_.sizes.turn + (is_flat ? 0 : edge_rows), shelf_.sizes.most_read);
  if (!is_flat || moment_.guess_rows(window_) <= most_rows) {
    Plan parts = TH_TRY(plan(setup_.family, Using::whole_ones));
    if (parts.unsliced_rows <= most_rows)
      return add_up_whole(std::move(parts), setup_.family, Using::whole_ones, needs);
  }
  const std::shared_ptr<Family> twin = setup_.family->whole();
  if (twin->grain().rows() == 0) twin->grain().set(shelf_.sizes.turn);
  twin->count_orders();
  if (twin->rests(shelf_.env.loop.now())) return not_by_slices();
  return add_up_whole(TH_TRY(plan(twin, Using::no_leaves)), twin, Using::no_leaves, needs);
}

Result<std::unique_ptr<Total>> WindowSum::add_up_whole(Plan plan, const std::shared_ptr<Family>& family, Using slices,
                                                       Needs needs) {
  if (rows_.empty() && form_.abridges_any && WholeSum::suits(form_)) {
    Terms all = plan.of_sheets;
    for (const Terms& terms : plan.of_members) all.append(terms);
    if (WholeSum sum(work_, form_); TH_TRY(sum.add_up(all))) {
      const Slice leaders = needs == Needs::leaders ? sum.leaders(form_.listed[0]) : Slice();
      auto total = std::make_unique<Total>(form_, work_.budget());
      TH_TRY(total->add(needs == Needs::leaders && proves_itself(leaders) ? leaders : sum.whole()));
      return total;
    }
  }
  std::unique_ptr<Total> total = TH_TRY(add_up(std::move(plan), family, slices));
  TH_ENSURE(total->is_whole(), "whole slices add up to whole tallies");
  return total;
}

bool WindowSum::proves_itself(const Slice& leaders) const {
  const Proof proof = setup_.proof == Proof::alone ? Proof::alone : Proof::among_hosts;
  return judge(leaders, form_, setup_.ranks, proof).kind == Verdict::Kind::clear;
}

Result<Shared> WindowSum::settle_whole(Total& total) {
  Slice leaders = total.abridged({}, {.forecast = setup_.forecast});
  if (static_cast<double>(leaders.rows) >= shelf_.sizes.turn && is_steep(leaders, form_)) setup_.family->note_steep();
  return proves_itself(leaders) ? keep(std::move(leaders)) : unkept(total.unabridged());
}

Shared WindowSum::keep(Slice slice) {
  if (!setup_.scope.timeline || (!setup_.family->repeats() && !visited_)) return unkept(std::move(slice));
  // It saves the edges of each partition. Only a second use shows that an odd window repeats.
  const double cost_rows =
      std::min(moment_.guess_rows(window_), static_cast<double>(shelf_.sizes.leaf * moment_.members().size()));
  return shelf_.store.put(key_, {.slice = std::move(slice), .stamp = moment_.position(), .window = window_}, cost_rows,
                          is_of_a_calendar(setup_.window) ? use_by(*setup_.family) : SliceStore::Use::in_passing);
}

// A window that slides or grows has left its sum under an earlier key, if an end has only just crossed into this one.
Shared WindowSum::find_kept() {
  if (Shared own = shelf_.store.find(key_, use_by(*setup_.family))) return own;
  const Range filled = window_ & moment_.orders();
  const auto step_back = [this](std::int64_t end) {
    return static_cast<std::uint64_t>(end) % key_width_ <= key_width_ / kJustCrossedOneIn ? key_width_ : 0;
  };
  for (const std::uint64_t start : {std::uint64_t{0}, step_back(filled.min)}) {
    for (const std::uint64_t end : {std::uint64_t{0}, step_back(window_.max)}) {
      const SliceStore::Key key{key_.kind, key_.family, key_.owner, key_.name - start, key_.detail - end};
      if (Shared near = key != key_ ? shelf_.store.find(key, SliceStore::Use::in_passing) : nullptr) {
        has_crossed_ = true;
        return near;
      }
    }
  }
  return nullptr;
}

// Null if the kept sum does not lead to this window's.
Result<Shared> WindowSum::move_kept(const Shared& old, double most_changes) {
  if (!old->window.overlaps(window_)) return nullptr;
  const bool is_current = old->stamp == moment_.position() || planted(PlantedFault::stale_slice);
  auto patch =
      is_current ? ChangeLog::Patch() : setup_.scope.timeline->patch(old->window, old->stamp, moment_.position());
  if (!patch) return nullptr;
  const double changed_rows = rows_in(patch->added) + rows_in(patch->removed);
  if (changed_rows > most_changes) return nullptr;

  Terms terms;
  for (const Range left : outside(old->window, window_)) TH_TRY(add_between(left, terms));
  std::swap(terms.added, terms.removed);
  for (const Range entered : outside(window_, old->window)) TH_TRY(add_between(entered, terms));
  TH_ENSURE(terms.slices.empty(), "a window moves by rows alone");
  const auto reading_of = [this](Stretches& rows) {
    return Reading{&setup_.family->input(), moment_.members()[0].table, std::move(rows)};
  };
  if (!patch->added.empty()) terms.added.push_back(reading_of(patch->added));
  if (!patch->removed.empty()) terms.removed.push_back(reading_of(patch->removed));
  const double moved_rows = std::exchange(terms.unsliced_rows, terms.unsliced_rows + changed_rows);
  if (moved_rows > shelf_.sizes.turn) return nullptr;
  // Under a filter, most of the few rows that a window passes between two calls change nothing.
  if (terms.unsliced_rows <= shelf_.sizes.step / kPassedOverOneIn && patch->lasts && !has_crossed_) {
    TH_TRY(work_.drop_empty(terms.added));
    TH_TRY(work_.drop_empty(terms.removed));
  }
  if (terms.added.empty() && terms.removed.empty()) return is_clear(old->slice) ? old : nullptr;

  const double worth_amending_bytes = kBytesWorthAmending * terms.unsliced_rows + shelf_.sizes.leaf;
  const bool has_all_keys = !form_.abridges_any || key_.kind == SliceStore::Kind::whole_window;
  if (has_all_keys && static_cast<double>(old->slice.tallies.size()) > worth_amending_bytes) {
    std::optional<Slice> amended = TH_TRY(work_.amend(old->slice, terms, form_));
    return amended ? keep(*std::move(amended)) : nullptr;
  }
  terms.slices.push_back(old);
  Total total(form_, work_.budget());
  if (!TH_TRY(work_.add_up(terms, total))) return nullptr;
  Slice moved = has_all_keys ? total.unabridged() : total.abridged({}, cut());
  if (!is_clear(moved)) return nullptr;
  TH_PROBE("slices.window_moved");
  // Each cut raises the floor, so a sum follows a window that slides, but not windows that jump to and fro.
  const bool follows = moved_rows <= std::max<double>(changed_rows, shelf_.sizes.step);
  return follows || has_crossed_ || !patch->lasts ? keep(std::move(moved)) : unkept(std::move(moved));
}

// As readings alone.
Result<> WindowSum::add_between(Range orders, Terms& terms) {
  if (!orders.overlaps(moment_.orders())) return {};
  for (const Range rest : TH_TRY(sheets_.add(orders, Using::none, Wanted(), terms))) {
    for (const Moment::Member& member : moment_.members())
      terms.added.push_back({&setup_.family->input(), member.table, rest});
    terms.unsliced_rows += moment_.estimate_rows(rest);
  }
  return {};
}

// In each partition. A ladder has its block's floor however short the run. Those of a spanning top add up, and among
// hosts they must leave a margin (journal/ladders.md).
double WindowSum::least_rows_for_ladders() const {
  if (!form_.abridges_any) return 0;
  return shelf_.sizes.many * (form_.abridges_local && form_.tallies.size() == 1 ? 1
                              : setup_.proof == Proof::alone                    ? 2
                                                                                : 4);
}

Result<WindowSum::Plan> WindowSum::plan(const std::shared_ptr<Family>& family, Using slices) {
  const Wanted none;
  const auto wanted_in = [&](std::size_t member) -> const Wanted& { return wanted_.empty() ? none : wanted_[member]; };
  const std::span members = moment_.members();
  Plan parts;
  SheetSum::Ranges rest{window_};
  if (takes_sheets_ && family == setup_.family)
    rest = TH_TRY(sheets_.add(window_, slices, wanted_in(members.size()), parts.of_sheets));
  parts.unsliced_rows = parts.of_sheets.unsliced_rows;
  if (rest.empty()) return parts;

  if (!std::exchange(visited_, true)) family->note_visit(++shelf_.visits);
  if (slices != Using::whole_ones) family->grain().note_use(moment_.guess_rows({window_.min, INT64_MAX}));
  std::vector<TreeSum> trees;
  trees.reserve(members.size());
  const bool takes_ladders =
      moment_.guess_rows(window_) >= least_rows_for_ladders() * static_cast<double>(members.size());
  Lack lack{family};
  double missing_rows = 0;
  for (std::size_t at = 0; at < members.size(); ++at) {
    TreeSum& tree = trees.emplace_back(work_, *family, members[at].partition, *members[at].table, wanted_in(at));
    if (subtracts_) tree.allow_subtracting();
    if (takes_ladders) tree.allow_ladders();
    const double before = missing_rows;
    for (const Range range : rest) missing_rows += tree.missing_rows(range);
    for (const Range range : rest) missing_rows += setup_.defers ? tree.coming_rows(range) : 0;
    if (missing_rows > before) lack.partitions.push_back({members[at], wanted_in(at)});
  }
  // Orders that each made their own slices would take the core from a builder that makes them all in one pass.
  const double allowance_rows = shelf_.urgent_crews > 0 ? shelf_.sizes.scale / 2.0 : shelf_.sizes.turn;
  if (missing_rows > allowance_rows && slices != Using::whole_ones) {
    lack_ = std::move(lack);
    return not_by_slices();
  }
  const bool may_miss_pages = work_.caching() == rows::Caching::off;
  for (const TreeSum& tree : std::span(trees).first(may_miss_pages ? trees.size() : 0)) {
    for (const Range range : rest) TH_TRY(tree.will_add(range, slices));
  }
  for (TreeSum& tree : trees) {
    Terms& terms = parts.of_members.emplace_back();
    const std::uint64_t read_before = work_.read_rows();
    for (const Range range : rest) TH_TRY(tree.add(range, slices, terms));
    if (!rows_.empty()) rows_[parts.of_members.size() - 1].read += work_.read_rows() - read_before;
    parts.unsliced_rows += terms.unsliced_rows;
    lacks_ladders_ |= tree.lacks_ladders();
    // A plan with more is often given up for another.
    if (may_miss_pages && terms.unsliced_rows <= shelf_.sizes.scale) TH_TRY(terms.will_read());
  }
  return parts;
}

Result<std::unique_ptr<Total>> WindowSum::add_up(Plan plan, const std::shared_ptr<Family>& family, Using slices) {
  const double edge_rows = family->grain().rows() * static_cast<double>(plan.of_members.size());
  if (plan.unsliced_rows > shelf_.sizes.most_read + std::min(edge_rows, kMostLongerEdges * shelf_.sizes.most_read))
    return not_by_slices();
  auto total = std::make_unique<Total>(form_, work_.budget());
  if (slices != Using::whole_ones && family == setup_.family && !plan.of_members.empty() && wanted_.empty())
    total->settle_for_leaders();
  const auto without_subtracting = [&]() -> Result<std::unique_ptr<Total>> {
    subtracts_ = false;
    sheets_.avoid_subtracting();
    return add_up(TH_TRY(this->plan(family, slices)), family, slices);
  };
  Terms together;
  bool any_apart = false;
  for (std::uint32_t member = 0; member < plan.of_members.size(); ++member) {
    Terms& terms = plan.of_members[member];
    if (rows_.empty() && !(form_.abridges_local && terms.has_abridged())) {
      together.append(std::move(terms));
      continue;
    }
    const Rows before{total->rows(), work_.read_rows()};
    if (!TH_TRY(work_.add_up(terms, *total))) return without_subtracting();
    total->end_partition(member);
    any_apart = true;
    if (!rows_.empty())
      rows_[member] = {total->rows() - before.matching, rows_[member].read + work_.read_rows() - before.read};
  }
  if (any_apart) {
    if (!TH_TRY(work_.add_up(std::exchange(together, {}), *total))) return without_subtracting();
    total->end_partition(Total::kSeveral);
    total->end_partitions();
  }
  together.append(std::move(plan.of_sheets));
  if (TH_TRY(work_.add_up(together, *total))) return total;
  return without_subtracting();
}

}  // namespace th::slices
