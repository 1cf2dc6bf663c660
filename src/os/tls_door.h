#pragma once

#include <list>

#include "os/stream.h"

namespace th {

// Keeps new TLS clients on one loop until their first request begins. A handshake costs as much as a hundred
// requests, so a storm of them must not run beside heartbeats and calls. That loop's thread only.
class TlsDoor {
 public:
  TlsDoor(EventLoop& loop, TlsContext context) : loop_(loop), context_(std::move(context)) {}

  EventLoop& loop() { return loop_; }
  // `enter` gets the stream, detached and with its input unused. It is dropped if the client fails or stays silent.
  void admit(Descriptor socket, Duration patience, Fn<void(std::unique_ptr<Stream>)> enter);

 private:
  struct Visitor final : Stream::Owner {
    explicit Visitor(TlsDoor& door) : door(door), timer(door.loop_) {}
    std::size_t on_input(std::string_view bytes) override;
    void on_end(const Error& cause) override;
    void leave(bool entering);

    TlsDoor& door;
    Timer timer;
    std::list<Visitor>::iterator place;
    std::unique_ptr<Stream> stream;
    Fn<void(std::unique_ptr<Stream>)> enter;
  };

  EventLoop& loop_;
  const TlsContext context_;
  std::list<Visitor> visitors_;
};

}  // namespace th
