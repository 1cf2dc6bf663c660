// The compiler tool as a node uses it: through ProcessCompiler, then into the sandbox.

#include <gmock/gmock.h>
#include <unistd.h>

#include <future>

#include "os/process/process_compiler.h"
#include "sandbox/testdata/unruly.h"
#include "test_modules.h"

namespace th {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class CompileTest : public testing::Test {
 protected:
  ~CompileTest() override { fs::remove_all(scratch); }

  Result<std::shared_ptr<const Program>> load(const Bytes& wasm) {
    return Program::load(TH_TRY(compiler.compile(wasm)));
  }

  Result<Bytes> run(const Bytes& wasm) {
    unruly::Rows rows;
    return TH_TRY(load(wasm))->run_partitions(0, "", rows, unruly::kAllowance);
  }

  std::string refusal(const Bytes& wasm) {
    const auto program = load(wasm);
    if (program) return "it loaded";
    EXPECT_EQ(program.error().code, Code::bad_request) << program.error().detail;
    EXPECT_TRUE(fs::is_empty(scratch));
    return program.error().detail;
  }

  static Bytes number(std::uint64_t value) { return {reinterpret_cast<const char*>(&value), sizeof(value)}; }

  Limits limits;
  fs::path scratch = fs::temp_directory_path() / fmt::format("tallyhost-compile-test-{}", getpid());
  ProcessCompiler compiler{limits, scratch, TH_COMPILE_TOOL};
};

TEST_F(CompileTest, TheSameModuleGivesTheSameBytes) {
  EXPECT_EQ(compiler.compile(service("")).value(), compiler.compile(service("")).value());
}

TEST_F(CompileTest, NamesInACustomSectionChangeNothing) {
  const Bytes plain = service("(global $g (mut i64) (i64.const 7))",
                              "(drop (memory.grow (i32.const 1))) (i64.store (i32.const 0) (global.get $g))");
  using namespace std::string_literals;
  // Version 2 of a "linking" section, whose table of symbols calls global 0 "memory".
  const Bytes linking = "\7linking\2\x08\x0b\1\2\0\0\6memory"s;
  const Bytes named = plain + '\0' + static_cast<char>(linking.size()) + linking;
  ASSERT_EQ(compiler.compile(named).value(), compiler.compile(plain).value());
  EXPECT_EQ(run(named).value(), number(7));
}

TEST_F(CompileTest, ATrapLeavesOutTemplateArgumentsThatNobodyCanRead) {
  const std::string name = "Top::partition(Rows<Column<ColumnName<3ul>{char [3]{(char)116}}, int>{}>, Sum<long long>&)";
  const std::string stand_in(name.size(), 'x');
  Bytes wasm = service(fmt::format("(func ${} unreachable)", stand_in), fmt::format("(call ${})", stand_in));
  wasm.replace(wasm.find(stand_in), name.size(), name);
  EXPECT_THAT(run(wasm).error().detail, HasSubstr("in Top::partition(Rows<...>, Sum<long long>&), called from"));
}

TEST_F(CompileTest, AMemoryThatStartsEmptyGetsNoGuardWhenItGrows) {
  const auto growing = [](std::string_view alloc) {
    return assemble(fmt::format(R"((module
      (import "tallyhost" "output" (func $output (param i32 i32)))
      (memory 0)
      (data $manifest "\04\01\01\02\03GET\01/\01\02\01s\01\01\01t\01\01\01t")
      (func (export "th_alloc") (param i32) (result i32) {} (i32.const 0))
      (func (export "th_manifest")
        (drop (memory.grow (i32.const 1)))
        (memory.init $manifest (i32.const 0) (i32.const 0) (i32.const 22))
        (call $output (i32.const 0) (i32.const 22)))
      (func (export "th_handle") (export "th_reduce") (export "th_partition") (param i32 i32 i32)
        (drop (memory.grow (i32.const 4097))))))",
                                alloc));
  };
  for (const std::string_view alloc : {"", "(drop (memory.grow (i32.const 4097)))"}) {
    const auto program = load(growing(alloc)).value();
    for (int call = 0; call < 3; ++call) {
      unruly::Rows rows;
      EXPECT_EQ(program->run_partitions(0, "", rows, unruly::kAllowance).error().reason, "memory");
    }
  }
}

