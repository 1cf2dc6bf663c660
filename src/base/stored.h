#pragma once

#include "base/codec.h"

// Telling what a later release wrote from damage. Both are for bytes whose checksum has been verified.
namespace th {

inline constexpr const char* kNewerFormat = "newer_format";

// Decodes a struct whose first field is `format`, which defaults to the newest that this release knows. The number is
// judged first, since a newer struct may not decode.
template <class T>
Result<T> decode_versioned(std::string_view bytes, std::string_view what) {
  const std::uint32_t known = T().format;
  abi::Reader reader(bytes);
  if (const std::uint64_t found = reader.varint() > 0 ? reader.varint() : 0; found > known) {
    return fail(Code::failed, kNewerFormat, "{} has format {}, and this release reads up to {}", what, found, known);
  }
  return decode<T>(bytes);
}

// Decodes an entry of a log. Later releases add kinds of entries, and fields.
template <class T>
Result<T> decode_entry(std::string_view bytes) {
  std::optional<T> entry = abi::decode<T>(bytes);
  if (!entry) return fail(Code::failed, kNewerFormat, "the log holds an entry of a newer release");
  return *std::move(entry);
}

}  // namespace th
