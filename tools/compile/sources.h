#pragma once

#include <map>
#include <string>

namespace th {

// C files by name.
using Sources = std::map<std::string, std::string>;

// The files of runtime/, and the sandbox's native_abi.h.
Sources runtime_sources();

}  // namespace th
