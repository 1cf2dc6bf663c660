#include "shard/tree/following.h"

#include <cmath>

#include "base/check.h"
#include "base/ensure.h"
#include "base/planted.h"
#include "shard/tree/attempt.h"
#include "shard/tree/window_scan.h"

namespace th::slices {
namespace {

// For the windows that are asked of one family: an hour, a day, a week, a month, and some calendar months.
constexpr std::uint64_t kSlots = 16;
// A moved row costs about this many of a scan, as it goes through three tallies.
constexpr double kDearerIfMoved = 4;
// A partial that has to move by more than this share of its rows is of another question, and stays for that one.
constexpr double kShareOfTheSameQuestion = 1.0 / 64;
// Up to this many turns of each partition are scanned. A block of a ledger has a new merchant in every third row, so
// its whole slice costs more to make and to keep than it saves. Only groups of many blocks are much smaller than their
// rows.
constexpr double kMostScannedTurns = 16;
// A host that leads fewer has the busy ones. Its slices would be made on its followers too, which scan for their own.
constexpr std::size_t kUsualPartitions = 4;

// The parts of the first that are not in the second.
std::array<Range, 2> outside(Range some, Range other) {
  if (!some.overlaps(other)) return {some, Range()};
  return {some.min < other.min ? Range{some.min, other.min - 1} : Range(),
          some.max > other.max ? Range{other.max + 1, some.max} : Range()};
}

struct InStore final : Keepable {
  explicit InStore(std::shared_ptr<const Followed> shared) : followed(std::move(shared)) {}
  std::uint64_t size_bytes() const override { return followed->partial.size_bytes(); }

