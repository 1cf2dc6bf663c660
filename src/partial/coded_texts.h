#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace th {

// A column of strings as codes of a dictionary, in which two codes may have one text. A view.
struct CodedTexts {
  std::span<const std::int64_t> codes;  // Each is below `code_count`, once `first_code` is taken from it.
  std::uint32_t code_count = 0;
  absl::FunctionRef<std::string_view(std::int64_t)> text_of;
  // The first `lasting_codes` have the same texts in all columns of this edition.
  std::uint64_t edition = 0;
  std::uint32_t lasting_codes = 0;
  std::uint32_t first_code = 0;
  bool is_of_lexicon = false;  // Then its edition lasts for many blocks.
};

}  // namespace th
