// What the real environment costs. CPU time is the whole process's, so it counts both ends of a connection.

#include <benchmark/benchmark.h>

#include "base/check.h"
#include "os/disk/rocks_store.h"
#include "os/loop/test_support.h"
#include "os/net/certificates.h"
#include "os/net/peer_network.h"
#include "results/result_store.h"

namespace th {
namespace {

void start_and_cancel_timer(benchmark::State& state) {
  EventLoop loop;
  std::vector<Loop::TimerId> pending(10'000);
  std::size_t turn = 0;
  for (auto _ : state) {
    Loop::TimerId& oldest = pending[turn++ % pending.size()];
    loop.cancel_timer(std::exchange(oldest, loop.start_timer(800ms, [] {})));
  }
}
BENCHMARK(start_and_cancel_timer);

// One node's network, which sends every message back until its quota is used up.
class Bouncer final : Network::Receiver {
 public:
  Bouncer(NodeId id, const Credentials& credentials) {
    auto listener = Listener::open(loop, {"127.0.0.1", 0}).value();
    address = fmt::format("127.0.0.1:{}", listener->port());
    network.emplace(io_, limits_, metrics_, std::move(listener), PeerNetwork::Options{id, address, credentials});
    network->listen(*this);
  }

  EventLoop loop;
  std::string address;
  std::int64_t quota = std::numeric_limits<std::int64_t>::max();

 private:
  void on_message(NodeId from, std::string_view message) override {
    if (--quota > 0) return network->send(from, Lane::calls, Bytes(message));
    loop.stop();
  }
  void on_reset(NodeId /*peer*/, Lane /*lane*/) override {}

  Limits limits_;
  Metrics metrics_;
  IoThreads io_{loop, 0};

 public:
  std::optional<PeerNetwork> network;
};

void peer_round_trip(benchmark::State& state) {
  const test::TempFolder folder;
  Credentials credentials{.secret = "a secret"};
  if (state.range(1) != 0) {
    TH_CHECK(make_certificates(folder.path(), {"localhost"}).has_value());
    credentials.tls = TlsContext::load(folder.path(), TlsContext::Purpose::peers).value();
  }
  Bouncer near(NodeId(1), credentials);
  Bouncer far(NodeId(2), credentials);
  near.network->set_address(NodeId(2), far.address);
  const std::jthread other([&] { far.loop.run(); });
  while (state.KeepRunningBatch(1000)) {
    near.quota = 1000;
    near.network->send(NodeId(2), Lane::calls, Bytes(state.range(0), 'x'));
    near.loop.run();
  }
  far.loop.stop();
}
BENCHMARK(peer_round_trip)
    ->ArgNames({"bytes", "tls"})
    ->ArgsProduct({{200, 1 << 20}, {0, 1}})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

// A look-up of a new key and then its publication, in batches of ten, with a checkpoint every 20,000.
void find_and_publish(benchmark::State& state) {
  struct Unused final : Compiler, StateMachine::Host {
    Result<Bytes> compile(std::string_view /*wasm*/) override { return Bytes(); }
    void request_checkpoint() override {}
    void report_damage(const Error& /*cause*/) override {}
  };
  const auto unused = std::make_shared<Unused>();
  const test::TempFolder folder;
  const Limits limits;
  Metrics metrics;
  Bouncer node(NodeId(1), {});
  ThreadPools pools(node.loop, 1);
  PosixFiles files(folder.path());
  RocksStore rocks(folder / "results", limits);
  Env env{NodeId(1), limits, node.loop, pools, *node.network, files, files, rocks, *unused, metrics};
  ResultStore store(env, result_group(0), "group", unused);
  TH_CHECK(store.restore({}).has_value());

  std::uint64_t serial = 0;
  std::array<Bytes, 10> encoded;
  Duration longest{};
  while (state.KeepRunningBatch(encoded.size())) {
    std::vector<Command> batch;
    for (Bytes& bytes : encoded) {
      Publish command{CallKey{sha256(std::to_string(++serial))}, {.id = {result_group(0), Term(1), serial}}};
      for (int i = 0; i < 25; ++i) command.result.response.body += std::to_string(node.loop.random());
      TH_CHECK(!store.find(*command.key).value());
      batch.push_back({LogIndex(serial), bytes = encode(ResultCommand(std::move(command)))});
    }
    const Instant start = node.loop.now();
    TH_CHECK(store.apply(batch).has_value());
    longest = std::max(longest, node.loop.now() - start);
    if (serial % 20'000 == 0) pools.post(Pool::storage, [&rocks] { TH_CHECK(rocks.flush().has_value()); });
  }
  pools.stop();
  state.counters["longest_apply_ms"] = static_cast<double>(longest / 1us) / 1000;
}
BENCHMARK(find_and_publish)->Iterations(2'000'000)->MeasureProcessCPUTime()->UseRealTime();

}  // namespace
}  // namespace th

BENCHMARK_MAIN();
