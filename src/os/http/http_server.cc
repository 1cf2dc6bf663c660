#include "os/http/http_server.h"

namespace th {
namespace {

// Beyond the limit, this many connections at a time get one request served, so that a storm shuts out neither health
// checks nor writes. As many more are told why they are refused, and the rest are just closed.
// The limit has been fitted to the descriptors that the process may have, so this follows it.
std::uint64_t most_extra_connections(const Limits& limits) {
  return std::clamp<std::uint64_t>(limits.http_connections / 8, 16, 256);
}

// OpenSSL takes up to 140 KiB for a handshake that a few bytes have begun.
constexpr std::size_t kMostHandshakes = 1024;
constexpr Duration kUnsentPoll = 20ms;
// Clients that are turned away come straight back. In the kernel's queue they cost nothing, and get the next free
// seats.
constexpr Duration kPauseWhenFull = 2ms;

}  // namespace

HttpServer::HttpServer(IoThreads& io, const Limits& limits, Metrics& metrics, std::unique_ptr<Listener> listener,
                       const std::optional<TlsContext>& tls)
    : io_(io),
      limits_(limits),
      metrics_(metrics),
      connections_(metrics.gauge("http_connections", "Open connections from clients.")),
      unfinished_bytes_(metrics.gauge("http_unfinished_bytes", "Heads and small bodies that have arrived in part.")),
      body_bytes_(metrics.gauge("http_body_bytes", "Memory held by large request bodies.")),
      answer_bytes_(metrics.gauge("http_answer_bytes", "Memory held by large answers that are being sent.")),
      unsent_answers_(metrics.gauge("http_unsent_answers", "Large answers that are being sent.")),
      listener_(std::move(listener)) {
  if (!tls) return;
  for (EventLoop* const loop : io.handshake_loops())
    doors_.emplace_back(*loop, *tls, kMostHandshakes / io.handshake_loops().size());
}

void HttpServer::serve_postgres(std::unique_ptr<Listener> own_listener) {
  pg_listener_ = std::move(own_listener);
  if (!pg_listener_) protocols_ = Protocols::both;
}

void HttpServer::start(HttpHandler& handler) {
  prometheus::Gauge& sessions = metrics_.gauge("postgres_connections", "Open connections from PostgreSQL's clients.");
  readiness_.emplace(io_.main(), handler, [this](const Error& cause) {
    for (PgConnection::Home& home : pg_homes_) {
      home.loop.post([&home, cause] {
        for (const auto& connection : home.open) connection->send_away(cause);
      });
    }
  });
  for (EventLoop* const loop : io_.loops()) {
    homes_.push_back({*loop,
                      io_.main(),
                      handler,
                      limits_,
                      metrics_,
                      intake_,
                      connections_,
                      unfinished_bytes_,
                      body_bytes_,
                      answer_bytes_,
                      unsent_answers_,
                      closing_,
                      {}});
    pg_homes_.push_back({*loop, io_.main(), handler, limits_, sessions, connections_, body_bytes_, answer_bytes_,
                         unsent_answers_, closing_, statements_, *readiness_});
  }
  listener_->start(std::bind_front(&HttpServer::accept, this, std::ref(*listener_), protocols_));
  if (pg_listener_)
    pg_listener_->start(std::bind_front(&HttpServer::accept, this, std::ref(*pg_listener_), Protocols::postgres));
}

void HttpServer::finish_answers(Instant deadline, Task done) {
  closing_ = true;
  if (unsent_answers_.used() == 0 || io_.main().now() >= deadline) return done();
  io_.main().start_timer(
      kUnsentPoll, [this, deadline, done = std::move(done)]() mutable { finish_answers(deadline, std::move(done)); });
}

std::optional<Error> HttpServer::postgres_refusal(HttpConnection::Welcome welcome, const Stream& stream) const {
  if (!doors_.empty() && stream.tls() == nullptr)
    return pgwire::refuse("invalid_authorization_specification", "this node needs TLS; set sslmode=verify-full")
        .error();
  if (welcome == HttpConnection::Welcome::to_stay) return std::nullopt;
  return pgwire::refuse("too_many_connections", "this node has {} connections", limits_.http_connections).error();
}

void HttpServer::open(std::size_t place, Protocols protocols, HttpConnection::Welcome welcome,
                      std::unique_ptr<Stream> stream, Quota::Share seat) {
  std::optional<Error> refusal = postgres_refusal(welcome, *stream);
  HttpConnection::HandOver to_postgres = [&home = pg_homes_[place], refusal](auto own_stream, Quota::Share own_seat) {
    std::make_shared<PgConnection>(home, std::move(own_stream), std::move(own_seat), refusal)->start();
  };
  if (protocols == Protocols::postgres) return to_postgres(std::move(stream), std::move(seat));
  if (protocols == Protocols::http) to_postgres = nullptr;
  std::make_shared<HttpConnection>(homes_[place], std::move(stream), std::move(seat))
      ->start(welcome, std::move(to_postgres));
}

void HttpServer::accept(Listener& listener, Protocols protocols, Descriptor socket) {
  Quota::Share seat(connections_);
  const auto fits = [&](unsigned extras) {
    return seat.grow_to(1, limits_.http_connections + extras * most_extra_connections(limits_));
  };
  using enum HttpConnection::Welcome;
  const HttpConnection::Welcome welcome = fits(0) ? to_stay : fits(1) ? for_one_request : none;
  if (welcome != to_stay) listener.pause(kPauseWhenFull);
  if (welcome == none && !fits(2)) return;
  const std::size_t place = ++accepted_ % homes_.size();
  auto serve = [this, place, protocols, welcome, seat = std::move(seat)](EventLoop& from,
                                                                         std::unique_ptr<Stream> stream) mutable {
    from.hand_to(homes_[place].loop,
                 [this, place, protocols, welcome, seat = std::move(seat), stream = std::move(stream)]() mutable {
                   open(place, protocols, welcome, std::move(stream), std::move(seat));
                 });
  };
  if (doors_.empty()) {
    const Instant last_input = io_.main().now() - since_last_input(socket.get());
    auto stream = std::make_unique<Stream>(std::move(socket), nullptr);
    stream->date_from(last_input);
    return serve(io_.main(), std::move(stream));
  }

  TlsDoor& door = doors_[accepted_ % doors_.size()];
  const Duration patience = welcome == to_stay ? limits_.http_idle_timeout : limits_.slow_client_grace;
  io_.main().hand_to(door.loop(), [&door, patience, socket = std::move(socket), serve = std::move(serve)]() mutable {
    door.admit(std::move(socket), patience, std::bind_front(std::move(serve), std::ref(door.loop())));
  });
}

}  // namespace th
