// The loops of `row` and `key` and their barrier, on hand-made modules.

#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "test_turns.h"

namespace th::turns {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using enum abi::ColumnType;

// Sums by "measure/key", or "measure/key/index". A key alone is listed as "tally:key".
using Sums = std::map<std::string, std::int64_t>;

class Adder : public EmitSink {
 public:
  explicit Adder(const abi::Stage& stage, bool takes_pairs = false) : stage_(stage), takes_pairs_(takes_pairs) {}

  bool takes_pairs() const override { return takes_pairs_; }

  Result<> add(const Emitted& emitted) override {
    std::size_t measure = 0;
    for (std::size_t tally = 0; tally < stage_.tallies.size(); ++tally) {
      std::vector<std::string> keys;
      while (keys.size() < emitted.keys[tally].size()) {
        keys.push_back(spell(emitted, tally, keys.size()));
        sums[fmt::format("{}:{}", tally, keys.back())] = 0;
      }
      for (const std::size_t end = measure + stage_.tallies[tally].columns.size(); measure < end; ++measure) {
        const auto& [values, entries, indexes] = emitted.measures[measure];
        for (std::size_t i = 0; i < values.size(); ++i) {
          sums[fmt::format("{}/{}{}", measure, entries.empty() ? "" : keys.at(entries[i]),
                           indexes.empty() ? "" : fmt::format("/{}", indexes[i]))] += values[i];
        }
      }
    }
    return {};
  }

  Sums sums;

 private:
  std::string spell(const Emitted& emitted, std::size_t tally, std::size_t entry) const {
    const auto text_of = [&](std::int64_t code) {
      TH_CHECK(code >= 0 && code < emitted.texts.size());
      return emitted.texts[code];
    };
    const std::int64_t key = emitted.keys[tally][entry];
    if (stage_.tallies[tally].key_kind != abi::KeyKind::bytes) return std::to_string(key);
    if (emitted.pairs.empty() || emitted.pairs[tally].size() == 0) return std::string(text_of(key));
    std::string pair;
    append_key(pair, emitted.pairs[tally], entry, text_of);
    return pair;
  }

