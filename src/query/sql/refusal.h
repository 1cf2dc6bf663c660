#pragma once

#include "base/result.h"

namespace th::query {

template <class... Args>
std::unexpected<Error> bad_sql(fmt::format_string<Args...> cause, Args&&... args) {
  return fail(Code::bad_request, "bad_sql", cause, std::forward<Args>(args)...);
}

// For valid SQL outside the subset.
inline std::unexpected<Error> unsupported(std::string_view what) {
  return fail(Code::bad_request, "unsupported_sql", "{} is not supported", what);
}

}  // namespace th::query
