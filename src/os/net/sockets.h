#pragma once

#include <sys/socket.h>

#include "os/loop/event_loop.h"
#include "os/net/address.h"

namespace th {

struct Endpoint {
  sockaddr_storage storage{};
  socklen_t size = 0;
};

// Never blocks, and fails for a host that is not an IP address.
Result<Endpoint> numeric_endpoint(const Address& address);
// May block on DNS. Gives one at least, and those of IPv4 first.
Result<std::vector<Endpoint>> resolve(const Address& address);
Address address_of(const Endpoint& endpoint);

// A non-blocking socket that has begun to connect.
Result<Descriptor> start_connecting(const Endpoint& endpoint);
// Makes the kernel end the connection once bytes have gone unacknowledged for this long.
void limit_silence(int socket, Duration silence);
// Makes the kernel end an idle connection whose other side has vanished, after a few minutes.
void keep_alive(int socket);
// How long ago the kernel last got bytes for the connection, to within one of its ticks.
Duration since_last_input(int socket);
// For the log.
std::string remote_address(int socket);

// Accepts connections on one loop, as non-blocking sockets that send without delay.
class Listener final : Poller::Watcher {
 public:
  static Result<std::unique_ptr<Listener>> open(EventLoop& loop, const Address& address);
  // Takes the port, but refuses connections until listen(), which must come before the loop runs.
  static Result<std::unique_ptr<Listener>> bind(EventLoop& loop, const Address& address);
  Listener(EventLoop& loop, Descriptor socket) : loop_(loop), socket_(std::move(socket)), pause_(loop) {}
  ~Listener() override { loop_.poller().forget(socket_.get()); }

  std::uint16_t port() const;
  Result<> listen();
  // Until this is called, connections wait in the kernel.
  void start(Fn<void(Descriptor)> accepted);
  // Lets further connections wait in the kernel for so long.
  void pause(Duration length);

 private:
  void on_ready(bool readable, bool writable) override;

  EventLoop& loop_;
  Descriptor socket_;
  Timer pause_;
  Fn<void(Descriptor)> accepted_;
};

}  // namespace th
