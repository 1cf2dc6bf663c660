#include "shard/run/order_run.h"

#include <algorithm>

#include "base/check.h"
#include "base/disk_waits.h"
#include "base/ensure.h"
#include "base/limits.h"
#include "base/memory_account.h"
#include "rows/scan/read_ahead.h"
#include "rows/scan/row_selector.h"
#include "sandbox/meter.h"
#include "shard/run/stage_run.h"

namespace th {
namespace {

// Partitions are joined for the function while they have this few rows together, and take this little time each.
constexpr std::uint64_t kMostJoinedRows = 16384;
constexpr Duration kQuickPartition = 100us;
constexpr std::uint64_t kRowsLikeAVisit = 500;  // Finding a partition's rows takes as long as reading this many.

// These take about Scheduler::kLongTask, at 5 ns a row, or 75 ns if the rows are grouped first.
constexpr std::uint64_t kDearRows = 4'000'000;
constexpr std::uint64_t kDearGroupedRows = 262144;
// Longer than for handlers, as a second start loses the other partitions too, and the scan may have read from disk.
constexpr Duration kTrialOfAPartition = 3 * Scheduler::kLongTask;
// An order is likely to finish if it has this many times its expected cost left. In the simulator, 2 cost a host
// that was just keeping up a seventh of its answers.
constexpr double kSlowOrderFactor = 1.5;

// About how many stored rows the scan passes over, whether or not they match its other filters.
std::uint64_t rows_in_window(const ScanSpec& spec, const rows::TableVersion& table) {
  std::vector<BoundFilter> on_order = spec.filters;
  std::erase_if(on_order, [&](const auto& filter) { return filter.column != table.layout->shape->schema.order_by; });
  const rows::Range window = rows::RowSelector(table.layout->shape, {}, on_order).window();
  const auto length = [](rows::Range range) { return static_cast<double>(range.spread()) + 1; };
  const auto within = [&](rows::Range orders, std::uint32_t rows) {
    return orders.overlaps(window) ? rows * length(orders & window) / length(orders) : 0;
  };
  double total = within(table.memory_order, table.memory_rows);
  for (const rows::Segment& segment : table.layout->segments) total += within(segment.order, segment.rows);
  return static_cast<std::uint64_t>(total);
}

bool uses_index(const ScanSpec& spec, const rows::TableVersion& table) {
  return rows::indexed_filter(*table.layout->shape, spec.filters) != nullptr;
}

// Measured times are no guide: they grow when the cores are busy, and would send cheap orders to wait among dear ones.
bool looks_dear(const OrderRun::Setup& setup) {
  if (setup.order.targets.keys) return false;
  return std::ranges::any_of(setup.job.inputs, [&](const ScanSpec& input) {
    const std::uint64_t most_rows = input.grouped ? kDearGroupedRows : kDearRows;
    return std::ranges::any_of(setup.shards, [&](const OrderRun::Shard& shard) {
      const rows::TableVersion* const table = shard.version->find(input.table);
      return table != nullptr && table->live_rows() > most_rows && !uses_index(input, *table) &&
             rows_in_window(input, *table) > most_rows;
    });
  });
}

// Whether one run of the function may take several partitions. A `partition` function could carry state between them.
bool shares_runs(const OrderRun::Setup& setup) {
  return setup.program->manifest().stages[setup.job.stage].shape != abi::Shape::partition && !setup.plain;
}

// Null unless the order reads by key and may reuse sums. A function that fails to start is left to its run.
std::unique_ptr<SpanSums> span_sums_for(const Limits& limits, const OrderRun::Setup& setup) {
  const Job& job = setup.job;
  // A kept sum comes back as one entry, however many it was made of.
  if (setup.plain || setup.counted || limits.partial_cache_bytes == 0 || !can_reuse(*setup.program, job))
    return nullptr;
  if (!setup.order.targets.keys) {
    const rows::TableVersion* const table = setup.shards[0].version->find(job.inputs[0].table);
    if (table == nullptr || !uses_index(job.inputs[0], *table)) return nullptr;
  }
  const Allowance allowance = Allowance{job.budget, Scheduler::kLongTask, false}.cut_to(Scheduler::kLongTask);
  const Result<Digest> function = setup.program->row_digest(job.stage, job.args, allowance);
  return function ? std::make_unique<SpanSums>(job, setup.program->manifest().stages[job.stage], *function) : nullptr;
}

// Then its trial would be wasted, at a higher priority than the dear orders that it holds up.
bool is_usually_dear(Scheduler& scheduler, const OrderRun::Setup& setup) {
  using enum Scheduler::Place;
  return setup.dear_cost != 0us && scheduler.likely_place(setup.job.flow, back) == dear;
}

}  // namespace

// One worker's turn: as many partitions as it gets through in Limits::scan_slice.
class OrderRun::Slice final : RowSource {
 public:
  explicit Slice(OrderRun& run)
      : run_(run),
        setup_(run.setup_),
        sums_(span_sums_for(run.env_.limits, setup_)),
        feed_(setup_.job, sums_.get()),
        began_(run.env_.loop.now()),
        now_(began_) {
    if (setup_.program->manifest().stages[setup_.job.stage].shape != abi::Shape::partition) feed_.lend_texts();
  }

