#pragma once

#include "base/result.h"

namespace th {

// The bytes that write_sealed() and read_sealed() keep in a file. `path` is for messages.
Bytes wrap_sealed(std::uint32_t version, std::string_view content);
Result<Bytes> unwrap_sealed(std::string_view bytes, const std::string& path, std::uint32_t version);

}  // namespace th
