#include "traced_value.h"

#include <fmt/format.h>

#include <utility>

#include "sandbox/native_abi.h"

namespace th {
namespace {

using wabt::Opcode;
using Kind = TracedValue::Kind;

std::optional<std::uint32_t> of_constants(Opcode opcode, std::uint32_t a, std::uint32_t b) {
  const auto less = [](std::uint32_t x, std::uint32_t y) {
    return static_cast<std::int32_t>(x) < static_cast<std::int32_t>(y);
  };
  // clang-format off
  switch (opcode) {
    case Opcode::I32Add: return a + b;
    case Opcode::I32Sub: return a - b;
    case Opcode::I32Mul: return a * b;
    case Opcode::I32And: return a & b;
    case Opcode::I32Or: return a | b;
    case Opcode::I32Xor: return a ^ b;
    case Opcode::I32Shl: return a << (b % 32);
    case Opcode::I32ShrU: return a >> (b % 32);
    case Opcode::I32Eqz: return a == 0;
    case Opcode::I32Eq: return a == b;
    case Opcode::I32Ne: return a != b;
    case Opcode::I32LtU: return a < b;
    case Opcode::I32GtU: return a > b;
    case Opcode::I32LeU: return a <= b;
    case Opcode::I32GeU: return a >= b;
    case Opcode::I32LtS: return less(a, b);
    case Opcode::I32GtS: return less(b, a);
    case Opcode::I32LeS: return !less(b, a);
    case Opcode::I32GeS: return !less(a, b);
    default: return std::nullopt;
  }
  // clang-format on
}

// The scratch starts a page, so the low bits of an address in it are those of its offset.
std::optional<std::uint32_t> of_offset(Opcode opcode, std::uint32_t offset, std::uint32_t constant) {
  const bool keeps_page =
      (opcode == Opcode::I32Or && constant < TH_PAGE_BYTES) || (opcode == Opcode::I32And && ~constant < TH_PAGE_BYTES);
  const bool moves = opcode == Opcode::I32Add || opcode == Opcode::I32Sub;
  return keeps_page || moves ? of_constants(opcode, offset, constant) : std::nullopt;
}

}  // namespace

std::string spell(TracedValue value) {
  return fmt::format("{}{}", value.kind == Kind::constant ? "" : value.kind == Kind::scratch ? "s" : "v", value.bits);
}

std::optional<TracedValue> fold(Opcode opcode, TracedValue left, TracedValue right) {
  if (opcode == Opcode::I32Eqz && left.is_scratch_itself()) return TracedValue();
  if (opcode == Opcode::I32Add && right.kind == Kind::scratch) std::swap(left, right);
  if (left.kind == Kind::unknown || right.kind != Kind::constant) return std::nullopt;
  const auto of = left.kind == Kind::constant ? of_constants : of_offset;
  return of(opcode, static_cast<std::uint32_t>(left.bits), static_cast<std::uint32_t>(right.bits))
      .transform([&](std::uint32_t bits) { return TracedValue{left.kind, bits}; });
}

}  // namespace th
