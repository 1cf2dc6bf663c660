#pragma once

#include <string>
#include <vector>

#include "base/types.h"

namespace th {

// An archive::HeaderFetcher. It trusts any certificate, so `line` must be no secret, and the answers prove nothing.
std::vector<std::string> fetch_headers(const std::vector<std::string>& urls, const std::string& line,
                                       const char* wanted, Duration timeout);

}  // namespace th
