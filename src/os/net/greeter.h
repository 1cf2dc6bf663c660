#pragma once

#include <deque>
#include <map>

#include "os/loop/threads.h"
#include "os/net/handshake.h"
#include "os/net/sockets.h"

namespace th {

// Makes authenticated connections for the main loop, which alone calls it. Names are resolved on a thread of their
// own and TLS handshakes run off the main loop.
class Greeter {
 public:
  Greeter(IoThreads& io, const Limits& limits, Credentials credentials);

  using Endpoints = std::vector<Endpoint>;

  // Only the first call for a name waits for DNS. Later ones get the last answer at once, and renew it if it is old.
  void resolve(const std::string& address, Done<Endpoints> done);
  // Both call `done` once, never from inside the call. After a failure, the next dial of a name takes its next address.
  // `wanted` is as for a Handshake, or none.
  void dial(const std::string& address, Hello self, NodeId wanted, Done<Greeted> done);
  void accept(Descriptor socket, Hello self, Done<Greeted> done);

 private:
  struct Desk {
    EventLoop& loop;
    std::map<std::uint64_t, std::unique_ptr<Handshake>> running;  // That loop's thread only.
  };

  struct Resolved {
    Endpoints endpoints;
    Instant at;
  };

  void look_up(const Address& name, Done<Endpoints> done);
  void connect(const Endpoint& endpoint, Hello self, NodeId wanted, Done<Greeted> done);
  void greet(Descriptor socket, Handshake::Side side, Hello self, NodeId wanted, Done<Greeted> done);
  void refuse(Error error, Done<Greeted> done);

  IoThreads& io_;
  const Limits& limits_;
  const Credentials credentials_;
  std::deque<Desk> desks_;
  std::uint64_t started_ = 0;
  std::size_t strangers_ = 0;
  std::map<std::string, Resolved> resolved_;
  std::map<std::string, std::size_t> turns_;  // For a name with several addresses, which of them to dial.
  WorkerPool resolver_;
};

}  // namespace th
