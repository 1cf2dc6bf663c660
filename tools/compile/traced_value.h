#pragma once

#include <wabt/opcode.h>

#include <cstdint>
#include <optional>
#include <string>

namespace th {

// What is known of a value while a `row` function is traced. See RowTrace.
struct TracedValue {
  enum class Kind : std::uint8_t {
    constant,  // `bits` are the value's, with zeros above them.
    scratch,   // The i32 scratch() plus `bits`, wrapping around.
    unknown,   // The result of the operation that has the number `bits` on its path.
  };

  Kind kind = Kind::constant;
  std::uint64_t bits = 0;

  bool is_scratch_itself() const { return kind == Kind::scratch && bits == 0; }
};

std::string spell(TracedValue value);

// The result, for the operations that addresses and slots go through. One with a single operand gets it twice.
std::optional<TracedValue> fold(wabt::Opcode opcode, TracedValue left, TracedValue right);

}  // namespace th
