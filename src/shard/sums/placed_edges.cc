#include "shard/sums/placed_edges.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/memory_account.h"
#include "partial/column_loops.h"
#include "rows/block/block_cache.h"
#include "shard/sums/edges.h"
#include "shard/sums/family.h"

namespace th::sums {
namespace {

// Each takes six bytes a row, or ten.
constexpr std::size_t kMostMeasures = 4;

// Takes what the function emits for the rows of one group, which come in their order.
class Placer final : public EmitSink {
 public:
  explicit Placer(const TopLayout& layout) : placed_(layout), first_tally_(layout.tops()[0].tally) {}

  Result<> add(const Emitted& emitted) override {
    const auto rows = static_cast<std::uint32_t>(emitted.keys[first_tally_].size());
    if (!placed_.set(emitted, rows)) return fail(Code::failed, "not_by_row", "rows cannot be placed");
    placed_.append_to(columns_, rows);
    return {};
  }

  // None unless each of so many rows was placed.
  PlacedColumns finish(std::uint32_t rows) && {
    if (columns_.empty() || columns_[0].cells.size() != rows) return {};
    for (PlacedColumn& column : columns_) {
      column.cells.shrink_to_fit();
      const auto [lowest, highest] = extremes_of(column.values);
      if (lowest < INT32_MIN || highest > INT32_MAX) continue;
      column.narrow_values.assign(column.values.begin(), column.values.end());
      column.values = std::vector<std::int64_t>();
    }
    return std::move(columns_);
  }

