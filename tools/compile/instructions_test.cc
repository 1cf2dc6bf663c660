// Compares every numeric and vector instruction, compiled, with wabt's interpreter on awkward operands.

#include <gtest/gtest.h>
#include <unistd.h>
#include <wabt/binary-reader.h>
#include <wabt/interp/binary-reader-interp.h>
#include <wabt/interp/interp.h>
#include <wabt/opcode.h>

#include <regex>

#include "os/process/process_compiler.h"
#include "sandbox/testdata/unruly.h"
#include "test_modules.h"

namespace th {
namespace {

// Extremes of every lane width, shift counts past each width, zeros of both signs, halves, NaNs and floats just inside
// and outside the integer ranges.
constexpr std::array<std::uint64_t, 32> kOperands{
    0x0000000000000000, 0x0000000000000001, 0xffffffffffffffff, 0x8000000000000000, 0x7fffffffffffffff,
    0x8000000080000000, 0x7fffffff7fffffff, 0x8000800080008000, 0x7fff7fff7fff7fff, 0x8080808080808080,
    0x7f7f7f7f7f7f7f7f, 0x0f10110e01000908, 0x0000002100000041, 0x0000001100000009, 0x7ff8000000000000,
    0x7fc00000ffc00000, 0x7ff0000000000000, 0xfff0000000000000, 0x7f800000ff800000, 0x3f000000bf000000,
    0x40200000c0600000, 0x4f000000cf000001, 0x4f8000004effffff, 0x4f7fffff5f000000, 0x4004000000000000,
    0xbfe0000000000000, 0x41e0000000000000, 0xc1e0000000200000, 0x41efffffffe00000, 0x43e0000000000000,
    0x9e3779b97f4a7c15, 0x0123456789abcdef};
constexpr std::size_t kOperandsAt = 2048;
constexpr std::size_t kCount = kOperands.size() - 1;  // A vector is two neighbours.
constexpr std::size_t kResultsAt = 4096;
constexpr std::size_t kResultBytes = kCount * kCount * 16;

bool is_compared(wabt::Opcode opcode) {
  // Those that trap are left to other tests. wabt calls wide arithmetic enabled, though it is not in Wasm 2.0.
  static const std::regex numeric(R"(([if]\d+(x\d+)?|v128)\..*)");
  static const std::regex skipped(
      R"(.*\.(const|store.*|load\d+_lane|div_[su]|rem_[su]|trunc_f.*|(add|sub)128|mul_wide.*))");
  return opcode.IsEnabled({}) && std::regex_match(opcode.GetName(), numeric) &&
         !std::regex_match(opcode.GetName(), skipped);
}

// Wasm leaves the bits of a computed NaN open, so they are replaced by zero.
std::string without_nans(wabt::Opcode opcode, const std::string& value) {
  const std::string_view name = opcode.GetName();
  const std::string_view shape = name.substr(0, name.find('.'));
  if (!name.starts_with('f') || (opcode.GetResultType() == wabt::Type::I32)) return value;
  const std::string type = opcode.GetResultType().GetName();
  if (type == "v128") return fmt::format("(v128.and {0} ({1}.eq {0} {0}))", value, shape);
  return fmt::format("(select {0} ({1}.const 0) ({1}.eq {0} {0}))", value, type);
}

// Outputs the instruction's result for every pair of operands.
std::string exercise(wabt::Opcode opcode) {
  const std::string_view name = opcode.GetName();
  std::string value = fmt::format("({}", name);
  if (name.ends_with("shuffle")) value += " 31 0 16 15 3 3 20 9 8 7 30 1 17 2 18 4";
  if (name.contains("_lane")) value += " 1";
  if (name.contains(".load")) {
    value += fmt::format(" offset={} (local.get 0)", kOperandsAt + 1);
  } else {
    for (int param = 1; param <= 3 && opcode.GetParamType(param) != wabt::Type::Void; ++param) {
      value += fmt::format(" ({}.load offset={} (local.get {}))", opcode.GetParamType(param).GetName(), kOperandsAt,
                           (param - 1) % 2);
    }
  }
  return fmt::format(R"((func ${0} (local i32 i32 i32)
      (memory.fill (i32.const {3}) (i32.const 0) (i32.const {4}))
      (loop
        (local.set 0 (i32.shl (i32.div_u (local.get 2) (i32.const {5})) (i32.const 3)))
        (local.set 1 (i32.shl (i32.rem_u (local.get 2) (i32.const {5})) (i32.const 3)))
        ({1}.store offset={3} (i32.shl (local.get 2) (i32.const 4)) {2})
        (br_if 0 (i32.lt_u (local.tee 2 (i32.add (local.get 2) (i32.const 1))) (i32.const {6}))))
      (call $output (i32.const {3}) (i32.const {4}))))",
                     name, opcode.GetResultType().GetName(), without_nans(opcode, value + ")"), kResultsAt,
                     kResultBytes, kCount, kCount * kCount);
}

