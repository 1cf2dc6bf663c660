// Which changes of a module keep the digest of a `row` function, and which must not.

#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "test_turns.h"

namespace th::turns {
namespace {

constexpr std::string_view kCell = "(call $cell_i64 (i32.const 0) (i32.const 0))";

std::string adding(std::string_view value) { return fmt::format("(call $add (i32.const 0) (i32.const -1) {})", value); }
std::string above(int least, std::string_view then) {
  return fmt::format("(if (i64.gt_s {} (i64.const {})) (then {}))", kCell, least, then);
}

// A stage for each body.
std::shared_ptr<const Program> program_of(const std::vector<std::string>& bodies, std::string definitions,
                                          std::string_view prepare = "") {
  std::vector<abi::Stage> stages;
  std::string table;
  for (const std::string& body : bodies) {
    const auto number = static_cast<std::uint32_t>(stages.size());
    definitions += fmt::format("(func $f{} (local $n i32) (call $each_row) {})", number, body);
    table += fmt::format(" $f{}", number);
    abi::Stage& stage = stages.emplace_back();
    stage.name = fmt::format("Stage{}", number);
    stage.inputs = {{.table = "t", .columns = {{"c0", abi::ColumnType::int64}, {"c1", abi::ColumnType::string}}}};
    stage.shape = abi::Shape::row;
    stage.functions = {number};
    stage.tallies = {{.name = "all", .scalar = true, .columns = {{}}}};
  }
  return load(stages, definitions, table, prepare).value();
}

Digest digest_of(const Program& program, std::uint32_t stage, std::string_view args = "") {
  return program.row_digest(stage, args, kAllowance).value();
}

TEST(RowDigest, FunctionsThatMayEmitOtherwiseDiffer) {
  const std::string one = adding("(i64.const 1)");
  const std::string keep = "(i32.store (call $scratch) (i32.const 258))";
  const std::string kept = adding("(i64.extend_i32_u (i32.load (call $scratch)))");
  const auto when_text = [&](int address) {
    return fmt::format("(if (call $text_equals (i32.const 0) (i32.const 1) (i32.const {}) (i32.const 2)) (then {}))",
                       address, one);
  };
  const auto times = [&](int count) {
    return fmt::format(
        "(loop {} (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const {}))))", one,
        count);
  };
  const std::vector<std::string> bodies{"",
                                        "unreachable",
                                        one,
                                        adding(kCell),
                                        above(1, one),
                                        above(2, one),
                                        above(1, "return") + one,
                                        above(1, "(call $dies)") + one,
                                        above(2, "(call $seems_to_die)") + one,
                                        above(2, "(call $dies)") + one,
                                        above(3, "(call $returns)") + one,
                                        above(3, "(call $dies)") + one,
                                        fmt::format("(block (br_table 0 1 0 (i32.wrap_i64 {}))) {}", kCell, one),
                                        fmt::format("(block (br_table 0 1 1 (i32.wrap_i64 {}))) {}", kCell, one),
                                        times(2),
                                        times(3),
                                        adding("(i64.load (i32.const 200))"),
                                        adding("(i64.load offset=1 (i32.const 200))"),
                                        adding("(i64.load8_u (i32.const 200))"),
                                        when_text(200),
                                        when_text(201),
                                        keep + kept,
                                        keep + "(i32.store8 offset=1 (call $scratch) (i32.const 0))" + kept,
                                        keep + "(memory.copy (call $scratch) (i32.const 200) (i32.const 1))" + kept,
                                        keep + "(memory.copy (call $scratch) (i32.const 201) (i32.const 1))" + kept,
                                        keep + "(memory.fill (call $scratch) (i32.const 7) (i32.const 1))" + kept,
                                        keep + "(memory.fill (call $scratch) (i32.const 8) (i32.const 1))" + kept,
                                        adding("(global.get $five)"),
                                        adding("(global.get $six)")};
  const auto program = program_of(bodies, R"((data (i32.const 200) "abcdefghij")
      (global $five i64 (i64.const 5)) (global $six i64 (i64.const 6))
      (func $dies unreachable) (func $seems_to_die (block (br 1)) unreachable) (func $returns return unreachable))");
  std::set<Digest> digests;
  for (std::uint32_t stage = 0; stage < bodies.size(); ++stage)
    EXPECT_TRUE(digests.insert(digest_of(*program, stage)).second) << bodies[stage];
}

TEST(RowDigest, CoversJustTheMemoryAndTheCodeThatItCanShowToMatter) {
  enum : std::uint8_t { kByConstant, kByCell, kByArguments };
  const auto build = [](int address, std::string_view data, std::string_view more) {
    return program_of(
        {above(9, fmt::format("(call $dies (i32.const {}))", address + 50)) +
             adding(fmt::format("(i64.load (i32.const {}))", address)),
         adding(fmt::format("(i64.load offset=200 (i32.wrap_i64 {}))", kCell)),
         adding("(i64.load8_u (i32.const 1000))")},
        fmt::format(R"({} (data (i32.const {}) "{}") (func $dies (param i32) unreachable))", more, address, data));
  };
  const auto first = build(200, "12345678 a message", "");
  const auto moved = build(300, "12345678 a message", "(func $another (drop (i32.const 1)))");
  const auto reworded = build(200, "12345678 a massage", "");
  const auto changed = build(200, "12345679 a message", "");

  EXPECT_EQ(digest_of(*first, kByConstant), digest_of(*moved, kByConstant));
  EXPECT_EQ(digest_of(*first, kByConstant), digest_of(*reworded, kByConstant, "unread arguments"));
  EXPECT_NE(digest_of(*first, kByConstant), digest_of(*changed, kByConstant));

  EXPECT_NE(digest_of(*first, kByCell), digest_of(*reworded, kByCell));
  EXPECT_NE(digest_of(*first, kByCell, "a"), digest_of(*first, kByCell, "b"));

  EXPECT_EQ(digest_of(*first, kByArguments, "ab"), digest_of(*moved, kByArguments, "ac"));
  EXPECT_NE(digest_of(*first, kByArguments, "ab"), digest_of(*first, kByArguments, "bb"));
}

// As after an update of the machine's time zones. A process reads each zone once, so another has the other rules.
TEST(RowDigest, CoversTheRulesOfTheTimeZonesThatWentIntoTheMemory) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const std::string look_up =
      "(i32.store (i32.const 300) (call $zone_offset (i32.const 200) (i32.const 12) (i32.const 400)))";
  const std::string name = R"((data (i32.const 200) "Asia/Kolkata"))";
  const std::string by_cell = adding(fmt::format("(i64.load offset=300 (i32.wrap_i64 {}))", kCell));
  const auto digests = [&] {
    const auto at_start = program_of({by_cell}, fmt::format(R"({} (func (export "_initialize") {}))", name, look_up));
    return to_hex(digest_of(*at_start, 0)) + ' ' + to_hex(digest_of(*program_of({by_cell}, name, look_up), 0));
  };
  const auto folder = [](pid_t owner) {
    return std::filesystem::temp_directory_path() / fmt::format("zones-{}", owner);
  };
  const auto under_other_rules = [&](const std::filesystem::path& zones) {
    std::filesystem::create_directories(zones / "Asia");
    std::filesystem::copy_file("/usr/share/zoneinfo/Asia/Tokyo", zones / "Asia/Kolkata");
    setenv("TZDIR", zones.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
    std::ofstream(zones / "digests") << digests();
    _exit(0);
  };
  ASSERT_EXIT(under_other_rules(folder(getppid())), testing::ExitedWithCode(0), "");
  std::string at_start;
  std::string when_prepared;
  std::ifstream(folder(getpid()) / "digests") >> at_start >> when_prepared;
  std::filesystem::remove_all(folder(getpid()));
  const std::string usual = digests();
  EXPECT_FALSE(usual.starts_with(at_start));
  EXPECT_FALSE(usual.ends_with(when_prepared));
}

}  // namespace
}  // namespace th::turns