TEST_F(CompileTest, TakesUnusualModulesThatBreakNoRule) {
  std::string nested = "(i64.store (i32.const 0) (i64.const 7))";
  for (int depth = 0; depth < 300; ++depth) nested = fmt::format("(if (i32.const 1) (then {}))", nested);
  EXPECT_EQ(run(service("", nested)).value(), number(7));
  EXPECT_EQ(run(service("(func $f) (elem declare func $f)", "(drop (ref.func $f))")).value(), number(0));
  const Bytes pair = service("(func $pair (result v128 v128) (v128.const i64x2 1 2) (v128.const i64x2 3 4))",
                             "(i32.const 0) (call $pair) (i64x2.add) (v128.store)");
  EXPECT_EQ(run(pair).value(), number(4));
}

TEST_F(CompileTest, RefusesWhatIsNotValidWasm) {
  EXPECT_THAT(refusal(""), HasSubstr("not a valid WebAssembly module"));
  EXPECT_THAT(refusal(unruly::native_code()), HasSubstr("bad magic"));
  EXPECT_THAT(refusal(service("").substr(0, 90)), HasSubstr("not a valid WebAssembly module"));
  EXPECT_THAT(refusal(service("", "(i32.const 1)")), HasSubstr("type mismatch"));
}

TEST_F(CompileTest, RefusesForeignImportsByName) {
  EXPECT_THAT(refusal(service(R"((import "wasi_snapshot_preview1" "clock_time_get" (func)))")),
              HasSubstr("imports wasi_snapshot_preview1.clock_time_get"));
  EXPECT_THAT(refusal(service(R"((import "tallyhost" "system" (func)))")), HasSubstr("imports tallyhost.system"));
  EXPECT_THAT(refusal(service(R"((import "tallyhost" "log" (global i32)))")), HasSubstr("imports tallyhost.log"));
  EXPECT_THAT(refusal(service(R"((import "tallyhost" "log" (func (param i64))))")),
              HasSubstr("log must take (i32, i32)"));
}

TEST_F(CompileTest, RefusesWhatTheSandboxDoesNotOffer) {
  EXPECT_THAT(refusal(assemble("(module (memory 1))")), HasSubstr("does not export a function th_alloc"));
  EXPECT_THAT(refusal(service("(memory 1)")), HasSubstr("memor"));
  EXPECT_THAT(refusal(service("(table 1000000 funcref)")), HasSubstr("at most 100000 functions"));
  EXPECT_THAT(refusal(service("(table 1 funcref)", "(block (loop (table.set (i32.const 0) (ref.null func))))")),
              HasSubstr("change its table"));
  EXPECT_THAT(refusal(service("", "(drop (i32.atomic.load (i32.const 0)))")), HasSubstr("not a valid"));
}

TEST_F(CompileTest, RefusesAServiceThatCannotStart) {
  EXPECT_THAT(refusal(service("(func $boot (loop (br 0))) (start $boot)")), HasSubstr("ms of CPU, in boot"));
  EXPECT_THAT(refusal(service(R"((func (export "_initialize") unreachable))")), HasSubstr("unreachable"));
  EXPECT_THAT(refusal(service(R"((data (i32.const 65535) "ab"))")), HasSubstr("out of bounds"));
}

TEST_F(CompileTest, AModulesNamesNeverBecomeCode) {
  const Bytes wasm = service(R"((func $a*/\x%s (export "*/ #error \22\n") unreachable))", "(call 1)");
  EXPECT_THAT(run(wasm).error().detail, HasSubstr("unreachable code reached, in a*/"));
}

TEST_F(CompileTest, CallsImportsAndFunctionsThroughTheTable) {
  const Bytes wasm = service(
      "(global $seven (mut i64) (i64.const 7)) (table funcref (elem $output $store))"
      "(func $store (i64.store (i32.const 0) (global.get $seven)))",
      "(call_indirect (i32.const 1)) (call_indirect (param i32 i32) (i32.const 0) (i32.const 1) (i32.const 0))");
  EXPECT_EQ(run(wasm), "\7" + number(7));
}

TEST_F(CompileTest, FunctionsThatAreCompiledApartCallEachOtherAndAreNamedInTraps) {
  compiler.spread_over(4);
  constexpr std::string_view kChain = R"((table funcref (elem $divide))
      (func $divide (param i64) (result i64) (i64.div_u (i64.const 42) (local.get 0)))
      (func $middle (param i64) (result i64) (call_indirect (param i64) (result i64) (local.get 0) (i32.const 0))))";
  EXPECT_EQ(run(service(kChain, "(i64.store (i32.const 0) (call $middle (i64.const 6)))")).value(), number(7));
  EXPECT_THAT(run(service(kChain, "(i64.store (i32.const 0) (call $middle (i64.const 0)))")).error().detail,
              HasSubstr("in divide, called from middle"));
}

