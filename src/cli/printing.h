#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

// Shows a cluster's answers on a terminal.
namespace th {

// With ? for control characters, which a terminal would obey.
std::string printable(std::string text);
// Aligns the columns. The first row is the heading.
void print_table(const std::vector<std::vector<std::string>>& rows);
// A list of strings with commas between them, or "-".
std::string comma_list(const nlohmann::ordered_json& list);
std::string utc_time(const nlohmann::ordered_json& time_us);

}  // namespace th