  Result<Partial> scan() {
    Partial partial;
    while (std::exchange(claimed_ahead_, false) || claim()) {
      if (now_ >= setup_.deadline) return fail(Code::deadline, "slow_partitions", "the deadline passed in the queue");
      if (setup_.is_withdrawn()) return fail(Code::deadline, "withdrawn", "the call has ended");
      if (setup_.warms) TH_TRY(warm());
      fresh_instance_ = true;
      first_fed_ = last_fed_ = shard_;
      const Allowance whole{
          .budget = setup_.job.budget, .time_left = setup_.deadline - now_, .withdrawn = setup_.withdrawn.get()};
      auto output = run(setup_.dear ? whole : whole.cut_to(kTrialOfAPartition));
      if (output && fresh_instance_) output = fail(Code::failed, "function_trapped", "it never took its partition");
      if (!claimed_ahead_) close_shard(/*finished=*/output.has_value());
      price_closed();
      if (!output) return std::unexpected(located(std::move(output).error()));
      if (adder_ && !shares_runs(setup_)) TH_TRY(std::move(*take_adder()).finish_into(partial));
      if (!output->empty()) TH_TRY(partial.add(*std::move(output), setup_.job.budget));
    }
    if (partition_meter != nullptr) partition_meter(run_.env_.self, taken_);
    return partial;
  }

  Duration elapsed() const { return run_.env_.loop.now() - began_; }
  std::unique_ptr<Adder> take_adder() { return std::move(adder_); }

 private:
  // Returns no bytes if they stay in the adder.
  Result<Bytes> run(const Allowance& allowance) {
    const Job& job = setup_.job;
    const abi::Stage& stage = setup_.program->manifest().stages[job.stage];
    if (stage.shape == abi::Shape::partition) return run_stage(*setup_.program, job, *this, allowance);
    if (const std::lock_guard lock(run_.mutex_); !adder_ && !run_.adders_.empty()) {
      adder_ = std::move(run_.adders_.back());
      run_.adders_.pop_back();
    }
    if (!adder_) adder_ = std::make_unique<Adder>(stage, job.ranks, job.budget, setup_.counted, setup_.most_keys);
    TH_TRY(add_stage(*setup_.program, job, *this, allowance, *adder_, sums_.get()));
    return Bytes();
  }

  bool claim() {
    if (now_ - began_ > run_.env_.limits.scan_slice) return false;
    const std::size_t next = run_.next_shard_.fetch_add(1);
    if (next >= setup_.shards.size()) return false;
    shard_ = next;
    open_ = true;
    if (!asked_for_help_ && now_ - began_ > setup_.worth_a_worker && run_.shards_left() > taken_ / 2 &&
        run_.spare_workers() > 0) {
      asked_for_help_ = true;
      run_.add_worker(Scheduler::Place::front, setup_.worth_a_worker);
    }
    ++taken_;
    return true;
  }

  Result<> warm() {
    const Shard& shard = setup_.shards[shard_];
    Feed feed(setup_.job);
    TH_TRY(feed.open(*shard.version, setup_.order.targets, shard.position));
    for (std::uint32_t input = 0; input < setup_.job.inputs.size(); ++input) {
      ChunkBuffer buffer(setup_.job.inputs[input]);
      while (TH_TRY(feed.next_chunk(input, buffer.bytes())) != 0) {
        now_ = run_.env_.loop.now();
        if (now_ >= setup_.deadline || setup_.is_withdrawn())
          return fail(Code::deadline, "slow_partitions", "the deadline passed while reading");
      }
    }
    return {};
  }

