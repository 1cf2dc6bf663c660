#include "shard/running/window_scan.h"

#include "base/check.h"
#include "shard/timeline/row_feed.h"

namespace th::running {
namespace {

using timeline::length;
using timeline::RowFeed;

// About a millisecond. A longer scan is dear, and leaves the row cache alone.
constexpr std::uint64_t kRowsOfATurn = 131072;
// Fewer do not pay for merging another worker's tally.
constexpr double kRowsWorthAWorker = 524288;
constexpr Duration kBetweenLooksAtRest = 20ms;

class WindowScan : public std::enable_shared_from_this<WindowScan> {
 public:
  WindowScan(Env& env, Scheduler& scheduler, OrderRun::Setup setup, Window window,
             std::shared_ptr<const timeline::Moment> moment, std::shared_ptr<Audience> audience,
             Fn<void(OrderRun::Outcome)> done)
      : env_(env),
        scheduler_(scheduler),
        setup_(std::move(setup)),
        window_(std::move(window)),
        moment_(std::move(moment)),
        audience_(std::move(audience)),
        done_(std::move(done)) {}

  void start() {
    double rows = 0;
    for (const timeline::Moment::Member& member : moment_->members()) {
      for (const rows::Segment& segment : member.table->layout->segments) {
        if (!segment.order.overlaps(window_.orders)) continue;
        pieces_.push_back({details_.size(), &segment});
        rows += segment.rows * length(segment.order & window_.orders) / length(segment.order);
      }
      if (member.table->memory_order.overlaps(window_.orders)) pieces_.push_back({details_.size()});
      details_.push_back({.index = member.index, .served = Served::too_costly});
    }
    dear_ = rows > kRowsOfATurn;
    working_ =
        static_cast<unsigned>(std::max(std::min<double>(rows / kRowsWorthAWorker, scheduler_.idle_workers()), 1.0));
    const Job& job = setup_.job;
    while (adders_.size() < working_)
      adders_.emplace_back(setup_.program->manifest().stages[job.stage], job.ranks, job.budget, /*counted=*/true);
    for (Adder& adder : adders_) submit(adder, dear_ ? Scheduler::Place::dear : Scheduler::Place::back);
  }

 private:
  struct Piece {
    std::size_t shard;
    const rows::Segment* segment = nullptr;  // Null for the rows in memory.
  };

  void submit(Adder& adder, Scheduler::Place place) {
    scheduler_.submit(setup_.job.flow, setup_.turn(), {}, place,
                      [self = shared_from_this(), &adder] { self->take_turn(adder); });
  }

  void take_turn(Adder& adder) {
    const MemoryAccount::Scope scope(holder_);
    if (Result<> read = read_some(adder); !read) {
      next_ = pieces_.size();
      const std::lock_guard lock(mutex_);
      if (sound_) sound_ = std::move(read);
    }
    if (next_ < pieces_.size() && wish() != Audience::Wish::rest) return go_on(adder);
    if (next_ < pieces_.size()) return env_.loop.post([self = shared_from_this(), &adder] { self->rest(adder); });
    if (--working_ == 0) finish();
  }

  Audience::Wish wish() { return audience_ ? audience_->wish(env_.loop.now()) : Audience::Wish::go_on; }

  void go_on(Adder& adder) { submit(adder, dear_ ? Scheduler::Place::dear_front : Scheduler::Place::front); }

  // On the loop.
  void rest(Adder& adder) {
    if (wish() != Audience::Wish::rest) return go_on(adder);
    env_.loop.start_timer(kBetweenLooksAtRest, [self = shared_from_this(), &adder] { self->rest(adder); });
  }

  Result<> read_some(Adder& adder) {
    const rows::Caching caching = dear_ ? rows::Caching::off : rows::Caching::on;
    RowFeed feed(env_, setup_, caching);
    for (std::uint64_t rows = 0; rows < kRowsOfATurn;) {
      const Audience::Wish wished = wish();
      if (wished == Audience::Wish::give_up)
        return fail(Code::deadline, "slow_partitions", "a first scan took too long");
      if (wished == Audience::Wish::rest) break;
      const std::size_t at = next_++;
      if (at >= pieces_.size()) break;
      const auto [shard, segment] = pieces_[at];
      const Instant start = env_.loop.now();
      RowFeed::Source source{&window_.input, moment_->members()[shard].table, RowFeed::OfMemory{window_.orders}};
      rows::Run run{0, source.table->memory_rows};
      if (segment != nullptr) {
        run = TH_TRY(rows::BlockReader(*segment->block, caching).rows_within(window_.orders));
        source.rows = RowFeed::OfBlock{segment, run};
      }
      rows += run.size();
      const Result<std::uint64_t> fed = feed.run({&source, run.size() != 0 ? 1U : 0U}, adder);
      const std::lock_guard lock(mutex_);
      details_[shard].run_us += (env_.loop.now() - start).count();
      details_[shard].read_rows = details_[shard].rows += TH_TRY(fed);
    }
    return {};
  }

  Result<Disclosure> conclude() {
    TH_TRY(sound_);
    Partial all;
    for (; !adders_.empty(); adders_.pop_back()) TH_TRY(std::move(adders_.back()).finish_into(all));
    return std::move(all).disclose(kUndisclosed, setup_.job.budget);
  }

  void finish() {
    TH_PROBE("running.scanned");
    const Instant start = env_.loop.now();
    OrderRun::Outcome outcome{conclude(), std::move(details_)};
    outcome.worked = env_.loop.now() - start;
    for (const CoveredDetail& detail : outcome.details) outcome.worked += Duration(detail.run_us);
    outcome.dear = dear_;
    adders_.clear();
    env_.loop.post([done = std::move(done_), outcome = std::move(outcome)]() mutable { done(std::move(outcome)); });
  }

  Env& env_;
  Scheduler& scheduler_;
  const OrderRun::Setup setup_;
  const Window window_;
  const std::shared_ptr<const timeline::Moment> moment_;
  const std::shared_ptr<Audience> audience_;
  Fn<void(OrderRun::Outcome)> done_;
  const std::shared_ptr<MemoryAccount::Holder> holder_ = std::make_shared<MemoryAccount::Holder>(setup_.holder);
  std::vector<Piece> pieces_;
  bool dear_ = false;
  std::deque<Adder> adders_;  // By worker.
  std::atomic<std::size_t> next_ = 0;
  std::atomic<unsigned> working_ = 0;

  std::mutex mutex_;  // Guards the rest.
  Result<> sound_;
  std::vector<CoveredDetail> details_;
};

}  // namespace

void scan_window(Env& env, Scheduler& scheduler, OrderRun::Setup setup, Window window,
                 std::shared_ptr<const timeline::Moment> moment, std::shared_ptr<Audience> audience,
                 Fn<void(OrderRun::Outcome)> done) {
  std::make_shared<WindowScan>(env, scheduler, std::move(setup), std::move(window), std::move(moment),
                               std::move(audience), std::move(done))
      ->start();
}

}  // namespace th::running
