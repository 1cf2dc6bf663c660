#pragma once

#include <deque>
#include <map>

#include "os/handshake.h"
#include "os/sockets.h"
#include "os/threads.h"

namespace th {

// Makes authenticated connections for the main loop, which alone calls it. Names are resolved on a thread of their
// own and TLS handshakes run off the main loop.
class Greeter {
 public:
  Greeter(IoThreads& io, const Limits& limits, Credentials credentials);

  // Both call `done` once, never from inside the call.
  void dial(const std::string& address, Hello self, Done<Greeted> done);
  void accept(Descriptor socket, Hello self, Done<Greeted> done);

 private:
  struct Desk {
    EventLoop& loop;
    std::map<std::uint64_t, std::unique_ptr<Handshake>> running;  // That loop's thread only.
  };

  struct Resolved {
    Endpoint endpoint;
    Instant at;
  };

  void look_up(const Address& name, Done<Endpoint> done);
  void connect(const Result<Endpoint>& endpoint, Hello self, Done<Greeted> done);
  void greet(Descriptor socket, Handshake::Side side, Hello self, Done<Greeted> done);
  void refuse(Error error, Done<Greeted> done);

  IoThreads& io_;
  const Limits& limits_;
  const Credentials credentials_;
  std::deque<Desk> desks_;
  std::uint64_t started_ = 0;
  std::size_t strangers_ = 0;
  std::map<std::string, Resolved> resolved_;
  WorkerPool resolver_;
};

}  // namespace th
