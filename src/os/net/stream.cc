#include "os/net/stream.h"

#include <sys/socket.h>

#include <array>

namespace th {
namespace {

// One busy connection must not keep the loop from the others.
constexpr int kReadsInTurn = 4;
constexpr std::size_t kSentInTurnBytes = 4_MiB;  // About 2 ms in the kernel.
constexpr std::size_t kEncryptedAtOnceBytes = 256_KiB;

Error broken(int number) { return {Code::unavailable, "broken", std::generic_category().message(number)}; }
Error closed() { return {Code::unavailable, "closed", "the other side closed the connection"}; }

}  // namespace

void Stream::attach(EventLoop& loop, Owner& owner, Priority priority) {
  loop_ = &loop;
  owner_ = &owner;
  priority_ = priority;
  watched_since_ = loop.now();
  ended_ = false;  // The new owner must hear of it too.
  update_interest();
}

void Stream::detach() {
  if (loop_ != nullptr && reading_) unwatched_since_ = last_look();
  if (loop_ != nullptr) poller().forget(socket());
  loop_ = nullptr;
  owner_ = nullptr;
}

void Stream::set_reading(bool reading) {
  if (loop_ != nullptr && reading_ && !reading) unwatched_since_ = last_look();
  if (loop_ != nullptr && !reading_ && reading) watched_since_ = loop_->now();
  reading_ = reading;
  update_interest();
}

Instant Stream::last_look() const {
  return loop_->last_look() > watched_since_ ? loop_->last_look() : unwatched_since_;
}

void Stream::update_interest() {
  if (loop_ == nullptr) return;
  if (ended_ && output_.empty()) return poller().forget(socket());
  poller().watch(socket(), *this,
                 {.read = reading_ && !ended_, .write = !output_.empty(), .urgent = priority_ == Priority::urgent});
}

void Stream::on_ready(bool readable, bool writable) {
  if (!output_.empty() && (writable || ended_)) {
    flush();
    if (output_.empty()) owner_->on_drained();
  }
  for (int reads = 0; readable && owner_ != nullptr && !ended_ && reads < kReadsInTurn; ++reads) {
    readable = receive() && reading_;
  }
}

// Returns whether more may be waiting.
bool Stream::receive() {
  const std::span<char> scratch = loop_->scratch();
  const ssize_t count = recv(socket(), scratch.data(), scratch.size(), 0);
  if (count > 0) {
    input_since_ = last_look();
    take({scratch.data(), static_cast<std::size_t>(count)});
  } else if (count == 0 || (errno != EAGAIN && errno != EINTR)) {
    end(count == 0 ? closed() : broken(errno));
  }
  return std::cmp_equal(count, scratch.size());
}

void Stream::take(std::string_view received) {
  if (tls_) {
    const Result<bool> open = tls_->decrypt(received, input_);
    if (output_.empty()) flush();  // Otherwise on_ready() sends it, and tells the owner when all has gone.
    if (!open) return end(open.error());
    offer_input();
    if (!*open && owner_ != nullptr) end(closed());
  } else if (input_.empty()) {
    input_ = received.substr(owner_->on_input(received));
  } else {
    input_ += received;
    offer_input();
  }
  if (const std::size_t expected = std::exchange(expected_bytes_, 0); expected > input_.capacity()) {
    input_.reserve(expected + std::min<std::size_t>(expected, 256_KiB));  // The last read may overshoot.
  }
}

void Stream::offer_input() {
  if (input_.empty() || owner_ == nullptr) return;
  const std::size_t used = owner_->on_input(input_);
  if (used > 0) Bytes(input_, used).swap(input_);  // Frees what a large message took.
}

void Stream::start_tls(std::unique_ptr<TlsSession> tls) {
  tls_ = std::move(tls);
  take(std::exchange(input_, {}));
}

void Stream::end(const Error& cause) {
  ended_ = true;
  update_interest();
  owner_->on_end(cause);
}

void Stream::write(Bytes bytes) {
  if (!tls_) return queue(std::move(bytes));
  if (unencrypted_.empty() && bytes.size() <= kEncryptedAtOnceBytes) return encrypt(bytes);
  unsent_bytes_ += bytes.size();
  if (!bytes.empty()) unencrypted_.push_back(std::move(bytes));
  encrypt_next_part();
}

void Stream::encrypt(std::string_view bytes) {
  if (!tls_->encrypt(bytes)) shutdown(socket(), SHUT_RDWR);
  queue(tls_->take_output());
}

void Stream::encrypt_next_part() {
  while (output_.empty() && !unencrypted_.empty()) {
    const auto part = std::string_view(unencrypted_.front()).substr(front_encrypted_bytes_, kEncryptedAtOnceBytes);
    encrypt(part);
    unsent_bytes_ -= part.size();
    if ((front_encrypted_bytes_ += part.size()) < unencrypted_.front().size()) continue;
    unencrypted_.pop_front();
    front_encrypted_bytes_ = 0;
  }
}

void Stream::queue(Bytes bytes) {
  unsent_bytes_ += bytes.size();
  if (!bytes.empty()) output_.push_back(std::move(bytes));
}

void Stream::flush() {
  if (tls_) queue(tls_->take_output());
  const std::uint64_t before = unsent_bytes_;
  for (bool room = true; room && !output_.empty() && before < unsent_bytes_ + kSentInTurnBytes;) {
    room = send_some();
    encrypt_next_part();
  }
  update_interest();
}

// Returns whether the kernel has room for more.
bool Stream::send_some() {
  std::array<iovec, 64> pieces;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  msghdr message{.msg_iov = pieces.data()};
  std::size_t offered = 0;
  for (auto piece = output_.begin(); piece != output_.end() && message.msg_iovlen < pieces.size(); ++piece) {
    const std::size_t skip = message.msg_iovlen == 0 ? front_sent_bytes_ : 0;
    pieces[message.msg_iovlen++] = {piece->data() + skip, piece->size() - skip};
    offered += piece->size() - skip;
  }
  const ssize_t sent = sendmsg(socket(), &message, MSG_NOSIGNAL);
  if (sent < 0 && (errno == EAGAIN || errno == EINTR)) return false;
  if (sent < 0) {
    shutdown(socket(), SHUT_RDWR);  // So that reading reports it.
    output_.clear();
    unencrypted_.clear();
    front_encrypted_bytes_ = front_sent_bytes_ = unsent_bytes_ = 0;
    return false;
  }
  unsent_bytes_ -= sent;
  for (front_sent_bytes_ += sent; !output_.empty() && front_sent_bytes_ >= output_.front().size();) {
    front_sent_bytes_ -= output_.front().size();
    output_.pop_front();
  }
  return std::cmp_equal(sent, offered);
}

void Stream::finish_writing() {
  if (tls_) tls_->say_goodbye();
  flush();
  shutdown(socket(), SHUT_WR);
}

}  // namespace th
