#include "shard/slices/builder.h"

#include "base/check.h"
#include "base/metrics.h"

namespace th::slices {
namespace {

// A turn makes about one leaf, so that its decoded rows are still in the CPU's cache for the next family's turn.
constexpr Duration kUsualTurn = 1ms;

// Turns come no further back while they mend newer slices, or take partitions one by one. If that is so for this many
// more than the rest, for each partition, slices are being evicted as fast as they are made,
constexpr int kSpareTurns = 16;
// and the family's orders scan for a while. It is long beside the turns that finding out again will cost.
constexpr Duration kRestWithoutRoom = 30s;
constexpr int kGentleRest = 3;  // Times as long as the turn before it.

// A window that is asked for this often is no one-off.
constexpr int kRepeatedWishes = 2;
// Each turn looks at all of them. It is several for each habit of a busy host.
constexpr std::size_t kMostChores = 512;

// As are a sliding window and its next position.
bool are_alike(Range a, Range b) { return length(a & b) >= 0.9 * length(a | b); }

// How far back it came, or nothing if no more is to be done.
std::optional<std::int64_t> take_turn(Shelf& shelf, const Builder::Wish& wish,
                                      const std::shared_ptr<Timeline>& timeline) {
  const Instant now = shelf.env.loop.now();
  const Scope scope{timeline, timeline->catch_up({}, wish.family->columns(), now)};
  if (!scope.moment) return std::nullopt;
  WindowSum sums(shelf, {*wish.family, *wish.program, wish.family->job().budget,
                         now + shelf.env.limits.longest_deadline, shelf.sizes.leaf});
  if (wish.abridges && !sums.abridge(scope, wish.window)) return std::nullopt;
  if (sums.prepare(scope, wish.window) || !sums.stall()) return std::nullopt;
  return sums.stall()->order;
}

}  // namespace

Builder::Builder(std::shared_ptr<Shelf> shelf, Scheduler& scheduler)
    : shelf_(std::move(shelf)),
      scheduler_(scheduler),
      rest_(shelf_->env.loop),
      worked_s_(shelf_->env.metrics.counter("slice_building_seconds_total",
                                            "Workers' time in making slices apart from any call")) {}

void Builder::build(const Wish& wish, std::span<const std::shared_ptr<Timeline>> timelines, Task done) {
  const auto waiter = std::make_shared<Waiter>(wish.window, timelines.size(), std::move(done));
  for (const std::shared_ptr<Timeline>& timeline : timelines) {
    const Key next{wish.family->id(), timeline->id(), wish.abridges, ++last_number_};
    const auto end = chores_.lower_bound(next);
    const auto alike = std::find_if(chores_.lower_bound({next.family, next.timeline, next.abridges}), end,
                                    [&](const auto& each) { return are_alike(each.second.wish.window, wish.window); });
    Chore& chore = (alike != end ? alike : chores_.try_emplace(end, next, wish, timeline))->second;
    if (alike == end) chore.spare_turns = kSpareTurns * std::ssize(timeline->moment()->members());
    chore.wish.window = chore.wish.window | wish.window;
    chore.wish.pace = std::max(chore.wish.pace, wish.pace);
    chore.wish.wanted_until = std::max(chore.wish.wanted_until, wish.wanted_until);
    chore.wishes = std::min(chore.wishes + 1, kRepeatedWishes);
    chore.waiters.push_back(waiter);
  }
  if (chores_.size() > kMostChores) drop_abandoned();
  start_turns();
}

bool Builder::is_building(const Family& family, Range window) const {
  return std::any_of(chores_.lower_bound({family.id()}), chores_.lower_bound({family.id() + 1}),
                     [window](const auto& each) {
                       return each.second.wish.pace == Pace::urgent && each.second.wish.window.overlaps(window);
                     });
}

// Their waiters have all given up.
void Builder::drop_abandoned() {
  std::erase_if(chores_, [now = shelf_->env.loop.now()](const auto& each) {
    return !each.second.running && each.second.wishes < kRepeatedWishes && each.second.wish.wanted_until < now;
  });
}

void Builder::start_turns() {
  Env& env = shelf_->env;
  while (running_ < std::min<std::size_t>(env.executor.width(Pool::scan), chores_.size())) {
    const auto urgency = [now = env.loop.now()](const auto& each) {
      const Chore& chore = each.second;
      const bool repeated = chore.wishes == kRepeatedWishes;
      return std::tuple(!chore.running, chore.wish.pace, repeated, repeated || chore.wish.wanted_until > now,
                        chore.reached, each.first.timeline);
    };
    auto& [key, chore] = *std::ranges::max_element(chores_, {}, urgency);
    if (chore.wish.pace == Pace::gentle && (running_ > 0 || rest_.pending())) return;
    chore.running = true;
    ++running_;
    scheduler_.submit(kUpkeepFlow, kUsualTurn, Scheduler::Place::back,
                      [this, &loop = env.loop, shelf = shelf_, key, wish = chore.wish, timeline = chore.timeline] {
                        const Instant began = loop.now();
                        const auto reached = take_turn(*shelf, wish, timeline);
                        loop.post([this, key, window = wish.window, reached, took = loop.now() - began] {
                          worked_s_.Increment(std::chrono::duration<double>(took).count());
                          rest_.start(kGentleRest * took, [this] { start_turns(); });
                          end_turn(key, window, reached);
                        });
                      });
  }
}

void Builder::end_turn(const Key& key, Range window, std::optional<std::int64_t> reached) {
  --running_;
  Chore& chore = chores_.at(key);
  chore.running = false;
  chore.reached = reached.value_or(INT64_MAX);
  if (reached && *reached < chore.furthest) {
    chore.furthest = *reached;
    chore.spare_turns += std::ssize(chore.timeline->moment()->members());
  } else if (reached && --chore.spare_turns < 0) {
    TH_PROBE("slices.no_room");
    chore.wish.family->rest_until(shelf_->env.loop.now() + kRestWithoutRoom);
    reached.reset();
    window = Range::all();
  }

  std::vector<std::shared_ptr<Waiter>> served;
  std::erase_if(chore.waiters, [&](const std::shared_ptr<Waiter>& waiter) {
    if (!window.contains(waiter->window) || (reached && *reached >= waiter->window.min)) return false;
    served.push_back(waiter);
    return true;
  });
  if (!reached && chore.waiters.empty()) chores_.erase(key);
  start_turns();
  for (const std::shared_ptr<Waiter>& waiter : served) {
    if (--waiter->chores_left == 0) waiter->done();
  }
}

}  // namespace th::slices