  const abi::Stage& stage_;
  bool takes_pairs_;
};

abi::Input input_of(std::initializer_list<abi::ColumnType> types) {
  abi::Input input{.table = "t", .grouped = true, .assumed_partition_columns = {"c0"}, .keys_ascend = true};
  for (const abi::ColumnType type : types) input.columns.push_back({fmt::format("c{}", input.columns.size()), type});
  return input;
}

// Measure 0 is scalar, 1 and the sparse 2 are by an integer (tally 1), and 3 is by bytes (tally 2).
abi::Stage stage_of(abi::Shape shape, std::vector<std::uint32_t> functions, std::vector<abi::Input> inputs) {
  return {.name = "Stage",
          .inputs = std::move(inputs),
          .shape = shape,
          .functions = std::move(functions),
          .tallies = {{.scalar = true, .columns = {{}}},
                      {.columns = {{}, {.sparse = true}}},
                      {.key_kind = abi::KeyKind::bytes, .columns = {{}}}}};
}

// A module with a stage for each body, over one input of an int64 and a string.
std::shared_ptr<const Program> load_bodies(abi::Shape shape, const std::vector<std::string>& bodies,
                                           std::string definitions = "", std::string table = "",
                                           std::string_view prepare = "") {
  definitions += "(func $note (param i32) (call $add (i32.const 0) (i32.const -1) (i64.extend_i32_u (local.get 0))))";
  std::vector<abi::Stage> stages;
  for (const std::string& body : bodies) {
    const auto index = static_cast<std::uint32_t>(std::ranges::count(table, '$'));
    stages.push_back(stage_of(shape, {index}, {input_of({int64, string})}));
    definitions += fmt::format("(func $body{} (local $i i32) (call $each_{}) {})\n", index,
                               shape == abi::Shape::key ? "key" : "row", body);
    table += fmt::format(" $body{}", index);
  }
  auto program = load(stages, definitions, table, prepare);
  if (!program) ADD_FAILURE() << program.error().detail;
  return program.value();
}

Result<Sums> run(const Program& program, std::size_t stage, const std::vector<Rows>& inputs,
                 std::size_t chunk_rows = abi::kChunkRows, const Allowance& allowance = kAllowance,
                 std::string_view args = "") {
  Source source(program.manifest().stages[stage], inputs, chunk_rows);
  Adder adder(program.manifest().stages[stage]);
  TH_TRY(program.run_shaped(static_cast<std::uint32_t>(stage), args, source, adder, allowance));
  return adder.sums;
}

std::string refusal(const Result<Sums>& outcome) {
  return outcome ? "it ran" : fmt::format("{}: {}", outcome.error().reason, outcome.error().detail);
}

const Rows kThree{{1, "a"}, {2, "bb"}, {3, "ccc"}};

class EitherShape : public testing::TestWithParam<abi::Shape> {
 protected:
  // Puts the first row's cells within reach.
  static std::string first_row() {
    return GetParam() == abi::Shape::key ? "(drop (call $next_row (i32.const 0)))" : "";
  }
};

INSTANTIATE_TEST_SUITE_P(Turns, EitherShape, testing::Values(abi::Shape::row, abi::Shape::key));

TEST_P(EitherShape, EveryNanThatIsComputedIsTheSame) {
  const std::string bits = "(call $cell_i64 (i32.const 0) (i32.const 0))";
  const std::string wide = "(f64.reinterpret_i64 " + bits + ")";
  const std::string narrow = "(f32.reinterpret_i32 (i32.wrap_i64 " + bits + "))";
  const std::string lanes = "(i64x2.splat " + bits + ")";
  std::string body = first_row();
  std::int64_t checks = 0;
  const auto check = [&](int width, const std::string& value) {
    body += fmt::format("(call $note (i{0}.eq (i{0}.reinterpret_f{0} {1}) (i{0}.const {2})))", width, value,
                        width == 32 ? "0x7fc00000" : "0x7ff8000000000000");
    ++checks;
  };
  for (const std::string_view name : {"add", "sub", "mul", "div", "min", "max", "sqrt", "floor", "nearest"}) {
    const auto of = [&](std::string_view type, const std::string& operand) {
      return fmt::format("({}.{} {} {})", type, name, operand, name.size() == 3 ? operand : "");
    };
    check(32, of("f32", narrow));
    check(64, of("f64", wide));
    check(32, "(f32x4.extract_lane 3 " + of("f32x4", lanes) + ")");
    check(64, "(f64x2.extract_lane 1 " + of("f64x2", lanes) + ")");
  }
  check(32, "(f32.demote_f64 " + wide + ")");
  check(64, "(call $promote " + narrow + ")");
  const auto program =
      load_bodies(GetParam(), {body}, "(func $promote (param f32) (result f64) (f64.promote_f32 (local.get 0)))");
  // All ones are a NaN of either width, with a sign and a payload.
  EXPECT_EQ(run(*program, 0, {{{-1, "a"}}}).value(), (Sums{{"0/", checks}}));
}

TEST_P(EitherShape, EveryWriteOutsideTheScratchTraps) {
  const std::string below_scratch = "(i32.sub (call $scratch) (i32.const 65537))";
  std::vector<std::string> bodies{
      "(call $poke (i32.const 1))", "(call_indirect (param i32) (i32.const 1) (i32.const 0))",
      "(memory.fill (i32.const 200) (i32.const 1) (i32.const 1))",
      "(memory.fill " + below_scratch + " (i32.const 1) (i32.const 70000))",
      "(memory.copy (i32.const 200) (i32.const 1) (i32.const 1))",
      "(memory.init $passive (i32.const 200) (i32.const 0) (i32.const 1))", "(drop (memory.grow (i32.const 1)))",
      "(data.drop $passive)", "(elem.drop $functions)",
      first_row() + "(call $text_copy (i32.const 0) (i32.const 1) (i32.const 200))",
      "(i32.store16 " + below_scratch + " (i32.const 1))", "(i32.store (i32.const 0) (i32.const 1))",
      // Beside the one word, and over its ends.
      "(i32.store (i32.const 63) (i32.const 1))", "(i32.store (i32.const 65) (i32.const 1))",
      "(i64.store (i32.const 64) (i64.const 1))", "(f64.store (i32.const 64) (f64.const 1))",
      "(f32.store (i32.const 65) (f32.const 1))", "(i32.store8 offset=4 (i32.const 64) (i32.const 1))",
      "(i32.store16 (i32.const 67) (i32.const 1))", "(i64.store8 (i32.const 68) (i64.const 1))",
      "(i64.store16 (i32.const 67) (i64.const 1))", "(i64.store32 (i32.const 65) (i64.const 1))"};
  for (const char* store : {"store (i32.const 64)", "store8_lane 15 (i32.const 68)", "store16_lane 1 (i32.const 67)",
                            "store32_lane 1 (i32.const 65)", "store64_lane 1 (i32.const 64)"}) {
    bodies.push_back(fmt::format("(v128.{} (v128.const i64x2 1 1))", store));
  }
  const auto program = load_bodies(GetParam(), bodies, R"(
      (data $passive "x") (elem $functions func $poke)
      (func $poke (param i32) (i32.store (i32.const 200) (local.get 0))))",
                                   "$poke");
  const std::string named =
      GetParam() == abi::Shape::key ? "Stage::key() keeps no state" : "Stage::row() keeps no state";
  for (std::size_t i = 0; i < bodies.size(); ++i) {
    EXPECT_THAT(refusal(run(*program, i, {kThree})), AllOf(HasSubstr(named), HasSubstr("namespace scope")))
        << bodies[i];
  }
  EXPECT_THAT(refusal(run(*program, 0, {kThree})), HasSubstr("in poke, called from body1"));
}

TEST_P(EitherShape, CallsFunctionsOfAnySignature) {
  constexpr std::array kTypes{"i32", "i64", "f32", "f64"};
  constexpr std::array kCounts{1, 7, 8, 9, 16, 17, 100};
  std::string functions;
  std::string table;
  std::vector<std::string> bodies;
  for (const int count : kCounts) {
    std::string parameters;
    std::string arguments;
    for (int at = 1; at < count; ++at) {
      parameters += fmt::format("{} ", kTypes[at % kTypes.size()]);
      arguments += fmt::format("({}.const 0)", kTypes[at % kTypes.size()]);
    }
    for (const bool has_two_results : {false, true}) {
      const std::size_t index = bodies.size();
      const std::string type = fmt::format("(param {}i32) (result i32{})", parameters, has_two_results ? " f64" : "");
      functions += fmt::format("(func $last{} {} (local.get {}) {})", index, type, count - 1,
                               has_two_results ? "(f64.const 0)" : "");
      table += fmt::format(" $last{}", index);
      bodies.push_back(
          fmt::format("{0} (i32.const {1}) (call $last{2}) {4} (call $note)"
                      "{0} (i32.const {1}) (i32.const {2}) (call_indirect {3}) {4} (call $note)",
                      arguments, count, index, type, has_two_results ? "(drop)" : ""));
    }
  }
  const auto program = load_bodies(GetParam(), bodies, functions, table);
  for (std::size_t i = 0; i < bodies.size(); ++i)
    EXPECT_EQ(run(*program, i, {kThree}).value().at("0/"), 2 * 3 * kCounts[i / 2]) << bodies[i];
}

