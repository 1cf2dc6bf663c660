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

class CompositeRun : public std::enable_shared_from_this<CompositeRun> {
 public:
  CompositeRun(Env& env, Scheduler& scheduler, OwnPieces& pieces, RunOrder run, OrderRun::Setup setup,
               Fn<void(Outcome)> done)
      : env_(env),
        scheduler_(scheduler),
        pieces_(pieces),
        run_(std::move(run)),
        part_(std::move(setup)),
        done_(std::move(done)),
        sources_(std::exchange(part_.order.sources, kUndisclosed)),
        orderings_(std::exchange(part_.job.orderings, {})),
        windows_(std::exchange(part_.job.windows, {})) {}

  void start() {
    read_labels(std::exchange(part_.job.references, {}));
    part_.exact_versions |= windows_.size() > 1 || !labellings_.empty();
    if (windows_.empty()) windows_.emplace_back(part_.job.inputs.size());
    if (!part_.job.latest_by) return run_windows();
    // Partials that have a key for each row are not worth keeping.
    part_.plain = true;
    part_.served = Served::index;
    extent_ = extent_of(part_);
    look_back(kRowsForEachWanted * orderings_[0].keep / extent_.rows_per_unit);
  }

 private:
  // The piece of one reference, which the host had to read anew.
  struct Reading {
    std::size_t labelling;
    OrderRun::Setup setup;
    Result<Disclosure> read;
  };

  void read_labels(const std::vector<Job::Reference>& references) {
    for (const Job::Reference& reference : references) {
      OrderRun::Setup setup = part_;
      setup.job = part_.job.reading(reference);
      setup.order.targets = {part_.order.targets.partitions};
      setup.plain = true;
      labellings_.push_back({reference.tally, pieces_.find(setup), pieces_.copies()});
      if (labellings_.back().own) continue;
      readings_.push_back({labellings_.size() - 1, setup});
      ++running_;
      run_(std::move(setup), [self = shared_from_this(), at = readings_.size() - 1](Outcome outcome) {
        self->worked_ += outcome.worked;
        self->readings_[at].read = std::move(outcome.disclosure);
        if (--self->running_ == 0) self->on_outcomes();
      });
    }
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

  void run_windows() {
    outcomes_.assign(windows_.size(), {});
    running_ += windows_.size();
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
    TH_CHECK(!part_.exact_versions || std::ranges::none_of(outcomes_, &Outcome::newer));
    if (const double share = reach_ ? share_found() : 1; share < 1) {
      TH_PROBE("latest_rows.looked_further_back");
      return look_back(*reach_ * std::min(2 / share, kMostGrowth));
    }
    scheduler_.submit(part_.job.flow, {}, Scheduler::Place::front, [self = shared_from_this()]() mutable {
      Outcome outcome = self->join();
      Loop& loop = self->env_.loop;
      loop.post([self = std::move(self), outcome = std::move(outcome)]() mutable { self->finish(std::move(outcome)); });
    });
  }

  void finish(Outcome outcome) {
    for (const Reading& reading : readings_) {
      if (const auto& piece = labellings_[reading.labelling].own) pieces_.add(reading.setup, piece);
    }
    done_(std::move(outcome));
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

  Result<Disclosure> disclose(std::vector<Disclosure> partials) {
    const abi::Budget& budget = part_.job.budget;
    for (Reading& reading : readings_) {
      labellings_[reading.labelling].own = TH_TRY(LabelPiece::of(TH_TRY(std::move(reading.read)).kept->listed()));
    }
    // A host without rows has to name its pieces too, which it does under their tallies.
    if (!labellings_.empty() && partials[0].kept->listed()->views().empty()) {
      const Bytes blank = partial_without_keys(part_.program->manifest().stages[part_.job.stage].tallies);
      partials[0] = TH_TRY(Partial(TH_TRY(Tallies::read(blank))).disclose(kUndisclosed, budget));
    }
    return disclose_together(partials, {orderings_, &labellings_}, sources_, budget, part_.job.forecast);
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
    all.disclosure = disclose(std::move(partials));
    all.worked = worked_ + (env_.loop.now() - start);
    return all;
  }

  Env& env_;
  Scheduler& scheduler_;
  OwnPieces& pieces_;
  const RunOrder run_;
  OrderRun::Setup part_;  // What the simple orders share.
  Fn<void(Outcome)> done_;
  const std::uint32_t sources_;
  const std::vector<abi::Ordering> orderings_;
  std::vector<Job::Window> windows_;

  std::vector<Outcome> outcomes_;  // By window.
  std::vector<Labelling> labellings_;
  std::vector<Reading> readings_;
  std::size_t running_ = 0;
  Duration worked_{};

  // Of a search for the latest rows.
  Extent extent_;
  std::optional<double> reach_;  // How far back it looks, unless it reads all.
};

}  // namespace

void run_composite(Env& env, Scheduler& scheduler, OwnPieces& pieces, RunOrder run, OrderRun::Setup setup,
                   Fn<void(Outcome)> done) {
  std::make_shared<CompositeRun>(env, scheduler, pieces, std::move(run), std::move(setup), std::move(done))->start();
}

}  // namespace th
