#pragma once

#include <string_view>

#include "base/result.h"

namespace th {

// Drops a byte-order mark. Refuses what is empty or plainly not UTF-8 text, saying what it is.
Result<std::string_view> text_of(std::string_view body);

// Refuses a column's name that is not UTF-8, since it cannot be compared with the table's.
Result<> check_name(std::string_view name, std::uint64_t line);

}  // namespace th