  std::shared_ptr<const Followed> followed;
};

}  // namespace

Following::Following(std::shared_ptr<Shelf> shelf, const OrderRun::Setup& setup, std::vector<Job::Window> windows)
    : shelf_(std::move(shelf)), asked_(setup), filters_(std::move(windows)) {}

Result<bool> Following::move(OrderRun::Setup& setup) {
  const Instant now = shelf_->env.loop.now();
  const rows::Shape& shape = *asked_.shards[0].version->find(asked_.job.inputs[0].table)->layout->shape;
  std::vector<std::uint32_t> columns;
  windows_.clear();
  for (const Job::Window& filters : filters_) {
    Job job = asked_.job;
    job.narrow_to(filters);
    auto question = shelf_->families.question_of(*asked_.program, job, shape, now, asked_.deadline - now);
    if (!question) return false;
    std::ranges::copy(windows_.emplace_back(*std::move(question)).family->columns(), std::back_inserter(columns));
  }
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
  scope_ = scope_of(*shelf_, asked_, columns, now);
  is_newer_ = slices::is_newer(*scope_.moment, asked_);
  for (std::size_t at = 0; at < setup.shards.size(); ++at)
    setup.shards[at].version = scope_.moment->members()[at].version.get();
  setup.pinned = scope_.moment;
  setup.exact_versions = true;

  const auto [old, slot, moved_rows] = find_nearest();
  if (!old) return true;
  Result<std::shared_ptr<const Followed>> moved = move(*old);
  if (!moved && moved.error().code == Code::internal) return std::unexpected(std::move(moved).error());
  if (!moved) return false;
  if (!(followed_ = *std::move(moved))) {
    // The new one takes its place.
    free_slot_ = slot;
    return true;
  }
  TH_PROBE("following.moved");
  double rows = 0;
  for (std::size_t window = 0; window < windows_.size(); ++window) rows += guess_rows(window);
  if (moved_rows > kShareOfTheSameQuestion * rows + shelf_->sizes.step) {
    put(free_slot_, SliceStore::Use::in_passing);
  } else if (followed_->position >= old->position) {
    put(slot, SliceStore::Use::lasting);
  }
  return true;
}

SliceStore::Key Following::key_of(std::uint64_t slot) const {
  return {SliceStore::Kind::followed, windows_[0].family->id(), scope_.timeline->id(), windows_.size(), slot};
}

Following::Found Following::find_nearest() {
  const Moment& moment = *scope_.moment;
  Found nearest;
  for (std::size_t window = 0; window < windows_.size(); ++window) nearest.moved_rows += guess_rows(window);
  nearest.moved_rows = std::min(nearest.moved_rows / kDearerIfMoved + shelf_->sizes.step, shelf_->sizes.turn);
  free_slot_ = shelf_->followings++ % kSlots;
  for (std::uint64_t slot = 0; slot < kSlots; ++slot) {
    const Shared kept = shelf_->store.find(key_of(slot), SliceStore::Use::in_passing);
    if (!kept) free_slot_ = slot;
    if (!kept || !std::ranges::equal(kept->as<InStore>().followed->windows, windows_, {}, &Families::Question::family,
                                     &Families::Question::family)) {
      continue;
    }
    double rows = 0;
    for (std::size_t window = 0; window < windows_.size(); ++window) {
      const Range was = kept->as<InStore>().followed->windows[window].window & moment.orders();
      const Range is = windows_[window].window & moment.orders();
      for (const Range range : outside(was, is)) rows += moment.guess_rows(range);
      for (const Range range : outside(is, was)) rows += moment.guess_rows(range);
    }
    if (rows < nearest.moved_rows) nearest = {kept->as<InStore>().followed, slot, rows};
  }
  return nearest;
}

// Null if the log has forgotten what changed, or the rows lie far denser than was guessed.
Result<std::shared_ptr<const Followed>> Following::move(const Followed& old) {
  const Moment& moment = *scope_.moment;
  const bool is_current = old.position == moment.position() || planted(PlantedFault::stale_slice);
  Work work(*shelf_, *asked_.program, asked_.job, asked_.deadline, rows::Caching::on);
  std::vector<std::shared_ptr<const Tallies>> added;
  std::vector<std::shared_ptr<const Tallies>> removed;
  std::uint64_t rows = old.rows;
  double estimated_rows = 0;
  for (std::size_t window = 0; window < windows_.size(); ++window) {
    const auto& [family, is] = windows_[window];
    const Range was = old.windows[window].window;
    auto patch = is_current ? ChangeLog::Patch() : scope_.timeline->patch(was, old.position, moment.position());
    for (const auto& ranges : {outside(is, was), outside(was, is)}) {
      for (const Range range : ranges) estimated_rows += range.empty() ? 0 : moment.estimate_rows(range);
    }
    if (!patch || estimated_rows > shelf_->sizes.most_read) return nullptr;
    const auto read = [&, &family = *family](Stretches changed, std::array<Range, 2> ranges,
                                             auto& partials) -> Result<std::uint64_t> {
      std::vector<Reading> readings;
      if (!changed.empty()) readings.push_back({&family.input(), moment.members()[0].table, std::move(changed)});
      for (const Range range : ranges) {
        if (!range.overlaps(moment.orders())) continue;
        for (const Moment::Member& member : moment.members())
          readings.push_back({&family.input(), member.table, range});
      }
      Total total(family.form(), work.budget());
      TH_TRY(work.read(readings, total));
      partials.push_back(TH_TRY(counted_partial(total, layouts())));
      return total.rows();
    };
    rows += TH_TRY(read(std::move(patch->added), outside(is, was), added));
    const std::uint64_t left_rows = TH_TRY(read(std::move(patch->removed), outside(was, is), removed));
    TH_ENSURE(left_rows <= rows, "a window has the rows that leave it");
    rows -= left_rows;
  }
  read_rows_ = work.read_rows();
  return std::make_shared<const Followed>(TH_TRY(old.partial.moved(added, removed, work.budget())), windows_,
                                          moment.position(), rows);
}

void Following::put(std::uint64_t slot, SliceStore::Use use) {
  double cost_rows = 0;
  for (std::size_t window = 0; window < windows_.size(); ++window) cost_rows += guess_rows(window);
  shelf_->store.put(key_of(slot), {.other = std::make_unique<InStore>(followed_)}, cost_rows, use);
}

Following::Name Following::name() const {
  Name name{static_cast<std::int64_t>(scope_.timeline->id())};
  for (std::size_t window = 0; window < windows_.size(); ++window) {
    name.push_back(static_cast<std::int64_t>(windows_[window].family->id()));
    name.push_back(std::ilogb(guess_rows(window) + 1));
  }
  return name;
}

double Following::guess_rows(std::size_t window) const {
  return scope_.moment->guess_rows(windows_[window].window & scope_.moment->orders());
}

bool Following::is_for_slices(std::size_t window) const {
  return guess_rows(window) >
         kMostScannedTurns * shelf_->sizes.turn * static_cast<double>(std::max(asked_.shards.size(), kUsualPartitions));
}

void Following::scan(std::size_t window, Scheduler& scheduler, OrderRun::Setup setup,
                     Fn<void(OrderRun::Outcome)> done) const {
  scan_window(shelf_, scheduler, std::move(setup), windows_[window], scope_.moment, std::move(done));
}

Result<> Following::keep(RunningPartial::Counted windows, std::uint64_t rows) {
  followed_ = std::make_shared<const Followed>(
      TH_TRY(RunningPartial::of(layouts(), windows, windows_.size(), asked_.job.budget)), windows_,
      scope_.moment->position(), rows);
  put(free_slot_, SliceStore::Use::in_passing);
  return {};
}

OrderRun::Outcome Following::outcome(Duration worked) const {
  OrderRun::Outcome outcome{.details = std::vector<CoveredDetail>(asked_.shards.size()),
                            .worked = worked,
                            .cached_rows = followed_->rows - std::min(followed_->rows, read_rows_),
                            .reused = true,
                            .newer = is_newer_};
  share_out(*scope_.moment, followed_->rows, worked, outcome.details);
  return outcome;
}

}  // namespace th::slices
