#include "shard/host/composite_run.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "partial/tallies.h"
#include "partial/windows.h"
#include "query/query.h"
#include "rows/scan/row_selector.h"
#include "shard/run/versions.h"

namespace th {
namespace {

using Outcome = OrderRun::Outcome;

// The first search for the latest rows reads about this many rows for each that it wants, in case a filter drops most.
// Without one, each costs a key, so it reads only so many beyond twice the wanted.
constexpr double kRowsForEachWanted = 256;
constexpr double kMostSpareRows = 8192;
// Each later search goes at most this many times as far back as the last.
constexpr double kMostGrowth = 32;
// So many scans for running partials may outlast their calls at once.
constexpr std::size_t kMostPatientScans = 16;
// An order that has waited this often for others, whose partials were then of no use to it, makes its own.
constexpr int kMostWaits = 2;
// More windows than these are scanned one after another, within a WindowRoom.
constexpr std::size_t kMostWindowsAtOnce = 2;
// Those that have finished are joined early once they take this part of the cap on a partial. Each has its own copy
// of its keys, and a join has one for all.
constexpr std::uint64_t kJoinedFromOneIn = 8;
// A scan that finds no memory gives up at this pause, so that its order's windows do not hold up other work.
constexpr Duration kLongestPauseOfAScan = 400ms;

// The stretch of the order column that an order reads, and about how many rows lie in one unit of it.
struct Extent {
  rows::Range orders;
  double rows_per_unit = 0;
};

Extent extent_of(const OrderRun::Setup& setup) {
  const ScanSpec& input = setup.job.inputs[0];
  std::vector<BoundFilter> on_order = input.filters;
  std::erase_if(on_order, [&](const BoundFilter& filter) { return filter.column != setup.job.latest_by; });
  Extent extent;
  for (const OrderRun::Shard& shard : setup.shards) {
    const rows::TableVersion* const table = shard.version->find(input.table);
    if (table == nullptr || table->orders().empty()) continue;
    const rows::Range read = table->orders() & rows::RowSelector(table->layout->shape, {}, on_order).window();
    if (read.empty()) continue;
    extent.orders = extent.orders | read;
    extent.rows_per_unit +=
        static_cast<double>(table->live_rows()) / (static_cast<double>(table->orders().spread()) + 1);
  }
  return extent;
}

Bytes partial_without_keys(std::span<const abi::TallyLayout> layouts) {
  Bytes bytes;
  TallyWriter out(layouts.size(), {&bytes});
  for (const abi::TallyLayout& layout : layouts) {
    abi::TallyView tally{{layout.name, layout.key_kind}};
    for (const abi::ColumnHeader& column : layout.columns) tally.columns.push_back({column});
    write_rows(out, tally, {});
  }
  return bytes;
}

}  // namespace

class CompositeRunner::Run : public std::enable_shared_from_this<Run> {
 public:
  Run(CompositeRunner& owner, OrderRun::Setup setup, Fn<void(Outcome)> done)
      : owner_(owner),
        loop_(owner.env_.loop),
        part_(std::move(setup)),
        done_(std::move(done)),
        budget_(part_.job.budget),
        sources_(std::exchange(part_.order.sources, kUndisclosed)),
        orderings_(std::exchange(part_.job.orderings, {})),
        references_(std::exchange(part_.job.references, {})),
        windows_(std::exchange(part_.job.windows, {})) {}

  // For a simple order that suits a RunningOrder.
  void start_running(bool tries_sums) {
    tries_sums_ = tries_sums;
    ranks_ = std::exchange(part_.job.ranks, {});
    part_.may_run_on = false;
    windows_.emplace_back(1);
    part_.job.budget = budget_on_host(budget_);
    follow_anew();
  }