TEST_P(EitherShape, EveryTurnStartsFromTheSameState) {
  // Each notes what it finds in some place, and then changes that.
  const auto count_at = [](const std::string& address) {
    return fmt::format("(call $note (i32.load {0})) (i32.store {0} (i32.const -1))", address);
  };
  const auto in_scratch = [&](int offset) {
    return count_at(fmt::format("(i32.add (call $scratch) (i32.const {}))", offset));
  };
  const auto in_second_turn = [](const std::string& change) {
    return first_row() + "(if (i64.eq (call $cell_i64 (i32.const 0) (i32.const 0)) (i64.const 2)) (then " + change +
           "))";
  };
  const std::vector<std::pair<std::string, std::int64_t>> cases{
      {in_scratch(0), 0},
      {in_scratch(62), 0},
      {in_scratch(-2), 0},
      {in_scratch(-65536), 0},
      {in_scratch(65532), 0},
      {in_scratch(8) + in_scratch(-300) + in_scratch(20'000), 0},
      {"(call $reserve (i32.const 3000000))" + in_scratch(2'999'996), 0},
      {"(call $note (memory.size)) (call $reserve (i32.const 3000000))", 2},
      {"(call $reserve (i32.const 200000)) (call $note (i32.load offset=199996 (call $scratch)))"
       "(memory.fill (call $scratch) (i32.const 1) (i32.const 200000))",
       0},
      {first_row() +
           "(call $note (i32.load (call $scratch))) (call $text_copy (i32.const 0) (i32.const 1) (call $scratch))",
       0},
      {count_at("(i32.const 64)"), 7},
      {"(call $note (global.get $count)) (call $increment)", 5},
      {"(call $note (global.get $count)) (call_indirect (i32.const 0))", 5},
      {"(call $note (i32.sub (call $scratch) (global.get $stack))) (global.set $stack (i32.const 0))", 0},
      {"(call $note (v128.any_true (global.get $wide))) (global.set $wide (v128.const i64x2 1 1))", 0},
      {"(call $note (ref.is_null (global.get $function))) (global.set $function (ref.func $increment))", 1},
      {"(call $note (ref.is_null (global.get $function))) (global.set $function (table.get 0 (i32.const 0)))", 1},
      {"(call $note (i32.reinterpret_f32 (global.get $real))) (global.set $real (f32.const -0))", 0},
      {"(call $note (global.get $count))" + in_second_turn("(call $increment)"), 5},
      {"(call $note (i32.load (call $scratch)))" + in_second_turn("(i32.store (call $scratch) (i32.const 1))"), 0},
      {"(call $note (i32.load (i32.const 64)))" + in_second_turn("(i32.store (i32.const 64) (i32.const 1))"), 7},
      {"(call $note (call $entry_int (i32.const 1) (i64.const 1)))", 0},
      {"(call $note (i32.add (call $two_slots)))", 1}};
  std::vector<std::string> bodies;
  std::ranges::copy(std::views::keys(cases), std::back_inserter(bodies));
  const auto program = load_bodies(GetParam(), bodies, R"(
      (global $count (mut i32) (i32.const 4))
      (global $real (mut f32) (f32.const 0))
      (global $wide (mut v128) (v128.const i64x2 0 0))
      (global $function (mut funcref) (ref.null func))
      (func $two_slots (result i32 i32)
        (call $entry_int (i32.const 1) (i64.const 1)) (call $entry_int (i32.const 1) (i64.const 1)))
      (func $increment (global.set $count (i32.add (global.get $count) (i32.const 1)))))",
                                   "$increment", "(call $increment) (i32.store (i32.const 64) (i32.const 7))");
  for (std::size_t i = 0; i < cases.size(); ++i) {
    for (const std::size_t chunk_rows : {3, 2, 1}) {
      EXPECT_EQ(run(*program, i, {kThree}, chunk_rows).value().at("0/"), 3 * cases[i].second) << bodies[i];
    }
  }
}

TEST_P(EitherShape, NothingOfAnEarlierRunOrOfAStrayWriteIsInTheScratch) {
  // With arguments, th_prepare writes past the end of its memory, where a used instance has its scratch.
  const auto program =
      load_bodies(GetParam(), {first_row() + R"(
      (call $note (i32.load (call $scratch))) (i32.store (call $scratch) (i32.const 9))
      (if (i64.eqz (call $cell_i64 (i32.const 0) (i32.const 0))) (then unreachable)))"},
                  "", "", "(if (local.get $size) (then (i32.store (i32.const 196608) (i32.const 1))))");
  EXPECT_THAT(refusal(run(*program, 0, {{{0, ""}}})), HasSubstr("unreachable"));
  EXPECT_EQ(run(*program, 0, {kThree}).value().at("0/"), 0);
  EXPECT_EQ(run(*program, 0, {kThree}, 3, kAllowance, "stray").value().at("0/"), 0);
}

TEST_P(EitherShape, AChangeInOneOfManyTurnsReachesNoOther) {
  // What every turn notes, and what the turn that the arguments name then does. The rows fill several vectors.
  const std::string first_word = "(i32.load (call $scratch))";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"(i32.wrap_i64 (global.get $long))", "(global.set $long (i64.const 1))"},
      {"(i64.ne (i64.reinterpret_f64 (global.get $real)) (i64.const 0))", "(global.set $real (f64.const -0))"},
      {"(i32.ne (global.get $stack) (call $scratch))", "(global.set $stack (i32.const 0))"},
      {"(local.get $i)", "(local.set $i (i32.const 1))"},
      {first_word, "(memory.copy (call $scratch) (i32.const 32768) (i32.const 4))"},
      {first_word, "(memory.init $passive (call $scratch) (i32.const 0) (i32.const 1))"},
      {first_word, "(call $poke (call $scratch))"},
      {"(i32.load (i32.const 64))", "(memory.fill (i32.const 67) (i32.const 1) (i32.const 1))"},
      {"(i32.load offset=64 (call $scratch))",
       "(call $poke (call $scratch)) (v128.store offset=49 (call $scratch) (v128.const i64x2 -1 -1))"},
      {"(i32.load offset=12288 (call $scratch))", "(i64.store offset=12281 (call $scratch) (i64.const -1))"}};
  std::vector<std::string> bodies(cases.size());
  std::ranges::transform(cases, bodies.begin(), [](const auto& each) {
    return fmt::format(
        "{} (call $note {}) (if (i64.eq (call $cell_i64 (i32.const 0) (i32.const 0)) (i64.load8_u (i32.const 1000)))"
        "(then {}))",
        first_row(), each.first, each.second);
  });
  const auto program = load_bodies(GetParam(), bodies, R"(
      (global $long (mut i64) (i64.const 0))
      (global $real (mut f64) (f64.const 0))
      (data $passive "x")
      (func $poke (param i32) (i32.store (local.get 0) (i32.const 1))))");
  Rows rows;
  for (std::int64_t key = 0; key < 70; ++key) rows.push_back({key, ""});
  for (std::size_t i = 0; i < cases.size(); ++i) {
    for (char changer = 0; changer < 70; ++changer) {
      ASSERT_EQ(run(*program, i, {rows}, 67, kAllowance, {&changer, 1}).value().at("0/"), 0) << bodies[i];
    }
  }
}

