#include "trace.h"

#include <algorithm>
#include <charconv>
#include <ranges>

namespace tallybench {
namespace {

size_t place_of(std::string_view entry) { return std::ranges::find(Trace::kEntries, entry) - Trace::kEntries.begin(); }

template <typename Number>
void read_first_number(std::string_view text, Number& number) {
  text.remove_prefix(std::min(text.size(), text.find_first_of("0123456789")));
  std::from_chars(std::to_address(text.begin()), std::to_address(text.end()), number);
}

}  // namespace

double Trace::ms(std::string_view entry) const { return durations_ms.at(place_of(entry)); }

Trace parse_trace(std::string_view header) {
  Trace trace;
  for (const auto piece : std::views::split(header, std::string_view(", "))) {
    const std::string_view entry(piece);
    const std::string_view name = entry.substr(0, entry.find(';'));
    const std::string_view rest = entry.substr(name.size());
    if (name == "last") read_first_number(rest, trace.last_node);
    if (name == "bytes") read_first_number(rest, trace.network_bytes);
    if (const size_t place = place_of(name); place < Trace::kEntries.size())
      read_first_number(rest, trace.durations_ms.at(place));
  }
  return trace;
}

}  // namespace tallybench
