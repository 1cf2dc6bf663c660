#pragma once

#include <string_view>

namespace th {

// A file that the build compiled in, by its name without a folder. Empty if there is none.
std::string_view asset(std::string_view name);

}  // namespace th
