// What the loops of `row` and `key` cost, without adding up: `ninja -C build turns_bench && build/bin/turns_bench`.

#include <benchmark/benchmark.h>

#include <random>

#include "test_turns.h"

namespace th::turns {
namespace {

constexpr std::string_view kFunctions = R"(
  (func $summary (local $amount i64) (local $slot i32)
    (call $each_row)
    (local.set $amount (call $cell_i64 (i32.const 0) (i32.const 2)))
    (call $add (i32.const 0) (i32.const -1) (local.get $amount))
    (call $add (i32.const 1) (i32.const -1) (local.get $amount))
    (local.set $slot (call $entry_cell (i32.const 1) (i32.const 0) (i32.const 1)))
    (call $add (i32.const 2) (local.get $slot) (i64.const 1))
    (call $add (i32.const 3) (local.get $slot) (local.get $amount)))
  (func $by_integer
    (call $each_row)
    (call $add (i32.const 4) (call $entry_int (i32.const 2) (call $cell_i64 (i32.const 0) (i32.const 0)))
               (call $cell_i64 (i32.const 0) (i32.const 2))))
  (func $through_a_call (call $each_row) (call $by_integer))
  (func $by_tuple (local $key i32)
    (call $each_row)
    (local.set $key (i32.sub (global.get $stack) (i32.const 16)))
    (i64.store (local.get $key) (call $cell_i64 (i32.const 0) (i32.const 0)))
    (i64.store offset=8 (local.get $key) (call $cell_i64 (i32.const 0) (i32.const 2)))
    (call $add (i32.const 2) (call $entry_bytes (i32.const 1) (local.get $key) (i32.const 16)) (i64.const 1)))
  (func $out_of_step (local $amount i64)
    (call $each_row)
    (local.set $amount (call $cell_i64 (i32.const 0) (i32.const 2)))
    (if (i64.eqz (i64.and (call $cell_i64 (i32.const 0) (i32.const 0)) (i64.const 2047)))
      (then (call $add (i32.const 0) (i32.const -1) (local.get $amount))))
    (call $add (i32.const 4) (call $entry_int (i32.const 2) (call $cell_i64 (i32.const 0) (i32.const 0)))
               (local.get $amount)))
  (func $sum_of_key (local $sum i64)
    (call $each_key)
    (loop $rows (if (call $next_row (i32.const 0)) (then
      (local.set $sum (i64.add (local.get $sum) (call $cell_i64 (i32.const 0) (i32.const 2))))
      (br $rows))))
    (call $add (i32.const 4) (call $entry_int (i32.const 2) (call $cell_i64 (i32.const 16) (i32.const 0)))
               (local.get $sum))))";

std::shared_ptr<const Program> load_functions() {
  using enum abi::Merge;
  abi::Stage stage{.inputs = {{"t", {{"account"}, {"kind", abi::ColumnType::string}, {"amount"}}, true, {"account"}}},
                   .tallies = {{.scalar = true, .columns = {{min}, {max}}},
                               {.key_kind = abi::KeyKind::bytes, .columns = {{sum}, {sum}}},
                               {.columns = {{sum}}}}};
  std::vector<abi::Stage> stages;
  for (std::uint32_t function = 0; function < 6; ++function) {
    stage.shape = function == 4 ? abi::Shape::key : abi::Shape::row;
    stage.functions = {function};
    stages.push_back(stage);
  }
  return load(stages, kFunctions, "$summary $by_integer $through_a_call $by_tuple $sum_of_key $out_of_step").value();
}

struct NoSink : EmitSink {
  Result<> add(const Emitted& /*emitted*/) override { return {}; }
};

void run(benchmark::State& state, std::uint32_t stage, std::int64_t count, std::int64_t rows_of_a_key) {
  static const auto program = load_functions();
  const std::array<std::string, 5> kinds{"purchase", "refund", "transfer", "withdrawal", "chargeback"};
  std::minstd_rand random(1);
  Rows rows;
  for (std::int64_t row = 0; row < count; ++row) {
    rows.push_back({row / rows_of_a_key, kinds[random() % kinds.size()], static_cast<std::int64_t>(random())});
  }
  Source source(program->manifest().stages[stage], {rows});
  NoSink sink;
  for (auto _ : state) TH_CHECK(program->run_shaped(stage, "", source, sink, kAllowance).has_value());
  state.counters["a_row"] = {static_cast<double>(count),
                             benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

BENCHMARK_CAPTURE(run, one_row, 0, 1, 1);
BENCHMARK_CAPTURE(run, summary, 0, 65536, 1);
BENCHMARK_CAPTURE(run, by_integer, 1, 65536, 1);
BENCHMARK_CAPTURE(run, by_integer_out_of_step, 5, 65536, 1);
BENCHMARK_CAPTURE(run, through_a_call, 2, 65536, 1);
BENCHMARK_CAPTURE(run, by_tuple, 3, 65536, 1);
BENCHMARK_CAPTURE(run, keys_of_1_row, 4, 65536, 1);
BENCHMARK_CAPTURE(run, keys_of_100_rows, 4, 65536, 100);

}  // namespace
}  // namespace th::turns

BENCHMARK_MAIN();