TEST_P(EitherShape, WhatOnlyAnEarlierTurnReservedTrapsOrIsZero) {
  const auto program = load_bodies(GetParam(), {first_row() + R"(
      (if (i64.eq (call $cell_i64 (i32.const 0) (i32.const 0)) (i64.const 1)) (then (call $reserve (i32.const 400000))))
      (call $note (i32.load offset=300000 (call $scratch)))
      (i32.store offset=300000 (call $scratch) (i32.const 1)))"});
  EXPECT_THAT(refusal(run(*program, 0, {{{2, ""}}})), HasSubstr("out of bounds"));
  for (const std::size_t chunk_rows : {3, 1}) EXPECT_EQ(run(*program, 0, {kThree}, chunk_rows).value().at("0/"), 0);
}

TEST_P(EitherShape, PreparingSeesNoRowAndLastsForOneRun) {
  const auto program = load_bodies(
      GetParam(),
      {"(memory.init $passive (call $scratch) (i32.const 0) (i32.const 1)) (call $note (i32.load (call $scratch)))"},
      R"((data $passive "\01"))", "", R"(
      (if (i32.eq (local.get $size) (i32.const 1)) (then (data.drop $passive)))
      (if (i32.eq (local.get $size) (i32.const 2)) (then (drop (call $next_partition))))
      (if (i32.eq (local.get $size) (i32.const 3)) (then (drop (call $owns_int_key (i32.const 0) (i64.const 1))))))");
  const auto with = [&](std::string_view args) { return run(*program, 0, {kThree}, 2, kAllowance, args); };
  EXPECT_THAT(refusal(with("1")), HasSubstr("out of bounds"));
  EXPECT_THAT(refusal(with("22")), HasSubstr("outside a per-partition function"));
  EXPECT_THAT(refusal(with("333")), HasSubstr("without a current partition"));
  EXPECT_EQ(with("").value().at("0/"), 3);
}

TEST_P(EitherShape, ArgumentsAreThoseOfThisRun) {
  const auto program = load_bodies(GetParam(), {"(call $note (i32.load16_u (i32.const 1000)))"});
  EXPECT_EQ(run(*program, 0, {kThree}, 2, kAllowance, "\1\1").value().at("0/"), 3 * 257);
  EXPECT_EQ(run(*program, 0, {kThree}, 2, kAllowance, "\2").value().at("0/"), 3 * 2);
}

TEST_P(EitherShape, AMisusedImportTraps) {
  const std::string entry = "(call $entry_int (i32.const 1) (i64.const 1))";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"(call $output (i32.const 0) (i32.const 1))", "for other functions"},
      {"(call $note (call $next_partition))", "for other functions"},
      {"(call $note (call $next_chunk (i32.const 0) (i32.const 0) (i32.const 65536)))", "for other functions"},
      {"(call $note (call $owns_int_key (i32.const 0) (i64.const 0)))", "for other functions"},
      {"(call $note (call_indirect (result i32) (i32.const 0)))", "bad function pointer"},
      {"(call $note (call $cell_i32 (i32.const 0) (i32.const 0)))", "a cell"},
      {"(call $note (call $cell_bool (i32.const 0) (i32.const 1)))", "a cell"},
      {"(call $note (i32.wrap_i64 (call $cell_i64 (i32.const 0) (i32.const 1))))", "a cell"},
      {"(call $note (call $text_size (i32.const 0) (i32.const 0)))", "a cell"},
      {"(call $note (call $cell_is_null (i32.const 0) (i32.const 2)))", "a cell"},
      {"(call $note (call $cell_is_null (i32.const 0) (i32.const 16)))", "a cell"},
      {"(call $note (call $cell_is_null (i32.const 1) (i32.const 0)))", "a cell"},
      {"(call $note (call $cell_is_null (i32.const 17) (i32.const 0)))", "a cell"},
      {"(call $note (call $next_row (i32.const 1)))", "a cell"},
      {"(drop (call $entry_int (i32.const 0) (i64.const 1)))", "does not fit"},
      {"(drop (call $entry_int (i32.const 2) (i64.const 1)))", "does not fit"},
      {"(drop (call $entry_int (i32.const 3) (i64.const 1)))", "does not fit"},
      {"(drop (call $entry_int (i32.const 16) (i64.const 1)))", "does not fit"},
      {"(drop (call $entry_cell (i32.const 1) (i32.const 0) (i32.const 1)))", "does not fit"},
      {"(drop (call $entry_pair (i32.const 1) (i32.const 0) (i64.const 1) (i64.const 1)))", "does not fit"},
      {"(drop (call $entry_pair (i32.const 7) (i32.const 0) (i64.const 1) (i64.const 1)))", "does not fit"},
      {"(drop (call $entry_pair (i32.const 99) (i32.const 0) (i64.const 1) (i64.const 1)))", "does not fit"},
      {"(drop (call $entry_pair (i32.const 2) (i32.const 1) (i64.const 0) (i64.const 1)))", "a cell"},
      {"(drop (call $entry_pair (i32.const 2) (i32.const 2) (i64.const 0) (i64.const 0x1000000000)))", "a cell"},
      {"(call $add (i32.const 1) (i32.const 0) (i64.const 1))", "does not fit"},
      {"(call $add (i32.const 1) (i32.const -1) (i64.const 1))", "does not fit"},
      {"(call $add (i32.const 4) (i32.const -1) (i64.const 1))", "does not fit"},
      {"(call $add (i32.const -1) (i32.const -1) (i64.const 1))", "does not fit"},
      {"(call $add (i32.const 0) " + entry + " (i64.const 1))", "does not fit"},
      {"(call $add (i32.const 2) " + entry + " (i64.const 1))", "does not fit"},
      {"(call $add (i32.const 3) " + entry + " (i64.const 1))", "does not fit"},
      {"(call $add_sparse (i32.const 1) " + entry + " (i32.const 0) (i64.const 1))", "does not fit"},
      {"(call $note (i32.load (i32.const 0x80000000)))", "can only add to it"},
      {"(drop (call $entry_bytes (i32.const 2) (i32.const 0) (i32.const 1048577)))", "partial_bytes: "},
      {"(drop (call $entry_bytes (i32.const 2) (i32.const 9000000) (i32.const 8)))", "out of bounds"},
      {"(call $reserve (i32.const 17000000))", "memory: "},
      {"(call $reserve (i32.const -1))", "memory: "}};
  std::vector<std::string> bodies(cases.size());
  std::ranges::transform(cases, bodies.begin(), [](const auto& each) { return first_row() + each.first; });
  const auto program = load_bodies(GetParam(), bodies, "", "$next_partition");
  for (std::size_t i = 0; i < cases.size(); ++i) {
    EXPECT_THAT(refusal(run(*program, i, {kThree})), HasSubstr(cases[i].second)) << bodies[i];
  }
}

