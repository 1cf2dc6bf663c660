#pragma once

// Messages and requests that may travel through a third node, because the link between the two ends is cut.
// Router::way() chooses. The third node only passes them on, so any way gives the same outcome. Loop thread only.

#include "wire/bus.h"

namespace th {

struct Way {
  NodeId to;
  NodeId via;  // None for the direct link.

  NodeId first_hop() const { return via ? via : to; }
  auto operator<=>(const Way&) const = default;
};

namespace detour {

constexpr MessageKind kind_for(MessageKind direct) {
  return {static_cast<std::uint16_t>(direct.number + 1000), direct.lane};
}

template <class Message>
struct Passed {
  static constexpr MessageKind kKind = kind_for(Message::kKind);
  NodeId from;
  NodeId to;
  Message message;
};

template <class Request>
struct Asked {
  static constexpr MessageKind kKind = kind_for(Request::kKind);
  using Reply = Request::Reply;
  NodeId to;
  std::int64_t timeout_us = 0;
  Request request;
};

// These are the methods of Bus with a way for a node. Every node must have called on() or serve() for the message.

template <class Message>
void send(Bus& bus, Way way, const Message& message) {
  way.via ? bus.send(way.via, Passed<Message>{.to = way.to, .message = message}) : bus.send(way.to, message);
}

// The handler gets the way back to the sender.
template <class Message>
void on(Bus& bus, std::invocable<Way, Message> auto handler) {
  bus.on<Message>([handler](NodeId from, Message message) { handler(Way{from}, std::move(message)); });
  bus.on<Passed<Message>>([&bus, handler](NodeId hop, Passed<Message> passed) {
    if (passed.from) return handler(Way{passed.from, hop}, std::move(passed.message));
    passed.from = hop;
    bus.send(passed.to, passed);
  });
}

template <class Request>
Bus::Ticket ask(Bus& bus, Way way, const Request& request, Duration timeout, Done<typename Request::Reply> done) {
  if (!way.via) return bus.ask(way.to, request, timeout, std::move(done));
  return bus.ask(way.via, Asked<Request>{way.to, timeout.count(), request}, timeout, std::move(done));
}

template <class Request>
void serve(Bus& bus, Fn<void(NodeId hop, Request, Done<typename Request::Reply>)> handler) {
  bus.serve<Request>(std::move(handler));
  bus.serve<Asked<Request>>([&bus](NodeId, const Asked<Request>& asked, Done<typename Request::Reply> done) {
    bus.ask(asked.to, asked.request, Duration(asked.timeout_us), std::move(done));
  });
}

}  // namespace detour
}  // namespace th
