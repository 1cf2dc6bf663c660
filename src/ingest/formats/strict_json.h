#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

#include "base/result.h"

namespace th {

// Refuses text that is not JSON, is nested more than `deepest` levels, or could mean two things: the library alone
// would take the last of two equal names, and stop at a zero byte. An error's detail reads on from the text's name.
Result<nlohmann::ordered_json> parse_strict_json(std::string_view text, int deepest);

}  // namespace th
