#include "ingest/formats/bad_input.h"

#include <simdjson.h>

namespace th {

std::string quoted_text(std::string_view text) {
  constexpr std::size_t kShownBytes = 60;
  std::size_t size = std::min(text.size(), kShownBytes);
  while (size > 0 && size < text.size() && (static_cast<unsigned char>(text[size]) & 0xc0U) == 0x80) --size;
  const bool valid = simdjson::validate_utf8(text.data(), size);
  std::string shown = "'";
  for (const char c : text.substr(0, size)) {
    const auto byte = static_cast<unsigned char>(c);
    shown += byte < ' ' || byte == 0x7f || (byte > 0x7f && !valid) ? fmt::format("\\x{:02x}", byte) : std::string(1, c);
  }
  return shown + (size < text.size() ? "...'" : "'");
}

std::unexpected<Error> at_place(std::uint64_t line, std::string_view column, std::unexpected<Error> error) {
  std::string& detail = error.error().detail;
  detail = fmt::format("line {}{}{}: {}", line, column.empty() ? "" : ", column ", column, detail);
  return error;
}

}  // namespace th
