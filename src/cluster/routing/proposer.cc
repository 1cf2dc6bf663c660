#include "cluster/routing/proposer.h"

#include "base/check.h"
#include "base/limits.h"
#include "cluster/routing/drift.h"
#include "cluster/routing/router.h"

namespace th {
namespace {

constexpr Duration kTick = 20ms;
constexpr Duration kLongestPause = 100ms;  // Between flushes.
constexpr Duration kLongestRest = 320ms;
constexpr std::uint64_t kFullMessageBytes = 2_MiB;
constexpr std::uint64_t kEnvelopeBytes = 4_KiB;
// The parts of a bulk load wait in queues on every busy host. Each suspicion sends four messages, and would repeat
// them for all partitions just when the hosts have no time to spare.
constexpr std::uint64_t kBytesForMorePatience = 1_MiB;
constexpr std::uint64_t kMostPatiences = 8;
constexpr int kPatiencesToLapse = 8;

std::uint64_t size_of(std::span<const Proposal> proposals) {
  std::uint64_t size_bytes = 0;
  for (const Proposal& proposal : proposals) size_bytes += proposal.command.size();
  return size_bytes;
}

Duration patience_for(std::span<const Proposal> proposals, const Limits& limits) {
  return limits.suspect_after *
         static_cast<std::int64_t>(std::min(1 + size_of(proposals) / kBytesForMorePatience, kMostPatiences));
}

bool is_small_write(std::span<const Proposal> proposals, const Limits& limits) {
  const auto is_for_partition = [](const Proposal& one) { return kind_of(one.group) == GroupKind::partition; };
  return std::ranges::all_of(proposals, is_for_partition) && size_of(proposals) <= limits.light_append_bytes;
}

std::unexpected<Error> timed_out(GroupId group, bool overloaded) {
  const std::string what = kind_of(group) == GroupKind::partition ? fmt::format("partition {}", partition_of(group))
                           : group == kCatalogGroup               ? "the catalog"
                                                                  : fmt::format("group {}", group);
  if (overloaded) return fail(Code::unavailable, "overloaded", "{} has too many writes waiting", what);
  return fail(Code::unavailable, "no_leader", "no leader of {} confirmed the write in time", what);
}

}  // namespace

std::int64_t Proposer::Reading::at(Instant instant) const {
  const Duration span = instant - received;
  return shown.us + (span - cluster::most_drift(span)).count();
}

Proposer::Proposer(cluster::Context context, Router& router)
    : context_(context),
      router_(router),
      last_attempt_(context.env.loop.random() >> 16),
      budget_(context.env.limits.host_message_cost, kLongestPause),
      pace_timer_(context.env.loop),
      tick_timer_(context.env.loop) {
  router.on_change([this] { on_router_change(); });
  detour::on<cluster::Proposed>(
      context.bus, [this](Way from, cluster::Proposed proposed) { on_outcomes(from, std::move(proposed)); });
  context.bus.on_peer_reset([this](NodeId host, Lane lane) {
    if (lane == Lane::bulk) on_reset(host);
  });
}

void Proposer::submit(std::vector<Proposal> proposals, Duration timeout, Fn<void(std::vector<Result<Bytes>>)> done) {
  submit(std::move(proposals), context_.env.loop.now() + timeout, std::move(done));
}

void Proposer::submit(std::vector<Proposal> proposals, Instant deadline, Fn<void(std::vector<Result<Bytes>>)> done,
                      std::shared_ptr<const std::atomic<bool>> given_up, Fn<bool(Instant lapse)> gives_way) {
  const Limits& limits = context_.env.limits;
  const Instant now = context_.env.loop.now();
  const auto batch = std::make_shared<Batch>(std::vector<Result<Bytes>>(proposals.size()), 0, now, deadline,
                                             patience_for(proposals, limits), std::move(done), std::move(given_up),
                                             std::move(gives_way));
  // A ride must leave the time to find it lost, and to try again.
  const Duration ride_patience = batch->patience + 2 * wave_gap_;
  if (now < waves_until_ && deadline - now >= 2 * ride_patience && is_small_write(proposals, limits)) {
    batch->ride = wave_gap_;
    batch->patience = ride_patience;
  }
  const bool full = held_bytes_ >= limits.proposal_queue_bytes;
  for (std::size_t slot = 0; slot < proposals.size(); ++slot) {
    const std::size_t size = proposals[slot].command.size();
    if (full) {
      batch->outcomes[slot] = fail(Code::unavailable, "overloaded", "this node has too many writes waiting");
    } else if (size + kEnvelopeBytes > limits.message_bytes) {
      batch->outcomes[slot] = fail(Code::too_large, "command", "{} bytes for one partition are too many at once", size);
    } else {
      held_bytes_ += size;
      ++batch->open;
      ++open_by_group_[proposals[slot].group];
      items_.emplace_hint(items_.end(), ++last_attempt_,
                          Item{std::move(proposals[slot]), batch, slot, Stage::queued, now + batch->patience});
      queued_.push_back(last_attempt_);
    }
  }
  if (batch->open == 0) return context_.env.loop.post([batch] { batch->done(std::move(batch->outcomes)); });
  commands_of_open_batches_ += proposals.size();
  schedule_flush();
  if (!tick_timer_.pending()) tick_timer_.start(kTick, [this] { tick(); });
}

void Proposer::follow_waves(Duration gap) {
  wave_gap_ = gap;
  waves_until_ = context_.env.loop.now() + gap;
}

// What lies in the socket of a cut link or a paused host cannot be called back. So a command that may be given up is
// good for a short while only, and is then sent anew. That while doubles, so that a slow link gets it through.
Instant Proposer::lapse_of(const Item& item, Instant now) {
  const Batch& batch = *item.batch;
  if (!batch.given_up) return batch.deadline;
  return std::min(batch.deadline, now + batch.patience * (kPatiencesToLapse << std::min(item.lapses, 8U)));
}

// Unlike one whose leader is only slow or busy.
bool Proposer::finds_no_leader(const Item& item) const {
  return item.stage == Stage::resting ? !item.overloaded
                                      : item.stage == Stage::queued && !readings_.contains(item.way.to);
}

void Proposer::schedule_flush() {
  if (queued_.empty() || pace_timer_.pending() || std::exchange(flush_scheduled_, true)) return;
  context_.env.loop.at_end_of_turn([this] {
    flush_scheduled_ = false;
    flush();
  });
}

void Proposer::flush() {
  const Limits& limits = context_.env.limits;
  const std::uint64_t full_bytes = std::min(kFullMessageBytes, limits.message_bytes / 2);
  const Instant now = context_.env.loop.now();
  std::map<std::pair<Way, Duration>, std::pair<cluster::Propose, std::uint64_t>> messages;
  std::erase_if(queued_, [&](std::uint64_t attempt) {
    const auto position = items_.find(attempt);
    if (position == items_.end()) return true;
    Item& item = position->second;
    if (item.batch->is_over(now)) return true;  // The next tick fails it.
    item.way = router_.way(item.proposal.group);
    item.term = router_.hint(item.proposal.group).term;
    const NodeId host = item.way.to;
    if (!host || unanswered_bytes_[host] >= limits.proposal_window_bytes) return false;
    if (!readings_.contains(host)) {
      ask_time(item.way);
      return false;
    }

    const Bytes& command = item.proposal.command;
    const Duration ride = std::exchange(item.was_sent, true) || item.way.via ? 0us : item.batch->ride;
    auto& [message, size_bytes] = messages[{item.way, ride}];
    if (size_bytes > 0 && size_bytes + command.size() > full_bytes) {
      send(item.way, ride, std::exchange(message, {}));
      size_bytes = 0;
    }
    const Reading& reading = readings_.at(host);
    message.run = reading.shown.run;
    message.entries.push_back(
        {attempt, item.proposal.group, command, item.proposal.from_reserve, reading.at(lapse_of(item, now))});
    item.batch->last_lapse = std::max(item.batch->last_lapse, lapse_of(item, now));
    size_bytes += command.size() + sizeof(cluster::Propose::Entry);
    unanswered_bytes_[host] += command.size();
    item.stage = Stage::sent;
    item.due = now + item.batch->patience;
    return true;
  });
  for (auto& [route, message] : messages) send(route.first, route.second, std::move(message.first));
  // Small writes mostly go to different hosts, so waiting saves few messages. It is for a node that cannot keep up.
  budget_.spend(messages.size(), now);
  if (const Duration wait = budget_.wait(now); wait > 0us) pace_timer_.start(wait, [this] { flush(); });
}

void Proposer::send(Way way, Duration ride, cluster::Propose message) {
  if (ride == 0us) return detour::send(context_.bus, way, message);
  TH_PROBE("proposer.rode");
  message.ride_us.set(context_.env.level, static_cast<std::uint32_t>(ride.count()));
  context_.bus.send_along(way.to, message, ride);
}

// Once a tick, until the host has answered.
void Proposer::ask_time(Way way) {
  const Instant now = context_.env.loop.now();
  const auto [asked, first] = time_asked_.try_emplace(way, now);
  if (!first && now - asked->second < kTick) return;
  asked->second = now;
  detour::send(context_.bus, way, cluster::AskTime{});
}

void Proposer::leave_host(Item& item) {
  if (item.stage == Stage::sent) unanswered_bytes_[item.way.to] -= item.proposal.command.size();
}

// Under a new number, so that a late failure of the last attempt does not count against this one.
void Proposer::requeue(Items::iterator position) {
  TH_PROBE("proposer.resent");
  auto entry = items_.extract(position);
  leave_host(entry.mapped());
  entry.mapped().stage = Stage::queued;
  entry.key() = ++last_attempt_;
  items_.insert(items_.end(), std::move(entry));
  queued_.push_back(last_attempt_);
}

void Proposer::rest(Item& item) {
  leave_host(item);
  item.stage = Stage::resting;
  item.due = context_.env.loop.now() + std::min(kTick * (1 << std::min(item.failures++, 8U)) / 2, kLongestRest);
  if (!item.overloaded) router_.doubt(item.proposal.group);
}

void Proposer::finish(Items::iterator position, Result<Bytes> outcome) {
  Item& item = position->second;
  leave_host(item);
  held_bytes_ -= item.proposal.command.size();
  if (--open_by_group_[item.proposal.group] == 0) open_by_group_.erase(item.proposal.group);
  if (item.overdue && --overdue_by_group_[item.proposal.group] == 0) overdue_by_group_.erase(item.proposal.group);
  item.batch->outcomes[item.slot] = std::move(outcome);
  if (--item.batch->open == 0) {
    commands_of_open_batches_ -= item.batch->outcomes.size();
    context_.env.loop.at_end_of_turn([batch = item.batch] { batch->done(std::move(batch->outcomes)); });
  }
  items_.erase(position);
}

void Proposer::on_outcomes(Way from, cluster::Proposed proposed) {
  router_.note_answer(from);
  readings_[from.to] = {proposed.now, context_.env.loop.now()};
  time_asked_.erase(from);
  for (auto& [attempt, outcome, hint] : proposed.entries) {
    const auto position = items_.find(attempt);
    if (position == items_.end() || position->second.way.to != from.to) continue;
    Item& item = position->second;
    router_.learn(item.proposal.group, hint);
    if (outcome || outcome.error().code == Code::disk_full || outcome.error().code == Code::too_large) {
      finish(position, std::move(outcome));
    } else if (outcome.error().code == Code::deadline || router_.leader(item.proposal.group) != from.to) {
      if (outcome.error().code == Code::deadline) ++item.lapses;
      requeue(position);
    } else if (item.stage == Stage::sent) {
      item.overloaded = outcome.error().reason == "overloaded";
      rest(item);
    }
  }
  schedule_flush();
}

void Proposer::on_router_change() {
  for (auto next = items_.begin(); next != items_.end();) {
    const auto position = next++;
    const Item& item = position->second;
    const GroupId group = item.proposal.group;
    if (item.stage == Stage::queued) continue;
    if (router_.way(group) != item.way || (item.stage == Stage::resting && router_.hint(group).term != item.term)) {
      requeue(position);
    }
  }
  schedule_flush();
}

void Proposer::on_reset(NodeId host) {
  readings_.erase(host);  // It may be restarting.
  for (auto& [attempt, item] : items_) {
    if (item.stage != Stage::sent || item.way.first_hop() != host) continue;
    item.overloaded = false;
    rest(item);
  }
}

void Proposer::tick() {
  const Instant now = context_.env.loop.now();
  std::map<Way, cluster::Propose> inquiries;
  for (auto next = items_.begin(); next != items_.end();) {
    const auto position = next++;
    Item& item = position->second;
    if (now >= item.batch->submitted + item.batch->patience && !std::exchange(item.overdue, true))
      ++overdue_by_group_[item.proposal.group];
    if (Batch& batch = *item.batch; item.overdue && batch.gives_way && !batch.is_over(now) && finds_no_leader(item) &&
                                    batch.gives_way(batch.last_lapse))
      batch.deadline = now;
    if (item.batch->is_over(now)) {
      finish(position, timed_out(item.proposal.group, item.overloaded));
    } else if (now >= item.due && item.stage == Stage::resting) {
      item.due = now + item.batch->patience;
      requeue(position);
    } else if (now >= item.due) {
      item.due = now + item.batch->patience;
      router_.doubt(item.proposal.group);
      if (item.stage == Stage::sent) inquiries[item.way].overdue.push_back(position->first);
    }
  }
  for (const auto& [way, inquiry] : inquiries) detour::send(context_.bus, way, inquiry);
  schedule_flush();
  if (!items_.empty()) tick_timer_.start(kTick, [this] { tick(); });
}

}  // namespace th
