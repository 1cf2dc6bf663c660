#include "os/greeter.h"

namespace th {
namespace {

// Connections that have not yet proved anything. Enough for every node of a large cluster to dial at once.
constexpr std::size_t kMostStrangers = 2048;
constexpr Duration kAnswerLife = 2s;

}  // namespace

Greeter::Greeter(IoThreads& io, const Limits& limits, Credentials credentials)
    : io_(io), limits_(limits), credentials_(std::move(credentials)), resolver_(io.main(), "resolve", 8, 0) {
  for (EventLoop* const loop : credentials_.tls ? io.handshake_loops() : io.loops()) desks_.push_back({*loop, {}});
}

void Greeter::dial(const std::string& address, Hello self, Done<Greeted> done) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return refuse(parsed.error(), std::move(done));
  if (const auto endpoint = numeric_endpoint(*parsed)) return connect(endpoint, std::move(self), std::move(done));
  if (const auto known = resolved_.find(to_string(*parsed)); known != resolved_.end()) {
    // Only the first dial waits for DNS. Later ones use the last answer, and fetch a new one if that is old.
    if (io_.main().now() - known->second.at > kAnswerLife) {
      known->second.at = io_.main().now();
      look_up(*parsed, [](const Result<Endpoint>& /*endpoint*/) {});
    }
    return connect(known->second.endpoint, std::move(self), std::move(done));
  }
  look_up(*parsed, [this, self = std::move(self), done = std::move(done)](const Result<Endpoint>& endpoint) mutable {
    connect(endpoint, std::move(self), std::move(done));
  });
}

void Greeter::look_up(const Address& name, Done<Endpoint> done) {
  resolver_.post([this, name, done = std::move(done)]() mutable {
    io_.main().post([this, name, endpoint = resolve(name), done = std::move(done)]() mutable {
      if (endpoint) resolved_[to_string(name)] = {*endpoint, io_.main().now()};
      done(endpoint);
    });
  });
}

void Greeter::connect(const Result<Endpoint>& endpoint, Hello self, Done<Greeted> done) {
  if (!endpoint) return refuse(endpoint.error(), std::move(done));
  Result<Descriptor> socket = start_connecting(*endpoint);
  if (!socket) return refuse(socket.error(), std::move(done));
  greet(*std::move(socket), Handshake::Side::dialling, std::move(self), std::move(done));
}

void Greeter::accept(Descriptor socket, Hello self, Done<Greeted> done) {
  if (strangers_ >= kMostStrangers) {
    return refuse({Code::failed, "overloaded", "too many handshakes are running"}, std::move(done));
  }
  ++strangers_;
  greet(std::move(socket), Handshake::Side::accepting, std::move(self),
        [this, done = std::move(done)](Result<Greeted> greeted) mutable {
          --strangers_;
          done(std::move(greeted));
        });
}

void Greeter::refuse(Error error, Done<Greeted> done) {
  io_.main().post([error = std::move(error), done = std::move(done)]() mutable { done(std::unexpected(error)); });
}

void Greeter::greet(Descriptor socket, Handshake::Side side, Hello self, Done<Greeted> done) {
  limit_silence(socket.get(), limits_.peer_silence);
  const std::uint64_t number = ++started_;
  auto& [loop, running] = desks_[number % desks_.size()];
  auto finished = [this, &loop, &running, number, done = std::move(done)](Result<Greeted> greeted) mutable {
    running.erase(number);
    loop.hand_to(io_.main(),
                 [done = std::move(done), greeted = std::move(greeted)]() mutable { done(std::move(greeted)); });
  };
  io_.main().hand_to(loop, [=, this, &loop, &running, socket = std::move(socket), self = std::move(self),
                            finished = std::move(finished)]() mutable {
    running[number] = std::make_unique<Handshake>(loop, limits_, credentials_, std::move(socket), side, std::move(self),
                                                  std::move(finished));
  });
}

}  // namespace th
