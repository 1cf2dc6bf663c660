#include "cluster/placement/lender.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/log.h"

namespace th::cluster {
namespace {

constexpr Duration kBetweenLooks = 25ms;
constexpr Duration kBetweenIdleLooks = 250ms;
// 50 ms. With 12 ms, the scans and cold pages of real traffic kept 30 leaders a second moving among 300 hosts.
constexpr int kWaitsInTheTarget = 5;
// A loan for the trouble that comes with a change would only pass it on. Any change of the led partitions costs a queue
// of 100 to 200 ms, as what covers them all is made again. And a new one waits for the disk until its pages are cached.
constexpr Duration kSettlingIn = 2s;
constexpr Duration kCachingPages = 5s;
constexpr Duration kLongestHandOver = 1s;
constexpr Duration kAskTimeout = 200ms;
// The queue that was there before a loan says nothing of whether it has helped.
constexpr Duration kBetweenLoans = 300ms;
constexpr Duration kBetweenOffers = 1s;
constexpr int kLeastLoan = 6;  // In units of Limits::steady_after.
constexpr int kMostPatience = 8;
constexpr double kMostShares = 2;
// For a host that waits for its disk already. With more, what calls read left the page cache of a true host.
constexpr double kMostSharesFromDisk = 1.5;
constexpr std::size_t kFewToLendTogether = 8;
constexpr double kClearGain = 0.1;  // Of a host's time.
constexpr std::size_t kRecallsForAShare = 4;

constexpr double kOftenStopped = 0.2;        // Of the time.
constexpr std::size_t kFewestToCompare = 3;  // The median of two is one of them.
constexpr double kLeastWeight = 0.25;        // Its writes and fences cost something too.

}  // namespace

Lender::Lender(Context context, LoadMeter& meter, Reclaimer& reclaimer, Fn<bool(GroupId)> could_lead,
               Fn<bool()> was_warm)
    : context_(context),
      meter_(meter),
      reclaimer_(reclaimer),
      could_lead_(std::move(could_lead)),
      was_warm_(std::move(was_warm)),
      looked_at_(context.env.loop.now()),
      times_(meter.times()),
      loans_(context.env.metrics.counter("lent_leaders_total", "Leaderships handed over because calls waited here.")),
      wait_gauge_(context.env.metrics.gauge("host_wait_seconds", "What cheap calls have lately waited for this host.")),
      busy_gauge_(context.env.metrics.gauge("host_busy_ratio", "The share of this host's time that calls take.")),
      timer_(context.env.loop) {
  context.catalog.on_change([this] { count_homes(); });
  context.replicas.on_leader_change([this](GroupId group, LeaderHint hint) { on_leader_change(group, hint); });
  context.bus.serve<AskRoom>(
      [this](NodeId /*from*/, const AskRoom& question, Done<Room> reply) { reply(room_for(question.groups)); });
  timer_.start(kBetweenIdleLooks, [this, due = looked_at_ + kBetweenIdleLooks] { look(due); });
}

void Lender::on_leader_change(GroupId group, LeaderHint hint) {
  if (kind_of(group) != GroupKind::partition) return;
  const Instant now = context_.env.loop.now();
  if (hint.leader == context_.env.self) {
    led_[group] = now;
    settled_at_ = now + kSettlingIn;
    if (!context_.catalog->prefers(group, hint.leader)) cached_at_ = now + kCachingPages;
    return;
  }
  if (led_.erase(group) == 0) return;
  // Its own loans keep it from no further ones.
  if (now >= lent_at_ + kLongestHandOver) settled_at_ = now + kSettlingIn;
  // What a host has lost for its stops must not come back while they last, either.
  if (may_lend() && strain_.was_stopped_again()) note_loan(group);
}

bool Lender::may_lend() const {
  const double busy_percent = 100 * (strain_.calls() + strain_.stopped());
  // A host that waits for its disk is as full as one without a free core.
  const double full_percent =
      std::max(busy_percent, strain_.waits_for_the_disk() && strain_.wait() > tolerated_wait() ? 100.0 : 0.0);
  return strain_.calls() > 0 && full_percent >= static_cast<double>(context_.env.limits.balance_above_percent);
}

void Lender::look(Instant due) {
  const Instant now = context_.env.loop.now();
  const LoadMeter::Times before = std::exchange(times_, meter_.times());
  const bool ends_window = strain_.add({.span = now - std::exchange(looked_at_, now),
                                        .late = std::max(now - due, 0us),
                                        .queued = meter_.queueing_delay(),
                                        .parked = meter_.disk_delay(),
                                        .calls = times_.calls - before.calls,
                                        .loop = times_.loop - before.loop,
                                        .weight = led_weight()});
  const Duration gap = strain_.calls() > 0 || !reclaimer_.lent().empty() ? kBetweenLooks : kBetweenIdleLooks;
  timer_.start(gap, [this, next = now + gap] { look(next); });
  if (!ends_window) return;

  wait_gauge_.Set(std::chrono::duration<double>(strain_.wait()).count());
  busy_gauge_.Set(strain_.calls());
  weigh();
  if (asking_) return;
  const bool has_settled = now >= settled_at_ && (now >= cached_at_ || !strain_.waits_for_the_disk());
  if (may_lend() && strain_.exceeds(tolerated_wait())) {
    if ((has_settled && now >= next_loan_at_) || strain_.is_often_stopped()) seek_borrowers();
  } else if (may_lend() && strain_.is_robbed() && strain_.is_nearly_full(tolerated_wait() / 3) && has_settled &&
             now >= std::max(next_loan_at_, settled_at_) + Strain::kMemory) {
    seek_borrowers();
  } else if (now >= next_offer_at_ && !reclaimer_.lent().empty()) {
    offer_to_take_back();
  } else if (now >= next_offer_at_ && was_warm_()) {
    relieve_stand_ins();
  }
}

Duration Lender::tolerated_wait() const { return context_.env.limits.call_wait_target / kWaitsInTheTarget; }

// ---- Weights

void Lender::count_homes() {
  homes_.clear();
  for (const auto& members : context_.catalog->placement | std::views::drop(kFirstPartitionGroup))
    ++homes_[members.front()];
}

// Partitions on one host share its speed, so their times tell them apart however slow it is. But a stop is
// booked to just one of them.
void Lender::weigh() {
  const Instant began = std::exchange(weighed_at_, context_.env.loop.now());
  std::map<GroupId, double> times;
  for (const auto& [group, since] : led_) {
    const auto time = static_cast<double>(meter_.take_steady_us(partition_of(group)));
    if (since <= began) times[group] = time;
  }
  if (times.size() < kFewestToCompare || strain_.was_just_stopped()) return;
  const auto values = times | std::views::values;
  std::vector<double> sorted(values.begin(), values.end());
  std::ranges::sort(sorted);
  const double usual = sorted[sorted.size() / 2];
  if (usual == 0) return;
  for (const auto& [group, time] : times)
    weights_[group] = std::midpoint(weight_of(group), std::max(time / usual, kLeastWeight));
}

// A partition with a host to itself can be compared with none. But the catalog gives all hosts about the same work.
double Lender::weight_of(GroupId group) const {
  if (const auto measured = weights_.find(group); measured != weights_.end()) return measured->second;
  const Catalog& catalog = *context_.catalog;
  if (homes_.empty() || group.value >= catalog.placement.size()) return 1;
  const std::size_t shares = homes_.size() * homes_.at(catalog.placement[group.value].front());
  return static_cast<double>(catalog.partitions) / static_cast<double>(shares);
}

double Lender::led_weight() const {
  double weight = 0;
  for (const GroupId group : led_ | std::views::keys) weight += weight_of(group);
  return weight;
}

// ---- Asking

// The partitions that it leads for hosts which cannot. They take no places, or a lost zone would take them all.
std::int64_t Lender::inherited() const {
  const Catalog& catalog = *context_.catalog;
  return std::ranges::count_if(led_ | std::views::keys, [&](GroupId group) {
    if (group.value >= catalog.placement.size() || catalog.prefers(group, context_.env.self)) return false;
    const std::optional<GroupStatus> status = context_.replicas.status(group);
    return status && contains(status->lagging, catalog.placement[group.value].front());
  });
}

Room Lender::room_for(const std::vector<GroupId>& groups) {
  const double share = context_.catalog->partitions / std::max(static_cast<double>(homes_.size()), 1.0);
  const bool is_cached = strain_.lasting_disk_wait() < tolerated_wait() / 5;
  const std::int64_t most_led = std::llround((is_cached ? kMostShares : kMostSharesFromDisk) * share) + inherited();
  // A slow host looks well once it has lent enough.
  const bool is_resting = !reclaimer_.lent().empty() && context_.env.loop.now() < next_recall_at_;
  Room room{.wait_us = strain_.wait_to_expect().count(),
            .busy = strain_.busy_with(led_weight()),
            .for_one_more = strain_.busy_with(1),
            .places = is_resting || !reclaimer_.has_its_links() ? 0 : most_led - std::ssize(led_),
            .has_calls = strain_.calls() > 0};
  for (const GroupId group : groups) {
    const std::optional<GroupStatus> status = context_.replicas.status(group);
    if (!status || !status->caught_up || status->has_backlog || !could_lead_(group)) room.unfit.push_back(group);
  }
  return room;
}

void Lender::ask(const std::map<NodeId, AskRoom>& questions, Fn<void(std::map<NodeId, Room>)> done) {
  struct Round {
    std::size_t open;
    Fn<void(std::map<NodeId, Room>)> done;
    std::map<NodeId, Room> rooms;
  };
  asking_ = !questions.empty();
  const auto round = std::make_shared<Round>(questions.size(), std::move(done));
  for (const auto& [node, question] : questions) {
    context_.bus.ask(node, question, kAskTimeout, [this, round, node](Result<Room> room) {
      if (room) round->rooms[node] = *std::move(room);
      if (--round->open > 0) return;
      asking_ = false;
      round->done(std::move(round->rooms));
    });
  }
}

// ---- Lending

void Lender::seek_borrowers() {
  const Catalog& catalog = *context_.catalog;
  std::vector<Led> led;
  std::map<NodeId, AskRoom> questions;
  for (const GroupId group : led_ | std::views::keys) {
    const std::optional<GroupStatus> status = context_.replicas.status(group);
    if (!status || group.value >= catalog.placement.size()) continue;
    const std::vector<NodeId>& placed = catalog.placement[group.value];
    Led& one = led.emplace_back(Led{.group = group, .weight = weight_of(group), .home = placed.front()});
    for (const NodeId node : placed) {
      if (node == context_.env.self || catalog.moving.contains(group) || contains(status->lagging, node)) continue;
      one.followers.push_back(node);
      questions[node].groups.push_back(group);
    }
  }
  Need need{strain_.wait(), strain_.excess()};
  // It would pay for the change at its slow pace, just when it has a queue, and still be late with what it kept.
  if (strain_.is_robbed() && led.size() <= kFewToLendTogether) need.excess = 1;
  if (!strain_.exceeds(tolerated_wait())) need.busiest_taker = strain_.calls() - kClearGain;
  ask(questions, [this, led = std::move(led), need](std::map<NodeId, Room> rooms) {
    next_loan_at_ = std::max(next_loan_at_, context_.env.loop.now() + kBetweenLoans);
    lend(choose_loans(need, led, std::move(rooms)));
  });
}

void Lender::lend(const std::map<GroupId, NodeId>& loans) {
  if (loans.empty()) return;
  TH_PROBE("cluster.lent");
  log::info("calls wait {} ms here, so other nodes are to lead {} of its {} partitions", strain_.wait() / 1ms,
            loans.size(), led_.size());
  lent_at_ = context_.env.loop.now();
  loans_.Increment(static_cast<double>(loans.size()));
  for (const auto& [group, borrower] : loans) {
    note_loan(group);
    context_.replicas.transfer(group, borrower);
  }
}

void Lender::note_loan(GroupId group) {
  reclaimer_.lend(group);
  const Instant now = context_.env.loop.now();
  const Duration least = kLeastLoan * context_.env.limits.steady_after;
  if (const std::optional<Instant> recalled_at = std::exchange(recalled_at_, std::nullopt))
    patience_ = now < *recalled_at + least ? std::min(2 * patience_, kMostPatience) : 1;
  next_recall_at_ = now + patience_ * least;
  next_offer_at_ = now + kBetweenOffers;
}

// ---- Recalling

void Lender::offer_to_take_back() {
  next_offer_at_ = context_.env.loop.now() + kBetweenOffers;
  std::map<NodeId, AskRoom> questions;
  for (const GroupId group : std::set(reclaimer_.lent())) {
    const NodeId borrower = context_.replicas.hint(group).leader;
    if (borrower == context_.env.self) {
      reclaimer_.recall(group);
    } else if (borrower) {
      questions.try_emplace(borrower);
    }
  }
  ask(questions, [this](const std::map<NodeId, Room>& borrowers) { take_back(borrowers); });
}

void Lender::take_back(const std::map<NodeId, Room>& borrowers) {
  const Instant now = context_.env.loop.now();
  const bool is_due = now >= next_recall_at_ && strain_.stopped() < kOftenStopped;
  double weight = led_weight();
  std::size_t left = std::max<std::size_t>((led_.size() + reclaimer_.lent().size()) / kRecallsForAShare, 1);
  // The pace of a host that leads nothing is that of its worst moment.
  const bool knows_its_pace = weight > 0;
  for (const GroupId group : std::set(reclaimer_.lent())) {
    const auto borrower = borrowers.find(context_.replicas.hint(group).leader);
    if (borrower == borrowers.end() && !is_due) continue;
    if (borrower != borrowers.end() && borrower->second.has_calls) {
      const Room& theirs = borrower->second;
      if (!is_due || left == 0) continue;
      if (strain_.lasting_wait() > std::max(tolerated_wait() / 5, Duration(theirs.wait_us))) continue;
      if (knows_its_pace && strain_.busy_with(weight + weight_of(group)) > std::max(kBusiestAfterARecall, theirs.busy))
        continue;
      --left;
      next_recall_at_ = now + context_.env.limits.steady_after;
    }
    TH_PROBE("cluster.recalled");
    reclaimer_.recall(group);
    recalled_at_ = now;
    weight += weight_of(group);
  }
}

// A node that was cut off or paused takes its leaders back once it has the sums that calls have asked for meanwhile.
// That wait is of no use while a stand-in lacks them too, and is too full to make them.
void Lender::relieve_stand_ins() {
  std::map<NodeId, AskRoom> questions;
  for (const GroupId group : reclaimer_.held_up()) {
    const NodeId leader = context_.replicas.hint(group).leader;
    if (leader && kind_of(group) == GroupKind::partition) questions[leader].groups.push_back(group);
  }
  if (questions.empty()) return;
  next_offer_at_ = context_.env.loop.now() + kBetweenOffers;
  ask(questions, [this](const std::map<NodeId, Room>& stand_ins) {
    for (const Room& room : stand_ins | std::views::values) {
      if (Duration(room.wait_us) <= tolerated_wait()) continue;
      for (const GroupId group : room.unfit) reclaimer_.reclaim_unprepared(group);
    }
  });
}

}  // namespace th::cluster
