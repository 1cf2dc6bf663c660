#include "os/net/handshake.h"

#include <openssl/crypto.h>
#include <sys/socket.h>

#include "base/codec.h"
#include "os/net/address.h"
#include "os/net/frames.h"
#include "os/net/secret.h"

namespace th {
namespace {

constexpr std::string_view kMagic = "tallyhost";
constexpr std::size_t kLargestFrameBytes = 1024;

bool has_connected(int socket) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  return getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0;
}

std::unexpected<Error> not_a_node() {
  return fail(Code::failed, "protocol", "it is not a node's peer port, or only one side uses TLS");
}

}  // namespace

Handshake::Handshake(EventLoop& loop, const Limits& limits, const Credentials& credentials, Descriptor socket,
                     Side side, Hello self, NodeId wanted, Done<Greeted> done)
    : loop_(loop),
      credentials_(credentials),
      side_(side),
      wanted_(wanted),
      stream_(std::make_unique<Stream>(
          std::move(socket), credentials.tls ? std::make_unique<TlsSession>(*credentials.tls, side) : nullptr)),
      timer_(loop),
      done_(std::move(done)) {
  self.nonce = random_digest();
  own_hello_ = Bytes(kMagic) + encode(kWireVersion) + encode(self);
  stream_->attach(loop, *this);
  if (side == Side::dialling) send({own_hello_});
  timer_.start(limits.peer_connect_timeout, [this, timeout = limits.peer_handshake_timeout] {
    if (!has_connected(stream_->socket())) return finish(fail(Code::unavailable, "timeout", "no answer"));
    timer_.start(timeout, [this] { finish(fail(Code::unavailable, "timeout", "the handshake took too long")); });
  });
}

void Handshake::send(std::initializer_list<Bytes> bodies) {
  frames::Outbox outbox;
  for (const Bytes& body : bodies) outbox.add(body);
  for (Bytes& piece : outbox.take()) stream_->write(std::move(piece));
  stream_->flush();
}

std::size_t Handshake::on_input(std::string_view bytes) {
  std::size_t used = 0;
  while (done_) {
    const auto header = frames::read_header(bytes.substr(used));
    if (header && (header->control || header->body_bytes > kLargestFrameBytes)) finish(not_a_node());
    if (!done_ || !header || bytes.size() - used < header->frame_bytes()) break;
    const std::string_view frame = bytes.substr(used + frames::kHeaderBytes, header->body_bytes);
    used += header->frame_bytes();
    if (!peer_hello_.empty()) {
      finish(hear_proof(frame));
    } else if (const Result<> heard = hear_hello(frame); !heard) {
      finish(heard);
    }
  }
  return used;
}

Result<> Handshake::hear_hello(std::string_view frame) {
  if (!frame.starts_with(kMagic)) return not_a_node();
  abi::Reader reader(frame.substr(kMagic.size()));
  if (const auto version = reader.get<std::uint32_t>(); version != kWireVersion) {
    if (side_ == Side::accepting) send({Bytes(kMagic) + encode(kWireVersion)});
    return fail(Code::failed, "wire_version", "it speaks wire version {}, and this node {}", version, kWireVersion);
  }
  auto hello = decode<Hello>(reader.rest());
  if (!hello || !hello->node || hello->lane > Lane::bulk || !parse_address(hello->address)) return not_a_node();
  peer_ = *std::move(hello);
  peer_hello_ = frame;
  if (side_ == Side::accepting) send({own_hello_, proof_of(side_)});
  return {};
}

Result<> Handshake::hear_proof(std::string_view frame) {
  const Bytes expected = proof_of(side_ == Side::dialling ? Side::accepting : Side::dialling);
  if (frame.size() != expected.size() || CRYPTO_memcmp(frame.data(), expected.data(), frame.size()) != 0) {
    return fail(Code::failed, "secret", "it does not have this node's secret");
  }
  if (side_ == Side::dialling && (!wanted_ || peer_.node == wanted_)) send({proof_of(side_)});
  return {};
}

// Names its side and covers both nonces and the TLS session, so it cannot be reflected, replayed or relayed.
Bytes Handshake::proof_of(Side side) const {
  const bool dialling = side_ == Side::dialling;
  const Bytes transcript = "tallyhost peer proof" + encode(side) + encode(dialling ? own_hello_ : peer_hello_) +
                           encode(dialling ? peer_hello_ : own_hello_) +
                           encode(stream_->tls() != nullptr ? stream_->tls()->binding() : Digest());
  return encode(sign(credentials_.secret, transcript));
}

void Handshake::on_end(const Error& cause) { finish(std::unexpected(cause)); }

void Handshake::finish(Result<> outcome) {
  timer_.cancel();
  stream_->detach();
  loop_.at_end_of_turn([this, outcome = std::move(outcome), done = std::exchange(done_, nullptr)]() mutable {
    if (!outcome) return done(std::unexpected(std::move(outcome).error()));
    done(Greeted{std::move(stream_), std::move(peer_)});
  });
}

}  // namespace th