  void start() {
    part_.exact_versions |= windows_.size() > 1 || !references_.empty();
    if (windows_.empty()) windows_.emplace_back(part_.job.inputs.size());
    if (!part_.job.latest_by && !(orderings_.empty() && references_.empty())) {
      part_.job.budget = budget_on_host(budget_);
      const bool keeps_all = std::ranges::all_of(part_.job.ranks, [](abi::Rank rank) { return rank == abi::Rank(); });
      if (keeps_all && running::RunningOrder::suits(owner_.env_.limits, part_)) return follow_anew();
    }
    read_labels();
    if (!part_.job.latest_by) return run_windows();
    // Partials that have a key for each row are not worth keeping.
    part_.plain = true;
    part_.served = Served::index;
    part_.most_keys = most_latest_keys();
    extent_ = extent_of(part_);
    const double wanted = orderings_[0].keep;
    look_back(std::min(kRowsForEachWanted * wanted, 2 * wanted + kMostSpareRows) / extent_.rows_per_unit);
  }

 private:
  // The piece of one reference, which the host had to read anew.
  struct Reading {
    std::size_t labelling;
    OrderRun::Setup setup;
    Result<Disclosure> read;
  };

  void run(OrderRun::Setup setup, Fn<void(Outcome)> then) {
    auto done = owner_.comparison_.watch(setup, std::move(then));
    owner_.runner_.run(std::move(setup), std::move(done));
  }

  // Passes what `work` returns on a worker to `then` on the loop.
  template <class Work, class Then>
  void on_worker(Scheduler::Place place, Work work, Then then) {
    owner_.scheduler_.submit(
        part_.job.flow, part_.turn(), {}, place, [self = shared_from_this(), work, then]() mutable {
          const Instant start = self->loop_.now();
          auto result = [&] {
            const MemoryAccount::Scope scope(self->room_.holder());
            return work();
          }();
          self->worked_ += self->loop_.now() - start;
          Loop& loop = self->loop_;
          loop.post([self = std::move(self), result = std::move(result), then]() mutable { then(std::move(result)); });
        });
  }

  Outcome failure(Error error) const {
    return {std::unexpected(std::move(error)), std::vector<CoveredDetail>(part_.shards.size())};
  }

  void follow_anew() {
    OrderRun::Setup asked = part_;
    asked.job.references = references_;  // Their tables are read from the same versions.
    running_order_ =
        std::make_unique<running::RunningOrder>(owner_.env_, owner_.runner_.timelines(), std::move(asked), windows_);
    follow();
  }

  // Most orders end with this one task.
  void follow() {
    const auto move = [this]() -> std::optional<Outcome> {
      const Instant start = loop_.now();
      if (part_.is_withdrawn() || start >= part_.deadline)
        return failure({Code::deadline, "slow_partitions", "the deadline passed in the queue"});
      Result<bool> follows = running_order_->move(part_);
      if (!follows) return failure(std::move(follows).error());
      is_newer_ = is_newer_ || running_order_->is_newer();
      if (!*follows) running_order_.reset();
      if (!*follows || running_order_->partial() == nullptr || !references_.empty()) return std::nullopt;
      return join(start);
    };
    on_worker(Scheduler::Place::back, move,
              [this](std::optional<Outcome> outcome) { outcome ? finish(*std::move(outcome)) : go_on(); });
  }

  // A simple order as it came, but perhaps on later versions.
  OrderRun::Setup simple_order() const {
    OrderRun::Setup setup = part_;
    setup.job.ranks = ranks_.value_or(std::vector<abi::Rank>());
    setup.job.budget = budget_;
    setup.order.sources = sources_;
    return setup;
  }

  // That outcome stands.
  void scan_simply() {
    running_order_.reset();
    drop_windows();
    room_.release();
    owner_.runner_.scan(simple_order(), std::bind_front(&Run::conclude, shared_from_this()));
  }

  // The run ends with the sums' outcome, unless they hand it back.
  void sum_simply() {
    auto scans = [self = shared_from_this()](const OrderRun::Setup& setup, Fn<void(Outcome)> done) {
      self->done_ = std::move(done);
      self->part_.served = setup.served;
      setup.served == Served::first_call || setup.served == Served::too_costly ? self->go_on() : self->scan_simply();
    };
    owner_.runner_.sums().run(simple_order(), take_done(), std::move(scans));
  }

