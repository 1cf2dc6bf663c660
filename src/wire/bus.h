#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "base/codec.h"
#include "env/env.h"
#include "wire/epoch_clock.h"

namespace th {

// Names a message on the wire. Each protocol owns a range, and a number is never given a new meaning:
//   1xx replica/   2xx cluster/   3xx shard/   4xx call/   5xx deploy/   6xx ingest/   7xx results/   8xx api/
//   9xx archive/
struct MessageKind {
  std::uint16_t number;
  Lane lane;
};

// The name of this symbol tells the number of each message that the program takes. See tests/upgrades/wire_shapes.py.
template <class Message, std::uint16_t kNumber, class Reply>
[[gnu::used]] inline constexpr char kTakenAs = 0;

// Typed messages and requests between nodes, with the delivery of Network. Loop thread only.
//
//   struct Ping {
//     static constexpr MessageKind kKind{299, Lane::calls};
//     using Reply = std::uint64_t;  // Only for requests.
//     std::string text;
//   };
//
// A std::string_view in a received message is valid only during the handler.
class Bus final : Network::Receiver {
 public:
  explicit Bus(Env& env);
  ~Bus() override;

  EpochClock& epochs() { return epochs_; }

  template <class Message>
  void send(NodeId to, const Message& message) {
    transmit(to, Message::kKind.lane, Message::kKind.number, 0, message);
  }

  // For a small message that is in no hurry. It leaves on Lane::calls, in one write with the next message that goes
  // there, or else by itself after `patience`. A write costs a small machine far more than the bytes in it.
  template <class Message>
  void send_along(NodeId to, const Message& message, Duration patience) {
    add_rider(to, frame(Message::kKind.number, 0, message), patience);
  }

  template <class Message>
  void on(Fn<void(NodeId from, Message)> handler) {
    static_assert(kTakenAs<Message, Message::kKind.number, void> == 0);
    add_handler(Message::kKind, [handler = std::move(handler)](NodeId from, Ticket, std::string_view bytes) mutable {
      auto message = abi::decode<Message>(bytes);
      if (!message) return false;
      handler(from, *std::move(message));
      return true;
    });
  }

  // Calls `done` once, never from inside ask(). Silence gives Code::unavailable with reason "timeout", and a broken
  // connection "unreachable"; in both cases the peer may have acted, or may yet. Returns a ticket for abandon().
  using Ticket = std::uint64_t;
  template <class Request>
  Ticket ask(NodeId to, const Request& request, Duration timeout, Done<typename Request::Reply> done) {
    const Ticket ticket =
        expect_reply(to, Request::kKind.lane, timeout, [done = std::move(done)](Result<std::string_view> raw) mutable {
          if (!raw) return done(std::unexpected(std::move(raw).error()));
          auto reply = decode<Result<typename Request::Reply>>(*raw);
          done(reply ? *std::move(reply) : std::unexpected(std::move(reply).error()));
        });
    transmit(to, Request::kKind.lane, Request::kKind.number, ticket, request);
    return ticket;
  }

  // Drops the request's `done` without calling it.
  void abandon(Ticket ticket);

  template <class Request>
  void serve(Fn<void(NodeId from, Request, Done<typename Request::Reply>)> handler) {
    static_assert(kTakenAs<Request, Request::kKind.number, Result<typename Request::Reply>> == 0);
    add_handler(Request::kKind,
                [this, handler = std::move(handler)](NodeId from, Ticket ticket, std::string_view bytes) mutable {
                  auto request = abi::decode<Request>(bytes);
                  if (!request) return false;
                  handler(from, *std::move(request), [this, from, ticket](Result<typename Request::Reply> reply) {
                    transmit(from, Request::kKind.lane, kReplyNumber, ticket, reply);
                  });
                  return true;
                });
  }

  // Tells of every broken or refused connection, for as long as the bus lives.
  void on_peer_reset(Fn<void(NodeId, Lane)> listener) { reset_listeners_.push_back(std::move(listener)); }

 private:
  static constexpr std::uint16_t kReplyNumber = 0;
  static constexpr std::size_t kMostCopiedBytes = 64_KiB;
  using Handler = Fn<bool(NodeId, Ticket, std::string_view)>;  // False if the bytes did not decode.

  struct Waiting {
    NodeId peer;
    Lane lane;
    Loop::TimerId timer;
    Done<std::string_view> done;
  };

  struct Riders {
    std::vector<Bytes> messages;
    Loop::TimerId timer = 0;
    Instant due = Instant::max();
  };

  template <class Body>
  Bytes frame(std::uint16_t number, Ticket ticket, const Body& body) {
    draft_.clear();
    abi::Writer writer(draft_);
    writer.put(number);
    writer.put(ticket);
    writer.put(epochs_.now());
    writer.put(body);
    return draft_.size() <= kMostCopiedBytes ? Bytes(draft_) : std::exchange(draft_, {});
  }

  template <class Body>
  void transmit(NodeId to, Lane lane, std::uint16_t number, Ticket ticket, const Body& body) {
    if (lane == Lane::calls) send_riders(to);
    env_.network.send(to, lane, frame(number, ticket, body));
  }

  void add_rider(NodeId to, Bytes message, Duration patience);
  void send_riders(NodeId to);
  void add_handler(MessageKind kind, Handler handler);
  Ticket expect_reply(NodeId peer, Lane lane, Duration timeout, Done<std::string_view> done);
  void settle(Ticket ticket, Result<std::string_view> outcome);
  void on_message(NodeId from, std::string_view message) override;
  void on_reset(NodeId peer, Lane lane) override;

  Env& env_;
  EpochClock epochs_;
  Ticket last_ticket_;  // Starts at random, so that a reply to an earlier run of this node matches nothing.
  std::unordered_map<std::uint16_t, Handler> handlers_;
  absl::flat_hash_map<Ticket, Waiting> waiting_;
  absl::flat_hash_map<NodeId, Riders> riders_;
  Bytes draft_;  // Of the last small message. Growing a string from nothing took five allocations for each.
  std::vector<Fn<void(NodeId, Lane)>> reset_listeners_;
};

}  // namespace th