  void close_shard(bool finished = true) {
    if (!std::exchange(open_, false)) return;
    run_.details_[shard_] = {.index = setup_.shards[shard_].version->index(),
                             .rows = finished ? feed_.rows() : 0,
                             .read_rows = finished ? feed_.read_rows() : 0};
    ++run_.shards_run_;
    unpriced_.push_back(&run_.details_[shard_]);
  }

  // Partitions that were joined share their time, by their rows.
  void price_closed() {
    if (unpriced_.empty()) return;
    const Instant start = std::exchange(now_, run_.env_.loop.now());
    double weight_left = 0;
    for (const CoveredDetail* detail : unpriced_) weight_left += static_cast<double>(detail->rows + kRowsLikeAVisit);
    auto left_us = static_cast<double>((now_ - start).count());
    for (CoveredDetail* detail : unpriced_) {
      const auto weight = static_cast<double>(detail->rows + kRowsLikeAVisit);
      detail->run_us = static_cast<std::uint64_t>(left_us * (weight / weight_left));
      left_us -= static_cast<double>(detail->run_us);
      weight_left -= weight;
    }
    unpriced_.clear();
  }

  Error located(Error error) const {
    const auto partition = [this](std::size_t shard) {
      return setup_.order.targets.partitions[setup_.shards[shard].position];
    };
    error.detail = first_fed_ == last_fed_ ? fmt::format("partition {}: {}", partition(last_fed_), error.detail)
                                           : fmt::format("one of partitions {} to {}: {}", partition(first_fed_),
                                                         partition(last_fed_), error.detail);
    return error;
  }

  Result<bool> next_partition() override {
    const bool fresh = std::exchange(fresh_instance_, false);
    if (!fresh && std::exchange(claimed_ahead_, false)) {
      price_closed();
    } else if (!fresh) {
      close_shard();
      price_closed();
      if (!shares_runs(setup_) || setup_.warms || !claim()) return false;
    }
    first_fed_ = last_fed_ = shard_;
    prefetch();
    const Shard& shard = setup_.shards[shard_];
    TH_TRY(feed_.open(*shard.version, setup_.order.targets, shard.position));
    return true;
  }

  void prefetch() {
    if (shard_ < prefetched_) return;
    prefetched_ = shard_ + feed_.prefetch(std::span(setup_.shards).subspan(shard_), setup_.order.targets);
  }

  // What a row adds to a `row` stage depends on no other row, so the function may as well take the few rows of many
  // partitions as those of one. A slow function does not, as the cap on CPU is for each partition.
  bool join_next() {
    const bool quick = !setup_.guessed && setup_.expected <= kQuickPartition * setup_.shards.size();
    if (!can_reuse(*setup_.program, setup_.job) || setup_.plain || setup_.warms || !quick) return false;
    close_shard();
    if (!claim()) return false;
    prefetch();
    const Shard& shard = setup_.shards[shard_];
    claimed_ahead_ = !feed_.join(*shard.version, setup_.order.targets, shard.position,
                                 std::min(kMostJoinedRows, setup_.job.budget.rows));
    if (claimed_ahead_) return false;
    TH_PROBE("partitions_joined");
    last_fed_ = shard_;
    return true;
  }

  void read_ahead() {
    rows::ReadAhead ahead;
    for (const Shard& shard : std::span(setup_.shards).subspan(shard_)) {
      for (const ScanSpec& input : setup_.job.inputs) {
        if (const rows::TableVersion* const table = shard.version->find(input.table)) ahead.ask(input, *table);
      }
    }
  }

  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override {
    if (fresh_instance_ || claimed_ahead_ || !open_) return 0;
    if (met_the_disk_ && !setup_.order.targets.keys && !run_.has_read_ahead_.exchange(true)) read_ahead();
    return feed_.next_chunk(input, buffer, [this] { return join_next(); });
  }

  bool owns(std::uint32_t /*input*/, std::variant<std::int64_t, std::string_view> key) const override {
    return feed_.owns(key);
  }

