#include "shard/tree/builder.h"

#include "base/check.h"
#include "base/metrics.h"

namespace th::slices {
namespace {

// A turn makes one leaf for up to this many chores, in a tenth of a millisecond each.
constexpr std::size_t kMostErrands = 96;
constexpr Duration kUsualErrand = 100us;

// A chore that has read its window this many times is losing its slices as fast as it makes them. Its family's orders
// then scan for a while, which is long beside the turns that finding out again will cost.
constexpr double kMostPasses = 3;
constexpr Duration kRestWithoutRoom = 30s;
constexpr int kGentleRest = 3;  // Times as long as the turn before it.

// A window that is asked for this often is no one-off.
constexpr int kRepeatedWishes = 2;
// It stays so for this long after its last order's deadline, which leaves time for a retry or two.
constexpr Duration kRepeatsLast = 3s;
// Each turn looks at all of them. It is several for each habit of a busy host.
constexpr std::size_t kMostChores = 512;

}  // namespace

bool Builder::Chore::is_repeated(Instant now) const {
  return wishes == kRepeatedWishes && wish.wanted_until > now - kRepeatsLast;
}

Builder::Builder(std::shared_ptr<Shelf> shelf, Scheduler& scheduler)
    : shelf_(std::move(shelf)),
      scheduler_(scheduler),
      rest_(shelf_->env.loop),
      worked_s_(shelf_->env.metrics.counter("slice_building_seconds_total",
                                            "Workers' time in making slices apart from any call")) {}

void Builder::build(const Wish& wish, std::span<const std::shared_ptr<Timeline>> timelines, Task done) {
  const auto waiter = std::make_shared<Waiter>(wish.window, wish.wanted_until, timelines.size(), std::move(done));
  for (const std::shared_ptr<Timeline>& timeline : timelines) {
    const Key next{wish.family->id(), timeline->id(), wish.abridges, ++last_number_};
    const auto end = chores_.lower_bound(next);
    const auto alike = std::find_if(chores_.lower_bound({next.family, next.timeline, next.abridges}), end,
                                    [&](const auto& each) { return each.second.wish.window.overlaps(wish.window); });
    Chore& chore = (alike != end ? alike : chores_.try_emplace(end, next, wish, timeline))->second;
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
    return !each.second.running && !each.second.is_wanted(now);
  });
}

void Builder::start_turns() {
  Env& env = shelf_->env;
  while (running_ < env.executor.width(Pool::scan) && !chores_.empty()) {
    const auto urgency = [now = env.loop.now()](const auto& each) {
      const Chore& chore = each.second;
      return std::tuple(!chore.running, chore.wish.pace, chore.is_repeated(now), chore.is_wanted(now), chore.reached(),
                        each.first.timeline);
    };
    const Chore& first = std::ranges::max_element(chores_, {}, urgency)->second;
    if (first.running || (first.wish.pace == Pace::gentle && (running_ > 0 || rest_.pending()))) return;
    start_turn(first);
  }
}

void Builder::start_turn(const Chore& first) {
  std::vector<Key> keys;
  std::vector<Errand> errands;
  const Instant now = shelf_->env.loop.now();
  for (auto& [key, chore] : chores_) {
    const bool in_the_way = first.is_wanted(now) && !chore.is_wanted(now);
    const bool joins = !chore.running && !in_the_way && chore.next == first.next && keys.size() + 1 < kMostErrands;
    if (!joins && &chore != &first) continue;
    chore.running = true;
    keys.push_back(key);
    errands.push_back({chore.wish.family, chore.wish.program, chore.timeline, chore.wish.window, chore.wish.abridges,
                       chore.wish.pace == Pace::gentle});
  }
  ++running_;
  const Duration expected = kUsualErrand * std::ssize(errands);
  auto turn = [this, shelf = shelf_, leaf = first.next, keys = std::move(keys),
               errands = std::move(errands)]() mutable {
    const Instant began = shelf->env.loop.now();
    Swept swept = sweep(*shelf, leaf, errands);
    shelf->env.loop.post([this, keys = std::move(keys), errands = std::move(errands), swept = std::move(swept),
                          took = shelf->env.loop.now() - began] {
      worked_s_.Increment(std::chrono::duration<double>(took).count());
      rest_.start(kGentleRest * took, [this] { start_turns(); });
      --running_;
      std::vector<std::shared_ptr<Waiter>> served;
      for (std::size_t at = 0; at < keys.size(); ++at) {
        chores_.at(keys[at]).read_rows += swept.rows;
        end_errand(keys[at], errands[at].window, swept.next[at], served);
      }
      start_turns();
      for (const std::shared_ptr<Waiter>& waiter : served) {
        if (--waiter->chores_left == 0) waiter->done();
      }
    });
  };
  scheduler_.submit(kUpkeepFlow, expected, Scheduler::Place::back, std::move(turn));
}

void Builder::end_errand(const Key& key, Range window, Leaf next, std::vector<std::shared_ptr<Waiter>>& served) {
  const Instant now = shelf_->env.loop.now();
  Chore& chore = chores_.at(key);
  chore.running = false;
  chore.next = std::move(next);
  if (const auto moment = chore.timeline->moment(); chore.next &&
                                                    chore.read_rows > kMostPasses * moment->guess_rows(window) &&
                                                    chore.read_rows > kMostPasses * moment->estimate_rows(window)) {
    TH_PROBE("slices.no_room");
    chore.wish.family->rest_until(now + kRestWithoutRoom);
    chore.next.reset();
    window = Range::all();
  }

  std::erase_if(chore.waiters, [&](const std::shared_ptr<Waiter>& waiter) {
    if (waiter->wanted_until < now) return true;
    if (!window.contains(waiter->window) || (chore.next && chore.reached() >= waiter->window.min)) return false;
    served.push_back(waiter);
    return true;
  });
  if (!chore.next && chore.waiters.empty()) chores_.erase(key);
}

}  // namespace th::slices
