#pragma once

#include <map>
#include <unordered_set>

#include "env/http.h"
#include "os/http/quota.h"
#include "os/net/stream.h"
#include "pgwire/readiness.h"
#include "pgwire/session.h"

namespace th {

// The connection of one of PostgreSQL's clients. It lives on its socket's loop, and goes to the main loop only with its
// session's requests.
class PgConnection final : Stream::Owner, public std::enable_shared_from_this<PgConnection> {
 public:
  // The statements that run, by the keys that cancel them. Main loop only.
  using Running = std::map<pgwire::CancelKey, Task>;

  // What the connections of one loop share. The quotas are those of HTTP.
  struct Home {
    EventLoop& loop;
    EventLoop& main;
    HttpHandler& handler;
    const Limits& limits;
    prometheus::Gauge& sessions;
    const Quota& seats;
    Quota& body_bytes;
    Quota& answer_bytes;
    Quota& unsent_answers;
    const bool& closing;  // Main loop only.
    Running& running;
    pgwire::Readiness& readiness;  // Main loop only.
    std::unordered_set<std::shared_ptr<PgConnection>> open;
  };

  // With a refusal, it serves only to cancel.
  PgConnection(Home& home, std::unique_ptr<Stream> stream, Quota::Share seat, std::optional<Error> refusal);

  void start();
  // Ends the session, if it has given its password.
  void send_away(const Error& cause);

 private:
  std::size_t on_input(std::string_view bytes) override;
  void on_end(const Error& cause) override;
  void on_drained() override;

  std::size_t work(std::string_view input);
  void go_on();
  bool reserve_input();
  bool may_keep(std::uint64_t size_bytes);
  void send_output();
  void send_request(pgwire::Request request);
  void take_answer(std::uint64_t number, Result<Bytes> body, Quota::Share unsent);
  void watch(Duration idle);
  void linger();
  void hang_up();
  void close();

  Home& home_;
  std::unique_ptr<Stream> stream_;
  Quota::Share seat_;
  Quota::Share body_share_;
  Quota::Share answer_share_;
  std::optional<Quota::Share> unsent_;
  const pgwire::CancelKey key_;
  pgwire::Session session_;
  Timer watch_timer_;
  Timer turn_timer_;
  std::uint64_t requests_ = 0;
  std::shared_ptr<std::atomic<bool>> given_up_;  // While the latest request is open.
  std::uint64_t held_input_bytes_ = 0;
  bool has_moved_ = false;  // Since the last watch.
  bool input_ended_ = false;
  bool lingers_ = false;
  bool closed_ = false;
};

}  // namespace th
