#include "shard/sums/window_plan.h"

#include <numeric>

#include "base/check.h"

namespace th::sums {
namespace {

using rows::Located;
using rows::Range;
using rows::Run;

Run between(std::uint32_t begin, std::uint32_t end) { return {begin, std::max(begin, end)}; }

// The rows of a block that some steps hold, and the edges that make those into a window's.
struct Cut {
  Cut(Run stored_rows, Located at)
      : stored(stored_rows),
        missing{between(at.outer.begin, stored.begin), between(stored.end, at.outer.end)},
        before(between(stored.begin, at.inner.begin) & stored),
        after(between(at.inner.end, stored.end) & stored) {}

  std::uint32_t scanned_rows() const { return missing[0].size() + missing[1].size() + before.size() + after.size(); }

  Run stored;
  std::array<Run, 2> missing;
  Run before;  // These two may hold rows outside the window.
  Run after;
};

class Planner {
 public:
  enum class Needs : std::uint8_t { records, extracts };

  Planner(std::uint64_t family, Range window, Locate locate, Needs needs)
      : family_(family), window_(window), locate_(locate), needs_(needs) {}

  Result<WindowPlan> plan(const Cover& cover) && {
    for (const Part& part : cover.parts) TH_TRY(add(part));
    for (const Part& part : cover.removed) {
      if (part.orders.overlaps(window_)) TH_TRY(add_block(part, /*is_removed=*/true));
    }
    return std::move(plan_);
  }

 private:
  Result<> add(const Part& part) {
    if (!part.orders.overlaps(window_)) return {};
    return part.block != nullptr ? add_block(part, /*is_removed=*/false) : add_members(part);
  }

  Result<> add_rows(const rows::Block& block, Range orders, Role role, const rows::RowSet* skipped = nullptr) {
    const Located at = TH_TRY(locate_(block, orders));
    add_edge(block, at.outer, at.inner == at.outer ? Range::all() : orders, role, skipped);
    return {};
  }

  Result<> add_block(const Part& part, bool is_removed) {
    const rows::Block& block = *part.block;
    if (part.is_scanned) return add_rows(block, window_, Role::live, part.dead);
    const Role role = is_removed ? Role::subtracted : part.is_clean ? Role::live : Role::counted;
    Located at = TH_TRY(locate_(block, window_));
    // Then no row of an edge needs its order read.
    const bool is_exact = at.inner == at.outer;
    const auto unless_exact = [&](Range orders) { return is_exact ? Range::all() : orders; };
    at.outer = between(std::max(at.outer.begin, part.first_row), at.outer.end);
    const Series* const series = series_of_block(part, family_);
    const bool serves = series != nullptr && (needs_ == Needs::records || series->place.extract_bytes != 0);
    const std::optional<Cut> cut = serves ? nearest_steps(part, *series, at) : std::nullopt;
    if (!cut) {
      if (const Series* tried = part.node != nullptr ? part.node->find(family_) : nullptr;
          series == nullptr && !is_removed && !part.is_tiny && (tried == nullptr || tried->file))
        plan_.unmade_rows = std::max(plan_.unmade_rows, part.rows);
      add_edge(block, at.outer, unless_exact(window_), role);
      return {};
    }
    const auto step_from = [&](std::uint32_t row) {
      return row == 0 ? 0 : ((row - 1) >> series->place.step_shift) + 1;
    };
    const Run steps{step_from(cut->stored.begin), step_from(cut->stored.end)};
    const Run inside = between(steps.begin + (cut->before.size() > 0 ? step_from(cut->before.size()) : 0),
                               cut->after.size() > 0 ? cut->after.begin >> series->place.step_shift : steps.end);
    plan_.spans.push_back({&part, series, steps, is_removed ? Role::subtracted : Role::counted, steps,
                           role == Role::live ? inside : Run()});
    plan_.summed_rows += cut->stored.size();
    for (const Run rows : cut->missing) add_edge(block, rows, unless_exact(window_), role);
    const Role undone = is_removed ? Role::restored : Role::subtracted;
    if (window_.min > part.orders.min) add_edge(block, cut->before, unless_exact({INT64_MIN, window_.min - 1}), undone);
    if (window_.max < part.orders.max) add_edge(block, cut->after, unless_exact({window_.max + 1, INT64_MAX}), undone);
    return {};
  }

  // Nothing if the window's own rows are fewer than those of the edges.
  static std::optional<Cut> nearest_steps(const Part& part, const Series& series, Located at) {
    const std::uint32_t step = 1U << series.place.step_shift;
    const auto rows = static_cast<std::uint32_t>(part.rows);
    const auto nearest = [&](std::uint32_t row) {
      const std::uint32_t below = row / step * step;
      const std::uint32_t above = std::min(below + step, rows);
      return row - below < above - row ? below : above;
    };
    const std::uint32_t first_allowed = std::min((part.first_row + step - 1) / step * step, rows);
    const Run stored{std::max(nearest(std::midpoint(at.outer.begin, at.inner.begin)), first_allowed),
                     nearest(std::midpoint(at.outer.end, at.inner.end))};
    if (stored.begin >= stored.end || at.inner.size() == 0) return std::nullopt;
    const Cut cut(stored, at);
    return cut.scanned_rows() < at.outer.size() ? std::optional(cut) : std::nullopt;
  }

