#include "os/net/greeter.h"

namespace th {
namespace {

// Connections that have not yet proved anything. Enough for every node of a large cluster to dial at once, unless
// the process has few descriptors, to which `http_connections` has been fitted.
std::size_t most_strangers(const Limits& limits) {
  return std::clamp<std::size_t>(limits.http_connections / 4, 64, 2048);
}

constexpr Duration kAnswerLife = 2s;

}  // namespace

Greeter::Greeter(IoThreads& io, const Limits& limits, Credentials credentials)
    : io_(io), limits_(limits), credentials_(std::move(credentials)), resolver_(io.main(), "resolve", 8, 0) {
  for (EventLoop* const loop : credentials_.tls ? io.handshake_loops() : io.loops()) desks_.push_back({*loop, {}});
}

void Greeter::resolve(const std::string& address, Done<Endpoints> done) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return done(std::unexpected(parsed.error()));
  if (const auto endpoint = numeric_endpoint(*parsed)) return done(Endpoints{*endpoint});
  const auto known = resolved_.find(to_string(*parsed));
  if (known == resolved_.end()) return look_up(*parsed, std::move(done));
  if (io_.main().now() - known->second.at > kAnswerLife) {
    known->second.at = io_.main().now();
    look_up(*parsed, [](const Result<Endpoints>& /*endpoints*/) {});
  }
  done(known->second.endpoints);
}

void Greeter::dial(const std::string& address, Hello self, NodeId wanted, Done<Greeted> done) {
  resolve(address, [this, address, wanted, self = std::move(self),
                    done = std::move(done)](const Result<Endpoints>& all) mutable {
    if (!all) return refuse(all.error(), std::move(done));
    if (all->size() == 1) return connect(all->front(), std::move(self), wanted, std::move(done));
    const std::size_t turn = turns_[address];
    connect((*all)[turn % all->size()], std::move(self), wanted,
            [this, address, turn, done = std::move(done)](Result<Greeted> greeted) mutable {
              if (!greeted && turns_[address] == turn) ++turns_[address];
              done(std::move(greeted));
            });
  });
}

void Greeter::look_up(const Address& name, Done<Endpoints> done) {
  resolver_.post([this, name, done = std::move(done)]() mutable {
    io_.main().post([this, name, endpoints = th::resolve(name), done = std::move(done)]() mutable {
      if (endpoints) resolved_[to_string(name)] = {*endpoints, io_.main().now()};
      done(endpoints);
    });
  });
}

void Greeter::connect(const Endpoint& endpoint, Hello self, NodeId wanted, Done<Greeted> done) {
  Result<Descriptor> socket = start_connecting(endpoint);
  if (!socket) return refuse(socket.error(), std::move(done));
  greet(*std::move(socket), Handshake::Side::dialling, std::move(self), wanted, std::move(done));
}

void Greeter::accept(Descriptor socket, Hello self, Done<Greeted> done) {
  if (strangers_ >= most_strangers(limits_)) {
    return refuse({Code::failed, "overloaded", "too many handshakes are running"}, std::move(done));
  }
  ++strangers_;
  greet(std::move(socket), Handshake::Side::accepting, std::move(self), NodeId(),
        [this, done = std::move(done)](Result<Greeted> greeted) mutable {
          --strangers_;
          done(std::move(greeted));
        });
}

void Greeter::refuse(Error error, Done<Greeted> done) {
  io_.main().post([error = std::move(error), done = std::move(done)]() mutable { done(std::unexpected(error)); });
}

void Greeter::greet(Descriptor socket, Handshake::Side side, Hello self, NodeId wanted, Done<Greeted> done) {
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
                                                  wanted, std::move(finished));
  });
}

}  // namespace th
