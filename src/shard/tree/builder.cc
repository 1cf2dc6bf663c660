#include "shard/tree/builder.h"

#include "base/check.h"
#include "base/metrics.h"

namespace th::slices {
namespace {

// A crew that kept an old version would for ever take back the corrections that calls bring into the slices.
constexpr Duration kOldestVersion = 200ms;
// Newcomers ride along from where the others are, and later catch up together. Each that caught up at once would cost a
// third of a pass. They get some turns all the same, as the newest blocks are all that most windows need.
constexpr std::uint64_t kNewestFirstOneIn = 6;
// One new filter should not hold up its principal's other calls. But while most of its families wait, so do most of its
// calls, and the others are dear. Its builders then take five sixths of its share, and not half.
constexpr std::ptrdiff_t kRidersForAQueue = 4;
constexpr std::ptrdiff_t kMostWeight = 6;
// A tree has fewer than two slices for each block, and a block may be made again for its leaves. A chore that has made
// more than this without getting any further is losing them to eviction. While it does get further, corrections may
// have it make the same ones any number of times.
constexpr std::size_t kMostSlicesForABlock = 3;

bool repeats(const std::shared_ptr<const Errand>& errand) { return errand->family->repeats(); }

// A family that joins a block's pass costs a tenth of what its own pass would cost later.
bool rides_along(const Errand& errand) { return errand.family->repeats() && errand.wanted.partial().empty(); }

// Not for a family that has only been asked about far shorter windows, nor for whole tops, which take a hundred times
// the memory.
bool is_worth_widening(const Errand& errand, Range common) {
  const bool is_twin = errand.family->id() % 2 != 0;
  return !errand.is_ahead && rides_along(errand) && !is_twin &&
         errand.window.spread() >= common.spread() / Family::kMostWidening;
}

}  // namespace

Builder::Builder(std::shared_ptr<Shelf> shelf, Scheduler& scheduler, Made made, Latest latest)
    : shelf_(std::move(shelf)),
      scheduler_(scheduler),
      spare_time_(shelf_->env, scheduler),
      made_(std::move(made)),
      latest_(std::move(latest)),
      worked_s_(shelf_->env.metrics.counter("slice_building_seconds_total",
                                            "Workers' time in making slices apart from any order")) {}

void Builder::build(std::vector<Wish> wishes, Pace pace, Instant wanted_until, Task done) {
  if (wishes.empty()) return shelf_->env.loop.post(std::move(done));
  const auto waiter = std::make_shared<Waiter>(wanted_until, wishes.size(), std::move(done));
  std::vector<Name> idle;
  for (auto& [errand, member] : wishes) {
    const Name name(principal_of(errand.job.flow), errand.family->input().table, member.partition, pace);
    if (!crews_.contains(name)) idle.push_back(name);
    Crew& crew = crews_[name];
    crew.member = std::move(member);
    crew.member_taken = shelf_->env.loop.now();
    const bool fills_gaps = rides_along(errand);
    auto chore = std::ranges::find_if(crew.chores, [&](const Chore& each) {
      return each.errand->family == errand.family && (fills_gaps || each.errand->window.overlaps(errand.window)) &&
             each.errand->wanted.partial() == errand.wanted.partial();
    });
    if (chore == crew.chores.end()) chore = crew.chores.emplace(chore);
    chore->waiters.emplace_back(errand.window.min, waiter);
    const bool is_new = !chore->errand;
    const Range window = errand.window;
    if (is_new) chore->errand = std::make_shared<const Errand>(std::move(errand));
    if (is_new && pace == Pace::urgent) chore->errand->family->note_chore(1, window);
    widen(*chore, window, pace);
    if (fills_gaps) crew.common = crew.common | window;
  }
  for (const Name& name : idle) start_turn(name);
}

void Builder::widen(Chore& chore, Range window, Pace pace) {
  if (chore.errand->window.contains(window)) return;
  Errand wider = *chore.errand;
  wider.window = wider.window | window;
  if (pace == Pace::urgent) wider.family->note_chore(0, window);
  chore.errand = std::make_shared<const Errand>(std::move(wider));
}

void Builder::note_pressing(Crew& crew, bool is_pressing) {
  if (std::exchange(crew.is_pressing, is_pressing) != is_pressing)
    is_pressing ? ++shelf_->urgent_crews : --shelf_->urgent_crews;
}

void Builder::start_turn(const Name& name) {
  Crew& crew = crews_.at(name);
  if (const Instant now = shelf_->env.loop.now(); latest_ && now > crew.member_taken + kOldestVersion) {
    Moment::Member latest = latest_(std::get<PartitionId>(name), std::get<TableId>(name));
    if (latest.table != nullptr) crew.member = std::move(latest);
    crew.member_taken = now;
  }
  for (Chore& chore : crew.chores) {
    if (is_worth_widening(*chore.errand, crew.common & crew.member.table->orders()))
      widen(chore, crew.common, std::get<Pace>(name));
  }
  const auto turn = std::make_shared<Turn>();
  for (const Chore& chore : crew.chores) {
    turn->errands.push_back(chore.errand);
    turn->progress.push_back(chore.progress);
  }
  const std::span errands = turn->errands;
  const FlowId flow = errands[++crew.turns % errands.size()]->job.flow;
  const auto riders = std::ranges::count_if(errands, [](const auto& errand) { return rides_along(*errand); });
  const auto weight = static_cast<unsigned>(std::clamp<std::ptrdiff_t>(riders / kRidersForAQueue, 1, kMostWeight));
  const bool is_dear = std::ranges::none_of(errands, repeats);
  note_pressing(crew, !is_dear && std::get<Pace>(name) == Pace::urgent);
  auto work = [shelf = shelf_, member = crew.member, turn,
               first = crew.turns % kNewestFirstOneIn == 0 ? First::newest : First::commonest] {
    const Instant began = shelf->env.loop.now();
    turn->made = make_pass(*shelf, member, turn->errands, turn->progress, first);
    turn->worked = shelf->env.loop.now() - began;
  };
  auto end = [this, name, turn] { end_turn(name, *turn); };
  if (std::get<Pace>(name) == Pace::gentle) return spare_time_.run(std::move(work), std::move(end));
  auto both = [&loop = shelf_->env.loop, work = std::move(work), end = std::move(end)]() mutable {
    work();
    loop.post(std::move(end));
  };
  scheduler_.submit(flow, {}, is_dear ? Scheduler::Place::dear : Scheduler::Place::front, std::move(both), weight);
}

void Builder::end_turn(const Name& name, const Turn& turn) {
  const auto& [errands, progress, made, worked] = turn;
  if (!made.empty() && std::ranges::any_of(errands, repeats))
    made_(std::get<PartitionId>(name), std::get<Pace>(name), made);
  worked_s_.Increment(std::chrono::duration<double>(worked).count());
  Crew& crew = crews_.at(name);
  for (std::size_t at = 0; at < errands.size(); ++at) {
    Chore& chore = crew.chores[at];
    const bool got_further = progress[at].reached < chore.furthest || progress[at].looked_at > chore.progress.looked_at;
    chore.furthest = std::min(chore.furthest, progress[at].reached);
    chore.progress = progress[at];
    if (got_further) chore.progress.made_slices = 0;
    if (chore.errand->window.min < errands[at]->window.min && progress[at].state == Progress::State::done) {
      chore.progress.state = Progress::State::going;
    }
  }
  std::vector<Task> served;
  std::erase_if(crew.chores, [&](Chore& chore) {
    if (!is_over(chore, crew.member.table->layout->segments.size(), served)) return false;
    if (std::get<Pace>(name) == Pace::urgent) chore.errand->family->note_chore(-1, {});
    return true;
  });
  if (crew.chores.empty()) {
    note_pressing(crew, false);
    crews_.erase(name);
  } else if (std::get<Pace>(name) == Pace::gentle && shelf_->urgent_crews > 0) {
    // The workers are idle for a moment between two turns of those.
    shelf_->env.loop.start_timer(SpareTime::kLongestWait, [this, name] { start_turn(name); });
  } else {
    start_turn(name);
  }
  for (Task& done : served) done();
}

// Also lets go of the waiters that are served or have given up.
bool Builder::is_over(Chore& chore, std::size_t blocks, std::vector<Task>& served) {
  using enum Progress::State;
  const Instant now = shelf_->env.loop.now();
  Progress& progress = chore.progress;
  Family& family = *chore.errand->family;
  if (progress.state == going && progress.made_slices > kMostSlicesForABlock * (blocks + 1)) progress.state = failed;
  if (progress.state == failed) chore.errand->is_ahead ? family.rest_ahead(now) : family.rest(now);
  const bool ended = progress.state == done || progress.state == failed;
  std::erase_if(chore.waiters, [&](const auto& each) {
    const auto& [start, waiter] = each;
    if (!ended && start <= progress.reached) return waiter->wanted_until < now;
    if (--waiter->chores_left == 0) served.push_back(std::move(waiter->done));
    return true;
  });
  if (ended || !chore.waiters.empty() || family.repeats()) return ended;
  TH_PROBE("slices.building_abandoned");
  return true;
}

}  // namespace th::slices
