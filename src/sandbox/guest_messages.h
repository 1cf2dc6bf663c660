#pragma once

#include "base/result.h"
#include "tallyhost/abi/messages.h"

// Decodes and checks what a guest outputs.
namespace th {

// Code::bad_request, naming the cause, unless the manifest is well formed and consistent.
Result<abi::Manifest> read_manifest(std::string_view bytes);

// Code::failed unless it is a response that is safe to send or a plan that fits the manifest.
Result<abi::Decision> read_decision(std::string_view bytes, const abi::Manifest& manifest);

}  // namespace th
