#include "shard/running/running_order.h"

#include <cmath>

#include "base/check.h"
#include "base/codec.h"
#include "base/ensure.h"
#include "base/limits.h"
#include "base/planted.h"
#include "shard/run/stage_run.h"
#include "shard/sums/menu.h"
#include "shard/timeline/row_feed.h"

namespace th::running {
namespace {

using rows::Range;
using timeline::Moment;

// For the windows that are asked of one family: an hour, a day, a week, a month, and the calendar's latest.
constexpr std::uint32_t kSlots = 48;
// A moved row costs about this many of a scan, as it goes through three tallies.
constexpr double kDearerIfMoved = 4;
// A partial that has to move by more than this share of its rows is of another question, and stays for that one.
constexpr double kShareOfTheSameQuestion = 1.0 / 64;
// A scan of so few costs nothing beside its start.
constexpr double kFewRows = 256;
// One task moves about this many at most, by the table's mean density, and gives up if its blocks show far more.
constexpr double kMostGuessedRows = 1 << 20;
constexpr double kMostMovedRows = 1 << 22;
// Outlasts a report that is asked for once an hour.
constexpr Duration kIdleLife = 2h;
constexpr Duration kRest = 30s;

// The parts of the first that are not in the second.
std::array<Range, 2> outside(Range some, Range other) {
  if (!some.overlaps(other)) return {some, Range()};
  return {some.min < other.min ? Range{some.min, other.min - 1} : Range(),
          some.max > other.max ? Range{other.max + 1, some.max} : Range()};
}

}  // namespace

// A receipt has the rows of each partition, and a lowered cap on rows is for those of each window.
bool RunningOrder::suits(const Limits& limits, const OrderRun::Setup& setup) {
  const Job& job = setup.job;
  if (setup.plain || setup.order.targets.keys || !can_reuse(*setup.program, job) || job.wants_receipt ||
      job.budget.rows < limits.default_budget.rows || limits.partial_cache_bytes == 0) {
    return false;
  }
  const auto table_of = [&](const OrderRun::Shard& shard) { return shard.version->find(job.inputs[0].table); };
  return std::ranges::all_of(setup.shards, table_of) &&
         rows::indexed_filter(*table_of(setup.shards[0])->layout->shape, job.inputs[0].filters) == nullptr;
}

RunningOrder::RunningOrder(Env& env, timeline::Timelines& timelines, OrderRun::Setup setup,
                           std::vector<Job::Window> windows)
    : env_(env), timelines_(timelines), asked_(std::move(setup)), filters_(std::move(windows)) {}

// After a failure, a scan tells what is wrong.
bool RunningOrder::find_windows() {
  const rows::Shape& shape = *asked_.shards[0].version->find(asked_.job.inputs[0].table)->layout->shape;
  ScanSpec all = asked_.job.inputs[0];
  windows_.clear();
  family_.clear();
  for (const Job::Window& filters : filters_) {
    Job job = asked_.job;
    job.references.clear();
    job.narrow_to(filters);
    Result<sums::Subject> subject = sums::subject_of(*asked_.program, job, shape, asked_.deadline - env_.loop.now());
    if (!subject) return false;
    family_ += encode(subject->key);
    std::ranges::copy(subject->filters, std::back_inserter(all.filters));
    windows_.push_back({all.with_filters(std::move(subject->filters)), subject->window});
  }
  std::optional<timeline::Scope> scope = timelines_.reach(asked_, timeline::positions_of(all, shape));
  if (!scope) return false;
  scope_ = *std::move(scope);
  return true;
}

Result<bool> RunningOrder::move(OrderRun::Setup& setup) {
  is_newer_ = false;
  if (!find_windows() || !timelines_.cache().find(key_of_rest()).empty()) return false;
  is_newer_ = scope_.is_newer_than(asked_);
  for (std::size_t at = 0; at < setup.shards.size(); ++at)
    setup.shards[at].version = scope_.moment->members()[at].version.get();
  setup.pinned = scope_.moment;
  setup.exact_versions = true;

  const auto [old, slot, moved_rows] = find_nearest();
  if (!old) return true;
  Result<std::shared_ptr<const Kept>> moved = move(*old);
  if (!moved && moved.error().code == Code::internal) return std::unexpected(std::move(moved).error());
  if (!(kept_ = std::move(moved).value_or(nullptr))) {
    // As when a row has left that held a maximum. The new one takes its place.
    TH_PROBE("running.could_not_move");
    free_slot_ = slot;
    return true;
  }
  TH_PROBE("running.moved");
  if (moved_rows > kShareOfTheSameQuestion * guess_rows() + kFewRows) {
    put(free_slot_, /*is_proven=*/false);
  } else if (kept_->position >= old->position) {
    put(slot, /*is_proven=*/true);
  }
  return true;
}

RunningOrder::Found RunningOrder::find_nearest() {
  const Moment& moment = *scope_.moment;
  Found nearest{.moved_rows = std::min(guess_rows() / kDearerIfMoved + kFewRows, kMostGuessedRows)};
  // A free slot, or else the one of least use.
  std::array<std::tuple<bool, bool, Instant>, kSlots> uses{};
  for (const auto& [slot, entry] : timelines_.cache().find({scope_.timeline->id(), family_})) {
    uses[slot] = {true, entry.is_proven, entry.used};
    auto kept = std::static_pointer_cast<const Kept>(entry.kept);
    double rows = 0;
    for (std::size_t window = 0; window < windows_.size(); ++window) {
      const Range was = kept->windows[window] & moment.orders();
      const Range is = windows_[window].orders & moment.orders();
      for (const Range range : outside(was, is)) rows += moment.guess_rows(range);
      for (const Range range : outside(is, was)) rows += moment.guess_rows(range);
    }
    if (rows < nearest.moved_rows) nearest = {std::move(kept), slot, rows};
  }
  free_slot_ = std::ranges::min_element(uses) - uses.begin();
  return nearest;
}

// Null if the log has forgotten what changed, or the rows lie far denser than was guessed.
Result<std::shared_ptr<const RunningOrder::Kept>> RunningOrder::move(const Kept& old) {
  const Moment& moment = *scope_.moment;
  const bool is_current = old.position == moment.position() || planted(PlantedFault::missed_change);
  std::vector<std::shared_ptr<const Tallies>> added;
  std::vector<std::shared_ptr<const Tallies>> removed;
  std::vector<Range> windows;
  std::uint64_t rows = old.rows;
  double estimated_rows = 0;
  for (const Window& window : windows_) {
    const Range was = old.windows[windows.size()];
    const Range is = windows.emplace_back(window.orders);
    const auto patch =
        is_current ? timeline::ChangeLog::Patch() : scope_.timeline->patch(was, old.position, moment.position());
    for (const auto& ranges : {outside(is, was), outside(was, is)}) {
      for (const Range range : ranges) estimated_rows += range.empty() ? 0 : moment.estimate_rows(range);
    }
    if (!patch || estimated_rows > kMostMovedRows) return nullptr;
    Counted entered = TH_TRY(count(window, patch->added, outside(is, was)));
    Counted left = TH_TRY(count(window, patch->removed, outside(was, is)));
    TH_ENSURE(left.rows <= rows + entered.rows, "a window has the rows that leave it");
    rows += entered.rows - left.rows;
    read_rows_ += entered.rows + left.rows;
    added.push_back(std::move(entered.partial));
    removed.push_back(std::move(left.partial));
  }
  return std::make_shared<const Kept>(TH_TRY(old.partial.moved(added, removed, asked_.job.budget)), std::move(windows),
                                      moment.position(), rows);
}

Result<RunningOrder::Counted> RunningOrder::count(const Window& window, const timeline::Stretches& changed,
                                                  std::array<Range, 2> ranges) {
  const Moment& moment = *scope_.moment;
  std::vector<timeline::RowFeed::Source> sources;
  if (!changed.empty()) sources.push_back({&window.input, moment.members()[0].table, changed});
  for (const Range range : ranges) {
    for (const Moment::Member& member : moment.members()) {
      if (range.overlaps(member.orders)) sources.push_back({&window.input, member.table, range});
    }
  }
  Adder adder(stage(), {}, asked_.job.budget, /*counted=*/true);
  const std::uint64_t rows = TH_TRY(timeline::RowFeed(env_, asked_).run(sources, adder));
  return Counted{TH_TRY(Tallies::read(adder.finish())), rows};
}

void RunningOrder::put(std::uint32_t slot, bool is_proven) {
  timelines_.cache().put({scope_.timeline->id(), family_, slot},
                         {kept_, kept_->partial.size_bytes(), principal_of(asked_.job.flow), kIdleLife, is_proven});
}

timeline::Cache::Key RunningOrder::key_of_rest() const {
  return {scope_.timeline->id(), encode(std::get<2>(name())) + family_};
}

void RunningOrder::rest() const {
  timelines_.cache().put(key_of_rest(), {.payer = principal_of(asked_.job.flow), .idle_life = kRest});
}

RunningOrder::Name RunningOrder::name() const {
  std::vector<int> lengths(windows_.size());
  for (std::size_t window = 0; window < windows_.size(); ++window) lengths[window] = std::ilogb(guess_rows(window) + 1);
  return {scope_.timeline->id(), family_, std::move(lengths)};
}

double RunningOrder::guess_rows(std::size_t window) const {
  return scope_.moment->guess_rows(windows_[window].orders & scope_.moment->orders());
}

double RunningOrder::guess_rows() const {
  double rows = 0;
  for (std::size_t window = 0; window < windows_.size(); ++window) rows += guess_rows(window);
  return rows;
}

void RunningOrder::scan(std::size_t window, Scheduler& scheduler, OrderRun::Setup setup,
                        std::shared_ptr<Audience> audience, Fn<void(OrderRun::Outcome)> done) const {
  scan_window(env_, scheduler, std::move(setup), windows_[window], scope_.moment, std::move(audience), std::move(done));
}

Result<> RunningOrder::keep(RunningPartial::Counted windows, std::uint64_t rows) {
  std::vector<Range> orders(windows_.size());
  std::ranges::transform(windows_, orders.begin(), &Window::orders);
  kept_ = std::make_shared<const Kept>(
      TH_TRY(RunningPartial::of(stage().tallies, windows, windows_.size(), asked_.job.budget)), std::move(orders),
      scope_.moment->position(), rows);
  put(free_slot_, /*is_proven=*/false);
  return {};
}

OrderRun::Outcome RunningOrder::outcome(Duration worked) const {
  return {.details = scope_.moment->share_out(kept_->rows, read_rows_, worked),
          .worked = worked,
          .reused = true,
          .pooled = true};
}

Result<Partial> RunningOrder::ranked(std::span<const abi::Rank> ranks, const abi::Budget& budget) const {
  std::vector<abi::TallyHeader> headers;
  for (const abi::TallyLayout& layout : stage().tallies)
    headers.push_back(header_of(layout, rank_at(ranks, headers.size())));
  return kept_->partial.ranked(headers, /*is_alone=*/asked_.shards.size() == asked_.job.partitions, budget);
}

}  // namespace th::running
