#include "os/http/http_connection.h"

#include <poll.h>

#include "base/memory_account.h"
#include "os/http/response_writer.h"
#include "os/loop/allocator.h"
#include "os/net/sockets.h"
#include "pgwire/messages.h"

namespace th {
namespace {

// A body up to this size is read before the handler has seen who sent it, and is not counted.
constexpr std::uint64_t kSmallBodyBytes = 16_KiB;
// An answer up to this size goes to the kernel at once, and is not counted.
constexpr std::uint64_t kSmallAnswerBytes = 64_KiB;
// Bytes that seem to have waited for less may have come just now, to a loop that was idle. The kernel knows.
constexpr Duration kLeastWait = 2 * EventLoop::kLongestWait + 50ms;
constexpr Duration kSoundingGap = 20ms;
// Every response begins so.
constexpr std::string_view kSounding = "HTTP/";

// A request up to this size is taken even by a node that is short of memory.
constexpr std::uint64_t kTinyRequestBytes = 8_KiB;
constexpr std::uint64_t kLeastUnfinishedBytes = 16_MiB;
// Its rows, and their entries in the log.
constexpr std::uint64_t kCopiesOfABody = 2;

}  // namespace

HttpConnection::HttpConnection(Home& home, std::unique_ptr<Stream> stream, Quota::Share seat)
    : home_(home),
      stream_(std::move(stream)),
      seat_(std::move(seat)),
      unfinished_share_(home.unfinished_bytes),
      body_share_(home.body_bytes),
      answer_share_(home.answer_bytes),
      timer_(home.loop) {}

void HttpConnection::start(Welcome welcome, HandOver to_postgres) {
  to_postgres_ = std::move(to_postgres);
  welcome_ = welcome;
  home_.open.insert(shared_from_this());
  stream_->attach(home_.loop, *this, Stream::Priority::paced);
  await_request();
  stream_->offer_input();
}

void HttpConnection::await_request() {
  state_ = State::idle;
  watch_idleness(welcome_ == Welcome::to_stay ? home_.limits.http_idle_timeout : home_.limits.slow_client_grace);
}

// The pools that a storm has filled must not keep others out for long after it.
void HttpConnection::watch_idleness(Duration left) {
  const Duration step = std::min(left, home_.limits.slow_client_grace);
  timer_.start(step, [this, rest = left - step] {
    const std::uint64_t seats = home_.limits.http_connections;
    if (rest > 0us && home_.seats.used() <= seats - seats / 8) return watch_idleness(rest);
    stream_->finish_writing();
    seat_.release();  // At once, or all that are due in this turn would go.
    close();
  });
}

bool HttpConnection::is_crowded() const {
  const std::uint64_t seats = home_.limits.http_connections;
  return home_.seats.used() > seats - seats / 16;
}

// ---- Reading

std::size_t HttpConnection::on_input(std::string_view bytes) {
  if (HandOver next = std::exchange(to_postgres_, nullptr); next && pgwire::opens_a_session(bytes))
    return hand_over(std::move(next)), 0;
  if (state_ == State::lingering) return bytes.size();
  if (state_ == State::waiting || state_ == State::writing) {
    // Holding an extra line end would hide a hang-up.
    if (given_up_ && bytes.find_first_not_of("\r\n") == std::string_view::npos) {
      input_held_ = false;
      return bytes.size();
    }
    input_held_ = true;
    stream_->set_reading(false);
    return 0;
  }
  if (state_ == State::idle) {
    // Some clients end a body with an extra line end, which a server should pass over (RFC 9112, section 2.2).
    const std::size_t start = bytes.find_first_not_of("\r\n");
    if (start == std::string_view::npos) return bytes.size();
    if (start > 0) return start + on_input(bytes.substr(start));
    state_ = State::reading;
    parser_.emplace(home_.limits);
    screened_ = head_only_ = false;
    most_body_bytes_ = kSmallBodyBytes;
    request_bytes_ = 0;
    read_at_ = Instant::min();
    waited_ = 0us;
    watch_rate(0);
  }
  count_wait();
  Result<std::size_t> used = read_request(bytes);
  if (used) {
    request_bytes_ += *used;
    if (Result<> room = make_room(request_bytes_ + (parser_->has_head() ? 0 : bytes.size() - *used)); !room)
      used = std::unexpected(std::move(room).error());
  }
  if (!used) {
    refuse(used.error());
    return bytes.size();
  }
  input_held_ = *used < bytes.size();
  if (parser_->done()) {
    dispatch();
  } else if (parser_->has_head() && !screened_) {
    screen();
  }
  return *used;
}

void HttpConnection::hand_over(HandOver to_postgres) {
  home_.loop.at_end_of_turn(
      [this, to_postgres = std::move(to_postgres)]() mutable { to_postgres(std::move(stream_), std::move(seat_)); });
  close();
}

void HttpConnection::count_wait() {
  const Instant now = home_.loop.now();
  const Duration wait = now - std::max(stream_->input_since(), std::exchange(read_at_, now));
  if (wait > kLeastWait) waited_ += wait;
}

// Stops after the head if the handler must screen the request first.
Result<std::size_t> HttpConnection::read_request(std::string_view bytes) {
  std::size_t used = 0;
  if (!parser_->has_head()) {
    used = TH_TRY(parser_->feed(bytes));
    head_only_ = parser_->request().method == "HEAD";
    if (!parser_->has_head()) return used;
    if (welcome_ == Welcome::none) {
      return fail(Code::unavailable, "overloaded", "this node has {} connections", home_.limits.http_connections);
    }
    const auto declared = parser_->declared_body_bytes();
    screened_ = declared && *declared <= kSmallBodyBytes && !parser_->expects_continue();
    if (!screened_) return used;
  }
  used += TH_TRY(parser_->feed(bytes.substr(used)));
  if (parser_->request().body.size() > most_body_bytes_)
    return fail(Code::too_large, "body_bytes", "the body may have {} bytes", most_body_bytes_);
  TH_TRY(reserve_body(parser_->request().body.size()));
  return used;
}

// Were every connection to hold the largest head and a small body, they would take half of the node's memory.
Result<> HttpConnection::make_room(std::uint64_t request_bytes) {
  if (request_bytes <= kTinyRequestBytes) return {};
  if (is_short_of_memory(kCopiesOfABody * request_bytes))
    return fail(Code::unavailable, kNoMemory, "running calls hold this node's memory");
  const Limits& limits = home_.limits;
  const std::uint64_t room = std::max(limits.http_connections * kSmallBodyBytes, kLeastUnfinishedBytes);
  if (parser_->done() ||
      unfinished_share_.grow_to(std::min(request_bytes, limits.header_bytes + kSmallBodyBytes), room))
    return {};
  return fail(Code::unavailable, "overloaded", "this node has too many unfinished requests");
}

// The largest bodies may take only three quarters of the room, so that loads cannot shut out calls.
Result<> HttpConnection::reserve_body(std::uint64_t size_bytes) {
  const std::uint64_t room = home_.limits.bodies_in_flight_bytes;
  if (size_bytes <= kSmallBodyBytes ||
      body_share_.grow_to(size_bytes, size_bytes > home_.limits.call_body_bytes ? room - room / 4 : room)) {
    return {};
  }
  return fail(Code::unavailable, "overloaded", "this node has no room for another body of {} bytes now", size_bytes);
}

void HttpConnection::screen() {
  state_ = State::waiting;
  timer_.cancel();
  home_.loop.hand_to(home_.main, [this, self = shared_from_this(), head = parser_->request()]() mutable {
    home_.handler.screen(std::move(head), [this, self](Screened verdict) {
      home_.loop.post([self, verdict = std::move(verdict)]() mutable { self->screened(std::move(verdict)); });
    });
  });
}

void HttpConnection::screened(Screened verdict) {
  if (state_ == State::closed) return;
  keep_alive_ = false;
  if (!verdict) return respond(std::move(verdict).error());
  most_body_bytes_ = *verdict;
  if (const Result<> room = reserve_body(parser_->declared_body_bytes().value_or(0)); !room)
    return refuse(room.error());
  // Bodies that are only declared keep at most half of the room from others. Beyond that they count as they arrive.
  if (home_.body_bytes.used() > home_.limits.bodies_in_flight_bytes / 2) body_share_.release();
  if (parser_->expects_continue()) {
    stream_->write("HTTP/1.1 100 Continue\r\n\r\n");
    stream_->flush();
  }
  screened_ = true;
  state_ = State::reading;
  watch_rate(0);
  resume_reading();
}

void HttpConnection::resume_reading() {
  input_held_ = false;
  stream_->set_reading(true);
  stream_->offer_input();
  if (input_ended_ && (state_ == State::idle || state_ == State::reading)) close();
}

void HttpConnection::on_end(const Error& cause) {
  input_ended_ = true;
  // A client may close its side as soon as it has sent its request. One that does so later has stopped waiting.
  if (given_up_ && (cause.reason != "closed" || home_.loop.now() - read_at_ > kLeastWait)) *given_up_ = true;
  if (cause.reason != "closed" || (state_ != State::waiting && state_ != State::writing)) return close();
  if (given_up_ && !*given_up_) sound();
}

// A client that has gone and one that has closed only its side look alike until they are sent something, which the
// first answers with a reset. So the start of the response goes ahead.
void HttpConnection::sound() {
  timer_.start(kSoundingGap, [this] {
    pollfd probe{.fd = stream_->socket()};
    if (poll(&probe, 1, 0) > 0) {
      *given_up_ = true;
      return close();
    }
    sound();
    if (std::exchange(sounded_, true)) return;
    stream_->write(Bytes(kSounding));
    stream_->flush();
  });
}

// ---- Answering

// Whoever gave a request up may have sent others since, which it would undo. A client that only closes its side after
// sending is still served, unless its request has lain unread.
bool HttpConnection::abandoned() const {
  const std::string& method = parser_->request().method;
  pollfd probe{.fd = stream_->socket(), .events = POLLRDHUP};
  if (waited_ == 0us || method == "GET" || method == "HEAD") return false;
  // It waited for its own client's earlier request. One that had gone would have met that answer with a reset.
  if (pipelined_) return poll(&probe, 1, 0) > 0 && (probe.revents & POLLHUP) != 0;
  return input_ended_ || poll(&probe, 1, 0) > 0;
}

void HttpConnection::dispatch() {
  if (abandoned())
    return refuse({Code::deadline, "waited", "the client hung up while the request lay unread, so nothing was done"});
  state_ = State::waiting;
  timer_.cancel();
  keep_alive_ = parser_->keep_alive() && welcome_ == Welcome::to_stay;
  HttpRequest request = std::move(parser_->request());
  const Instant now = home_.loop.now();
  home_.loop.paced().pause_until(home_.intake.enter(now));
  request.arrived = std::min(read_at_ - waited_, now - since_last_input(stream_->socket()));
  request.given_up = given_up_ = std::make_shared<std::atomic<bool>>();
  request.crowds_node = std::exchange(is_new_, false) && is_crowded();
  if (input_ended_) sound();
  parser_.reset();
  unfinished_share_.release();
  // The body counts until its answer, even if the client has gone.
  auto respond = [this, self = shared_from_this(), share = std::move(body_share_)](HttpResponse response) mutable {
    share.release();
    home_.intake.leave();
    Quota::Share unsent(home_.unsent_answers);
    if (!home_.closing && response.body.size() > kSmallBodyBytes) unsent.grow_to(1, UINT64_MAX);
    home_.main.hand_to(home_.loop, [self, unsent = std::move(unsent), response = std::move(response)]() mutable {
      if (self->state_ == State::closed) return;
      self->unsent_.emplace(std::move(unsent));
      self->respond(std::move(response));
    });
  };
  home_.loop.hand_to(home_.main,
                     [&handler = home_.handler, request = std::move(request), respond = std::move(respond)]() mutable {
                       handler.handle(std::move(request), std::move(respond));
                     });
}

void HttpConnection::refuse(const Error& error) {
  home_.metrics.counter("http_transport_refusals_total", "Requests refused unread.", {{"reason", error.reason}})
      .Increment();
  keep_alive_ = false;
  respond(transport_refusal(error));
}

// An answer takes memory until its client has read it. As with bodies, the largest leave a quarter of the room.
bool HttpConnection::reserve_answer(std::uint64_t size_bytes) {
  const std::uint64_t room = home_.limits.bodies_in_flight_bytes / 2;
  const std::uint64_t limit = size_bytes > home_.limits.call_body_bytes ? room - room / 4 : room;
  return head_only_ || size_bytes <= kSmallAnswerBytes ||
         answer_share_.grow_to(size_bytes, is_short_of_memory() ? size_bytes : std::max(limit, size_bytes));
}

void HttpConnection::respond(HttpResponse response) {
  if (!reserve_answer(response.body.size()))
    response = transport_refusal({Code::unavailable, "overloaded", "this node has too many large answers to send"});
  // The last connections are for those who are being served.
  gives_way_ = response.status == 503 && given_up_ && is_crowded();
  keep_alive_ &= !gives_way_;
  given_up_.reset();
  timer_.cancel();
  parser_.reset();
  unfinished_share_.release();
  body_share_.release();
  state_ = State::writing;
  Bytes head = response_head(response, keep_alive_);
  if (std::exchange(sounded_, false)) head.erase(0, kSounding.size());
  if (head_only_ || !status_has_body(response.status)) response.body.clear();
  if (response.body.size() <= kSmallBodyBytes) head += std::exchange(response.body, {});  // One TLS record.
  stream_->write(std::move(head));
  stream_->write(std::move(response.body));
  response_bytes_ = stream_->unsent_bytes();
  stream_->flush();
  if (stream_->unsent_bytes() == 0) return responded();
  watch_rate(moved_bytes());
}

void HttpConnection::on_drained() {
  if (state_ == State::writing) responded();
}

void HttpConnection::responded() {
  answer_share_.release();
  unsent_.reset();
  timer_.cancel();
  if (input_ended_ && !(keep_alive_ && input_held_)) return close();
  if (!keep_alive_) {
    state_ = State::lingering;
    stream_->finish_writing();
    if (gives_way_ && !input_held_) return close();  // Its request has been read whole.
    stream_->set_reading(true);
    return timer_.start(home_.limits.slow_client_grace, [this] { close(); });
  }
  pipelined_ = input_held_;
  if (!input_held_) return await_request();
  // One pipelined request a turn, so that a client cannot hold the loop.
  state_ = State::waiting;
  timer_.start(0us, [this] {
    await_request();
    resume_reading();
  });
}

// ---- Slow clients

std::uint64_t HttpConnection::moved_bytes() const {
  return parser_ ? parser_->request().body.size()
                 : response_bytes_ - std::min(response_bytes_, stream_->unsent_bytes());
}

// A head must arrive within the grace period, and in each such period a body must move at the least rate.
void HttpConnection::watch_rate(std::uint64_t moved_before_bytes) {
  const Limits& limits = home_.limits;
  const Instant due = home_.loop.now() + limits.slow_client_grace;
  timer_.start(limits.slow_client_grace, [this, &limits, moved_before_bytes, due, waited = waited_] {
    const bool node_was_held_up = waited_ > waited || home_.loop.now() - due > kLeastWait;
    const auto least_bytes = limits.slow_client_rate_bytes * (limits.slow_client_grace / 1ms) / 1000;
    if (node_was_held_up || moved_bytes() > moved_before_bytes + least_bytes) return watch_rate(moved_bytes());
    if (state_ == State::writing) return close();
    refuse({Code::deadline, "slow_client", "the request arrived too slowly"});
  });
}

void HttpConnection::close() {
  if (std::exchange(state_, State::closed) == State::closed) return;
  timer_.cancel();
  stream_->detach();
  home_.loop.at_end_of_turn([this, self = shared_from_this()] {
    stream_.reset();
    parser_.reset();
    unfinished_share_.release();
    body_share_.release();
    answer_share_.release();
    unsent_.reset();
    seat_.release();
    home_.open.erase(self);
  });
}

}  // namespace th
