#include "cli/printing.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "ingest/formats/timestamps.h"

namespace th {

std::string printable(std::string text) {
  std::ranges::replace_if(text, absl::ascii_iscntrl, '?');
  return text;
}

void print_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (std::size_t at = 0; at + 1 < row.size(); ++at) widths[at] = std::max(widths[at], row[at].size() + 2);
  }
  for (const auto& row : rows) {
    for (std::size_t at = 0; at < row.size(); ++at) fmt::print("{:<{}}", printable(row[at]), widths[at]);
    fmt::print("\n");
  }
}

std::string comma_list(const nlohmann::ordered_json& list) {
  return list.empty() ? "-" : fmt::to_string(fmt::join(list.get<std::vector<std::string>>(), ","));
}

std::string utc_time(const nlohmann::ordered_json& time_us) {
  return format_timestamp(time_us.get<std::int64_t>() / 1'000'000 * 1'000'000);
}

}  // namespace th
