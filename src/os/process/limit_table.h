#pragma once

#include <string>
#include <vector>

#include "base/limits.h"
#include "base/result.h"

// Every field of Limits by name, read from the struct itself so that none can be missed. A nested field is named as
// in "default_budget.rows". Values are written as 250ms, 30s, 5min, 24h, 30d; 4096, 64KiB, 16MiB, 1GiB; true, false.
namespace th {

Result<std::uint64_t> parse_size(std::string_view text);

// The defaults of a node that may use this much memory. The row cache is a quarter of it, and below 4 GiB the other
// caches and buffers shrink in proportion. Stored sums and their edges are used where they lie, so a node that reads
// nothing else leaves most of that quarter to the page cache.
Limits limits_for_memory(std::uint64_t memory_bytes);

Result<> set_limit(Limits& limits, std::string_view name, std::string_view value);
// As given to --set: NAME=VALUE.
Result<> set_limit(Limits& limits, std::string_view setting);
std::vector<std::pair<std::string, std::string>> list_limits(const Limits& limits);
// Refuses values that contradict each other.
Result<> check_limits(const Limits& limits);

}  // namespace th
