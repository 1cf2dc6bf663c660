#include "shard/sums/reading.h"

#include "base/check.h"
#include "base/ensure.h"
#include "base/limits.h"
#include "rows/block/block_cache.h"
#include "shard/sums/maker.h"
#include "shard/sums/scout.h"

namespace th::sums {
namespace {

constexpr std::uint32_t kRoles = 4;
// What so many partitions read stays in the CPU's cache until it is used.
constexpr std::size_t kShardsAtOnce = 6;

Role role_of(Edges::Tag tag) { return static_cast<Role>(tag % kRoles); }

}  // namespace

Reading::Reading(Env& env, const OrderRun::Setup& setup, const Subject& subject, std::uint64_t family,
                 const TopLayout* layout, std::span<const rows::TableVersion* const> tables,
                 std::span<const std::shared_ptr<const Cover>> covers, rows::Misses& misses)
    : env_(env),
      setup_(setup),
      window_(subject.window),
      family_(family),
      tables_(tables),
      covers_(covers),
      misses_(misses),
      edges_(setup.job.inputs[0], misses),
      cells_(cells_for(setup.program->manifest().stages[setup.job.stage], layout)),
      tallied_(tables.size()) {
  if (layout != nullptr && !layout->tops().empty()) tops_.emplace(setup, *layout);
  if (tops_ && PlacedEdges::suits(setup.program->manifest().stages[setup.job.stage], *layout))
    placed_.emplace(env, setup, subject, *layout, *tables[0]->layout->shape, misses);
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
  Cost cost;
  plans_.reserve(tables_.size());
  for (std::size_t shard = 0; shard < tables_.size(); ++shard) {
    if (shard % kShardsAtOnce == 0) {
      TH_TRY(edges_.enter(*tables_[shard]));
      const auto some = covers_.subspan(shard, std::min(kShardsAtOnce, covers_.size() - shard));
      edges_.foresee(scout(some, family_, window_), window_);
      charge(shard, some.size());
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
  return cost;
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
    TH_TRY(add_edges(shard, plans_[shard]));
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

Result<PeakCells> Reading::settle_peaks() {
  PeakSearch search(cells_, std::move(peaks_));
  for (std::size_t shard = 0; shard < tables_.size() && !search.is_settled(); ++shard) {
    TH_PROBE("sums.peak_in_doubt");
    const auto scan = [&](const WindowPlan::Edge& edge, PeakCells& peaks) -> Result<> {
      charge(shard);
      searched_ = &peaks;
      TH_TRY(edges_.enter(*tables_[shard]));
      add_edge(shard, edge);
      return read_edges();
    };
    TH_TRY(search.search(*covers_[shard], family_, window_, *reader_, std::bind_front(&Edges::locate, &edges_), scan));
    charge(shard);
  }
  return std::move(search).finish();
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

Result<OrderRun::Outcome> Reading::conclude(const PeakCells& peaks) {
  const Job& job = setup_.job;
  OrderRun::Outcome outcome{.dear = setup_.dear, .reused = true};
  outcome.details.reserve(tallied_.size());
  for (const Tallied& tallied : tallied_) {
    const std::int64_t rows =
        tallied.summed_rows + static_cast<std::int64_t>(tallied.added_rows - tallied.subtracted_rows);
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
  Bytes bytes = TH_TRY(large_ ? large_partial() : cells_.partial(sums_, peaks, ranks(), setup_.counted));
  if (tops_) {
    outcome.disclosure = TH_TRY(tops_->finish(std::move(bytes)));
    return outcome;
  }
  Partial partial;
  TH_TRY(partial.add(std::move(bytes), job.budget));
  outcome.disclosure = TH_TRY(std::move(partial).disclose(setup_.order.sources, job.budget, job.forecast));
  return outcome;
}

Result<std::optional<OrderRun::Outcome>> Reading::run() {
  for (std::size_t first = 0; first < plans_.size(); first += kShardsAtOnce)
    TH_TRY(read_plans(first, std::min(kShardsAtOnce, plans_.size() - first)));
  if (cells_.has_peaks() && reader_) TH_TRY(peaks_.read(plans_, cells_, *reader_));
  TH_TRY(read_edges());
  if (tops_ && misses_.empty()) TH_TRY(read_open_buckets());
  if (!misses_.empty()) return std::nullopt;
  const PeakCells peaks = TH_TRY(settle_peaks());
  if (!misses_.empty()) return std::nullopt;
  return TH_TRY(conclude(peaks));
}

}  // namespace th::sums
