#pragma once

#include "base/result.h"
#include "tallyhost/abi/codec.h"

namespace th {

using abi::encode;

template <class T>
Result<T> decode(std::string_view bytes) {
  std::optional<T> value = abi::decode<T>(bytes);
  if (!value) return fail(Code::corrupt, "undecodable", "{} bytes are damaged or of a newer format", bytes.size());
  return *std::move(value);
}

}  // namespace th