Bytes interpret(const Bytes& wasm) {
  using namespace wabt::interp;
  wabt::Errors errors;
  ModuleDesc description;
  TH_CHECK(wabt::Succeeded(ReadBinaryInterp("", wasm.data(), wasm.size(), {}, &errors, &description)));
  Store store;
  Instance::Ptr instance;
  Bytes output;
  const auto append = [&](Thread& /*thread*/, const Values& params, Values& /*results*/, Trap::Ptr* /*trap*/) {
    const auto* memory = reinterpret_cast<const char*>(store.UnsafeGet<Memory>(instance->memories()[0])->UnsafeData());
    output.append(memory + params[0].Get<std::uint32_t>(), params[1].Get<std::uint32_t>());
    return wabt::Result(wabt::Result::Ok);
  };
  const auto import = HostFunc::New(store, FuncType({wabt::Type::I32, wabt::Type::I32}, {}), append);
  Trap::Ptr trap;
  instance = Instance::Instantiate(store, Module::New(store, description).ref(), {import.ref()}, &trap);
  Values results;
  const auto partition = store.UnsafeGet<Func>(instance->funcs().back());
  TH_CHECK(wabt::Succeeded(partition->Call(store, Values(3, wabt::interp::Value::Make(0)), results, &trap)));
  return output;
}

TEST(Instructions, AgreeWithAnInterpreter) {
  std::string definitions = fmt::format("(data (i32.const {}) \"", kOperandsAt);
  for (const std::byte byte : std::as_bytes(std::span(kOperands)))
    definitions += fmt::format("\\{:02x}", static_cast<int>(byte));
  definitions += "\")";
  std::string calls;
  std::vector<std::string> names;
  for (std::uint32_t number = 0; number < wabt::Opcode::Invalid; ++number) {
    const wabt::Opcode opcode(static_cast<wabt::Opcode::Enum>(number));
    if (!is_compared(opcode)) continue;
    definitions += exercise(opcode);
    calls += fmt::format("(call ${})", names.emplace_back(opcode.GetName()));
  }
  ASSERT_GT(names.size(), 350);
  const Bytes wasm = service(definitions, calls);

  const Limits limits;
  const auto scratch = std::filesystem::temp_directory_path() / fmt::format("tallyhost-instructions-{}", getpid());
  const Result<Bytes> native = ProcessCompiler(limits, scratch, TH_COMPILE_TOOL).compile(wasm);
  std::filesystem::remove_all(scratch);
  ASSERT_TRUE(native) << native.error().detail;
  unruly::Rows rows;
  const Bytes got = Program::load(*native).value()->run_partitions(0, "", rows, {limits.budget_ceiling, 1h}).value();
  const Bytes wanted = interpret(wasm);

  ASSERT_EQ(got.size(), wanted.size());
  for (std::size_t i = 0; i < names.size(); ++i) {
    EXPECT_TRUE(got.compare(i * kResultBytes, kResultBytes, wanted, i * kResultBytes, kResultBytes) == 0) << names[i];
  }
}

}  // namespace
}  // namespace th
