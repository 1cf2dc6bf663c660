#include "shard/sums/sum_runner.h"

#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/metrics.h"
#include "rows/scan/row_selector.h"
#include "shard/run/stage_run.h"

namespace th::sums {
namespace {

// Each parking is twice as long, up to the second. After the last, the order waits for the disk among the dear ones.
// Those have few threads, so a parking that a slow disk outlasts does not count until the order has waited for the
// third.
constexpr Duration kFirstParking = 500us;
constexpr Duration kLongestParking = 16ms;
constexpr Duration kPatienceWithTheDisk = 400ms;
constexpr int kMostParkings = 3;
// Each try that meets damage has one file less to meet it in.
constexpr int kMostTries = 16;

std::optional<Served> reason_against(const OrderRun::Setup& setup, bool is_on) {
  if (!can_reuse(*setup.program, setup.job)) return Served::shape;
  if (setup.order.targets.keys) return Served::keys;
  const auto table_of = [&](const OrderRun::Shard& shard) { return shard.version->find(setup.job.inputs[0].table); };
  if (!std::ranges::all_of(setup.shards, table_of)) return Served::failed;
  if (rows::indexed_filter(*table_of(setup.shards[0])->layout->shape, setup.job.inputs[0].filters) != nullptr)
    return Served::index;
  if (!is_on) return Served::off;
  if (setup.most_keys != SIZE_MAX) return Served::too_costly;
  return std::nullopt;
}

// Its versions were the latest then, or afterwards.
Instant read_since(const OrderRun::Setup& setup, const Limits& limits) {
  const Instant arrived = setup.deadline - Duration(setup.order.time_left_us);
  return setup.follows_a_plan ? arrived - limits.longest_deadline : arrived;
}

std::uint64_t rows_within(rows::Range window, std::span<const rows::TableVersion* const> tables) {
  double rows = 0;
  for (const rows::TableVersion* table : tables) rows += guess_rows(*table->layout, window);
  return static_cast<std::uint64_t>(rows);
}

// The rows of the stretches inside the window that have no series of the family. A plan would visit each of their
// blocks.
std::uint64_t rows_of_unmade_stretches(std::span<const Part> parts, std::uint64_t family, rows::Range window) {
  std::uint64_t rows = 0;
  for (const Part& part : parts) {
    if (part.level == Index::Level::block || part.node->find(family) != nullptr) continue;
    if (part.level == Index::Level::crown) rows += rows_of_unmade_stretches(part.members, family, window);
    if (part.level == Index::Level::stretch && window.contains(part.orders)) rows += part.rows;
  }
  return rows;
}

// To look up the keys of their large series takes as long as to scan so many rows.
std::uint64_t rows_for_legends(std::span<const WindowPlan> plans) {
  constexpr std::uint64_t kBytesForARow = 3;
  std::uint64_t bytes = 0;
  for (const WindowPlan& plan : plans) {
    if (!plan.is_large) continue;
    for (const WindowPlan::Span& span : plan.spans)
      bytes += span.series->place.is_large ? span.series->place.legend_bytes : 0;
  }
  return bytes / kBytesForARow;
}

// The newest that all partitions have completed, or else the newest.
std::shared_ptr<const TopLayout> choose_layout(std::span<const std::shared_ptr<const TopLayout>> layouts,
                                               const MenuItem& item,
                                               std::span<const std::shared_ptr<const Cover>> covers) {
  for (const auto& layout : layouts.size() > 1 ? layouts : layouts.first(0)) {
    const std::uint64_t family = stored_family_id(item, layout.get());
    if (std::ranges::all_of(covers, [&](const auto& cover) { return cover->index->complete.contains(family); }))
      return layout;
  }
  return layouts.empty() ? nullptr : layouts[0];
}

}  // namespace

SumRunner::SumRunner(Env& env, Scheduler& scheduler, Shortcut shortcut)
    : env_(env),
      scheduler_(scheduler),
      shortcut_(std::move(shortcut)),
      shelf_(env),
      orders_(env.metrics.counter("sums_orders_total", "Orders that were answered from stored sums")),
      moves_(env.metrics.counter("sums_moved_windows_total", "Orders that started from a kept window")),
      widenings_(env.metrics.counter("sums_widened_windows_total",
                                     "Orders that added some partitions to a kept window of the others")),
      scans_(env.metrics.counter("sums_scans_total", "Orders that stored sums might have served, and that scanned")),
      parkings_(env.metrics.counter("sums_parkings_total", "Times that an order was parked for the disk")),
      damage_(env.metrics.counter("sums_damage_total", "Damaged or missing files of sums that orders met")) {}

void SumRunner::attach(Demand& demand, GetMenu menu) {
  demand_ = &demand;
  menu_ = std::move(menu);
}

void SumRunner::run(Setup setup, Done done, Fallback fallback) {
  const bool is_on = demand_ != nullptr && env_.limits.partial_cache_bytes > 0;
  if (const std::optional<Served> reason = reason_against(setup, is_on)) {
    setup.served = *reason;
    return fallback(std::move(setup), std::move(done));
  }
  submit(std::make_unique<Pending>(std::move(setup), std::move(done), std::move(fallback)));
}

void SumRunner::submit(std::unique_ptr<Pending> pending) {
  const Setup& setup = pending->setup;
  const bool is_dear = setup.dear || pending->parkings > kMostParkings;
  scheduler_.submit(setup.job.flow, setup.turn(), {}, is_dear ? Scheduler::Place::dear : Scheduler::Place::back,
                    [this, pending = std::move(pending)]() mutable {
                      Verdict verdict = attempt(*pending);
                      env_.loop.post([this, pending = std::move(pending), verdict = std::move(verdict)]() mutable {
                        conclude(std::move(pending), std::move(verdict));
                      });
                    });
}

SumRunner::Verdict SumRunner::attempt(Pending& pending) {
  const Instant began = env_.loop.now();
  // The run on all rows refuses it at once.
  if (pending.setup.is_withdrawn() || began >= pending.setup.deadline) return Served::failed;
  if (pending.parkings > 0) pending.parked += began - pending.tried_at;
  rows::Misses& misses = pending.misses;
  if (pending.parkings > kMostParkings) misses.be_patient();
  if (!misses.empty()) misses.try_again();
  const bool counts = misses.empty() || pending.parked > std::min(kPatienceWithTheDisk, pending.setup.deadline - began);
  Result<Verdict> verdict = Served::failed;
  for (int tries = 0; tries < kMostTries && misses.empty(); ++tries) {
    verdict = read(pending);
    if (verdict || verdict.error().reason != kDamagedSums) break;
    TH_PROBE("sums.damage_met");
    damage_.Increment();
    shelf_.note_damage();
  }
  pending.tried_at = env_.loop.now();
  pending.worked += pending.tried_at - began;
  if (!misses.empty() && counts) ++pending.parkings;
  if (!misses.empty()) return Again::after_the_disk;
  if (verdict) return *std::move(verdict);
  if (verdict.error().reason == kTooManyToOpen) return Served::too_costly;
  if (deserves_more(verdict.error()) && !pending.setup.dear) return Again::as_dear;
  // A scan gives the right answer, so the caller hears nothing of it.
  if (verdict.error().code == Code::internal) log::error("{}: please report this", verdict.error().detail);
  TH_PROBE("sums.order_failed");
  return Served::failed;
}

Result<SumRunner::Verdict> SumRunner::read(Pending& pending) {
  rows::Misses& misses = pending.misses;
  const Setup& setup = pending.setup;
  const TableId table = setup.job.inputs[0].table;
  const rows::Shape& shape = *setup.shards[0].version->find(table)->layout->shape;
  const auto subject_for = [&](const Job& job) {
    return subject_of(*setup.program, job, shape, setup.deadline - env_.loop.now());
  };
  Subject subject = TH_TRY(subject_for(setup.job));
  const std::shared_ptr<const Menu> menu = menu_();
  const bool comes_again = setup.defers_demand && !menu->find(subject.key);
  if (shortcut_ && !comes_again && !std::exchange(pending.has_tried_shortcut, true)) {
    if (auto outcome = shortcut_(setup, subject, *menu, *demand_)) return *std::move(outcome);
  }
  absl::InlinedVector<const rows::TableVersion*, 8> tables;
  for (const OrderRun::Shard& shard : setup.shards) tables.push_back(shard.version->find(table));
  std::optional<Job> unranked;
  if (TopSum::is_refused(setup) && std::ranges::any_of(menu->layouts_of(subject.key), &TopLayout::cells)) {
    TH_PROBE("sums.top_summed_whole");
    unranked.emplace(setup.job).ranks.clear();
    subject = TH_TRY(subject_for(*unranked));
  }
  const auto count = [&](bool lacked) {
    if (!std::exchange(pending.is_counted, true))
      demand_->count(unranked ? *unranked : setup.job, subject, tables, lacked);
  };
  const auto must_take_turns = [&](std::uint64_t rows) {
    return !pending.may_scan &&
           making_queue_.must_wait(rows, demand_->is_coming(subject.key), setup.deadline, pending.wait);
  };
  const Menu::Item item = menu->find(subject.key);
  const auto& layouts = menu->layouts_of(subject.key);
  if (!item || (item->has_tops() && layouts.empty())) {
    if (setup.defers_demand) return Served::first_call;
    count(/*lacked=*/true);
    if ((demand_->is_lacking() || demand_->is_coming(subject.key)) &&
        must_take_turns(rows_within(subject.window, tables)))
      return Again::after_the_making;
    return Served::first_call;
  }
  pending.setup.defers_demand = false;
  Columns columns;
  add_columns(item->job.inputs[0], columns);
  absl::InlinedVector<std::shared_ptr<const Cover>, 8> covers;
  for (std::size_t shard = 0; shard < tables.size(); ++shard) {
    covers.push_back(TH_TRY(sums_of(setup, shard)->cover(*tables[shard], columns, misses)));
  }
  if (!misses.empty()) return Again::after_the_disk;
  const std::shared_ptr<const TopLayout> layout = choose_layout(layouts, *item, covers);
  const std::uint64_t family = stored_family_id(*item, layout.get());
  const bool is_large = std::ranges::any_of(covers, [&](const auto& it) { return it->index->large.contains(family); });
  const bool is_coarse = covers[0]->index->coarse.contains(family);

  KeptWindows& windows = shelf_.windows();
  const std::optional<KeptWindows::Place> place =
      windows.is_on() && !is_large ? windows.find(family, tables, read_since(setup, env_.limits)) : std::nullopt;
  std::unique_ptr<KeptWindow> kept = place ? windows.take(*place, subject.window) : nullptr;
  if (place && !kept) kept = windows.copy_part(*place, subject.window);
  std::optional<Reading> started;
  if (kept) {
    started.emplace(env_, setup, subject, family, kept->layout.get(), tables, covers, misses);
    // Any error shows again without it.
    const Reading::Moved moved = started->move(*kept, *place).value_or(Reading::Moved::never);
    if (moved == Reading::Moved::yes && kept->is_whole()) {
      TH_PROBE("sums.window_moved");
      moves_.Increment();
      count(/*lacked=*/false);
      kept->is_proven |= !misses.is_retry();
      return conclude_and_keep(*started, place, std::move(kept));
    }
    if (moved != Reading::Moved::yes) started.reset();
    if (moved == Reading::Moved::not_now && kept->is_whole()) windows.put(*place, std::exchange(kept, nullptr));
    if (!misses.empty()) return Again::after_the_disk;
  }

  if (is_coarse && !is_large && !covers[0]->index->complete.contains(family)) {
    std::uint64_t rows = 0;
    for (const auto& cover : covers) rows += rows_of_unmade_stretches(cover->parts, family, subject.window);
    if (must_take_turns(rows)) return count(/*lacked=*/true), Again::after_the_making;
  }
  if (!started) {
    started.emplace(env_, setup, subject, family, layout.get(), tables, covers, misses);
    kept = place ? std::make_unique<KeptWindow>(KeptWindow{.layout = layout}) : nullptr;
  }
  Reading& reading = *started;
  const Reading::Cost cost = TH_TRY(reading.plan());
  if (is_large && !setup.may_run_on && !pending.is_counted) demand_->count_large(subject, tables);
  // A coarse family scans a few blocks in any case, and there are many of them to make for each new one.
  const bool lacks = !is_large && cost.unmade_rows > env_.limits.block_rows / 16 &&
                     (!is_coarse || cost.scanned_rows > 2 * env_.limits.block_rows * tables.size());
  count(lacks);
  if (lacks && must_take_turns(cost.scanned_rows)) return Again::after_the_making;
  if (!lacks && !is_large && !std::exchange(pending.has_noted_edges, true))
    note_edges(setup, subject.key.filters, reading.plans(), is_coarse);
  // A scan has all the workers, and adds large tallies up faster.
  const std::uint64_t few_rows = reading.has_tops() ? kDearRows : env_.limits.block_rows / 8 * tables.size();
  if (setup.may_run_on && (reading.is_large() || (is_large && cost.scanned_rows > few_rows)))
    return Again::as_a_running_tally;
  if (cost.scanned_rows > std::max(cost.summed_rows, few_rows)) return lacks ? Served::first_call : Served::too_costly;
  if (cost.scanned_rows + rows_for_legends(reading.plans()) > kDearRows && !setup.dear) return Again::as_dear;
  if (!TH_TRY(reading.add_up())) return Again::after_the_disk;
  if (kept && !kept->is_whole()) widenings_.Increment();
  return conclude_and_keep(reading, place, std::move(kept));
}

std::shared_ptr<TableSums> SumRunner::sums_of(const Setup& setup, std::size_t shard) {
  return shelf_.open({setup.order.targets.partitions[setup.shards[shard].position], setup.job.inputs[0].table});
}

// A family that has become fine may still have blocks without steps. No step is so long as to leave such an edge.
void SumRunner::note_edges(const Setup& setup, const Digest& filters, std::span<const WindowPlan> plans,
                           bool is_coarse) {
  const std::uint32_t least_rows = env_.limits.block_rows / (is_coarse ? 256 : 8);
  for (std::size_t shard = 0; shard < plans.size(); ++shard) {
    if (plans[shard].scanned_rows <= least_rows) continue;
    const std::shared_ptr<TableSums> sums = sums_of(setup, shard);
    for (const WindowPlan::Edge& edge : plans[shard].edges) {
      const rows::BlockSummary& block = edge.block->summary();
      if (edge.rows.size() > least_rows) sums->cuts().note({block.sum, filters}, edge.rows.size(), block.rows);
    }
  }
}

Result<SumRunner::Verdict> SumRunner::conclude_and_keep(Reading& reading,
                                                        const std::optional<KeptWindows::Place>& place,
                                                        std::unique_ptr<KeptWindow> kept) {
  Result<std::optional<OrderRun::Outcome>> outcome = reading.conclude();
  const bool is_sound = outcome || outcome.error().reason == kTooManyToOpen;
  if (kept && is_sound && std::move(reading).keep(*kept, *place)) shelf_.windows().put(*place, std::move(kept));
  if (!outcome) return std::unexpected(std::move(outcome).error());
  return *outcome ? Verdict(**std::move(outcome)) : Again::after_the_disk;
}

void SumRunner::conclude(std::unique_ptr<Pending> pending, Verdict verdict) {
  if (auto* outcome = std::get_if<OrderRun::Outcome>(&verdict)) {
    orders_.Increment();
    outcome->worked = pending->worked;
    outcome->parked = pending->parked;
    return pending->done(std::move(*outcome));
  }
  if (const auto* reason = std::get_if<Served>(&verdict)) {
    if (!pending->setup.has_large_sums) scans_.Increment();
    pending->setup.served = *reason;
    return pending->fallback(std::move(pending->setup), std::move(pending->done));
  }
  // Only a final verdict may set this, as it takes the ranks off what sums give.
  if (std::get<Again>(verdict) == Again::as_a_running_tally) {
    pending->setup.has_large_sums = true;
    return conclude(std::move(pending), Served::too_costly);
  }
  if (std::get<Again>(verdict) != Again::after_the_disk) pending->first_parked.reset();
  if (std::get<Again>(verdict) == Again::as_dear) {
    pending->setup.dear = true;
    return submit(std::move(pending));
  }
  if (std::get<Again>(verdict) == Again::after_the_making) return scan_or_wait(std::move(pending));
  TH_PROBE("sums.order_parked");
  parkings_.Increment();
  if (!pending->first_parked && !pending->setup.dear && pending->setup.turn().due)
    parked_.push_back(pending->first_parked = std::make_shared<const Instant>(pending->tried_at));
  // A busy worker's verdicts reach the loop late, and then the pause needs no wake-up of its own.
  const Instant due = pending->tried_at + std::min(kFirstParking + pending->parked, kLongestParking);
  submit_after(std::max(due - env_.loop.now(), 0us), std::move(pending));
}

Duration SumRunner::disk_delay() {
  for (; !parked_.empty(); parked_.pop_front()) {
    if (const auto since = parked_.front().lock()) return env_.loop.now() - *since;
  }
  return {};
}

void SumRunner::scan_or_wait(std::unique_ptr<Pending> pending) {
  const MakingQueue::Wait wait = pending->wait;
  making_queue_.add(wait, [this, pending = std::move(pending)](MakingQueue::Place place) mutable {
    if (place) {
      pending->may_scan = true;
      pending->done = [this, place = std::move(place),
                       done = std::move(pending->done)](OrderRun::Outcome outcome) mutable {
        making_queue_.end_scan(std::move(place), outcome.worked);
        done(std::move(outcome));
      };
    }
    submit(std::move(pending));
  });
}

void SumRunner::submit_after(Duration pause, std::unique_ptr<Pending> pending) {
  env_.loop.start_timer(pause, [this, pending = std::move(pending)]() mutable { submit(std::move(pending)); });
}

}  // namespace th::sums
