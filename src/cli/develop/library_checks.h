#pragma once

// Adds the checks of a service's arithmetic that no flag of the compiler gives.
//
// `total += fee` does not compile if it would cut a double, but the compiler is silent about the same line within
// std::accumulate(). Refusing every such template would refuse `optional<int64_t> n = std::round(x)` too. So each
// conversion in the standard library gets a call before it, which ends the call if a value is lost. The SDK defines
// those functions, in detail/arithmetic_checks.h.

#include <string>
#include <string_view>

namespace th::develop {

// Takes and returns the LLVM assembly of one source file. It must not have been optimised, since only the name of a
// function tells the library's code from the service's.
std::string with_library_checks(std::string_view assembly);

}  // namespace th::develop