TEST_F(CompileTest, AModuleWithMuchDataIsCompiledAsOne) {
  const Bytes wasm = service(fmt::format(R"((data "{}"))", std::string(256_KiB, 'x')));
  const Bytes whole = compiler.compile(wasm).value();
  compiler.spread_over(4);
  EXPECT_TRUE(compiler.compile(wasm).value() == whole);
}

TEST_F(CompileTest, GrowthPastTheModulesOwnMaximumFailsQuietly) {
  EXPECT_EQ(run(service("",
                        "(i32.store (i32.const 0) (memory.grow (i32.const 2)))"
                        "(i32.store (i32.const 4) (memory.grow (i32.const 1)))")),
            number(0x1'ffff'ffff));
}

TEST_F(CompileTest, TheLargestAddressAndOffsetStayInTheGuard) {
  const auto output = run(service("", "(v128.store offset=4294967295 (i32.const -1) (v128.const i64x2 1 1))"));
  EXPECT_THAT(output.error().detail, HasSubstr("out of bounds"));
}

// Each frame holds 4,500 vectors across its call, which is more than the guard below the stack.
TEST_F(CompileTest, LargeFramesCannotStepOverTheStacksGuard) {
  std::string loads;
  std::string stores;
  for (int i = 0; i < 4500; ++i) {
    loads += fmt::format("(i32.const {0}) (v128.load (i32.const {0}))", i);
    stores += fmt::format("v128.store {}", i % 20 == 0 ? "(call $output (i32.const 0) (i32.const 0))" : "");
  }
  const auto output = run(service(fmt::format("(func $deep {} (call $deep) {})", loads, stores), "(call $deep)"));
  EXPECT_THAT(output.error().detail, HasSubstr("call stack exhausted, in deep"));
}

// With a fused multiply-add the result would be 2^-60.
TEST_F(CompileTest, RoundsEachFloatOperation) {
  const Bytes wasm = service("(global $x (mut f64) (f64.const 0x1.00000004p0))",
                             "(f64.store (i32.const 0) (f64.sub (f64.mul (global.get $x) (global.get $x))"
                             "                                  (f64.const 0x1.00000008p0)))");
  EXPECT_EQ(run(wasm), number(0));
}

TEST_F(CompileTest, EndsACompileThatTakesTooLong) {
  limits.compile_timeout = 0ms;
  EXPECT_THAT(refusal(service("")), HasSubstr("did not compile within 0 ms"));
}

TEST_F(CompileTest, EndsACompileThatNeedsTooMuchMemory) {
  limits.compile_memory_bytes = 64_MiB;
  EXPECT_FALSE(compiler.compile(service("")));
}

TEST_F(CompileTest, StoppingEndsARunningCompile) {
  const fs::path endless = scratch.string() + "-endless";
  std::ofstream(endless) << "#!/bin/sh\nsleep 1000\n";
  fs::permissions(endless, fs::perms::owner_all);
  ProcessCompiler stuck(limits, scratch, endless);
  auto outcome = std::async(std::launch::async, [&stuck] { return stuck.compile("x"); });
  stuck.stop();
  EXPECT_EQ(outcome.get().error().reason, "stopping");
  fs::remove(endless);
}

TEST_F(CompileTest, NamesAMissingTool) {
  EXPECT_THAT(ProcessCompiler(limits, scratch, "/no/such/tool").compile("x").error().detail,
              HasSubstr("/no/such/tool"));
}

}  // namespace
}  // namespace th
