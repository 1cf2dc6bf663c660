#pragma once

#include "base/result.h"
#include "env/http.h"
#include "env/loop.h"

namespace th::pgwire {

// PostgreSQL's clients go to another node only when a connection ends or is refused. So from its first log-in on, a
// node watches its own /readyz for them. Loop thread only.
class Readiness {
 public:
  // An election or a stall of the node costs no session.
  static constexpr Duration kPatience = 10s;

  // `end_sessions` is called again and again while the node has not been ready for that long, or has handed over.
  Readiness(Loop& loop, HttpHandler& handler, Fn<void(const Error&)> end_sessions)
      : loop_(loop), handler_(handler), end_sessions_(std::move(end_sessions)), timer_(loop) {}

  // Calls `admit` once the node is ready. If it does not become so, that session is ended with the others.
  void await(Task admit);

 private:
  void ask();
  void take(const HttpResponse& response);

  Loop& loop_;
  HttpHandler& handler_;
  Fn<void(const Error&)> end_sessions_;
  Timer timer_;
  bool is_asking_ = false;
  std::optional<Instant> unready_since_;
  std::vector<Task> waiting_;
  const std::shared_ptr<Readiness*> self_ = std::make_shared<Readiness*>(this);  // An answer may outlast it.
};

}  // namespace th::pgwire
