#pragma once

#include <memory>

#include "base/limits.h"
#include "env/network.h"
#include "os/net/stream.h"

namespace th {

// Of the handshake and the frames, which stay as they are. Messages change with the Level.
inline constexpr std::uint32_t kWireVersion = 10;

// What each side of a connection between nodes says of itself.
struct Hello {
  NodeId node;
  std::uint64_t run = 0;  // Random, and new for each start of the process.
  ClusterId cluster;
  std::string address;
  std::optional<Lane> lane;  // From the dialling side. None if it only asks who is there.
  Digest nonce{};
  Release release;
  Level level = 0;  // Zero unless it has joined a cluster.
};

struct Credentials {
  std::string secret;
  std::optional<TlsContext> tls;
};

// A connection whose other side has proved that it knows the secret.
struct Greeted {
  std::unique_ptr<Stream> stream;  // Detached.
  Hello peer;
};

// Proves to each side that the other knows the secret, without sending it. docs/internals/formats/wire.md has the
// steps. Until then the other side gets a few seconds and two small frames. Used on one loop's thread.
class Handshake final : Stream::Owner {
 public:
  using Side = TlsSession::Side;

  // Calls `done` once, from a task of its own. A refusal is Code::failed; other errors are the network's.
  // A side that dials the node `wanted` and reaches another learns who that is, but withholds its own proof. The other
  // would take the connection in place of its sound one.
  Handshake(EventLoop& loop, const Limits& limits, const Credentials& credentials, Descriptor socket, Side side,
            Hello self, NodeId wanted, Done<Greeted> done);

 private:
  std::size_t on_input(std::string_view bytes) override;
  void on_end(const Error& cause) override;

  Result<> hear_hello(std::string_view frame);
  Result<> hear_proof(std::string_view frame);
  Bytes proof_of(Side side) const;
  void send(std::initializer_list<Bytes> bodies);
  void finish(Result<> outcome);

  EventLoop& loop_;
  const Credentials& credentials_;
  const Side side_;
  const NodeId wanted_;
  std::unique_ptr<Stream> stream_;
  Timer timer_;
  Done<Greeted> done_;
  Bytes own_hello_;
  Bytes peer_hello_;
  Hello peer_;
};

}  // namespace th
