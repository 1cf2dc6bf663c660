#pragma once

#include <map>

#include "os/net/stream.h"

namespace th {

// Keeps new TLS clients on one loop until their first request begins. A handshake costs as much as a hundred
// requests, so a storm of them must not run beside heartbeats and calls. That loop's thread only.
class TlsDoor {
 public:
  // A client is dropped if its handshake is not over by the time that `most_handshakes` more clients have come.
  TlsDoor(EventLoop& loop, TlsContext context, std::size_t most_handshakes)
      : loop_(loop), context_(std::move(context)), most_handshakes_(most_handshakes) {}

  EventLoop& loop() { return loop_; }
  // `enter` gets the stream, detached and with its input unused. It is dropped if the client fails or stays silent.
  // One of PostgreSQL's clients first asks for TLS. If it does not, it enters without, to cancel or to be refused.
  void admit(Descriptor socket, Duration patience, Fn<void(std::unique_ptr<Stream>)> enter);

 private:
  struct Visitor final : Stream::Owner {
    explicit Visitor(TlsDoor& door) : door(door), timer(door.loop_) {}
    std::size_t on_input(std::string_view bytes) override;
    void on_end(const Error& cause) override;
    void start_tls();
    void leave(bool entering);

    TlsDoor& door;
    Timer timer;
    std::uint64_t number = 0;
    bool wants_tls = false;
    bool leaving = false;
    std::unique_ptr<Stream> stream;
    Fn<void(std::unique_ptr<Stream>)> enter;
  };

  EventLoop& loop_;
  const TlsContext context_;
  const std::size_t most_handshakes_;
  std::uint64_t admitted_ = 0;
  std::map<std::uint64_t, Visitor> visitors_;
};

}  // namespace th
