// What the sandbox itself costs: `ninja -C build invocation_bench && build/bin/invocation_bench`.

#include <benchmark/benchmark.h>

#include "sandbox/testdata/unruly.h"

namespace th {
namespace {

void invoke(benchmark::State& state, char letter, std::uint32_t number, unsigned chunks) {
  static const auto program = unruly::load();
  const Bytes order = unruly::order(letter, number);
  for (auto _ : state) {
    unruly::Rows rows(1, chunks);
    TH_CHECK(program->run_partitions(0, order, rows, unruly::kAllowance).has_value());
  }
}

void load(benchmark::State& state) {
  const Bytes native = unruly::native_code() + "a copy of its own";
  for (auto _ : state) TH_CHECK(Program::load(native).has_value());
}

BENCHMARK_CAPTURE(invoke, empty, '-', 0, 0)->Threads(1)->Threads(4);
BENCHMARK_CAPTURE(invoke, thousand_chunks, 's', 0, 1000);
BENCHMARK_CAPTURE(invoke, grow_1_MiB, 'G', 16, 0);
BENCHMARK_CAPTURE(invoke, grow_4_MiB, 'G', 64, 0);
BENCHMARK(load);

}  // namespace
}  // namespace th

BENCHMARK_MAIN();
