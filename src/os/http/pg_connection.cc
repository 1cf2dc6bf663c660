#include "os/http/pg_connection.h"

#include "os/net/sockets.h"
#include "pgwire/errand.h"

namespace th {
namespace {

using pgwire::refuse;

// So much input, and so much of all else, is not counted.
constexpr std::uint64_t kSmallInputBytes = 16_KiB;
constexpr std::uint64_t kSmallHoldingBytes = 64_KiB;

pgwire::CancelKey new_key(EventLoop& loop) {
  static std::atomic<std::uint32_t> last_process = 0;
  return {++last_process & INT32_MAX, static_cast<std::uint32_t>(loop.random())};
}

}  // namespace

PgConnection::PgConnection(Home& home, std::unique_ptr<Stream> stream, Quota::Share seat, std::optional<Error> refusal)
    : home_(home),
      stream_(std::move(stream)),
      seat_(std::move(seat)),
      body_share_(home.body_bytes),
      answer_share_(home.answer_bytes),
      key_(new_key(home.loop)),
      session_({key_, home.limits.call_body_bytes, std::move(refusal), std::bind_front(&PgConnection::may_keep, this)}),
      watch_timer_(home.loop),
      turn_timer_(home.loop) {}

void PgConnection::start() {
  home_.open.insert(shared_from_this());
  home_.sessions.Increment();
  keep_alive(stream_->socket());
  stream_->attach(home_.loop, *this);
  watch(0us);
  stream_->offer_input();
}

// ---- Input

std::size_t PgConnection::on_input(std::string_view bytes) {
  has_moved_ = true;
  return work(bytes);
}

// Nothing is done while output waits, so that a long pipeline does not outrun its reader.
std::size_t PgConnection::work(std::string_view input) {
  if (lingers_) return input.size();
  std::size_t used = 0;
  bool has_more = false;
  if (stream_->unsent_bytes() == 0) {
    used = session_.feed(input);
    has_more = !reserve_input() || session_.has_yielded();
    if (std::optional<pgwire::Request> request = session_.take_request()) send_request(*std::move(request));
    send_output();
  }
  held_input_bytes_ = input.size() - used;
  const bool is_busy = session_.waits() || stream_->unsent_bytes() > 0;
  // It reads on while it is busy, so as to see a hang-up.
  stream_->set_reading(!(is_busy || has_more) || held_input_bytes_ <= kSmallInputBytes);
  if (is_busy) return used;
  if (session_.has_ended() || (input_ended_ && !has_more)) {
    linger();
  } else if (has_more) {
    turn_timer_.start(0us, [this] { go_on(); });
  }
  return used;
}

void PgConnection::go_on() {
  turn_timer_.cancel();
  held_input_bytes_ > 0 ? stream_->offer_input() : void(work({}));
}

// False if the message that has begun is refused.
bool PgConnection::reserve_input() {
  const std::uint64_t size_bytes = session_.awaited_bytes();
  const std::uint64_t room = home_.limits.bodies_in_flight_bytes;
  if (size_bytes <= kSmallInputBytes) return body_share_.release(), true;
  if (body_share_.grow_to(size_bytes, room - room / 4)) return true;
  session_.refuse_awaited(
      fail(Code::unavailable, "overloaded", "this node has no room for a message of {} bytes now", size_bytes).error());
  return false;
}

void PgConnection::on_end(const Error& cause) {
  input_ended_ = true;
  if (lingers_ || cause.reason != "closed") return close();
  // A client that has closed only its side still gets the answers that come quickly.
  if (given_up_) *given_up_ = true;
  turn_timer_.start(0us, [this] { go_on(); });
}

// ---- Requests

void PgConnection::send_request(pgwire::Request request) {
  given_up_ = std::make_shared<std::atomic<bool>>();
  const std::uint64_t seats = home_.limits.http_connections;
  const bool crowds_node = ++requests_ == 1 && home_.seats.used() > seats - seats / 16;
  // The message counts until its answer, as a body does.
  auto run = [this, self = shared_from_this(), number = requests_, given_up = given_up_, crowds_node,
              request = std::move(request)]() mutable {
    const auto answer = [this, self, number](Result<Bytes> body) {
      Quota::Share unsent(home_.unsent_answers);
      if (!home_.closing) unsent.grow_to(1, UINT64_MAX);
      home_.main.hand_to(home_.loop, [self, number, body = std::move(body), unsent = std::move(unsent)]() mutable {
        self->take_answer(number, std::move(body), std::move(unsent));
      });
    };
    const auto has_answered = std::make_shared<bool>();
    const auto finish = [this, answer, has_answered](Result<Bytes> body) {
      if (std::exchange(*has_answered, true)) return;
      home_.running.erase(key_);
      answer(std::move(body));
    };
    home_.running[key_] = [finish, given_up] {
      *given_up = true;
      finish(refuse("query_canceled", "canceling statement due to user request"));
    };
    pgwire::run_errand(home_.main, home_.handler, home_.limits, std::move(request), crowds_node, given_up, finish);
  };
  // Never from inside this call, even if both loops are one.
  if (session_.is_logged_in()) return home_.main.post(std::move(run));
  home_.main.post([&readiness = home_.readiness, run = std::move(run)]() mutable { readiness.await(std::move(run)); });
}

void PgConnection::take_answer(std::uint64_t number, Result<Bytes> body, Quota::Share unsent) {
  if (closed_ || number != requests_ || !session_.waits()) return;
  given_up_.reset();
  has_moved_ = true;
  unsent_.emplace(std::move(unsent));
  session_.answer(std::move(body));
  go_on();
}

// ---- Output

// One session may keep the largest answer, but not all of the room.
bool PgConnection::may_keep(std::uint64_t size_bytes) {
  const Limits& limits = home_.limits;
  const std::uint64_t room = limits.bodies_in_flight_bytes / 2;
  if (size_bytes > std::max(room / 4, limits.default_budget.partial_bytes + limits.call_body_bytes)) return false;
  const std::uint64_t limit = size_bytes > limits.call_body_bytes ? room - room / 4 : room;
  return size_bytes <= kSmallHoldingBytes || answer_share_.grow_to(size_bytes, std::max(limit, size_bytes));
}

void PgConnection::send_output() {
  for (Bytes& piece : session_.take_output()) stream_->write(std::move(piece));
  stream_->flush();
  if (stream_->unsent_bytes() == 0) unsent_.reset();
  const std::uint64_t held_bytes = session_.held_bytes() + stream_->unsent_bytes();
  answer_share_.shrink_to(held_bytes > kSmallHoldingBytes ? held_bytes : 0);
}

void PgConnection::on_drained() {
  has_moved_ = true;
  go_on();
}

// ---- Ending

void PgConnection::send_away(const Error& cause) {
  if (closed_ || requests_ == 0 || session_.has_ended()) return;
  if (given_up_) *given_up_ = true;
  session_.end(cause);
  go_on();
}

// Analysts and pools leave their connections idle for hours, so one ends only if others need its seat or its memory.
void PgConnection::watch(Duration idle) {
  const Limits& limits = home_.limits;
  watch_timer_.start(limits.slow_client_grace, [this, &limits, idle, unsent_bytes = stream_->unsent_bytes()] {
    const bool has_moved = std::exchange(has_moved_, false) || stream_->unsent_bytes() < unsent_bytes;
    if (session_.waits() || (has_moved && session_.is_logged_in())) return watch(0us);
    const std::uint64_t seats = limits.http_connections;
    const Duration longer = idle + limits.slow_client_grace;
    const bool holds_memory = answer_share_.amount() + body_share_.amount() > 0;
    if (session_.is_logged_in() && home_.seats.used() <= seats - seats / 8 &&
        !(holds_memory && longer >= limits.http_idle_timeout))
      return watch(longer);
    session_.end(refuse("idle_session_timeout", "the connection was idle, and the node needs its room").error());
    send_output();
    seat_.release();  // At once, or all that are due in this turn would go.
    close();
  });
}

void PgConnection::linger() {
  lingers_ = true;
  if (const std::optional<pgwire::CancelKey>& key = session_.cancels()) {
    // The client takes the end of the connection for the sign that its wish has been heard.
    return home_.main.post([this, self = shared_from_this(), key = *key] {
      if (auto entry = home_.running.extract(key)) entry.mapped()();
      home_.loop.post([self] { self->hang_up(); });
    });
  }
  hang_up();
}

// Closing with bytes unread would reset the connection, and could lose the last message.
void PgConnection::hang_up() {
  if (closed_) return;
  stream_->finish_writing();
  if (input_ended_) return close();
  stream_->set_reading(true);
  watch_timer_.start(home_.limits.slow_client_grace, [this] { close(); });
}

void PgConnection::close() {
  if (std::exchange(closed_, true)) return;
  if (given_up_) *given_up_ = true;
  watch_timer_.cancel();
  turn_timer_.cancel();
  stream_->detach();
  home_.sessions.Decrement();
  home_.loop.at_end_of_turn([this, self = shared_from_this()] {
    stream_.reset();
    body_share_.release();
    answer_share_.release();
    unsent_.reset();
    seat_.release();
    home_.open.erase(self);
  });
}

}  // namespace th
