#pragma once

#include <optional>
#include <string_view>
#include <vector>

namespace th {

// Matches a path such as "/tables/a/rows" against a pattern such as "/tables/{name}/rows", and gives what stood in
// the braces. A last segment "{...}" takes the whole rest, even none, with its slashes.
std::optional<std::vector<std::string_view>> match_path(std::string_view pattern, std::string_view path);

}  // namespace th
