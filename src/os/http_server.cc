#include "os/http_server.h"

namespace th {
namespace {

// Beyond the limit, this many connections at a time are told why they are refused. The rest are just closed.
constexpr std::uint64_t kRefusingConnections = 256;

}  // namespace

HttpServer::HttpServer(IoThreads& io, const Limits& limits, Metrics& metrics, std::unique_ptr<Listener> listener,
                       std::optional<TlsContext> tls)
    : io_(io),
      limits_(limits),
      metrics_(metrics),
      tls_(std::move(tls)),
      connections_(metrics.gauge("http_connections", "Open connections from clients.")),
      body_bytes_(metrics.gauge("http_body_bytes", "Memory held by large request bodies.")),
      listener_(std::move(listener)) {}

void HttpServer::start(HttpHandler& handler) {
  for (EventLoop* const loop : io_.loops()) {
    homes_.push_back({*loop, io_.main(), handler, limits_, metrics_, body_bytes_, {}});
  }
  listener_->start([this](Descriptor socket) { accept(std::move(socket)); });
}

void HttpServer::accept(Descriptor socket) {
  Quota::Share seat(connections_);
  const bool welcome = seat.grow_to(1, limits_.http_connections);
  if (!welcome && !seat.grow_to(1, limits_.http_connections + kRefusingConnections)) return;
  HttpConnection::Home& home = homes_[accepted_++ % homes_.size()];
  io_.main().hand_to(home.loop, [this, &home, welcome, socket = std::move(socket), seat = std::move(seat)]() mutable {
    auto tls = tls_ ? std::make_unique<TlsSession>(*tls_, TlsSession::Side::accepting) : nullptr;
    std::make_shared<HttpConnection>(home, std::move(socket), std::move(tls), std::move(seat))->start(welcome);
  });
}

}  // namespace th
