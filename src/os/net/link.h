#pragma once

#include <atomic>
#include <memory>

#include "os/net/frames.h"
#include "os/net/handshake.h"

namespace th {

// An authenticated connection to a peer. Its socket is served by one loop, which may or may not be the main one; the
// public calls, and all that its user hears, are on the main loop.
class Link final : Stream::Owner, public std::enable_shared_from_this<Link> {
 public:
  class User {
   public:
    virtual ~User() = default;
    virtual void on_frame(Link& link, frames::Header header, std::string_view body) = 0;
    virtual void on_broken(Link& link, const Error& cause) = 0;
  };

  struct Facts {
    NodeId peer;
    Lane lane = Lane::consensus;
    bool dialled = false;  // By this node.
    Instant since;
  };

  Link(EventLoop& main, EventLoop& io, User& user, Facts facts, std::unique_ptr<Stream> stream,
       std::uint64_t largest_frame_bytes);

  const Facts& facts() const { return facts_; }
  std::uint64_t unsent_bytes() const { return unsent_bytes_.load(std::memory_order_relaxed); }

  void start();
  void send(frames::Outbox& outbox);
  // The user hears nothing more. Must come before the last reference goes, unless the loops have stopped.
  void close();

 private:
  // On the main loop.
  void deliver(std::string_view whole_frames);

  // On the socket's loop.
  std::size_t on_input(std::string_view bytes) override;
  void on_end(const Error& cause) override;
  void on_drained() override { count_sent(); }
  void count_sent();
  void pass_on(std::string_view whole_frames);
  void pace_reading();

  EventLoop& main_;
  EventLoop& io_;
  User& user_;
  const Facts facts_;
  const std::uint64_t largest_frame_bytes_;
  std::atomic<std::uint64_t> unsent_bytes_ = 0;
  std::atomic<std::uint64_t> undelivered_bytes_ = 0;
  bool closed_ = false;  // Main loop only.

  // The socket's loop only.
  std::unique_ptr<Stream> stream_;
  std::uint64_t counted_bytes_ = 0;  // The stream's part of unsent_bytes_.
};

}  // namespace th