TEST_P(EitherShape, TheCapsHold) {
  const auto program = load_bodies(
      GetParam(), {"", "(loop (br 0))", "(loop (drop (call $entry_int (i32.const 1) (i64.const 1))) (br 0))"});
  Allowance few_rows = kAllowance;
  few_rows.budget.rows = 2;
  EXPECT_THAT(refusal(run(*program, 0, {kThree}, 1, few_rows)), HasSubstr("rows: more than 2 rows"));
  EXPECT_THAT(refusal(run(*program, 1, {kThree}, 1, kAllowance.cut_to(10ms))),
              AllOf(HasSubstr("cpu: "), HasSubstr("in body1")));
  EXPECT_THAT(refusal(run(*program, 1, {kThree}, 1, {kAllowance.budget, 1ms})), HasSubstr("deadline"));
  if (GetParam() == abi::Shape::row) {
    EXPECT_THAT(refusal(run(*program, 2, {kThree})), HasSubstr("keys: Stage::row() added more than 65536"));
  } else {
    EXPECT_THAT(refusal(run(*program, 2, {kThree}, 1, kAllowance.cut_to(10ms))), HasSubstr("cpu: "));
  }
}

TEST_P(EitherShape, SlotsOutlastFullColumns) {
  const auto program = load_bodies(GetParam(), {first_row() + R"(
      (drop (call $entry_cell (i32.const 2) (i32.const 0) (i32.const 1)))
      (drop (call $entry_int (i32.const 1) (i64.const -1)))
      (loop $each
        (call $add (i32.const 1) (call $entry_int (i32.const 1) (i64.extend_i32_u (local.get $i))) (i64.const 1))
        (memory.fill (call $scratch) (i32.const 120) (i32.const 1000))
        (call $add (i32.const 3)
          (call $entry_bytes (i32.const 2) (call $scratch) (i32.rem_u (local.get $i) (i32.const 1000))) (i64.const 1))
        (call $add (i32.const 3) (i32.const 0) (i64.const 1))
        (call $add_sparse (i32.const 2) (i32.const 1) (i32.const -7) (i64.const 2))
        (br_if $each (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 5000)))))"});
  Sums expected{{"1:-1", 0}, {"2/-1/-7", 30'000}};
  for (const std::string text : {"a", "bb", "ccc"}) expected.insert({{"2:" + text, 0}, {"3/" + text, 5000}});
  for (std::size_t i = 0; i < 5000; ++i) {
    const std::string text(i % 1000, 'x');
    expected.insert({{fmt::format("1:{}", i), 0}, {fmt::format("1/{}", i), 3}, {"2:" + text, 0}, {"3/" + text, 15}});
  }
  EXPECT_TRUE(run(*program, 0, {kThree}).value() == expected);
}

TEST_P(EitherShape, PairsAreSpelledAloneAndAmongOtherKeys) {
  const std::string pair = "(call $entry_pair (i32.const 2) (i32.const 1) (i64.const 1) (i64.const -2))";
  const auto program = load_bodies(GetParam(), {first_row() + "(call $add (i32.const 3) " + pair + " (i64.const 3000))",
                                                first_row() + "(drop " + pair + R"()
      (loop $each
        (drop (call $entry_pair (i32.const 2) (i32.const 3) (i64.const 1) (i64.const 1)))
        (drop (call $entry_cell (i32.const 2) (i32.const 0) (i32.const 1)))
        (call $add (i32.const 3) (i32.const 0) (i64.const 1))
        (br_if $each (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 3000)))))"});
  const Rows rows{{1, ""}, {2, std::string("a\0b", 3)}};
  Sums alone;
  Sums others{{"2:", 0}, {std::string("2:a\0b", 5), 0}};
  for (const std::string& text : {std::string(2, '\0'), std::string("a\0\1b\0\0", 6)}) {
    const std::string key = text + "\x7f\xff\xff\xff\xff\xff\xff\xfe";
    alone.insert({{"2:" + key, 0}, {"3/" + key, 3000}});
    others[fmt::format("2:{0}{0}", text)] = 0;
  }
  others.insert(alone.begin(), alone.end());
  EXPECT_EQ(run(*program, 0, {rows}).value(), alone);
  EXPECT_EQ(run(*program, 1, {rows}).value(), others);
}

// Makes a few entries for the current row, mostly pairs. Each adds its slot, so that a slot from another turn shows.
std::string random_pairs(std::mt19937& random) {
  const auto pick = [&](const std::vector<std::string>& choices) { return choices[random() % choices.size()]; };
  const std::string size = "(call $text_size (i32.const 0) (i32.const 1))";
  std::string body;
  for (auto left = 1 + random() % 2 * (random() % 4); left > 0; --left) {
    const auto cells = random() % 4 | random() % 2 << 31;
    const auto part = [&](unsigned bit) {
      return (cells & bit) != 0 ? "(i64.const 1)"
                                : pick({"(call $cell_i64 (i32.const 0) (i32.const 0))", "(i64.const -1)",
                                        "(i64.const 1)", "(i64.extend_i32_u (local.get $i))"});
    };
    const std::string pair = fmt::format("(i32.const 2) (i32.const {}) {} ", cells, part(1)).append(part(2));
    const std::string entry = pick({"(call $entry_pair " + pair + ")", "(call $entry_pair " + pair + ")",
                                    "(call_indirect (param i32 i32 i64 i64) (result i32) " + pair + " (i32.const 0))",
                                    "(call $entry_pair (i32.const 2) " + size + " (i64.const 1) (i64.const 1))",
                                    "(call $entry_cell (i32.const 2) (i32.const 0) (i32.const 1))"});
    const std::string emit = "(call $add_slot " + entry + ")";
    body += pick({emit, emit, fmt::format("(if (i32.eq {} (i32.const 3)) (then {}))", size, emit),
                  fmt::format("(if (i32.eq {} (i32.const 9)) (then (local.set $i (i32.const 2300)) (loop {} "
                              "(br_if 0 (local.tee $i (i32.sub (local.get $i) (i32.const 1)))))))",
                              size, emit)});
  }
  return body;
}

TEST_P(EitherShape, PairsAreThoseOfEachTurnAlone) {
  std::mt19937 random(1);
  std::vector<std::string> bodies(16);
  for (std::string& body : bodies) {
    body = random_pairs(random);
    if (GetParam() == abi::Shape::row) continue;
    // The first pair gets its value once the chunk with its text is gone.
    body = fmt::format(R"({} (drop (call $entry_pair (i32.const 2) (i32.const 2) (i64.const 0) (i64.const 1)))
        (loop {} (br_if 0 (call $next_row (i32.const 0)))) (call $add_slot (i32.const 0)))",
                       first_row(), body);
  }
  const auto program = load_bodies(GetParam(), bodies, R"(
      (func $pair (param i32 i32 i64 i64) (result i32)
        (call $entry_pair (local.get 0) (local.get 1) (local.get 2) (local.get 3)))
      (func $add_slot (param i32)
        (call $add (i32.const 3) (local.get 0) (i64.extend_i32_u (i32.add (local.get 0) (i32.const 1))))))",
                                   "$pair");
  const std::vector<Cell> texts{{}, "", "a", "bb", "ccc", std::string("a\0\0", 3), std::string(1, '\0')};
  Rows rows;
  for (std::int64_t key = 0; rows.size() < 150; key += random() % 4 == 0 ? 1 : 0)
    rows.push_back({key, rows.size() == 100 ? "nine long" : texts[random() % texts.size()]});
  const auto in_one_turn = [](const Row& a, const Row& b) { return GetParam() == abi::Shape::key && a[0] == b[0]; };

  for (std::uint32_t i = 0; i < bodies.size(); ++i) {
    const abi::Stage& stage = program->manifest().stages[i];
    Adder alone(stage);
    for (auto first = rows.begin(); first != rows.end();) {
      const auto last = std::find_if_not(first + 1, rows.end(), std::bind_front(in_one_turn, *first));
      Source source(stage, {Rows(std::exchange(first, last), last)});
      ASSERT_TRUE(program->run_shaped(i, "", source, alone, kAllowance)) << bodies[i];
    }
    ASSERT_FALSE(alone.sums.empty());
    for (const std::size_t chunk_rows : {1, 2, 67, 150}) {
      for (const bool takes_pairs : {false, true}) {
        Source source(stage, {rows}, chunk_rows);
        Adder together(stage, takes_pairs);
        ASSERT_TRUE(program->run_shaped(i, "", source, together, kAllowance)) << bodies[i];
        EXPECT_TRUE(together.sums == alone.sums) << chunk_rows << " rows a chunk: " << bodies[i];
      }
    }
  }
}

