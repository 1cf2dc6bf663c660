#pragma once

#include <string>

#include "base/result.h"

namespace th::load {

// Delta, Hudi and Iceberg tables keep deleted and replaced rows in files that look like any others. This refuses a file
// of such a table, unless a Delta log shows that all of its rows are live. One thread.
Result<> check_live(const std::string& path);

}  // namespace th::load
