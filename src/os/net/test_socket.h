#pragma once

#include <sys/socket.h>

#include <array>

#include "base/check.h"
#include "os/net/sockets.h"

namespace th::test {

// A blocking connection to a port on this machine, for sending exact bytes.
class RawSocket {
 public:
  explicit RawSocket(std::uint16_t port) : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const timeval patience{.tv_sec = 60};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    const Endpoint endpoint = numeric_endpoint({"127.0.0.1", port}).value();
    TH_CHECK(connect(socket_.get(), reinterpret_cast<const sockaddr*>(&endpoint.storage), endpoint.size) == 0);
  }

  bool send(std::string_view bytes) {
    return std::cmp_equal(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
  }
  void finish() { shutdown(socket_.get(), SHUT_WR); }

  // Reads until `mark` has arrived, or without one until the other side closes.
  std::string read(std::string_view mark = {}) {
    std::string text;
    std::array<char, 65536> buffer{};
    while (mark.empty() || !text.contains(mark)) {
      const ssize_t count = recv(socket_.get(), buffer.data(), buffer.size(), 0);
      TH_CHECK(count >= 0 || errno != EAGAIN);
      if (count <= 0) break;
      text.append(buffer.data(), count);
    }
    return text;
  }

 private:
  Descriptor socket_;
};

}  // namespace th::test