TEST_P(EitherShape, APairReachesNoCellButThoseOfItsTurn) {
  const auto of_cell = [](std::int64_t input, std::int64_t column) {
    return fmt::format("(drop (call $entry_pair (i32.const 2) (i32.const 1) (i64.const {}) (i64.const 0)))",
                       input << 32 | column);
  };
  std::vector<std::string> bodies{first_row() + of_cell(1, 1), first_row() + of_cell(-1, 1),
                                  first_row() + of_cell(0, 2), first_row() + of_cell(0, UINT32_MAX)};
  if (GetParam() == abi::Shape::key) {  // Before its first row, and after its last.
    bodies.insert(bodies.end(), {of_cell(0, 1), "(loop (br_if 0 (call $next_row (i32.const 0))))" + of_cell(0, 1)});
  }
  // Only the second turn tries, so that there are rows on both sides.
  for (std::string& body : bodies) {
    body = fmt::format("(if (i64.eq (call $cell_i64 (i32.const {}) (i32.const 0)) (i64.const 2)) (then {}))",
                       GetParam() == abi::Shape::key ? 16 : 0, body);
  }
  const auto program = load_bodies(GetParam(), bodies);
  for (std::size_t i = 0; i < bodies.size(); ++i)
    EXPECT_THAT(refusal(run(*program, i, {kThree})), HasSubstr("a cell")) << bodies[i];
}

