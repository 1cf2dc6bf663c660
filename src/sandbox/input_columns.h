#pragma once

#include <vector>

#include "sandbox/chunk_texts.h"
#include "sandbox/native_turns.h"
#include "tallyhost/abi/messages.h"

namespace th {

// The current chunk of one input, in the form that a compiled loop reads.
class InputColumns {
 public:
  // The input outlives this.
  explicit InputColumns(const abi::Input& input);

  // Moves to the source's next chunk, and points `target` at its start.
  Result<std::uint32_t> next(ColumnSource& source, std::uint32_t number, ThInput& target);
  // The chunk's first column in 64 bits, or null if it is of strings.
  const std::int64_t* wide_keys();
  // Appends the chunk's dictionaries with codes from `first_code` on, and returns the code after them. It
  // takes either the lent ones or the others.
  std::uint32_t number_codes(bool lent, std::uint32_t first_code, ChunkTexts& texts);

 private:
  // A column of strings in which nulls have a code of their own, since code 0 is some other row's string. Or
  // one with stand-ins.
  struct Recoded {
    std::vector<std::uint16_t> codes;
    std::vector<std::uint32_t> bounds;
  };

  void give_nulls_a_code(std::size_t column);
  void make_stand_ins(std::size_t column);

  const abi::Input* input_;
  std::uint32_t rows_ = 0;
  std::vector<CellColumn> cells_;
  std::vector<ThColumn> columns_;
  std::vector<Recoded> recoded_;
  std::vector<std::int64_t> wide_keys_;
};

}  // namespace th
