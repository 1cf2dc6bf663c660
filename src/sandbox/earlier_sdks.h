#pragma once

// What the sandbox can tell of services that an earlier C++ SDK built. Their code is fixed, and so are its faults.

#include <string_view>

#include "base/result.h"

namespace th {

// A module of the C++ SDK is known by a message that every release of it has. Unlike the names of its functions, that
// stays when the module is stripped.
bool is_of_sdk(std::string_view initial_memory);

// The SDKs of guest ABI 1 ranked a key whose first measure is a Min of no values above all others, and cut their tops
// by that rank. Refuses a partial in which a top has such a key beside others, or may have lost others to it.
Result<> check_earliest_ranking(std::string_view partial);

}  // namespace th
