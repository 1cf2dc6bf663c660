#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/result.h"

namespace th {

struct JsonField {
  enum class Kind : std::uint8_t { null, boolean, number, string, nested };

  std::string_view name;
  Kind kind = Kind::null;
  std::string_view text;   // A string's content, or any other value as written, so that no number is rounded.
  std::size_t offset = 0;  // Of the value in its object.
};

// Parses one object after another.
class JsonFields {
 public:
  JsonFields();
  ~JsonFields();

  // The fields last until the next call. An error names its line, given that of the object.
  Result<std::span<const JsonField>> parse(std::string_view object, std::uint64_t line);

 private:
  struct Parser;
  std::unique_ptr<Parser> parser_;
  std::string padded_;
  std::vector<JsonField> fields_;
};

}  // namespace th