  void go_on() {
    if (std::exchange(tries_sums_, false)) return sum_simply();
    if (ranks_ && !running_order_) return scan_simply();
    const bool makes = running_order_ && running_order_->partial() == nullptr;
    if (makes) {
      const auto [making, is_first] = owner_.making_.try_emplace(running_order_->name());
      if (!is_first && waits_++ < kMostWaits) {
        TH_PROBE("running.waited");
        making->second.audience->add(part_, loop_.now());
        return making->second.waiting.push_back([self = shared_from_this()] { self->follow(); });
      }
      if (is_first) {
        making_ = making->first;
        making->second.audience = std::make_shared<running::Audience>(part_, loop_.now());
      }
    }
    read_labels();
    if (makes || !running_order_) return run_windows();
    if (running_ == 0) on_outcomes();
  }

  void read_labels() {
    for (const Job::Reference& reference : references_) {
      OrderRun::Setup setup = part_;
      setup.job = part_.job.reading(reference);
      setup.job.budget = budget_;
      setup.order.targets = {part_.order.targets.partitions};
      setup.plain = true;
      labellings_.push_back({reference.tally, owner_.pieces_.find(setup), owner_.pieces_.copies()});
      if (labellings_.back().own) continue;
      readings_.push_back({labellings_.size() - 1, setup});
      ++running_;
      run(std::move(setup), [self = shared_from_this(), at = readings_.size() - 1](Outcome outcome) {
        self->worked_ += outcome.worked;
        self->readings_[at].read = std::move(outcome.disclosure);
        if (--self->running_ == 0) self->on_outcomes();
      });
    }
  }

  // A look may meet any number of rows, as they need not lie evenly. So it drops the losers while it reads.
  std::size_t most_latest_keys() const {
    const std::vector<abi::TallyLayout>& tallies = part_.program->manifest().stages[part_.job.stage].tallies;
    const auto by_first = [](const abi::Ordering& one) { return one.formula == abi::Formula::first && one.first == 0; };
    const auto can_rank = [](const abi::TallyLayout& one) { return !one.columns.empty() && !one.columns[0].sparse; };
    if (!std::ranges::all_of(orderings_, by_first) || !std::ranges::all_of(tallies, can_rank)) return SIZE_MAX;
    return std::max(std::ranges::max_element(orderings_, {}, &abi::Ordering::keep)->keep, 1U);
  }

  void look_back(double units) {
    windows_[0][0].clear();
    reach_.reset();
    if (!extent_.orders.empty() && units < static_cast<double>(extent_.orders.spread()) / 2) {
      reach_ = std::max(units, 1.0);
      const std::int64_t from = extent_.orders.max - static_cast<std::int64_t>(units);
      windows_[0][0].push_back({*part_.job.latest_by, abi::Compare::ge, std::vector{from}});
    }
    run_windows();
  }

  OrderRun::Setup order_of(std::size_t window) const {
    OrderRun::Setup setup = part_;
    setup.job.narrow_to(windows_[window]);
    setup.counted = running_order_ != nullptr;
    setup.holder = room_.holder();
    setup.longest_memory_pause = kLongestPauseOfAScan;
    return setup;
  }

  void sum_or_scan(std::size_t window) {
    OrderRun::Setup setup = order_of(window);
    Fn<void(Outcome)> done = std::bind_front(&Run::on_outcome, shared_from_this(), window);
    if (ranks_ && !setup.has_large_sums) return scan(window, std::move(done));
    done = owner_.comparison_.watch(setup, std::move(done));
    if (ranks_) setup.job.ranks = *ranks_;
    auto scans = [self = shared_from_this(), window](const OrderRun::Setup& /*setup*/, Fn<void(Outcome)> then) {
      self->scan(window, std::move(then));
    };
    owner_.runner_.sums().run(std::move(setup), std::move(done), std::move(scans));
  }

  // After a cap or a trap, the outcome of a plain run stands.
  void scan(std::size_t window, Fn<void(Outcome)> done) {
    OrderRun::Setup setup = order_of(window);
    std::shared_ptr<running::Audience> audience;
    // A query has a long deadline, and is to stop when it is cancelled.
    if (making_ && owner_.making_.size() <= kMostPatientScans && !query::is_query(setup.job.native)) {
      audience = owner_.making_.at(*making_).audience;
      setup.deadline = loop_.now() + owner_.env_.limits.longest_deadline;
      setup.withdrawn = nullptr;
    }
    auto on_scanned = [self = shared_from_this(), window, done = std::move(done)](Outcome outcome) mutable {
      if (outcome.disclosure) return done(std::move(outcome));
      const Error& error = outcome.disclosure.error();
      if (self->ranks_ && error.code == Code::budget) self->running_order_->rest();
      if (self->ranks_ || error.code == Code::internal) return done(std::move(outcome));
      OrderRun::Setup again = self->order_of(window);
      again.plain = true;
      self->run(std::move(again), std::move(done));
    };
    running_order_->scan(window, owner_.scheduler_, std::move(setup), std::move(audience), std::move(on_scanned));
  }

