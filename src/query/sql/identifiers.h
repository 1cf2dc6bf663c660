#pragma once

#include <optional>
#include <string>
#include <vector>

namespace th::query {

// Those that a name cannot be without quotes, in order.
const std::vector<std::string>& reserved_words();

// In quotes if it needs them.
std::string quoted_identifier(std::string_view name);
// The parts of a name such as public."Payments". Nothing if it is none.
std::optional<std::vector<std::string>> read_identifiers(std::string_view text);

}  // namespace th::query
