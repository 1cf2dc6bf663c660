#pragma once

#include "base/result.h"
#include "env/http.h"

namespace th {

// The `code` that callers see.
std::string_view public_code(Code code);
unsigned status_of(Code code);

// An application/problem+json response.
HttpResponse problem(const Error& error);
// The same with a status of the caller's choice.
HttpResponse problem(const Error& error, unsigned status);

}  // namespace th