  void drop_windows() {
    outcomes_.clear();
    in_first_ = 1;
    room_.hold(0);
  }

  void run_windows() {
    drop_windows();
    run_next_windows();
  }

  void run_next_windows() {
    const std::size_t first = outcomes_.size();
    outcomes_.resize(windows_.size() > kMostWindowsAtOnce ? first + 1 : windows_.size());
    running_ += outcomes_.size() - first;
    for (std::size_t window = first; window < outcomes_.size(); ++window) {
      if (running_order_) {
        sum_or_scan(window);
      } else {
        run(order_of(window), std::bind_front(&Run::on_outcome, shared_from_this(), window));
      }
    }
  }

  std::uint64_t held_bytes() const {
    std::uint64_t total = 0;
    for (const Outcome& outcome : outcomes_) {
      if (outcome.disclosure && outcome.disclosure->kept) total += outcome.disclosure->kept->size_bytes();
    }
    return total;
  }

  // Each join copies the last one, so it waits for half as much again.
  bool is_worth_joining() const {
    if (outcomes_.size() == in_first_ || outcomes_.size() == windows_.size() || part_.job.latest_by) return false;
    const std::uint64_t first_bytes = outcomes_[0].disclosure->kept->size_bytes();
    return held_bytes() - first_bytes >= std::max(budget_.partial_bytes / kJoinedFromOneIn, first_bytes / 2);
  }

  // On a worker.
  Result<> join_into_first() {
    std::vector<std::shared_ptr<const Tallies>> partials;
    for (Outcome& outcome : outcomes_) {
      if (const auto kept = std::move(outcome.disclosure->kept)) partials.push_back(kept->listed());
    }
    auto joined = TH_TRY(side_by_side(partials, part_.job.budget, std::exchange(in_first_, outcomes_.size())));
    outcomes_[0].disclosure = TH_TRY(Partial(std::move(joined)).disclose(kUndisclosed, budget_));
    return {};
  }

  void go_on_within_room() {
    room_.hold(held_bytes());
    Result<> room = room_.reserve(outcomes_.size(), windows_.size());
    if (!room) return wait_for_room(failure(std::move(room).error()));
    outcomes_.size() < windows_.size() ? run_next_windows() : on_all_windows();
  }

  // It starts from the first window again, and ends with the refusal if it cannot.
  void wait_for_room(Outcome refusal) {
    drop_windows();
    if (refusal.disclosure.error().reason != kNoMemory || part_.is_withdrawn() || room_.must_give_way() ||
        loop_.now() + Scheduler::kLongTask >= part_.deadline)
      return conclude(std::move(refusal));
    stop_making();  // Those who wait for its partial may be the ones that it waits for.
    loop_.start_timer(Scheduler::kLongTask, [self = shared_from_this()] { self->go_on_within_room(); });
  }

  void on_outcome(std::size_t window, Outcome outcome) {
    worked_ += outcome.worked;
    outcomes_[window] = std::move(outcome);
    room_.hold(held_bytes());
    if (--running_ == 0) on_outcomes();
  }

  void on_outcomes() {
    for (Outcome& outcome : outcomes_) {
      if (!outcome.disclosure) return finish(std::move(outcome));
    }
    for (const Reading& reading : readings_) {
      if (!reading.read) return conclude(failure(reading.read.error()));
    }
    if (windows_.size() <= kMostWindowsAtOnce || outcomes_.empty()) return on_all_windows();
    if (!is_worth_joining()) return go_on_within_room();
    TH_PROBE("windows.joined_early");
    on_worker(
        place_of_a_join(), [this] { return join_into_first(); },
        [this](Result<> joined) { joined ? go_on_within_room() : finish(failure(std::move(joined).error())); });
  }