TEST(Rows, ReadEveryTypeOfEachInputAndANullShowsNoOtherRow) {
  const auto program =
      load({stage_of(abi::Shape::row, {0, 1}, {input_of({int32, boolean, float64}), input_of({string, string})})}, R"(
      (data (i32.const 2000) "second text")
      (func $numbers
        (call $each_row)
        (call $add_sparse (i32.const 2)
          (call $entry_int (i32.const 1) (i64.extend_i32_s (call $cell_i32 (i32.const 0) (i32.const 0))))
          (call $cell_bool (i32.const 0) (i32.const 1)) (call $cell_i64 (i32.const 0) (i32.const 2)))
        (call $add (i32.const 0) (i32.const -1) (i64.extend_i32_u (call $cell_is_null (i32.const 0) (i32.const 2)))))
      (func $texts
        (call $each_row)
        (call $add (i32.const 3) (call $entry_cell (i32.const 2) (i32.const 0) (i32.const 1))
          (i64.extend_i32_u (call $text_equals (i32.const 0) (i32.const 1) (i32.const 2000) (i32.const 11))))
        (call $text_copy (i32.const 0) (i32.const 0) (call $scratch))
        (drop (call $entry_bytes (i32.const 2) (call $scratch) (call $text_size (i32.const 0) (i32.const 0))))))",
           "$numbers $texts")
          .value();
  const std::vector<Rows> rows{{{-5, 1, INT64_MIN}, {6, 0, {}}},
                               {{"one", "second text"}, {"two", {}}, {{}, "secoNd text"}}};
  const Sums expected{{"0/", 1}, {"1:-5", 0},          {"1:6", 0},          {"2/-5/1", INT64_MIN}, {"2/6/0", 0},
                      {"2:", 0}, {"2:one", 0},         {"2:two", 0},        {"2:second text", 0},  {"2:secoNd text", 0},
                      {"3/", 0}, {"3/second text", 1}, {"3/secoNd text", 0}};
  for (const std::size_t chunk_rows : {1, 2, 3}) EXPECT_EQ(run(*program, 0, rows, chunk_rows).value(), expected);
}

TEST(Rows, EmitTheSameInStepAndOutOfIt) {
  // Each bit of the first cell asks for one of these. What they add is 1 only if the scratch was wiped.
  const std::string one = "(i64.load (call $scratch))";
  const std::string by_text = "(call $entry_cell (i32.const 2) (i32.const 0) (i32.const 1))";
  const std::vector<std::pair<std::string, Sums>> emits{
      {"$add (i32.const 0) (i32.const -1)", {{"0/", 1}}},
      {"$add (i32.const 1) (call $entry_int (i32.const 1) (i64.const 7))", {{"1:7", 0}, {"1/7", 1}}},
      {"$add (i32.const 3) " + by_text, {{"2:a", 0}, {"3/a", 1}}},
      {"$add (i32.const 0) (i32.const -1)", {{"0/", 1}}},
      {"$add (i32.const 1) (call $entry_int (i32.const 1) (i64.const 8)) (drop " + by_text + ")",
       {{"1:8", 0}, {"1/8", 1}, {"2:a", 0}}},
      {"$add_sparse (i32.const 2) (call $entry_int (i32.const 1) (i64.const 9)) (i32.const 4)",
       {{"1:9", 0}, {"2/9/4", 1}}},
      {"$add (i32.const 3) (call $entry_bytes (i32.const 2) (i32.const 0) (i32.const 0))", {{"2:", 0}, {"3/", 1}}},
      {"$note_wide", {{"0/", 1}}}};
  std::string body = "(i64.store (call $scratch) (i64.add " + one + " (i64.const 1)))";
  for (std::size_t bit = 0; bit < emits.size(); ++bit) {
    body += fmt::format(
        "(if (i32.and (i32.wrap_i64 (call $cell_i64 (i32.const 0) (i32.const 0))) (i32.const {})) (then (call {} {})))",
        1 << bit, emits[bit].first, one);
  }
  const auto program =
      load_bodies(abi::Shape::row, {body}, "(func $note_wide (param i64) (call $note (i32.wrap_i64 (local.get 0))))");
  std::mt19937 random(1);
  const auto few_bits = [&] {
    const std::uint64_t word = random();
    return word & word >> 8 & 255;
  };
  for (int round = 0; round < 3000; ++round) {
    const std::array<std::uint64_t, 3> choices{few_bits(), 0, few_bits()};
    Rows rows(round % 500 == 0 ? 5000 : random() % 12);
    Sums expected;
    for (Row& row : rows) {
      const std::uint64_t bits = choices[random() % 4 == 0 ? random() % 3 : 0];
      row = {static_cast<std::int64_t>(bits), "a"};
      for (std::size_t bit = 0; bit < emits.size(); ++bit) {
        for (const auto& [name, sum] : (bits >> bit & 1) != 0 ? emits[bit].second : Sums()) expected[name] += sum;
      }
    }
    ASSERT_EQ(run(*program, 0, {rows}, round % 2 == 0 ? abi::kChunkRows : 4).value(), expected) << round;
  }
}

