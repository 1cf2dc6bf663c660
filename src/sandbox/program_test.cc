#include "sandbox/program.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <random>
#include <thread>

#include "base/codec.h"
#include "base/log.h"
#include "sandbox/instance_pool.h"
#include "sandbox/testdata/unruly.h"

namespace th {
namespace {

using testing::HasSubstr;

class ProgramTest : public testing::Test {
 protected:
  Result<Bytes> run(char letter, std::uint32_t number = 0, unruly::Rows rows = unruly::Rows()) {
    return program->run_partitions(0, unruly::order(letter, number), rows, allowance);
  }

  std::uint64_t answer(char letter, std::uint32_t number = 0, unruly::Rows rows = unruly::Rows()) {
    const Result<Bytes> output = run(letter, number, std::move(rows));
    std::uint64_t value = UINT64_MAX;
    if (output && output->size() == sizeof(value)) std::memcpy(&value, output->data(), sizeof(value));
    EXPECT_TRUE(output) << output.error().detail;
    return value;
  }

  // The error's detail, once its code and reason are as given and the next invocation works.
  template <class T>
  std::string refusal(const Result<T>& result, Code code, std::string_view reason) {
    if (result) return "it succeeded";
    EXPECT_EQ(result.error().code, code) << result.error().detail;
    EXPECT_EQ(result.error().reason, reason);
    allowance = unruly::kAllowance;
    EXPECT_EQ(answer('c'), 108);
    return result.error().detail;
  }

  template <class T>
  std::string trap(const Result<T>& result) {
    return refusal(result, Code::failed, "function_trapped");
  }

  Result<abi::Decision> decide(const Bytes& decision) { return program->handle(0, {.body = decision}, allowance); }