  Scheduler::Place place_of_a_join() const {
    return std::ranges::any_of(outcomes_, &Outcome::dear) ? Scheduler::Place::dear_front : Scheduler::Place::front;
  }

  void on_all_windows() {
    TH_CHECK(!part_.exact_versions || std::ranges::none_of(outcomes_, &Outcome::newer));
    if (const double share = reach_ ? share_found() : 1; share < 1) {
      TH_PROBE("latest_rows.looked_further_back");
      return look_back(*reach_ * std::min(2 / share, kMostGrowth));
    }
    on_worker(
        place_of_a_join(), [this] { return join(loop_.now()); },
        [this](Outcome outcome) { finish(std::move(outcome)); });
  }

  void finish(Outcome outcome) {
    if (outcome.disclosure) return conclude(std::move(outcome));
    if (ranks_ && outcome.disclosure.error().code != Code::internal) return scan_simply();
    if (outcome.disclosure.error().reason != kNoMemory || outcomes_.empty()) return conclude(std::move(outcome));
    TH_PROBE("windows.found_no_memory");
    room_.note_refusal();
    wait_for_room(std::move(outcome));
  }

  // It says which versions the order has moved to by now, unless the outcome is of still later ones.
  Fn<void(Outcome)> take_done() {
    return
        [done = std::move(done_), is_newer = is_newer_,
         versions = part_.order.pin->id ? versions_of(part_.shards) : OrderRun::Versions()](Outcome outcome) mutable {
          outcome.newer |= is_newer;
          if (outcome.moved_to.empty()) outcome.moved_to = std::move(versions);
          done(std::move(outcome));
        };
  }

  void conclude(Outcome outcome) {
    room_.release();
    for (const Reading& reading : readings_) {
      if (const auto& piece = labellings_[reading.labelling].own) owner_.pieces_.add(reading.setup, piece);
    }
    if (outcome.disclosure && running_order_ && outcomes_.empty() && !ranks_) offer_for_comparison();
    stop_making();
    take_done()(std::move(outcome));
  }

  void stop_making() {
    if (!making_) return;
    auto making = owner_.making_.extract(*std::exchange(making_, std::nullopt));
    for (Task& task : making.mapped().waiting) task();
  }

  void offer_for_comparison() {
    if (owner_.env_.limits.compare_reuse_one_in == 0) return;
    for (std::size_t window = 0; window < windows_.size(); ++window) {
      Result<Partial> partial = running_order_->partial()->window(window);
      if (!partial) return;
      owner_.comparison_.watch(order_of(window), [](Outcome /*outcome*/) {})(
          {.disclosure = std::move(*partial).disclose(kUndisclosed, budget_), .reused = true});
    }
  }

  // Of the latest rows that are wanted.
  double share_found() const {
    const std::span<const abi::TallyView> tallies = outcomes_[0].disclosure->kept->listed()->views();
    double share = 1;
    for (const abi::Ordering& ordering : orderings_) {
      const std::size_t found = ordering.tally < tallies.size() ? tallies[ordering.tally].size() : 0;
      share = std::min(share, static_cast<double>(found) / ordering.keep);
    }
    return share;
  }

  Result<Disclosure> disclose(std::vector<Disclosure> partials, std::uint64_t rows) {
    for (const Reading& reading : readings_) {
      auto& own = labellings_[reading.labelling].own;
      if (!own) own = TH_TRY(LabelPiece::of(reading.read->kept->listed()));
    }
    if (running_order_) {
      std::vector<std::shared_ptr<const Tallies>> counted;
      for (const Disclosure& partial : partials) counted.push_back(partial.kept->listed());
      if (!counted.empty()) TH_TRY(running_order_->keep(counted, rows));
      if (ranks_)
        return TH_TRY(running_order_->ranked(*ranks_, budget_)).disclose(sources_, budget_, part_.job.forecast);
      const MemoryAccount::Scope of_the_call(part_.holder);  // Which keeps it for later rounds.
      return running_order_->partial()->disclose({orderings_, &labellings_}, sources_, budget_);
    }
    // A host without rows has to name its pieces too, which it does under their tallies.
    if (!labellings_.empty() && partials[0].kept->listed()->views().empty()) {
      const Bytes blank = partial_without_keys(part_.program->manifest().stages[part_.job.stage].tallies);
      partials[0] = TH_TRY(Partial(TH_TRY(Tallies::read(blank))).disclose(kUndisclosed, budget_));
    }
    return disclose_together(partials, {orderings_, &labellings_}, sources_, budget_, part_.job.forecast);
  }

