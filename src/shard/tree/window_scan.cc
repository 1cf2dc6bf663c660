#include "shard/tree/window_scan.h"

#include "base/check.h"
#include "shard/tree/attempt.h"

namespace th::slices {
namespace {

class WindowScan : public std::enable_shared_from_this<WindowScan> {
 public:
  WindowScan(std::shared_ptr<Shelf> shelf, Scheduler& scheduler, OrderRun::Setup setup, Families::Question question,
             std::shared_ptr<const Moment> moment, Fn<void(OrderRun::Outcome)> done)
      : shelf_(std::move(shelf)),
        scheduler_(scheduler),
        setup_(std::move(setup)),
        question_(std::move(question)),
        moment_(std::move(moment)),
        done_(std::move(done)) {}

  void start() {
    const Range window = question_.window;
    double rows = 0;
    for (const Moment::Member& member : moment_->members()) {
      for (const rows::Segment& segment : member.table->layout->segments) {
        if (!segment.order.overlaps(window)) continue;
        pieces_.push_back({member.table, &segment});
        rows += segment.rows * length(segment.order & window) / length(segment.order);
      }
      if (member.table->memory_order.overlaps(window)) pieces_.push_back({member.table});
    }
    dear_ = rows > shelf_->sizes.scale / 2.0;
    const double worthwhile = rows / (shelf_->sizes.turn / 2);
    const auto workers = static_cast<unsigned>(std::max(std::min<double>(worthwhile, scheduler_.idle_workers()), 1.0));
    working_ = workers;
    for (unsigned each = 0; each < workers; ++each) totals_.emplace_back(question_.family->form(), setup_.job.budget);
    for (Total& total : totals_) submit(total, dear_ ? Scheduler::Place::dear : Scheduler::Place::back);
  }

 private:
  struct Piece {
    const rows::TableVersion* table;
    const rows::Segment* segment = nullptr;  // Null for the rows in memory.
  };

  void submit(Total& total, Scheduler::Place place) {
    scheduler_.submit(setup_.job.flow, setup_.turn(), {}, place,
                      [self = shared_from_this(), &total] { self->take_turn(total); });
  }

  void take_turn(Total& total) {
    const Instant start = shelf_->env.loop.now();
    Result<> read = setup_.is_withdrawn() ? fail(Code::deadline, "withdrawn", "the call has ended") : read_some(total);
    if (!read) next_ = pieces_.size();
    {
      const std::lock_guard lock(mutex_);
      worked_ += shelf_->env.loop.now() - start;
      if (sound_) sound_ = std::move(read);
    }
    if (next_ < pieces_.size()) return submit(total, dear_ ? Scheduler::Place::dear_front : Scheduler::Place::front);
    if (--working_ == 0) finish();
  }

  Result<> read_some(Total& total) {
    const rows::Caching caching = dear_ ? rows::Caching::off : rows::Caching::on;
    const ScanSpec* const input = &question_.family->input();
    std::vector<Reading> readings;
    for (std::uint64_t rows = 0; rows < shelf_->sizes.scale / 2;) {
      const std::size_t at = next_++;
      if (at >= pieces_.size()) break;
      const auto [table, segment] = pieces_[at];
      if (segment == nullptr) {
        readings.push_back({input, table, Reading::OfMemory{question_.window}});
        rows += table->memory_rows;
        continue;
      }
      const rows::Run run = TH_TRY(rows::BlockReader(*segment->block, caching).rows_within(question_.window));
      if (run.size() != 0) readings.push_back({input, table, Reading::OfBlock{*segment, run}});
      rows += run.size();
    }
    return Work(*shelf_, *setup_.program, setup_.job, setup_.deadline, caching).read(readings, total);
  }

  Result<Disclosure> conclude() {
    TH_TRY(sound_);
    for (; totals_.size() > 1; totals_.pop_back()) TH_TRY(totals_.front().add(totals_.back().unabridged()));
    const auto& layouts = setup_.program->manifest().stages[setup_.job.stage].tallies;
    return Partial(TH_TRY(counted_partial(totals_.front(), layouts))).disclose(kUndisclosed, setup_.job.budget);
  }

  void finish() {
    TH_PROBE("following.scanned");
    Loop& loop = shelf_->env.loop;
    const Instant start = loop.now();
    OrderRun::Outcome outcome{conclude(), std::vector<CoveredDetail>(setup_.shards.size())};
    outcome.worked = worked_ + (loop.now() - start);
    outcome.dear = dear_;
    share_out(*moment_, totals_.front().rows(), outcome.worked, outcome.details);
    totals_.clear();
    loop.post([done = std::move(done_), outcome = std::move(outcome)]() mutable { done(std::move(outcome)); });
  }

  const std::shared_ptr<Shelf> shelf_;
  Scheduler& scheduler_;
  const OrderRun::Setup setup_;
  const Families::Question question_;
  const std::shared_ptr<const Moment> moment_;
  Fn<void(OrderRun::Outcome)> done_;
  std::vector<Piece> pieces_;
  bool dear_ = false;
  std::deque<Total> totals_;  // By worker.
  std::atomic<std::size_t> next_ = 0;
  std::atomic<unsigned> working_ = 0;

  std::mutex mutex_;  // Guards the rest.
  Result<> sound_;
  Duration worked_{};
};

}  // namespace

// A slice's tallies have no names, and say nothing of what they keep.
Result<std::shared_ptr<const Tallies>> counted_partial(Total& total, std::span<const abi::TallyLayout> layouts) {
  const Slice slice = total.unabridged();
  std::vector<abi::TallyView> views;
  TH_TRY(read_slice(slice, total.form(), views));
  Bytes bytes;
  bytes.reserve(slice.tallies.size() + kUsualPartialBytes);
  TallyWriter out(views.size(), {&bytes});
  for (std::size_t at = 0; at < views.size(); ++at) {
    views[at].header = {layouts[at].name, layouts[at].key_kind};
    write_all(out, views[at]);
  }
  return Tallies::read(std::move(bytes));
}

void scan_window(std::shared_ptr<Shelf> shelf, Scheduler& scheduler, OrderRun::Setup setup, Families::Question question,
                 std::shared_ptr<const Moment> moment, Fn<void(OrderRun::Outcome)> done) {
  std::make_shared<WindowScan>(std::move(shelf), scheduler, std::move(setup), std::move(question), std::move(moment),
                               std::move(done))
      ->start();
}

}  // namespace th::slices