 private:
  PlacedRows placed_;
  const std::uint32_t first_tally_;
  PlacedColumns columns_;
};

void prefetch(const PlacedColumns& columns, rows::Run run) {
  for (const auto& [cells, narrow_values, values] : columns) {
    rows::prefetch(&cells[run.begin], run.size() * sizeof cells[0]);
    if (values.empty()) rows::prefetch(&narrow_values[run.begin], run.size() * sizeof narrow_values[0]);
  }
}

}  // namespace

struct PlacedEdges::Group {
  std::uint64_t function;  // Its PartId has only half of this.
  PlacedColumns columns;   // None if the function fails on some row, or does not emit once for each.
};

bool PlacedEdges::suits(const abi::Stage& stage, const TopLayout& layout) {
  return layout.has_all_tallies(stage.tallies.size()) && layout.measures() <= kMostMeasures &&
         layout.cells() <= UINT16_MAX;
}

PlacedEdges::PlacedEdges(Env& env, const OrderRun::Setup& setup, const Subject& subject, const TopLayout& layout,
                         const rows::Shape& shape, rows::Misses& misses)
    : env_(env),
      setup_(setup),
      layout_(layout),
      misses_(misses),
      function_(family_id({subject.key.function}, &layout)) {
  for (const BoundFilter& filter : subject.filters)
    predicates_.emplace_back(shape, shape.position_of(filter.column).value_or(0), filter.compare, filter.values);
}

PlacedEdges::~PlacedEdges() {
  for (const std::uint64_t name : misses_.empty() ? std::span(uncached_) : std::span<std::uint64_t>())
    cache_->note_wanted(name);
}

// Nothing if it may go better another time.
Result<std::optional<PlacedEdges::Group>> PlacedEdges::place(const rows::TableVersion& table, const rows::Block& block,
                                                             std::uint32_t group) {
  const Job& job = setup_.job;
  const ScanSpec all_rows = job.inputs[0].with_filters({});
  const rows::Run rows = rows::rows_of_group(block, group);
  Edges edges(all_rows, misses_);
  TH_TRY(edges.enter(table));
  edges.add(0, block, rows, rows::Range::all());
  TH_TRY(edges.fetch());
  if (!misses_.empty()) return std::nullopt;
  TH_PROBE("sums.group_placed");
  Allowance allowance{job.budget, setup_.deadline - env_.loop.now(), /*logs=*/false};
  allowance.budget.rows = std::max<std::uint64_t>(job.budget.rows, rows.size());
  Placer placer(layout_);
  const Result<> ran =
      setup_.program->run_shaped(job.stage, job.args, edges, placer, allowance.cut_to(Scheduler::kLongTask));
  if (!ran && ran.error().code != Code::failed && ran.error().code != Code::budget) return std::nullopt;
  return Group{function_, ran ? std::move(placer).finish(rows.size()) : PlacedColumns()};
}

// Sets the parts that are null. Each group's own comes before its columns.
Result<bool> PlacedEdges::load(const rows::TableVersion& table, const rows::Block& block,
                               std::span<const rows::PartId> ids, Parts parts) {
  for (std::size_t at = 0; at < ids.size(); at += 1 + predicates_.size()) {
    TH_TRY(rows::load_groups(block, ids.subspan(at + 1, predicates_.size()), parts.subspan(at + 1), misses_));
    std::optional<Group> group = parts[at] ? std::nullopt : TH_TRY(place(table, block, ids[at].index));
    if (!group) continue;
    std::size_t size_bytes = rows::kPartBytes;
    for (const auto& [cells, narrow_values, values] : group->columns)
      size_bytes +=
          std::span(cells).size_bytes() + std::span(narrow_values).size_bytes() + std::span(values).size_bytes();
    parts[at] = block.keep(ids[at], *std::move(group), size_bytes);
  }
  return !contains(parts, nullptr);
}

// For each group, its own and then its filters' columns. None if the edge does not suit groups.
PlacedEdges::PartIds PlacedEdges::ids_of(const WindowPlan::Edge& edge) const {
  const rows::Run groups = rows::groups_of(edge.rows);
  const auto is_stored = [&](const rows::Predicate& each) { return each.position() < edge.block->summary().columns; };
  PartIds ids;
  if (!edge.orders.contains(rows::Range::all()) || groups.size() > rows::kMostGroupsOfAnEdge ||
      !std::ranges::all_of(predicates_, is_stored))
    return ids;
  for (std::uint32_t group = groups.begin; group < groups.end; ++group) {
    ids.push_back({rows::PartKind::placed, static_cast<std::uint32_t>(function_), group});
    for (const rows::Predicate& each : predicates_) ids.push_back({rows::PartKind::group, each.position(), group});
  }
  return ids;
}

void PlacedEdges::foresee(const WindowPlan::Edge& edge, rows::PartHints& hints) const {
  hints.add(*edge.block, ids_of(edge));
}

Result<bool> PlacedEdges::take(const rows::TableVersion& table, const WindowPlan::Edge& edge, TopCells& cells,
                               std::uint64_t& passed) {
  const rows::Block& block = *edge.block;
  const PartIds ids = ids_of(edge);
  if (ids.empty()) return false;
  absl::InlinedVector<std::shared_ptr<const void>, 8> parts(ids.size());
  if (!block.find_all(ids, parts)) {
    const std::uint64_t name = rows::mix_key(block.summary().sum ^ function_, ids[0].index);
    cache_ = &block.cache();
    if (!cache_->was_wanted(name)) {
      uncached_.push_back(name);
      return false;
    }
    if (!TH_TRY(load(table, block, ids, parts))) return false;
  }
  for (std::size_t at = 0; at < parts.size(); at += 1 + predicates_.size()) {
    const auto& group = *static_cast<const Group*>(parts[at].get());
    if (group.function != function_ || group.columns.empty()) return false;
  }
  TH_PROBE("sums.edge_placed");
  for (std::size_t at = 0; at < parts.size(); ++at) {
    const rows::Run run = rows::rows_in_group(edge.rows, ids[at].index);
    if (ids[at].kind == rows::PartKind::placed) {
      taken_.push_back({&edge, ids[at].index, &cells, &passed});
      prefetch(static_cast<const Group*>(parts[at].get())->columns, run);
    } else {
      static_cast<const rows::OwnedColumn*>(parts[at].get())->view().values.prefetch(run);
    }
    parts_.push_back(std::move(parts[at]));
  }
  return true;
}

Result<> PlacedEdges::add_group(const Taken& taken, Parts parts) {
  const WindowPlan::Edge& edge = *taken.edge;
  const rows::Run run = rows::rows_in_group(edge.rows, taken.group);
  const bool takes_all = predicates_.empty() && edge.skipped == nullptr;
  rows::Mask mask;
  if (!takes_all) rows::fill_mask(run.size(), mask.data());
  if (edge.skipped != nullptr)
    edge.skipped->clear_from(rows::rows_of_group(*edge.block, taken.group) & edge.rows, mask.data());
  for (std::size_t at = 0; at < predicates_.size(); ++at)
    predicates_[at].keep(static_cast<const rows::OwnedColumn*>(parts[1 + at].get())->view(), run, mask.data());
  for (const PlacedColumn& column : static_cast<const Group*>(parts[0].get())->columns)
    TH_TRY(taken.cells->add(column, run, takes_all ? nullptr : mask.data(), sign_of(edge.role)));
  *taken.passed += takes_all ? run.size() : rows::count_mask(run.size(), mask.data());
  return {};
}

Result<> PlacedEdges::add_taken() {
  for (std::size_t at = 0; at < taken_.size(); ++at)
    TH_TRY(add_group(taken_[at], std::span(parts_).subspan(at * (1 + predicates_.size()))));
  taken_.clear();
  parts_.clear();
  return {};
}

}  // namespace th::sums