// For each key it emits a hash of the first input's values in order, under each of the second's first two texts.
constexpr std::string_view kJoin = R"(
    (func $enter (result i32)
      (if (result i32) (call $next_row (i32.const 1))
        (then (call $entry_cell (i32.const 2) (i32.const 1) (i32.const 1)))
        (else (call $entry_bytes (i32.const 2) (i32.const 0) (i32.const 0)))))
    (func $join (local $hash i64)
      (call $each_key)
      (drop (call $enter)) (drop (call $enter))
      (loop $rows (if (call $next_row (i32.const 0)) (then
        (local.set $hash (i64.rem_u (i64.add (i64.mul (local.get $hash) (i64.const 31))
                                             (call $cell_i64 (i32.const 0) (i32.const 1))) (i64.const 1000003)))
        (br $rows))))
      (call $add (i32.const 3) (i32.const 0) (local.get $hash))
      (call $add (i32.const 3) (i32.const 1) (local.get $hash)))
    (func $by_integer (call $each_key) (call $join)
      (call $add (i32.const 1) (call $entry_int (i32.const 1) (call $cell_i64 (i32.const 16) (i32.const 0))) (i64.const 1)))
    (func $by_text (call $each_key) (call $join)
      (call $add (i32.const 3) (call $entry_cell (i32.const 2) (i32.const 16) (i32.const 0)) (i64.const 1))))";

std::shared_ptr<const Program> load_joins() {
  const std::vector<abi::Input> by_integer{input_of({int64, int64}), input_of({int32, string})};
  return load({stage_of(abi::Shape::key, {0}, by_integer), stage_of(abi::Shape::key, {1}, by_integer),
               stage_of(abi::Shape::key, {2}, {input_of({string, int64}), input_of({string, string})})},
              kJoin, "$join $by_integer $by_text")
      .value();
}

// Adds up to three rows of the key to each input, and what $join makes of them to `expected`. False if there are none.
bool draw_rows(std::mt19937& random, const Cell& key, std::vector<Rows>& inputs, Sums& expected) {
  const std::size_t values = random() % 4;
  std::vector<std::string> texts(random() % 4);
  if (values + texts.size() == 0) return false;
  std::int64_t hash = 0;
  for (std::size_t i = 0; i < values; ++i) {
    const auto value = static_cast<std::int64_t>(random() % 1000);
    inputs[0].push_back({key, value});
    hash = (hash * 31 + value) % 1'000'003;
  }
  for (std::string& text : texts) inputs[1].push_back({key, text = fmt::format("text {}", random() % 9)});
  texts.resize(2);
  for (const std::string& text : texts) {
    expected["2:" + text] = 0;
    expected["3/" + text] += hash;
  }
  return true;
}

TEST(Keys, MeetTheirRowsOfEveryInputHoweverTheChunksAreCut) {
  const auto program = load_joins();
  std::mt19937 random(1);
  for (std::size_t round = 0; round < 60; ++round) {
    const std::size_t stage = round % 3;
    std::vector<Rows> inputs(2);
    Sums expected;
    std::string text = "k";
    for (std::int64_t key = -9; key < static_cast<std::int64_t>(round) - 9; ++key) {
      key % 2 == 0 ? text.back() = '\xe9' : text.append("a").back();
      if (!draw_rows(random, stage == 2 ? Cell(text) : Cell(key), inputs, expected)) continue;
      if (stage == 1) expected.insert({{fmt::format("1:{}", key), 0}, {fmt::format("1/{}", key), 1}});
      if (stage == 2) expected.insert({{"2:" + text, 0}, {"3/" + text, 1}});
    }
    for (const std::size_t chunk_rows : {1, 2, 3, 7, 2048}) {
      ASSERT_EQ(run(*program, stage, inputs, chunk_rows).value(), expected) << round << ' ' << chunk_rows;
    }
  }
  EXPECT_THAT(refusal(run(*program, 0, {{{2, 1}, {1, 1}}, {}})), HasSubstr("out of order"));
}

TEST(Keys, MayBeBools) {
  const std::vector<abi::Input> by_bool{input_of({boolean, int64}), input_of({boolean, string})};
  const auto program = load({stage_of(abi::Shape::key, {0}, by_bool)}, kJoin, "$by_integer").value();
  const std::vector<Rows> inputs{{{0, 1}, {0, 2}, {1, 5}}, {{1, "a"}, {1, "b"}}};
  const Sums expected{{"1:0", 0}, {"1:1", 0}, {"1/0", 1},     {"1/1", 1}, {"2:", 0},
                      {"2:a", 0}, {"2:b", 0}, {"3/", 2 * 33}, {"3/a", 5}, {"3/b", 5}};
  for (const std::size_t chunk_rows : {1, 2, 3}) EXPECT_EQ(run(*program, 0, inputs, chunk_rows).value(), expected);
}

TEST(Keys, HaveNoCellsBeforeTheirFirstRowOrAfterTheirLast) {
  const std::string read = "(call $note (call $text_size (i32.const 0) (i32.const 1)))";
  const auto program = load_bodies(
      abi::Shape::key, {"(if (i64.eq (call $cell_i64 (i32.const 16) (i32.const 0)) (i64.const 1)) (then (drop (call "
                        "$next_row (i32.const 0)))))" +
                            read,
                        "(loop (br_if 0 (call $next_row (i32.const 0))))" + read,
                        "(loop (br_if 0 (call $next_row (i32.const 0)))) (call $note (call $next_row (i32.const 0)))"});
  EXPECT_THAT(refusal(run(*program, 0, {kThree})), HasSubstr("without a current row"));
  EXPECT_THAT(refusal(run(*program, 1, {kThree})), HasSubstr("without a current row"));
  for (const std::size_t chunk_rows : {1, 3}) EXPECT_EQ(run(*program, 2, {kThree}, chunk_rows).value().at("0/"), 0);
}

TEST(Turns, AStageNeedsAFunctionOfItsShape) {
  const auto program = load({stage_of(abi::Shape::key, {0}, {input_of({int64})})}, "(func $f (call $each_row))", "$f");
  EXPECT_THAT(program.error().detail, HasSubstr("does not call each_key()"));
}

}  // namespace
}  // namespace th::turns
