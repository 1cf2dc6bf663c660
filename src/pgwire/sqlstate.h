#pragma once

#include "base/result.h"

namespace th::pgwire {

// `condition` is one of PostgreSQL's names, from the table in sqlstate.cc.
template <class... Args>
std::unexpected<Error> refuse(const char* condition, fmt::format_string<Args...> detail, Args&&... args) {
  return fail(Code::bad_request, condition, detail, std::forward<Args>(args)...);
}

// For a statement that now gives other types than its client has been told.
inline constexpr const char* kChangedResultType = "changed_result_type";
inline std::unexpected<Error> other_result_type() {
  return refuse(kChangedResultType, "cached plan must not change result type; prepare the statement again");
}

// Of those, and of any refusal of a call.
std::string_view sqlstate_of(const Error& error);

}  // namespace th::pgwire
