#pragma once

#include "base/codec.h"

// Telling what a later release wrote from damage. All is for bytes whose checksum has been verified.
namespace th {

inline constexpr const char* kNewerFormat = "newer_format";

inline Result<> check_format(std::uint64_t found, std::uint32_t known, std::string_view what) {
  if (found <= known) return {};
  return fail(Code::failed, kNewerFormat, "{} has format {}, and this release reads up to {}", what, found, known);
}

// Decodes a struct whose first field is `format`, which defaults to the newest that this release knows. The number is
// judged first, since a newer struct may not decode.
template <class T>
Result<T> decode_versioned(std::string_view bytes, std::string_view what) {
  abi::Reader reader(bytes);
  if (reader.varint() > 0) TH_TRY(check_format(reader.varint(), T().format, what));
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
