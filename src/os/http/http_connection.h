#pragma once

#include <memory>
#include <unordered_set>

#include "base/metrics.h"
#include "os/http/intake.h"
#include "os/http/quota.h"
#include "os/http/request_parser.h"
#include "os/net/stream.h"

namespace th {

// One client's connection, which has one request at a time. It lives on its socket's loop, and goes to the main loop
// only to call the handler.
class HttpConnection final : Stream::Owner, public std::enable_shared_from_this<HttpConnection> {
 public:
  // What the connections of one loop share.
  struct Home {
    EventLoop& loop;
    EventLoop& main;
    HttpHandler& handler;
    const Limits& limits;
    Metrics& metrics;
    Intake& intake;
    const Quota& seats;
    Quota& unfinished_bytes;
    Quota& body_bytes;
    Quota& answer_bytes;
    Quota& unsent_answers;
    const bool& closing;  // From then on no answer is added to those. Main loop only.
    std::unordered_set<std::shared_ptr<HttpConnection>> open;
  };

  HttpConnection(Home& home, std::unique_ptr<Stream> stream, Quota::Share seat);

  enum class Welcome : std::uint8_t { to_stay, for_one_request, none };
  // Gets the stream, detached and with its input unused, if its first byte shows one of PostgreSQL's clients.
  using HandOver = Fn<void(std::unique_ptr<Stream>, Quota::Share)>;
  void start(Welcome welcome, HandOver to_postgres);

 private:
  enum class State : std::uint8_t {
    idle,
    reading,    // A request has begun.
    waiting,    // For the handler.
    writing,    // A response that did not fit the kernel's buffer.
    lingering,  // After the last response. Closing with bytes unread would reset the connection and could lose it.
    closed,
  };

  std::size_t on_input(std::string_view bytes) override;
  void on_end(const Error& cause) override;
  void on_drained() override;

  void hand_over(HandOver to_postgres);
  Result<std::size_t> read_request(std::string_view bytes);
  Result<> make_room(std::uint64_t request_bytes);
  Result<> reserve_body(std::uint64_t size_bytes);
  void count_wait();
  void screen();
  void screened(Screened verdict);
  bool abandoned() const;
  void sound();
  void dispatch();
  void refuse(const Error& error);
  bool reserve_answer(std::uint64_t size_bytes);
  void respond(HttpResponse response);
  void responded();
  void resume_reading();
  void await_request();
  void watch_idleness(Duration left);
  bool is_crowded() const;
  void watch_rate(std::uint64_t moved_before_bytes);
  std::uint64_t moved_bytes() const;
  void close();

  Home& home_;
  std::unique_ptr<Stream> stream_;
  Quota::Share seat_;
  Quota::Share unfinished_share_;
  Quota::Share body_share_;
  Quota::Share answer_share_;
  std::optional<Quota::Share> unsent_;
  HandOver to_postgres_;  // Until the first byte. May be null.
  Timer timer_;
  State state_ = State::idle;
  Welcome welcome_ = Welcome::to_stay;
  bool is_new_ = true;       // No request of it has reached the handler.
  bool input_held_ = false;  // Bytes have arrived that must wait for the handler.
  bool input_ended_ = false;
  bool pipelined_ = false;  // The current request came before the last was answered.

  // Of the current request.
  std::optional<RequestParser> parser_;
  Instant read_at_;     // When it last got bytes.
  Duration waited_{0};  // For how long its bytes may have lain unread. A slow client does not add to this.
  bool screened_ = false;
  std::uint64_t most_body_bytes_ = 0;
  std::uint64_t request_bytes_ = 0;
  std::shared_ptr<std::atomic<bool>> given_up_;  // While the handler has it.
  bool sounded_ = false;                         // The start of the response has been sent.
  bool head_only_ = false;
  bool keep_alive_ = false;
  bool gives_way_ = false;  // To another connection, since the handler has refused it on a crowded node.
  std::uint64_t response_bytes_ = 0;
};

}  // namespace th
