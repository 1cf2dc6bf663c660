#pragma once

#include <string_view>

#include "base/result.h"

namespace th {

// Finds the objects of a JSON array, or of objects that follow one another as in NDJSON. It does not validate their
// insides. Taking them one at a time keeps memory small and gives every error a line.
class JsonRecords {
 public:
  explicit JsonRecords(std::string_view text, std::uint64_t first_line = 1) : text_(text), next_line_(first_line) {}

  // False at the end. Text that ends too early is an error with the reason "unfinished".
  Result<bool> next();

  std::string_view object() const { return object_; }
  std::uint64_t line() const { return line_; }

 private:
  enum class State : std::uint8_t { start, sequence, array };

  // Gives the next character that is not white space, without taking it, or nothing at the end.
  std::string_view peek();
  void count_line();
  Result<bool> close_array();
  Result<bool> read_object();
  bool skip_string();
  std::unexpected<Error> expected(std::string_view what);

  std::string_view text_;
  std::size_t at_ = 0;
  State state_ = State::start;
  std::string_view object_;
  std::uint64_t line_ = 0;
  std::uint64_t next_line_;
};

}  // namespace th
