#pragma once

#include "base/result.h"

namespace th {

[[gnu::cold]] inline std::unexpected<Error> broken_assertion(std::string_view claim) {
  return fail(Code::internal, "broken_assertion", "the answer was withheld, because it is not true that {}", claim);
}

}  // namespace th

// Asserts something that an answer rests on, in a function that returns a Result. Unlike TH_CHECK it does not end the
// node: the call is refused, and its coordinator logs and counts that.
#define TH_ENSURE(condition, claim)         \
  do {                                      \
    if (!(condition)) [[unlikely]]          \
      return ::th::broken_assertion(claim); \
  } while (false)
