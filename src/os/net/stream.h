#pragma once

#include <list>
#include <memory>

#include "os/loop/event_loop.h"
#include "os/net/tls.h"

namespace th {

// A TCP connection with its buffers, and perhaps TLS. It is used on the thread of the loop that it is attached to, and
// may move to another while detached. A small exchange costs one system call each way.
class Stream final : Poller::Watcher {
 public:
  // An owner may detach the stream from inside these calls, but not destroy it.
  class Owner {
   public:
    virtual ~Owner() = default;
    // Returns how much it has used. The rest comes again, with what follows.
    virtual std::size_t on_input(std::string_view bytes) = 0;
    // Nothing more will arrive. If the reason is "closed", the other side may still be listening.
    virtual void on_end(const Error& cause) = 0;
    // The kernel has taken the last of what a flush() had left over.
    virtual void on_drained() {}
  };

  Stream(Descriptor socket, std::unique_ptr<TlsSession> tls) : socket_(std::move(socket)), tls_(std::move(tls)) {}
  ~Stream() override { detach(); }

  enum class Priority : std::uint8_t { paced, ordinary, urgent };
  void attach(EventLoop& loop, Owner& owner, Priority priority = Priority::ordinary);
  void detach();

  // Neither calls the owner: a failure arrives later, through on_end().
  void write(Bytes bytes);
  void flush();
  // Tells the other side that nothing follows. All must have been sent.
  void finish_writing();
  std::uint64_t unsent_bytes() const { return unsent_bytes_; }

  void set_reading(bool reading);
  // Offers the unused input again. Not from inside on_input().
  void offer_input();
  // From here on, with the unused input, all is encrypted. Not from inside on_input().
  void start_tls(std::unique_ptr<TlsSession> tls);
  // Announces that the unused input will grow to this size.
  void expect(std::size_t size_bytes) { expected_bytes_ = size_bytes; }

  // What was last read from the socket had not arrived before this time.
  Instant input_since() const { return input_since_; }
  // For a connection that may have been waiting to be accepted since then. Before the first attach().
  void date_from(Instant time) { unwatched_since_ = time; }

  int socket() const { return socket_.get(); }
  const TlsSession* tls() const { return tls_.get(); }

 private:
  void on_ready(bool readable, bool writable) override;
  bool receive();
  void take(std::string_view received);
  void encrypt(std::string_view bytes);
  void encrypt_next_part();
  void queue(Bytes bytes);
  bool send_some();
  void end(const Error& cause);
  void update_interest();
  Poller& poller() const { return priority_ == Priority::paced ? loop_->paced().poller() : loop_->poller(); }
  Instant last_look() const;

  Descriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  EventLoop* loop_ = nullptr;
  Owner* owner_ = nullptr;
  Priority priority_ = Priority::ordinary;
  bool reading_ = true;
  bool ended_ = false;

  // What arrives while the socket is not watched is found in the first turn after that.
  Instant unwatched_since_;
  Instant watched_since_;
  Instant input_since_;

  Bytes input_;
  std::size_t expected_bytes_ = 0;
  std::list<Bytes> unencrypted_;  // Behind output_, which is not empty while this is not.
  std::size_t front_encrypted_bytes_ = 0;
  std::list<Bytes> output_;
  std::size_t front_sent_bytes_ = 0;
  std::uint64_t unsent_bytes_ = 0;
};

}  // namespace th