  Result<> add_members(const Part& part) {
    const Series* const series = needs_ == Needs::records ? part.node->usable(family_) : nullptr;
    if (series != nullptr && series->place.is_large) return add_large(part, *series);
    const auto is_inside = [&](const Part::Outline& each) { return each.is_whole && window_.contains(each.orders); };
    const std::span<const Part::Outline> outlines = part.outlines;
    for (std::uint32_t at = 0; at < outlines.size();) {
      if (!outlines[at].orders.overlaps(window_)) {
        ++at;
        continue;
      }
      // A coarse family has no series in the block, so a cut moves to its nearer end.
      const auto takes_cut = [&](std::uint32_t member) {
        return part.level == Index::Level::stretch && member < outlines.size() && !is_inside(outlines[member]) &&
               series_of_block(part.members[member], family_) == nullptr &&
               is_mostly_inside({&part.members[member], 1});
      };
      Run inside{at, at};
      if (series != nullptr && takes_cut(at)) inside = {at + 1, at + 1};
      while (series != nullptr && inside.end < outlines.size() && is_inside(outlines[inside.end])) ++inside.end;
      Run run{at, inside.end + (series != nullptr && takes_cut(inside.end) ? 1 : 0)};
      for (std::uint32_t member = run.begin; member < run.end; ++member) plan_.summed_rows += outlines[member].rows;
      if (run.begin < inside.begin) TH_TRY(subtract_outside(part.members[run.begin]));
      if (inside.end < run.end) TH_TRY(subtract_outside(part.members[inside.end]));
      if (run.size() > 0) {
        add_span({.part = &part, .series = series, .members = run, .role = Role::counted, .inside = inside});
      } else {
        TH_TRY(add_member(part.members[run.end++], /*is_summed=*/series != nullptr));
      }
      at = run.end;
    }
    return {};
  }

  // Nothing need wait for the series of a block whose stretch has one.
  Result<> add_member(const Part& member, bool is_summed) {
    const std::uint64_t unmade_rows = plan_.unmade_rows;
    TH_TRY(add(member));
    if (is_summed && member.block != nullptr) plan_.unmade_rows = unmade_rows;
    return {};
  }

  // Whether the window seems to have most of their rows.
  bool is_mostly_inside(std::span<const Part> blocks) const {
    double balance = 0;
    for (const Part& block : blocks) {
      if (!block.is_whole) return false;
      const double inside =
          block.orders.overlaps(window_) ? static_cast<double>((block.orders & window_).spread()) + 1 : 0;
      balance += static_cast<double>(block.rows) * (2 * inside / (static_cast<double>(block.orders.spread()) + 1) - 1);
    }
    return balance > 0;
  }

  // The rows of a block that a record has counted though they lie outside the window.
  Result<> subtract_outside(const Part& block) {
    if (window_.contains(block.orders)) return {};
    TH_PROBE("sums.block_cut_from_above");
    const auto subtract = [&](Range orders) -> Result<> {
      return orders.overlaps(block.orders) ? add_rows(*block.block, orders, Role::subtracted) : Result<>();
    };
    if (window_.min > INT64_MIN) TH_TRY(subtract({INT64_MIN, window_.min - 1}));
    return window_.max < INT64_MAX ? subtract({window_.max + 1, INT64_MAX}) : Result<>();
  }

  Result<> add_large(const Part& part, const Series& series) {
    const std::size_t step = std::size_t{1} << series.place.step_shift;
    for (std::uint32_t number = 0; number < series.place.members; ++number) {
      const auto blocks =
          std::span(part.members).subspan(number * step, std::min(step, part.members.size() - number * step));
      if (!is_mostly_inside(blocks)) {
        for (const Part& block : blocks) TH_TRY(add_member(block, /*is_summed=*/true));
        continue;
      }
      if (plan_.spans.empty() || plan_.spans.back().part != &part || plan_.spans.back().members.end != number)
        plan_.spans.push_back({&part, &series, {number, number}, Role::counted});
      plan_.spans.back().summed.end = plan_.spans.back().members.end = number + 1;
      plan_.is_large = true;
      for (const Part& block : blocks) {
        plan_.summed_rows += block.rows;
        TH_TRY(subtract_outside(block));
      }
    }
    return {};
  }

  // If the block before it has a span up to its end, the record before that block spares reading its last one. That
  // does not hold for a stretch: its buckets are rounded up, so they may be subtracted only from its own.
  void add_span(WindowPlan::Span span) {
    if (WindowPlan::Span* const last = plan_.spans.empty() ? nullptr : &plan_.spans.back();
        last != nullptr && span.members.begin > 0 && last->part == &span.part->members[span.members.begin - 1] &&
        last->part->block != nullptr && last->summed.end == last->series->place.members) {
      last->summed.end = 0;
      --span.summed.begin;
    }
    plan_.spans.push_back(span);
  }

  void add_edge(const rows::Block& block, Run rows, Range orders, Role role, const rows::RowSet* skipped = nullptr) {
    if (rows.size() == 0) return;
    plan_.edges.push_back({&block, rows, orders, role, skipped});
    plan_.scanned_rows += rows.size();
  }

  const std::uint64_t family_;
  const Range window_;
  const Locate locate_;
  const Needs needs_;
  WindowPlan plan_;
};

}  // namespace

const Series* series_of_block(const Part& block, std::uint64_t family) {
  const Series* const series = block.node != nullptr ? block.node->usable(family) : nullptr;
  const bool fits = series != nullptr && series->place.members == ((block.rows - 1) >> series->place.step_shift) + 1;
  return fits ? series : nullptr;
}

Result<WindowPlan> WindowPlan::with_sums(const Cover& cover, std::uint64_t family, Range window, Locate locate) {
  return Planner(family, window, locate, Planner::Needs::records).plan(cover);
}

Result<WindowPlan> WindowPlan::with_extracts(const Cover& cover, std::uint64_t family, Range window, Locate locate) {
  return Planner(family, window, locate, Planner::Needs::extracts).plan(cover);
}

}  // namespace th::sums
