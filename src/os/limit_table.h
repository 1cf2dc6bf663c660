#pragma once

#include <string>
#include <vector>

#include "base/limits.h"
#include "base/result.h"

// Every field of Limits by name, read from the struct itself so that none can be missed. A nested field is named as
// in "default_budget.rows". Values are written as 250ms, 30s, 5min, 24h, 30d; 4096, 64KiB, 16MiB, 1GiB; true, false.
namespace th {

Result<> set_limit(Limits& limits, std::string_view name, std::string_view value);
std::vector<std::pair<std::string, std::string>> list_limits(const Limits& limits);
// Refuses values that contradict each other.
Result<> check_limits(const Limits& limits);

}  // namespace th
