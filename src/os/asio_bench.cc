// The same work as os_bench's timer and round trip, written on Asio, with no framing, routing or metrics.

#include <benchmark/benchmark.h>

#include <boost/asio.hpp>
#include <deque>
#include <thread>

namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using namespace std::chrono_literals;

void start_and_cancel_timer(benchmark::State& state) {
  asio::io_context io(1);
  std::deque<asio::steady_timer> pending;
  for (int i = 0; i < 10'000; ++i) pending.emplace_back(io);
  std::size_t turn = 0;
  for (auto _ : state) {
    asio::steady_timer& oldest = pending[turn++ % pending.size()];
    oldest.expires_after(800ms);
    oldest.async_wait([](error_code /*error*/) {});
    if (turn % 100 == 0) io.poll();
  }
}
BENCHMARK(start_and_cancel_timer);

struct Bouncer {
  asio::io_context io{1};
  tcp::socket socket{io};
  std::array<char, 16384> input{};
  std::string output;
  std::int64_t quota = std::numeric_limits<std::int64_t>::max();

  void read() {
    socket.async_read_some(asio::buffer(input), [this](error_code error, std::size_t size) {
      if (error || --quota == 0) return;
      output.assign(input.data(), size);
      read();
      // Posted, so that all that one turn sends leaves in one write.
      asio::post(io, [this] { asio::async_write(socket, asio::buffer(output), [](error_code, std::size_t) {}); });
    });
  }
};

void peer_round_trip(benchmark::State& state) {
  Bouncer near;
  Bouncer far;
  tcp::acceptor acceptor(far.io, {asio::ip::address_v4::loopback(), 0});
  near.socket.connect(acceptor.local_endpoint());
  acceptor.accept(far.socket);
  for (Bouncer* const side : {&near, &far}) side->socket.set_option(tcp::no_delay(true));
  far.read();
  const std::jthread other([&] { far.io.run(); });
  while (state.KeepRunningBatch(1000)) {
    near.quota = 1000;
    asio::write(near.socket, asio::buffer(std::string(200, 'x')));
    near.read();
    near.io.restart();
    near.io.run();
  }
  near.socket.close();
}
BENCHMARK(peer_round_trip)->MeasureProcessCPUTime()->UseRealTime();

}  // namespace

BENCHMARK_MAIN();
