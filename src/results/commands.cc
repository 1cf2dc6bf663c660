#include "results/commands.h"

#include <fmt/compile.h>

#include <charconv>

namespace th {
namespace {

// Takes a hexadecimal number and the dash after it, if any.
template <class Number>
void take_number(std::string_view& text, Number& number) {
  const char* const stop = std::from_chars(text.data(), text.data() + text.size(), number, 16).ptr;
  text.remove_prefix(stop - text.data());
  if (text.starts_with('-')) text.remove_prefix(1);
}

}  // namespace

std::string to_string(const CallId& id) {
  return fmt::format(FMT_COMPILE("{:02x}-{:x}-{:016x}"), id.group.value, id.term.value, id.serial);
}

std::optional<CallId> parse_call_id(std::string_view text) {
  CallId id;
  std::string_view rest = text;
  take_number(rest, id.group.value);
  take_number(rest, id.term.value);
  take_number(rest, id.serial);
  if (kind_of(id.group) != GroupKind::results || to_string(id) != text) return std::nullopt;
  return id;
}

}  // namespace th