  OrderRun& run_;
  const Setup& setup_;
  const std::unique_ptr<SpanSums> sums_;  // May be null.
  std::unique_ptr<Adder> adder_;
  Feed feed_;
  const Instant began_;
  Instant now_;                                       // As of the last price_closed().
  absl::InlinedVector<CoveredDetail*, 32> unpriced_;  // Of the partitions since then.
  std::size_t shard_ = 0;
  std::size_t first_fed_ = 0;  // The shards that the function takes for its current partition.
  std::size_t last_fed_ = 0;
  std::size_t prefetched_ = 0;  // Shards before this.
  std::size_t taken_ = 0;
  bool open_ = false;
  bool fresh_instance_ = false;  // The instance has yet to take the claimed shard.
  bool claimed_ahead_ = false;   // The claimed shard is for the function's next partition.
  bool asked_for_help_ = false;
  bool met_the_disk_ = false;
  DiskWaitListener listener_{[this] { met_the_disk_ = true; }};
};

OrderRun::OrderRun(Env& env, Scheduler& scheduler, Setup&& setup, Fn<void(Outcome)> done)
    : env_(env),
      scheduler_(scheduler),
      setup_(std::move(setup)),
      done_(std::move(done)),
      queued_(env.loop.now()),
      details_(setup_.shards.size()) {}

void OrderRun::start(Env& env, Scheduler& scheduler, Setup setup, Fn<void(Outcome)> done) {
  setup.dear = setup.dear || looks_dear(setup) || is_usually_dear(scheduler, setup);
  const auto run = std::make_shared<OrderRun>(env, scheduler, std::move(setup), std::move(done));
  const Duration expected = run->setup_.expected;
  std::size_t workers = std::min<std::size_t>(expected / run->setup_.worth_a_worker, run->setup_.shards.size());
  if (workers > 1) workers = std::min<std::size_t>(workers, run->spare_workers());
  workers = std::max<std::size_t>(workers, 1);
  run->slices_ = static_cast<unsigned>(workers);
  const Scheduler::Place place = run->setup_.dear ? Scheduler::Place::dear : Scheduler::Place::back;
  for (std::size_t i = 0; i < workers; ++i) {
    scheduler.submit(run->setup_.job.flow, run->setup_.turn(), expected / workers, place, [run] { run->run_slice(); });
  }
}

void OrderRun::add_worker(Scheduler::Place place, Duration expected) {
  ++slices_;
  if (setup_.dear) place = Scheduler::Place::dear_front;
  scheduler_.submit(setup_.job.flow, setup_.turn(), expected, place, [run = shared_from_this()] { run->run_slice(); });
}

unsigned OrderRun::spare_workers() const { return setup_.memory_pause == 0us ? scheduler_.idle_workers() : 0; }

std::size_t OrderRun::shards_left() const {
  return setup_.shards.size() - std::min(setup_.shards.size(), next_shard_.load());
}

// Every door lets at least one call in, so expensive calls can queue here for longer than their deadlines. If each then
// ran for the little time that it had left, none would finish, and neither would any retry. All hosts go by the cost
// that the door expects, if it has said. An order that has used less than a third of its time always runs, since it may
// be far cheaper than those before it.
bool OrderRun::should_give_way() const {
  const Scheduler::Turn turn = setup_.turn();
  const Duration cost = turn.due ? turn.cost : setup_.dear ? setup_.dear_cost : 0us;
  if (next_shard_ != 0 || slices_ != 1 || setup_.is_withdrawn()) return false;
  const Instant now = env_.loop.now();
  const Duration left = setup_.deadline - now;
  return left > 0us && left < kSlowOrderFactor * cost && left < 2 * (now - queued_) && scheduler_.has_backlog();
}

// An earlier refusal would bring a retry while the other hosts still held this order, and they would then run both.
void OrderRun::wait_for_deadline() {
  env_.loop.post([run = shared_from_this()] {
    run->env_.loop.start_timer(std::max(run->setup_.deadline - run->env_.loop.now(), 0us), [run] {
      run->scheduler_.submit(run->setup_.job.flow, {}, Scheduler::Place::dear_front, [run] { run->run_slice(); });
    });
  });
}

void OrderRun::run_slice() {
  if (should_give_way()) return wait_for_deadline();
  const MemoryAccount::Scope scope(holder_);
  Scheduler::Place place = Scheduler::Place::front;
  if (shards_left() > 0) {
    const std::uint64_t reads_before = rows::Block::reads_by_this_thread();
    Slice slice(*this);
    Result<Partial> partial = slice.scan();
    const std::lock_guard lock(mutex_);
    worked_ += slice.elapsed();
    // A scan of seconds whose caller has the time goes on where it takes nothing from cheap calls.
    if (worked_ > env_.limits.call_wait_target && setup_.deadline - env_.loop.now() > env_.limits.default_deadline)
      place = Scheduler::Place::dear_front;
    cold_ = cold_ || rows::Block::reads_by_this_thread() != reads_before;
    if (!error_) {
      // At once, so that an order's memory grows with its keys and not with its partitions.
      Result<> merged = partial ? partial_.merge(*std::move(partial), setup_.job.budget)
                                : std::unexpected(std::move(partial).error());
      if (!merged) error_ = std::move(merged).error();
    }
    if (error_) {
      next_shard_ = setup_.shards.size();
    } else if (std::unique_ptr<Adder> adder = slice.take_adder()) {
      adders_.push_back(std::move(adder));
    }
  }
  // Work that outlasts a slice is worth every idle worker.
  if (const std::size_t left = shards_left(); left > 0) {
    for (std::size_t more = std::min<std::size_t>(left, 1 + spare_workers()); more > 0; --more) {
      add_worker(place, env_.limits.scan_slice);
    }
  }
  if (--slices_ == 0) finish();
}

Result<Disclosure> OrderRun::conclude() {
  if (error_) return std::unexpected(*error_);
  TH_ENSURE(shards_run_ == setup_.shards.size(), "the function took each partition of an order once");
  const Job& job = setup_.job;
  Partial all = std::move(partial_);
  for (; !adders_.empty(); adders_.pop_back()) TH_TRY(std::move(*adders_.back()).finish_into(all));
  return std::move(all).disclose(setup_.order.sources, job.budget, job.forecast);
}

bool OrderRun::start_again() {
  if (!error_) return false;
  adders_.clear();
  partial_ = Partial();
  const bool is_too_large = error_->code == Code::budget && (error_->reason == "memory" || error_->reason == kOutgrown);
  if (error_->reason == kOutgrown && setup_.shards.size() > 1 && setup_.memory_pause == 0us) {
    setup_.memory_pause = Scheduler::kLongTask;
  } else if (shares_runs(setup_) && setup_.shards.size() > 1 && is_too_large) {
    TH_PROBE("order_started_again_plainly");
    setup_.plain = true;
  } else if (!deserves_more(*error_)) {
    return false;
  } else if (error_->reason == kNoMemory) {
    setup_.memory_pause = std::max(2 * setup_.memory_pause, Scheduler::kLongTask);
    if (setup_.memory_pause > setup_.longest_memory_pause) return false;
    if (env_.loop.now() + setup_.memory_pause >= setup_.deadline) return false;
  } else if (setup_.dear) {
    if (!cold_ || std::exchange(setup_.warms, true)) return false;
    TH_PROBE("order_warmed_its_rows");
  } else {
    scheduler_.note_stopped(setup_.job.flow, Scheduler::Place::back);
  }
  setup_.dear = true;
  Env& env = env_;
  Task again = [&env, &scheduler = scheduler_, setup = std::move(setup_), done = std::move(done_)]() mutable {
    const Duration pause = setup.memory_pause;
    env.loop.start_timer(pause, [&env, &scheduler, setup = std::move(setup), done = std::move(done)]() mutable {
      start(env, scheduler, std::move(setup), std::move(done));
    });
  };
  env.loop.post(std::move(again));
  return true;
}

void OrderRun::finish() {
  const Instant start = env_.loop.now();
  Result<Disclosure> disclosure = conclude();
  if (!disclosure && (disclosure.error().reason == kNoMemory || disclosure.error().reason == kOutgrown))
    error_ = disclosure.error();
  // Work that came to nothing is load too.
  if (error_) {
    setup_.spent_us.resize(details_.size());
    for (std::size_t at = 0; at < details_.size(); ++at)
      details_[at].run_us = setup_.spent_us[at] += details_[at].run_us;
  }
  if (start_again()) return;
  Outcome outcome{std::move(disclosure), std::move(details_), worked_ + (env_.loop.now() - start), cold_,
                  setup_.dear,           setup_.warms};
  outcome.reused =
      std::ranges::any_of(outcome.details, [](const CoveredDetail& detail) { return detail.read_rows < detail.rows; });
  env_.loop.post([done = std::move(done_), outcome = std::move(outcome)]() mutable { done(std::move(outcome)); });
}

}  // namespace th