  std::shared_ptr<const Program> program = unruly::load();
  Allowance allowance = unruly::kAllowance;
};

TEST_F(ProgramTest, ReadsTheManifestAndSharesLoads) {
  EXPECT_EQ(program->manifest().routes.at(0).method, "GET");
  EXPECT_EQ(program->manifest().stages.at(0).inputs.at(0).columns.at(0).name, "c");
  EXPECT_EQ(unruly::load(), program);
}

TEST_F(ProgramTest, RefusesBytesThatAreNotNativeCode) {
  EXPECT_EQ(Program::load("junk").error().reason, "bad_native_code");
}

TEST_F(ProgramTest, FeedsEveryChunkOfEveryPartition) { EXPECT_EQ(answer('s', 0, unruly::Rows(3, 4)), 3 * 4 * 55); }

TEST_F(ProgramTest, RunsIndirectCallsAndVectorCode) {
  EXPECT_EQ(answer('f', 21), 42);
  EXPECT_EQ(answer('v', 3), 321);
}

TEST_F(ProgramTest, MovesAndFillsMemoryOfEverySize) {
  for (std::uint32_t size = 0; size < 200; ++size) EXPECT_EQ(answer('b', size), 0) << size;
  for (const std::uint32_t size : {2047, 2048, 5001}) EXPECT_EQ(answer('b', size), 0) << size;
}

TEST_F(ProgramTest, ReturnsTheRowSourcesErrorUnchanged) {
  struct Broken : unruly::Rows {
    Result<bool> next_partition() override { return fail(Code::corrupt, "checksum", "a block is damaged"); }
  } rows;
  EXPECT_EQ(refusal(program->run_partitions(0, unruly::order('s'), rows, allowance), Code::corrupt, "checksum"),
            "a block is damaged");
}

TEST_F(ProgramTest, U2_AnEndlessLoopRunsOutOfCpu) {
  allowance.budget.cpu_ms = 20;
  EXPECT_THAT(refusal(run('e'), Code::budget, "cpu"), HasSubstr("20 ms of CPU, in spin"));
}

TEST_F(ProgramTest, AStopNamesTheCallerOfAFunctionThatIsBeingEnteredOrLeft) {
  for (int stop = 0; stop < 40; ++stop) {
    allowance.budget.cpu_ms = 2;
    EXPECT_THAT(refusal(run('q'), Code::budget, "cpu"), HasSubstr(" pace"));
  }
}

TEST_F(ProgramTest, U2_EndlessLoopsThroughImportsAndBulkMemoryRunOutOfCpu) {
  for (const char letter : {'E', 'm', 'n'}) {
    allowance.budget.cpu_ms = 20;
    EXPECT_THAT(refusal(run(letter), Code::budget, "cpu"), HasSubstr("20 ms")) << letter;
  }
}

TEST_F(ProgramTest, U2_AnEndlessLoopEndsAtTheDeadline) {
  allowance.time_left = 30ms;
  EXPECT_THAT(refusal(run('e'), Code::deadline, "slow_function"), HasSubstr("in spin"));
}

TEST_F(ProgramTest, U2_EndlessRecursionTraps) {
  EXPECT_THAT(trap(run('r', 0)), HasSubstr("call stack exhausted, in recurse"));
  EXPECT_THAT(trap(run('r', 1)), HasSubstr("call stack exhausted, in recurse"));
}

TEST_F(ProgramTest, U2_AMemoryHogHitsItsCap) {
  EXPECT_THAT(refusal(run('h'), Code::budget, "memory"), HasSubstr("67108864 bytes"));
  allowance.budget.memory_bytes = 64_KiB;
  EXPECT_THAT(refusal(run('c'), Code::budget, "memory"), HasSubstr("65536 bytes"));
}

TEST_F(ProgramTest, U2_AWildPointerTrapsAndNamesTheFunction) {
  for (const std::uint32_t address : {0x1000'0000U, 0x8000'0000U, 0xffff'ffffU}) {
    EXPECT_THAT(trap(run('p', address)), HasSubstr("out of bounds, in poke, called from "));
  }
}

TEST_F(ProgramTest, U2_HostileFunctionsOnManyThreadsLeaveGoodOnesRight) {
  allowance.budget.cpu_ms = 10;
  std::vector<std::jthread> threads;
  for (const char letter : {'e', 'E', 'r', 'h', 'u'}) {
    threads.emplace_back([this, letter] {
      for (int round = 0; round < 5; ++round) EXPECT_FALSE(run(letter)) << letter;
    });
  }
  for (int round = 0; round < 2000; ++round) {
    unruly::Rows rows;
    EXPECT_EQ(program->run_partitions(0, unruly::order('s'), rows, unruly::kAllowance), Bytes("7\0\0\0\0\0\0\0", 8));
  }
}

TEST_F(ProgramTest, U3_AGlobalStartsAfreshFromItsInitialisedValue) {
  for (int round = 0; round < 3; ++round) EXPECT_EQ(answer('c'), 108);
}

TEST_F(ProgramTest, U3_GrownMemoryIsAlwaysZero) {
  for (const std::uint32_t pages : {40, 40, 3, 60, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 60})
    EXPECT_EQ(answer('g', pages), 0);
}

TEST_F(ProgramTest, U3_WritesToAnyOfTheFirstPagesAreUndone) {
  const std::uint64_t initial = answer('w');
  std::mt19937 random(1);
  for (int instance = 0; instance < 100; ++instance) {
    for (int round = 0; round < 8; ++round) {
      const std::uint32_t pages = instance % 10 == 0 ? 0x5555'5555U << round : 0x21U << random() % 32;
      ASSERT_EQ(answer('w', pages), initial) << instance << ' ' << round;
      if (round == instance % 20) answer('g', 40);
      if (round == instance % 7) answer('s');
    }
    program->trim();
    program->trim();
  }
}

TEST_F(ProgramTest, U3_MemoryPastTheEndShowsNoEarlierData) {
  EXPECT_EQ(answer('g', 8), 0);
  EXPECT_EQ(answer('y', 1000), 0);
  EXPECT_TRUE(run('x', 2000));
  EXPECT_EQ(answer('y', 2000), 0);
  EXPECT_TRUE(run('x', 2000));
  EXPECT_EQ(answer('g', 8), 0);
}

TEST_F(ProgramTest, NamesOtherTraps) {
  EXPECT_THAT(trap(run('d', 1)), HasSubstr("division by zero, in divide"));
  EXPECT_THAT(trap(run('u')), HasSubstr("unreachable"));
  for (const std::uint32_t index : {0, 5, -1}) EXPECT_THAT(trap(run('F', index)), HasSubstr("bad function pointer"));
}

TEST_F(ProgramTest, TypesAGuestsOwnFailuresAndCleansTheirText) {
  EXPECT_THAT(trap(run('a', 0)), HasSubstr("out of?luck?, in "));
  EXPECT_EQ(refusal(run('a', 1), Code::budget, "memory"), "out of?luck?");
  EXPECT_EQ(refusal(run('a', 2), Code::budget, "overflow"), "out of?luck?");
  EXPECT_EQ(refusal(run('a', 3), Code::budget, "keys"), "out of?luck?");
  EXPECT_THAT(trap(run('a', 257)), HasSubstr("luck"));
}

TEST_F(ProgramTest, ChecksEveryPointerAndIndexFromAGuest) {
  EXPECT_THAT(trap(run('O', 0xffff'ffff)), HasSubstr("outside the instance's memory"));
  EXPECT_THAT(trap(run('j', 0xffff'ffc0)), HasSubstr("outside the instance's memory"));
  EXPECT_THAT(trap(run('j', 8)), HasSubstr("misaligned or short"));
  EXPECT_THAT(trap(run('k', 100)), HasSubstr("misaligned or short"));
  EXPECT_THAT(trap(run('i', 1)), HasSubstr("input that the stage does not have"));
  EXPECT_EQ(answer('1', 0xffff'fff8), 0);
  EXPECT_THAT(trap(run('2', 1)), HasSubstr("input that the stage does not have"));
  EXPECT_THAT(trap(run('3', 0xffff'fff8)), HasSubstr("outside the instance's memory"));
  EXPECT_THAT(trap(run('K')), HasSubstr("without a current partition"));
  EXPECT_THAT(trap(program->reduce(0, {.partial = unruly::order('s')}, allowance)),
              HasSubstr("outside a per-partition"));
  EXPECT_THAT(trap(decide(Bytes(300, 'x'))), HasSubstr("outside the instance's memory"));
}

TEST_F(ProgramTest, AsksTheSourceWhoOwnsAKey) {
  struct Owner : unruly::Rows {
    bool owns(std::uint32_t /*input*/, std::variant<std::int64_t, std::string_view> key) const override {
      return key == decltype(key)(-(std::int64_t{1} << 40)) || key == decltype(key)("mine");
    }
  };
  const auto first_byte = [&](char letter, std::uint32_t number) {
    Owner rows;
    return program->run_partitions(0, unruly::order(letter, number), rows, allowance).value().at(0);
  };
  EXPECT_EQ(first_byte('2', 0), 1);
  EXPECT_EQ(first_byte('3', 4), 1);
  EXPECT_EQ(first_byte('3', 3), 0);
}

TEST_F(ProgramTest, CapsOutputAndRowsExactly) {
  EXPECT_EQ(run('o', 1000).value().size(), 1000);
  EXPECT_THAT(refusal(run('o', 1001), Code::budget, "partial_bytes"), HasSubstr("1000"));
  allowance.budget.rows = 20;
  EXPECT_EQ(answer('s', 0, unruly::Rows(3, 2)), 3 * 2 * 55);
  EXPECT_THAT(refusal(run('s', 0, unruly::Rows(1, 3)), Code::budget, "rows"), HasSubstr("20"));
}

TEST_F(ProgramTest, EachPartitionHasItsOwnCpuLimit) {
  allowance.budget.cpu_ms = 30;
  EXPECT_EQ(answer('s', 100'000, unruly::Rows(2000, 1)), 2000 * 55);
}

TEST_F(ProgramTest, AShortFunctionIgnoresRealTime) {
  allowance.time_left = 1us;
  EXPECT_EQ(answer('s', 0, unruly::Rows(10, 10)), 5500);
  allowance.time_left = 0us;
  EXPECT_THAT(refusal(run('c'), Code::deadline, "slow_function"), HasSubstr("before"));
}

TEST_F(ProgramTest, ChecksDecisions) {
  const auto good = decide(encode(abi::Decision(abi::Response{.status = 201, .body = "hi"})));
  EXPECT_EQ(std::get<abi::Response>(good.value()).body, "hi");
  EXPECT_THAT(trap(decide(encode(abi::Decision(abi::Plan{.stage = 1})))), HasSubstr("stage"));
}

TEST_F(ProgramTest, LimitsTheRateOfLogLines) {
  int lines = 0;
  log::set_sink(log::Level::info, [&lines](log::Level, std::string_view line) { lines += line.contains("hello"); });
  EXPECT_TRUE(run('l', 100'000));
  log::set_sink(log::Level::error, [](log::Level, std::string_view) {});
  EXPECT_GT(lines, 0);
  EXPECT_LT(lines, 1000);
}

TEST_F(ProgramTest, AGrowingFunctionCausesNoPageFaultsOnceWarm) {
  const auto faults = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  };
  for (int round = 0; round < 3; ++round) answer('g', 64);
  const auto before = faults();
  for (int round = 0; round < 10; ++round) answer('g', 64);
  EXPECT_LT(faults() - before, 512);  // One cold run has 1,024. Sanitizers add a few of their own.
}

TEST_F(ProgramTest, TrimmingFreesOnlyInstancesThatStayedIdle) {
  answer('g', 64);
  program->trim();
  answer('c');
  program->trim();
  EXPECT_GE(InstancePool::idle_bytes(), 4_MiB);
  program->trim();
  EXPECT_EQ(InstancePool::idle_bytes(), 0);
}

TEST_F(ProgramTest, ABusyInstanceGivesBackWhatOneLargeInvocationGrew) {
  answer('g', 400);
  EXPECT_GE(InstancePool::idle_bytes(), 25_MiB);
  for (int round = 0; round < 10; ++round) answer('c');
  EXPECT_LT(InstancePool::idle_bytes(), 4_MiB);
  EXPECT_EQ(answer('g', 400), 0);
}

TEST(ProgramDeathTest, AFaultInHostCodeIsNotTakenForATrap) {
  struct Faulty : unruly::Rows {
    Result<std::uint32_t> next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) override {
      return *reinterpret_cast<volatile std::uint32_t*>(buffer.data() + 1_GiB);
    }
  } rows;
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH((void)unruly::load()->run_partitions(0, unruly::order('s'), rows, unruly::kAllowance), "");
}

}  // namespace
}  // namespace th
