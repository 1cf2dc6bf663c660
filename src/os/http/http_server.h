#pragma once

#include <deque>

#include "os/http/http_connection.h"
#include "os/http/pg_connection.h"
#include "os/http/tls_door.h"
#include "os/loop/threads.h"
#include "os/net/sockets.h"

namespace th {

// Serves HTTP/1.1 and PostgreSQL's protocol, on the IO threads if there are any. Made on the main loop's thread, and
// destroyed once all loops have stopped and whoever holds a `respond` has gone.
class HttpServer {
 public:
  HttpServer(IoThreads& io, const Limits& limits, Metrics& metrics, std::unique_ptr<Listener> listener,
             const std::optional<TlsContext>& tls);

  // Before start(). With null, on the same port as HTTP.
  void serve_postgres(std::unique_ptr<Listener> own_listener);
  void start(HttpHandler& handler);
  // Calls `done` once the answers that have been given so far are sent, or at the deadline. Later ones do not count, or
  // busy clients could keep a node from stopping.
  void finish_answers(Instant deadline, Task done);

 private:
  enum class Protocols : std::uint8_t { http, postgres, both };

  void accept(Listener& listener, Protocols protocols, Descriptor socket);
  // On the loop of that place.
  void open(std::size_t place, Protocols protocols, HttpConnection::Welcome welcome, std::unique_ptr<Stream> stream,
            Quota::Share seat);
  std::optional<Error> postgres_refusal(HttpConnection::Welcome welcome, const Stream& stream) const;

  IoThreads& io_;
  const Limits& limits_;
  Metrics& metrics_;
  Intake intake_;
  Quota connections_;
  Quota unfinished_bytes_;
  Quota body_bytes_;
  Quota answer_bytes_;
  Quota unsent_answers_;
  bool closing_ = false;
  std::deque<HttpConnection::Home> homes_;
  PgConnection::Running statements_;
  std::optional<pgwire::Readiness> readiness_;
  std::deque<PgConnection::Home> pg_homes_;
  std::deque<TlsDoor> doors_;
  std::size_t accepted_ = 0;
  std::unique_ptr<Listener> listener_;
  Protocols protocols_ = Protocols::http;  // Of that one.
  std::unique_ptr<Listener> pg_listener_;
};

}  // namespace th
