#include "split.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace th {
namespace {

// Each part repeats the module's data, so one with a large table would need a compiler's memory for it in each.
constexpr std::size_t kMostRepeatedBytes = 1 << 20;
constexpr std::string_view kFunctionEnd = "\n}\n";
constexpr std::string_view kGuestSection = "\n#pragma clang section text = \"th_guest\"\n";

std::size_t end_of_function(std::string_view source, std::size_t from) {
  const std::size_t at = source.find(kFunctionEnd, from);
  return at == std::string_view::npos ? source.size() : at + kFunctionEnd.size();
}

std::string with_shared_functions(std::string_view declarations) {
  constexpr std::string_view kStatic = "static ";
  std::string text;
  for (const auto part : std::views::split(declarations, '\n')) {
    std::string_view line(part.begin(), part.end());
    if (line.starts_with(kStatic) && line.contains(" w2c_g_f")) line.remove_prefix(kStatic.size());
    text.append(line) += '\n';
  }
  return text;
}

}  // namespace

// wasm2c writes declarations and static definitions, then the exports, one more function of its own, and the module's.
std::vector<std::string> split_guest(Sources& sources, std::size_t parts) {
  std::vector<std::string> names{"guest"};
  std::string& guest = sources["guest.c"];
  const std::size_t exports = std::min(guest.find("\nvoid w2c_g_"), guest.find("\nu32 w2c_g_"));
  if (parts <= 1 || exports > kMostRepeatedBytes) return names;
  const std::string whole = std::exchange(guest, {});
  const std::size_t first = end_of_function(whole, whole.find(kGuestSection));
  const std::size_t glue = whole.rfind(kFunctionEnd) + kFunctionEnd.size();
  const std::string head = with_shared_functions(std::string_view(whole).substr(0, exports));
  guest = head + whole.substr(exports, first - exports) + whole.substr(glue);
  for (std::string_view rest = std::string_view(whole).substr(first, glue - first); !rest.empty();) {
    const std::size_t end = end_of_function(rest, rest.size() / (parts - names.size()));
    names.push_back(fmt::format("part{}", names.size()));
    sources[names.back() + ".c"] = fmt::format("{}{}{}", head, kGuestSection, rest.substr(0, end));
    rest.remove_prefix(end);
  }
  return names;
}

}  // namespace th
