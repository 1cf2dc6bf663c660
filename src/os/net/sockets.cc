#include "os/net/sockets.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/log.h"

namespace th {
namespace {

constexpr int kTcpRtoMinUs = 45;  // TCP_RTO_MIN_US, since Linux 6.15. Older kernels refuse it.

void set_option(int socket, int level, int name, int value) { setsockopt(socket, level, name, &value, sizeof value); }

const sockaddr* generic(const Endpoint& endpoint) { return reinterpret_cast<const sockaddr*>(&endpoint.storage); }

Result<std::vector<Endpoint>> look_up(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found)) {
    return fail(Code::unavailable, "unreachable", "cannot resolve {}: {}", address.host, gai_strerror(error));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    std::memcpy(&endpoints.emplace_back(Endpoint{.size = one->ai_addrlen}).storage, one->ai_addr, one->ai_addrlen);
  }
  freeaddrinfo(found);
  std::ranges::stable_partition(endpoints, [](const Endpoint& one) { return one.storage.ss_family == AF_INET; });
  return endpoints;
}

// Accepted sockets inherit these options.
Descriptor make_socket(const Endpoint& endpoint) {
  Descriptor socket(::socket(endpoint.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return socket;
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // A wide call waits for its unluckiest host, and by default a lost packet can cost 200 ms. This is just above the
  // 40 ms for which a receiver may delay its acknowledgement.
  set_option(socket.get(), IPPROTO_TCP, kTcpRtoMinUs, 50'000);
  // Also when dialling, or an ephemeral port could keep a restarting node on this machine from listening on it.
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  return socket;
}

template <class Query>
Address address_of(int socket, Query query) {
  Endpoint endpoint{.size = sizeof(sockaddr_storage)};
  const bool known = query(socket, reinterpret_cast<sockaddr*>(&endpoint.storage), &endpoint.size) == 0;
  return th::address_of(known ? endpoint : Endpoint());
}

}  // namespace

Result<Endpoint> numeric_endpoint(const Address& address) { return TH_TRY(look_up(address, AI_NUMERICHOST)).front(); }

Result<std::vector<Endpoint>> resolve(const Address& address) { return look_up(address, 0); }

Address address_of(const Endpoint& endpoint) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getnameinfo(generic(endpoint), endpoint.size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {.host = "unknown"};
  }
  return {host.data(), static_cast<std::uint16_t>(std::stoul(port.data()))};
}

Result<Descriptor> start_connecting(const Endpoint& endpoint) {
  Descriptor socket = make_socket(endpoint);
  if (!socket || (connect(socket.get(), generic(endpoint), endpoint.size) != 0 && errno != EINPROGRESS)) {
    return fail(Code::unavailable, "unreachable", "{}", std::generic_category().message(errno));
  }
  return socket;
}

void limit_silence(int socket, Duration silence) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(std::min<Duration>(silence, 24h) / 1ms));
}

void keep_alive(int socket) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 120);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 20);
}

Duration since_last_input(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

std::string remote_address(int socket) { return to_string(address_of(socket, getpeername)); }

Result<std::unique_ptr<Listener>> Listener::open(EventLoop& loop, const Address& address) {
  auto listener = TH_TRY(bind(loop, address));
  TH_TRY(listener->listen());
  return listener;
}

Result<std::unique_ptr<Listener>> Listener::bind(EventLoop& loop, const Address& address) {
  const Endpoint endpoint = TH_TRY(resolve(address)).front();
  Descriptor socket = make_socket(endpoint);
  if (!socket || ::bind(socket.get(), generic(endpoint), endpoint.size) != 0) {
    return system_failure("listen on", to_string(address), errno);
  }
  return std::make_unique<Listener>(loop, std::move(socket));
}

Result<> Listener::listen() {
  if (::listen(socket_.get(), 65535) == 0) return {};
  const int number = errno;
  return system_failure("listen on", to_string(address_of(socket_.get(), getsockname)), number);
}

std::uint16_t Listener::port() const { return address_of(socket_.get(), getsockname).port; }

void Listener::start(Fn<void(Descriptor)> accepted) {
  accepted_ = std::move(accepted);
  loop_.poller().watch(socket_.get(), *this, {});
}

void Listener::on_ready(bool /*readable*/, bool /*writable*/) {
  for (int taken = 0; taken < 128 && !pause_.pending(); ++taken) {
    Descriptor connection(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (connection) {
      accepted_(std::move(connection));
    } else if (errno == EAGAIN) {
      return;
    } else if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
      // The connection stays queued, so the loop would spin.
      log::warn("cannot accept connections: {}", std::generic_category().message(errno));
      return pause(200ms);
    }
  }
}

void Listener::pause(Duration length) {
  loop_.poller().forget(socket_.get());
  pause_.start(length, [this] { loop_.poller().watch(socket_.get(), *this, {}); });
}

}  // namespace th
