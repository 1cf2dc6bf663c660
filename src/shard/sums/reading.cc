#include "shard/sums/reading.h"

#include "base/check.h"
#include "base/ensure.h"
#include "base/limits.h"
#include "rows/block/block_cache.h"
#include "shard/sums/maker.h"
#include "shard/sums/menu_demand.h"
#include "shard/sums/scout.h"
#include "shard/sums/trail.h"
#include "shard/timeline/timelines.h"

namespace th::sums {
namespace {

constexpr std::uint32_t kRoles = 4;
// What so many partitions read stays in the CPU's cache until it is used.
constexpr std::size_t kShardsAtOnce = 6;

// More cost a fresh window too much to write down.
constexpr std::size_t kMostKeptCells = 4096;

Role role_of(Edges::Tag tag) { return static_cast<Role>(tag % kRoles); }

// In each partition. The edges of a fresh window have about as many.
std::uint64_t most_moved_rows(const Limits& limits) { return std::max(limits.block_rows / 128, 64U); }

// The orders of the first that the second lacks.
std::array<rows::Range, 2> without(rows::Range some, rows::Range other) {
  return {some.min < other.min ? some & rows::Range{INT64_MIN, other.min - 1} : rows::Range(),
          some.max > other.max ? some & rows::Range{other.max + 1, INT64_MAX} : rows::Range()};
}

}  // namespace

Reading::Reading(Env& env, const OrderRun::Setup& setup, const Subject& subject, std::uint64_t family,
                 const TopLayout* layout, std::span<const rows::TableVersion* const> tables,
                 std::span<const std::shared_ptr<const Cover>> covers, rows::Misses& misses)
    : env_(env),
      setup_(setup),
      subject_(subject),
      window_(subject.window),
      layout_(layout),
      family_(family),
      tables_(tables),
      covers_(covers),
      misses_(misses),
      edges_(setup.job.inputs[0], misses),
      cells_(cells_for(setup.program->manifest().stages[setup.job.stage], layout)),
      tallied_(tables.size()) {
  const auto any = std::ranges::find_if(tables, [](const auto* table) { return !table->layout->segments.empty(); });
  if (any != tables.end()) reader_.emplace(cells_, (*any)->layout->segments[0].block->cache().open_files(), &misses);
  charged_until_ = env.loop.now();
}

void Reading::charge(std::size_t first_shard, std::size_t shards) {
  const Instant now = env_.loop.now();
  const auto each =
      std::chrono::nanoseconds(now - std::exchange(charged_until_, now)) / static_cast<std::int64_t>(shards);
  for (Tallied& tallied : std::span(tallied_).subspan(first_shard, shards)) tallied.worked += each;
}

// Without peaks only the sign matters, and rows with one tag share their chunks.
Edges::Tag Reading::tag_of(std::size_t shard, Role role) const {
  const std::size_t group = tops_ ? tops_->group_of(shard) : 0;
  return group * kRoles + std::to_underlying(cells_.has_peaks() || role == Role::subtracted ? role : Role::live);
}

void Reading::add_edge(std::size_t shard, const WindowPlan::Edge& edge) {
  Tallied& tallied = tallied_[shard];
  edges_.count_into(is_opening_ || searched_ != nullptr ? tallied.reread_rows : tallied.counter_of(edge.role));
  const std::uint64_t listed_rows = edges_.listed_rows();
  edge.block != nullptr ? edges_.add(tag_of(shard, edge.role), *edge.block, edge.rows, edge.orders, edge.skipped)
                        : edges_.add_memory(tag_of(shard, edge.role), *tables_[shard], edge.orders);
  tallied.listed_rows += edges_.listed_rows() - listed_rows;
}

Result<> Reading::add_edges(std::size_t shard, const WindowPlan& plan) {
  TH_TRY(edges_.enter(*tables_[shard]));
  for (const WindowPlan::Edge& edge : plan.edges) {
    const bool is_placed =
        placed_ && !is_opening_ &&
        TH_TRY(placed_->take(*tables_[shard], edge, tops_->cells(shard), tallied_[shard].counter_of(edge.role)));
    if (!is_placed) add_edge(shard, edge);
  }
  add_edge(shard, {.block = nullptr, .orders = window_, .role = Role::live});  // The memory table.
  return {};
}

Result<WindowPlan> Reading::plan_shard(std::size_t shard, decltype(&WindowPlan::with_sums) planner) {
  const rows::TableVersion& table = *tables_[shard];
  TH_TRY(edges_.enter(table));
  WindowPlan plan = TH_TRY(planner(*covers_[shard], family_, window_, std::bind_front(&Edges::locate, &edges_)));
  charge(shard);
  return plan;
}

Result<Reading::Cost> Reading::plan() {
  if (!tops_ && layout_ != nullptr && !layout_->tops().empty()) tops_.emplace(setup_, *layout_);
  is_unchanged_ = false;
  if (tops_ && PlacedEdges::suits(setup_.program->manifest().stages[setup_.job.stage], *layout_))
    placed_.emplace(env_, setup_, subject_, *layout_, *tables_[0]->layout->shape, misses_);
  Cost cost;
  plans_.reserve(tables_.size());
  for (std::size_t shard = 0, scouted = 0; shard < tables_.size(); ++shard) {
    if (tallied_[shard].is_moved) {
      plans_.emplace_back();
      cost.summed_rows += static_cast<std::uint64_t>(guess_rows(*tables_[shard]->layout, window_));
      continue;
    }
    if (shard >= scouted) {
      const std::size_t end = std::min(shard + kShardsAtOnce, tables_.size());
      for (scouted = shard + 1; scouted < end && !tallied_[scouted].is_moved;) ++scouted;
      TH_TRY(edges_.enter(*tables_[shard]));
      edges_.foresee(scout(covers_.subspan(shard, scouted - shard), family_, window_), window_);
      charge(shard, scouted - shard);
    }
    plans_.push_back(TH_TRY(plan_shard(shard, &WindowPlan::with_sums)));
    cost.summed_rows += plans_[shard].summed_rows;
    cost.scanned_rows += plans_[shard].scanned_rows;
    cost.unmade_rows = std::max(cost.unmade_rows, plans_[shard].unmade_rows);
  }
  if (std::ranges::any_of(plans_, &WindowPlan::is_large)) {
    const abi::Stage& stage = setup_.program->manifest().stages[setup_.job.stage];
    TH_ENSURE(!tops_ && LargeSums::suits(stage, nullptr), "a large series is of nothing but sums");
    large_.emplace(stage, setup_.job.budget);
  }
  rows::Range orders;
  for (const rows::TableVersion* table : tables_) orders = orders | table->orders();
  const std::uint64_t moves = (cost.summed_rows + cost.scanned_rows) / tables_.size() / most_moved_rows(env_.limits);
  reach_ = orders.overlaps(window_) ? (orders & window_).spread() / std::max<std::uint64_t>(moves, 2) : 0;
  return cost;
}

void Reading::add_stretch(std::size_t shard, rows::Stretch stretch, Role role) {
  if (stretch.run.size() == 0) return;
  edges_.count_into(tallied_[shard].counter_of(role));
  edges_.add(tag_of(shard, role), stretches_.emplace_back(std::move(stretch)));
}

Result<> Reading::add_live_rows(std::size_t shard, rows::Range orders, Role role) {
  const rows::Layout& layout = *tables_[shard]->layout;
  for (std::size_t end = layout.segments.size(); (end = layout.end_of_overlapping(end, orders)) > 0;) {
    const rows::Segment& segment = layout.segments[--end];
    const rows::Located at = TH_TRY(edges_.locate(*segment.block, orders));
    const rows::Range checked = at.inner == at.outer ? rows::Range::all() : orders;
    if (at.outer.size() > 0) add_edge(shard, {segment.block.get(), at.outer, checked, role, segment.dead.get()});
  }
  add_edge(shard, {.block = nullptr, .orders = orders, .role = role});
  return {};
}

// First the kept window's own rows become those of the order's versions, and then its ends move over their live rows.
// False if some change is not known.
Result<bool> Reading::list_moves(const KeptWindow& from, const KeptWindows::Place& place) {
  const std::vector<std::uint32_t> columns = timeline::positions_of(setup_.job.inputs[0], *tables_[0]->layout->shape);
  for (std::size_t shard = 0; shard < tables_.size(); ++shard) {
    tallied_[shard].is_moved = from.marks[shard].trail != 0;
    if (!tallied_[shard].is_moved) continue;
    const rows::TableVersion& table = *tables_[shard];
    TH_TRY(edges_.enter(table));
    Trail& trail = *place.trails[shard];
    const Trail::Request request{table, columns, charged_until_, place.trail_bytes};
    std::optional<Trail::Patch> patch = trail.patch(request, from.window, from.marks[shard].position);
    if (!patch) return false;
    for (rows::Stretch& stretch : patch->added) add_stretch(shard, std::move(stretch), Role::counted);
    for (rows::Stretch& stretch : patch->removed) add_stretch(shard, std::move(stretch), Role::subtracted);
    for (const auto& [ranges, role] :
         {std::pair(without(window_, from.window), Role::live), {without(from.window, window_), Role::subtracted}}) {
      for (const rows::Range orders : ranges) {
        if (orders.empty()) continue;
        const std::uint64_t margin = from.slides && orders.spread() < from.reach / 4 ? from.reach / 2 : 0;
        std::optional<rows::Stretch> copied =
            orders.overlaps(table.layout->orders)
                ? trail.rows_of(request, orders, margin, 4 * most_moved_rows(env_.limits))
                : std::nullopt;
        copied ? add_stretch(shard, *std::move(copied), role) : TH_TRY(add_live_rows(shard, orders, role));
      }
    }
  }
  return true;
}

Result<> Reading::start_from(KeptWindow& kept) {
  const Legend legend = TH_TRY(cells_.read_legend(kept.legend));
  sums_.resize(cells_.sums());
  peaks_.grow_to(cells_.peaks());
  auto value = kept.values.begin();
  for (const std::uint32_t cell : legend.sums) sums_[cell] = static_cast<UInt128>(*value++);
  for (const std::uint32_t cell : legend.peaks) peaks_.claimed[cell] = *value++;
  for (std::size_t shard = 0; shard < tables_.size(); ++shard)
    tallied_[shard].summed_rows = static_cast<std::int64_t>(kept.marks[shard].rows);
  reach_ = kept.reach;
  return {};
}

Result<Reading::Moved> Reading::move(KeptWindow& from, const KeptWindows::Place& place) {
  if (layout_ != nullptr && !layout_->tops().empty())
    tops_.emplace(setup_, *layout_, /*pools_shards=*/false, std::move(from.tops));
  if (!TH_TRY(list_moves(from, place))) return Moved::never;
  const bool is_near = edges_.listed_rows() <= 2 * most_moved_rows(env_.limits) * tables_.size();
  if (is_near) TH_TRY(edges_.fetch());
  if (!is_near || !misses_.empty()) {
    if (tops_) from.tops = std::move(*tops_).release();
    return Moved::not_now;
  }
  TH_TRY(start_from(from));
  for (Tallied& tallied : tallied_) tallied.listed_rows = 0;
  TH_TRY(run_function());
  edges_.clear();
  charge(0, tables_.size());
  // Nobody has counted the blocks that lack sums.
  TH_TRY(settle_peaks(/*of_moved=*/true, 4 * most_moved_rows(env_.limits) * tables_.size()));
  if (!misses_.empty()) return Moved::never;
  is_unchanged_ =
      std::ranges::all_of(tallied_, [](const Tallied& it) { return it.added_rows + it.subtracted_rows == 0; });
  return Moved::yes;
}

bool Reading::keep(KeptWindow& into, const KeptWindows::Place& place) && {
  if (large_ || cells_.size() > kMostKeptCells || window_.empty()) return false;
  into.slides = into.slides || (into.is_proven && (into.window.min != window_.min || into.window.max != window_.max));
  into.window = window_;
  into.reach = reach_;
  into.marks.clear();
  for (std::size_t shard = 0; shard < tables_.size(); ++shard) {
    into.marks.push_back(
        {place.trails[shard]->id(), tables_[shard]->position, static_cast<std::uint64_t>(tallied_[shard].rows())});
  }
  if (tops_) into.tops = std::move(*tops_).release();
  if (is_unchanged_) return true;
  sums_.resize(cells_.sums());
  settled_peaks_.resize(cells_.peaks(), kNoPeak);
  into.legend.clear();
  const Legend& legend = cells_.write_legend(sums_, settled_peaks_, into.legend);
  into.values.clear();
  into.values.reserve(legend.sums.size() + legend.peaks.size());
  for (const std::uint32_t cell : legend.sums) into.values.push_back(static_cast<Int128>(sums_[cell]));
  for (const std::uint32_t cell : legend.peaks) into.values.push_back(settled_peaks_[cell]);
  return true;
}

Result<> Reading::read_spans(std::size_t shard) {
  TopCells* const tops = tops_ ? &tops_->cells(shard) : nullptr;
  for (const WindowPlan::Span& span : plans_[shard].spans) {
    std::int64_t& rows = tallied_[shard].summed_rows;
    if (span.series->place.is_large) {
      TH_PROBE("sums.large_read");
      rows += TH_TRY(reader_->add(*span.series, span.summed, *large_));
    } else if (large_ && span.role == Role::subtracted) {
      rows -= TH_TRY(reader_->add(*span.series, span.summed, 1, removed_, nullptr));
    } else {
      rows += TH_TRY(reader_->add(*span.series, span.summed, sign_of(span.role), sums_, tops, span.part->block));
    }
  }
  charge(shard);
  return {};
}

// All but the rows that the function has to get. Each step is taken for all, so that their waits for memory overlap.
Result<> Reading::read_plans(std::size_t first_shard, std::size_t shards) {
  const std::span<const WindowPlan> plans = std::span(plans_).subspan(first_shard, shards);
  rows::PartHints hints;
  for (const WindowPlan& plan : plans) {
    for (const WindowPlan::Span& span : plan.spans)
      SeriesReader::foresee(*span.series, span.summed, span.part->block, hints);
    for (const WindowPlan::Edge& edge : placed_ ? std::span(plan.edges) : std::span<const WindowPlan::Edge>())
      placed_->foresee(edge, hints);
  }
  hints.prefetch();
  for (std::size_t shard = first_shard; shard < first_shard + shards; ++shard) {
    for (const WindowPlan::Span& span : plans_[shard].spans)
      SeriesReader::prefetch(*span.series, span.summed, span.part->block);
    if (!tallied_[shard].is_moved) TH_TRY(add_edges(shard, plans_[shard]));
  }
  if (placed_) TH_TRY(placed_->add_taken());
  charge(first_shard, shards);
  for (std::size_t shard = first_shard; shard < first_shard + shards; ++shard) TH_TRY(read_spans(shard));
  return {};
}

// The edges of all shards share their chunks, so their time is divided by their rows.
Result<> Reading::read_edges() {
  TH_TRY(edges_.fetch());
  if (misses_.empty()) TH_TRY(run_function());
  const Instant now = env_.loop.now();
  const Duration took = now - std::exchange(charged_until_, now);
  const auto all_rows = static_cast<std::int64_t>(edges_.listed_rows() + 1);
  for (Tallied& tallied : tallied_)
    tallied.worked += took * static_cast<std::int64_t>(std::exchange(tallied.listed_rows, 0)) / all_rows;
  edges_.clear();
  return {};
}

// Where the buckets of a top are in doubt, the window is read again for their keys.
Result<> Reading::read_open_buckets() {
  TH_TRY(tops_->open());
  is_opening_ = true;
  for (std::size_t shard = 0; shard < tables_.size(); ++shard) {
    if (!tops_->is_open(shard)) continue;
    TH_PROBE("sums.top_opened");
    const WindowPlan plan = TH_TRY(plan_shard(shard, &WindowPlan::with_extracts));
    TH_TRY(add_edges(shard, plan));
    if (edges_.listed_rows() > kDearRows) return fail(Code::budget, kTooManyToOpen, "a scan has all the workers");
    for (const WindowPlan::Span& span : plan.spans) {
      TH_PROBE("sums.extract_read");
      const SeriesReader::Piece extract = TH_TRY(reader_->extract(*span.series));
      if (extract && misses_.empty()) TH_TRY(tops_->add_opened(*extract, span.members, sign_of(span.role), shard));
    }
    charge(shard);
  }
  TH_TRY(read_edges());
  is_opening_ = false;
  return {};
}

Result<> Reading::run_function() {
  if (edges_.listed_rows() == 0) return {};
  const Job& job = setup_.job;
  // It may get dead rows, whose lines nobody should see.
  Allowance whole{job.budget, setup_.deadline - env_.loop.now(), /*logs=*/false, setup_.withdrawn.get()};
  whole.budget.rows = std::max(job.budget.rows, edges_.listed_rows());
  TH_TRY(setup_.program->run_shaped(job.stage, job.args, *this, *this,
                                    setup_.dear ? whole : whole.cut_to(Scheduler::kLongTask)));
  end_tag();
  return {};
}

void Reading::end_tag() {
  if (!fed_) return;
  const Role role = role_of(*std::exchange(fed_, std::nullopt));
  if (SumCells unwanted; searched_ != nullptr) {
    cells_.drain(1, unwanted, *searched_);
  } else if (!is_opening_) {
    cells_.drain(sign_of(role), sums_, peaks_.of(role));
  }
}

Result<bool> Reading::next_partition() {
  end_tag();
  return edges_.next_partition();
}

Result<std::uint32_t> Reading::next_chunk(std::uint32_t input, std::span<std::byte> buffer) {
  const std::uint32_t rows = TH_TRY(edges_.next_chunk(input, buffer));
  if (rows > 0) fed_ = edges_.tag();
  return rows;
}

Result<> Reading::add(const Emitted& emitted) {
  TH_ENSURE(fed_, "a function emits only for the rows that it was given");
  if (is_opening_) return tops_->add_opened(emitted, sign_of(role_of(*fed_)), *fed_ / kRoles);
  if (large_) return large_->add(emitted, sign_of(role_of(*fed_)));
  TH_TRY(cells_.add(emitted));
  return tops_ && searched_ == nullptr ? tops_->add(emitted, sign_of(role_of(*fed_)), *fed_ / kRoles) : Result<>();
}

Result<> Reading::settle_peaks(bool of_moved, std::uint64_t most_rows) {
  PeakSearch search(cells_, std::exchange(peaks_, {}),
                    of_moved ? PeakSearch::Scanned::unseen : PeakSearch::Scanned::seen);
  for (std::size_t shard = 0; shard < tables_.size() && !search.is_settled(); ++shard) {
    if (tallied_[shard].is_moved != of_moved) continue;
    TH_PROBE("sums.peak_in_doubt");
    if (of_moved) TH_PROBE("sums.moved_window_lost_a_peak");
    const auto scan = [&](const WindowPlan::Edge& edge, PeakCells& peaks) -> Result<> {
      if (edge.rows.size() > most_rows) return fail(Code::budget, "rows", "a peak lies among too many rows");
      most_rows -= edge.rows.size();
      charge(shard);
      searched_ = &peaks;
      TH_TRY(edges_.enter(*tables_[shard]));
      add_edge(shard, edge);
      TH_TRY(read_edges());
      searched_ = nullptr;
      return {};
    };
    TH_TRY(search.search(*covers_[shard], family_, window_, reader_ ? &*reader_ : nullptr,
                         std::bind_front(&Edges::locate, &edges_), scan));
    charge(shard);
  }
  const PeakCells earlier = std::exchange(settled_peaks_, std::move(search).finish());
  raise_to(settled_peaks_, earlier);
  return {};
}

// A running tally keeps all keys, whatever ranks have chosen its family.
std::span<const abi::Rank> Reading::ranks() const {
  return setup_.has_large_sums ? std::span<const abi::Rank>() : setup_.job.ranks;
}

Result<Bytes> Reading::large_partial() {
  TH_TRY(large_->add_counted(TH_TRY(cells_.partial(sums_, {}, {}, /*counted=*/true)), 1));
  TH_TRY(large_->add_counted(TH_TRY(cells_.partial(removed_, {}, {}, /*counted=*/true)), -1));
  return large_->partial(ranks(), setup_.counted);
}

Result<OrderRun::Outcome> Reading::outcome() {
  const Job& job = setup_.job;
  OrderRun::Outcome outcome{.dear = setup_.dear, .reused = true};
  outcome.details.reserve(tallied_.size());
  for (const Tallied& tallied : tallied_) {
    const std::int64_t rows = tallied.rows();
    const std::uint64_t read_rows = tallied.added_rows + tallied.subtracted_rows + tallied.reread_rows;
    TH_ENSURE(rows >= 0, "no more rows of a partition were subtracted than added");
    const auto matched = static_cast<std::uint64_t>(rows);
    // A route that lowers the cap is held to it for all the rows that match.
    if (job.budget.rows < env_.limits.default_budget.rows && matched > job.budget.rows)
      return fail(Code::budget, "rows", "more than {} rows match in one partition", job.budget.rows);
    outcome.details.push_back(
        {.index = setup_.shards[outcome.details.size()].version->index(),
         .rows = matched,
         .run_us = static_cast<std::uint64_t>(std::chrono::round<Duration>(tallied.worked).count()),
         .served = Served::sums,
         .read_rows = read_rows});
  }
  Bytes bytes = TH_TRY(large_ ? large_partial() : cells_.partial(sums_, settled_peaks_, ranks(), setup_.counted));
  if (tops_) {
    outcome.disclosure = TH_TRY(tops_->finish(std::move(bytes)));
    return outcome;
  }
  Partial partial;
  TH_TRY(partial.add(std::move(bytes), job.budget));
  outcome.disclosure = TH_TRY(std::move(partial).disclose(setup_.order.sources, job.budget, job.forecast));
  return outcome;
}

Result<bool> Reading::add_up() {
  for (std::size_t first = 0; first < plans_.size(); first += kShardsAtOnce)
    TH_TRY(read_plans(first, std::min(kShardsAtOnce, plans_.size() - first)));
  if (cells_.has_peaks() && reader_) TH_TRY(peaks_.read(plans_, cells_, *reader_));
  TH_TRY(read_edges());
  if (misses_.empty()) TH_TRY(settle_peaks(/*of_moved=*/false, UINT64_MAX));
  return misses_.empty();
}

Result<std::optional<OrderRun::Outcome>> Reading::conclude() {
  if (tops_) TH_TRY(read_open_buckets());
  if (!misses_.empty()) return std::nullopt;
  return TH_TRY(outcome());
}

}  // namespace th::sums
