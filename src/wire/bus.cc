#include "wire/bus.h"

#include <algorithm>

#include "base/check.h"
#include "base/log.h"

namespace th {

Bus::Bus(Env& env) : env_(env), epochs_(env.loop), last_ticket_(env.loop.random() >> 1) { env.network.listen(*this); }

// Callers see in which order a stopping node drops their requests, and a seed of the simulator must fix that order.
Bus::~Bus() {
  std::vector<Ticket> tickets;
  tickets.reserve(waiting_.size());
  for (const auto& [ticket, waiting] : waiting_) tickets.push_back(ticket);
  std::ranges::sort(tickets);
  for (const Ticket ticket : tickets) waiting_.erase(ticket);
}

void Bus::add_rider(NodeId to, Bytes message, Duration patience) {
  Riders& riders = riders_[to];
  riders.messages.push_back(std::move(message));
  const Instant due = env_.loop.now() + patience;
  if (riders.due <= due) return;
  if (riders.timer) env_.loop.cancel_timer(riders.timer);
  riders.due = due;
  riders.timer = env_.loop.start_timer(patience, [this, to] { send_riders(to); });
}

void Bus::send_riders(NodeId to) {
  auto entry = riders_.extract(to);
  if (!entry) return;
  env_.loop.cancel_timer(entry.mapped().timer);
  for (Bytes& message : entry.mapped().messages) env_.network.send(to, Lane::calls, std::move(message));
}

void Bus::add_handler(MessageKind kind, Handler handler) {
  TH_CHECK(handlers_.emplace(kind.number, std::move(handler)).second);
}

Bus::Ticket Bus::expect_reply(NodeId peer, Lane lane, Duration timeout, Done<std::string_view> done) {
  const Ticket ticket = ++last_ticket_;
  const Loop::TimerId timer = env_.loop.start_timer(timeout, [this, ticket, peer] {
    settle(ticket, fail(Code::unavailable, "timeout", "node {} did not answer in time", peer));
  });
  waiting_.emplace(ticket, Waiting{peer, lane, timer, std::move(done)});
  return ticket;
}

void Bus::abandon(Ticket ticket) {
  if (auto entry = waiting_.extract(ticket)) env_.loop.cancel_timer(entry.mapped().timer);
}

void Bus::settle(Ticket ticket, Result<std::string_view> outcome) {
  auto entry = waiting_.extract(ticket);
  if (!entry) return;
  env_.loop.cancel_timer(entry.mapped().timer);
  entry.mapped().done(std::move(outcome));
}

void Bus::on_message(NodeId from, std::string_view message) {
  abi::Reader reader(message);
  const auto number = reader.get<std::uint16_t>();
  const auto ticket = reader.get<Ticket>();
  const auto epoch = reader.get<Epoch>();
  if (reader.ok()) epochs_.witness(epoch);
  if (reader.ok() && number == kReplyNumber) {
    const auto waiting = waiting_.find(ticket);
    if (waiting != waiting_.end() && waiting->second.peer == from) settle(ticket, reader.rest());
    return;
  }
  const auto handler = handlers_.find(number);
  if (!reader.ok() || handler == handlers_.end() || !handler->second(from, ticket, reader.rest())) {
    log::warn("dropped an unreadable message of kind {} from node {}", number, from);
  }
}

void Bus::on_reset(NodeId peer, Lane lane) {
  std::vector<Ticket> lost;
  for (const auto& [ticket, waiting] : waiting_) {
    if (waiting.peer == peer && waiting.lane == lane) lost.push_back(ticket);
  }
  std::ranges::sort(lost);
  for (auto& listener : reset_listeners_) listener(peer, lane);
  for (const Ticket ticket : lost) {
    settle(ticket, fail(Code::unavailable, "unreachable", "the connection to node {} broke", peer));
  }
}

}  // namespace th
