#include "shard/host/composite_run.h"

#include <algorithm>

#include "base/check.h"
#include "partial/tallies.h"
#include "partial/windows.h"
#include "rows/scan/row_selector.h"

namespace th {
namespace {

using Outcome = OrderRun::Outcome;

// The first search for the latest rows reads about this many rows for each that it wants, and each later one at most
// this many times as far back as the last.
constexpr double kRowsForEachWanted = 256;
constexpr double kMostGrowth = 32;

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

class CompositeRun : public std::enable_shared_from_this<CompositeRun> {
 public:
  CompositeRun(Env& env, Scheduler& scheduler, RunOrder run, OrderRun::Setup setup, Fn<void(Outcome)> done)
      : env_(env),
        scheduler_(scheduler),
        run_(std::move(run)),
        part_(std::move(setup)),
        done_(std::move(done)),
        sources_(std::exchange(part_.order.sources, kUndisclosed)),
        orderings_(std::exchange(part_.job.orderings, {})),
        windows_(std::exchange(part_.job.windows, {})) {}

  void start() {
    part_.exact_versions |= windows_.size() > 1;
    if (windows_.empty()) windows_.emplace_back(part_.job.inputs.size());
    if (!part_.job.latest_by) return run_windows();
    // Partials that have a key for each row are not worth keeping.
    part_.plain = true;
    part_.served = Served::index;
    extent_ = extent_of(part_);
    look_back(kRowsForEachWanted * orderings_[0].keep / extent_.rows_per_unit);
  }

 private:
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

  void run_windows() {
    outcomes_.assign(windows_.size(), {});
    running_ = windows_.size();
    for (std::size_t window = 0; window < windows_.size(); ++window) {
      OrderRun::Setup setup = part_;
      setup.job.narrow_to(windows_[window]);
      run_(std::move(setup), [self = shared_from_this(), window](Outcome outcome) {
        self->worked_ += outcome.worked;
        self->outcomes_[window] = std::move(outcome);
        if (--self->running_ == 0) self->on_outcomes();
      });
    }
  }

  void on_outcomes() {
    for (Outcome& outcome : outcomes_) {
      if (!outcome.disclosure) return done_(std::move(outcome));
    }
    if (outcomes_.size() > 1 && std::ranges::any_of(outcomes_, &Outcome::newer)) {
      TH_CHECK(!std::exchange(part_.plain, true));
      return run_windows();
    }
    if (const double share = reach_ ? share_found() : 1; share < 1) {
      TH_PROBE("latest_rows.looked_further_back");
      return look_back(*reach_ * std::min(2 / share, kMostGrowth));
    }
    scheduler_.submit(part_.job.flow, {}, Scheduler::Place::front, [self = shared_from_this()]() mutable {
      Outcome outcome = self->join();
      Loop& loop = self->env_.loop;
      loop.post([self = std::move(self), outcome = std::move(outcome)]() mutable { self->done_(std::move(outcome)); });
    });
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

  Outcome join() {
    const Instant start = env_.loop.now();
    std::vector<Disclosure> partials;
    for (Outcome& outcome : outcomes_) partials.push_back(*std::move(outcome.disclosure));
    Outcome all = std::move(outcomes_[0]);
    for (const Outcome& outcome : std::span(outcomes_).subspan(1)) {
      all.cached_rows += outcome.cached_rows;
      for (std::size_t shard = 0; shard < all.details.size(); ++shard) {
        all.details[shard].rows += outcome.details[shard].rows;
        all.details[shard].read_rows += outcome.details[shard].read_rows;
        all.details[shard].run_us += outcome.details[shard].run_us;
      }
    }
    all.disclosure = disclose_together(partials, orderings_, sources_, part_.job.budget, part_.job.forecast);
    all.worked = worked_ + (env_.loop.now() - start);
    return all;
  }

  Env& env_;
  Scheduler& scheduler_;
  const RunOrder run_;
  OrderRun::Setup part_;  // What the simple orders share.
  Fn<void(Outcome)> done_;
  const std::uint32_t sources_;
  const std::vector<abi::Ordering> orderings_;
  std::vector<Job::Window> windows_;

  std::vector<Outcome> outcomes_;  // By window.
  std::size_t running_ = 0;
  Duration worked_{};

  // Of a search for the latest rows.
  Extent extent_;
  std::optional<double> reach_;  // How far back it looks, unless it reads all.
};

}  // namespace

void run_composite(Env& env, Scheduler& scheduler, RunOrder run, OrderRun::Setup setup, Fn<void(Outcome)> done) {
  std::make_shared<CompositeRun>(env, scheduler, std::move(run), std::move(setup), std::move(done))->start();
}

}  // namespace th
