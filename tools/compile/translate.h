#pragma once

#include "base/result.h"
#include "sources.h"

namespace th {

// Validates a .wasm and turns it into C: guest.c, and the files that it includes beside those of the runtime.
// A fault of the module gives Code::bad_request.
Result<Sources> translate(std::string_view wasm);

}  // namespace th