  // The task that calls it began at `start`.
  Outcome join(Instant start) {
    if (Result<> joined = in_first_ > 1 ? join_into_first() : Result<>(); !joined)
      return failure(std::move(joined).error());
    std::vector<Disclosure> partials;
    std::uint64_t rows = 0;
    for (Outcome& outcome : outcomes_) {
      if (outcome.disclosure->kept) partials.push_back(*std::move(outcome.disclosure));
      for (const CoveredDetail& detail : outcome.details) rows += detail.rows;
    }
    Outcome all =
        outcomes_.empty() ? running_order_->outcome(worked_ + (loop_.now() - start)) : std::move(outcomes_[0]);
    for (const Outcome& outcome : outcomes_ | std::views::drop(1)) {
      all.pooled |= outcome.pooled;
      for (std::size_t shard = 0; shard < all.details.size(); ++shard) {
        all.details[shard].rows += outcome.details[shard].rows;
        all.details[shard].read_rows += outcome.details[shard].read_rows;
        all.details[shard].run_us += outcome.details[shard].run_us;
      }
    }
    all.disclosure = disclose(std::move(partials), rows);
    all.worked = worked_ + (loop_.now() - start);
    return all;
  }

  CompositeRunner& owner_;
  Loop& loop_;
  OrderRun::Setup part_;  // What the simple orders share.
  Fn<void(Outcome)> done_;
  const abi::Budget budget_;  // As the route has it.
  const std::uint32_t sources_;
  bool tries_sums_ = false;  // If there is no partial to move. That counts the demand for them.
  const std::vector<abi::Ordering> orderings_;
  const std::vector<Job::Reference> references_;
  std::vector<Job::Window> windows_;

  std::unique_ptr<running::RunningOrder> running_order_;  // May be null.
  std::optional<running::RunningOrder::Name> making_;     // If others wait for this order.
  int waits_ = 0;
  bool is_newer_ = false;
  std::optional<std::vector<abi::Rank>> ranks_;  // Of a simple order. Its running partial keeps all keys.

  std::vector<Outcome> outcomes_;  // By window, of those that have started.
  std::size_t in_first_ = 1;  // The first has the tallies of this many windows, and the others among those have none.
  WindowRoom room_{owner_.turns_, part_.deadline, part_.holder};
  std::vector<Labelling> labellings_;
  std::vector<Reading> readings_;
  std::size_t running_ = 0;
  Duration worked_{};

  // Of a search for the latest rows.
  Extent extent_;
  std::optional<double> reach_;  // How far back it looks, unless it reads all.
};

void CompositeRunner::run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
  if (setup.job.is_composite()) return std::make_shared<Run>(*this, std::move(setup), std::move(done))->start();
  done = comparison_.watch(setup, std::move(done));
  if (setup.plain) return runner_.scan(std::move(setup), std::move(done));
  setup.may_run_on = running::RunningOrder::suits(env_.limits, setup);
  // An analyst asks nearly the same again within seconds, and then never. That is not worth the making of sums.
  setup.defers_demand = setup.may_run_on && query::is_query(setup.job.native);
  runner_.sums().run(std::move(setup), std::move(done), std::bind_front(&CompositeRunner::run_without_sums, this));
}

void CompositeRunner::run_without_sums(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
  if (std::exchange(setup.defers_demand, false) && setup.served == Served::first_call)
    return std::make_shared<Run>(*this, std::move(setup), std::move(done))->start_running(/*tries_sums=*/true);
  if (setup.served != Served::too_costly || !running::RunningOrder::suits(env_.limits, setup))
    return runner_.scan(std::move(setup), std::move(done));
  std::make_shared<Run>(*this, std::move(setup), std::move(done))->start_running(/*tries_sums=*/false);
}

}  // namespace th
