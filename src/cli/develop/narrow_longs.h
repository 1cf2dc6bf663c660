#pragma once

#include <string>
#include <string_view>

// A guest's `long` and `size_t` have 32 bits, and those of its author's machine have 64. The compiler's own checks end
// a call that loses a value to that. They cannot see casts and scanf, so clang-query finds those, and a build is
// refused.
namespace th::develop {

// The script for clang-query. It looks at the service's own code, and not at the SDK or the library.
std::string_view narrow_long_queries();

// What that script has printed, as a compiler's errors. Empty if it found nothing.
std::string errors_of_queries(const std::string& printed);

}  // namespace th::develop
