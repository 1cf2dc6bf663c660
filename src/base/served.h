#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

namespace th {

// Where a partition's partial came from: from stored sums, or from all its rows for one of these reasons. Stored in
// receipts.
enum class Served : std::uint8_t { unknown, slices, shape, keys, index, off, first_call, too_costly, failed, sums };

struct ServedText {
  std::string_view name;
  std::string_view meaning;
};

inline constexpr std::array<ServedText, 10> kServedTexts{{
    {"unknown", "an earlier release did not record how"},
    {"slices", "from the cache of an earlier release"},
    {"shape", "no reuse, as the stage is not a `row` of one table"},
    {"keys", "by the plan's list of keys"},
    {"index", "through an index"},
    {"off", "no reuse, as partial_cache_bytes is 0"},
    {"first_call", "no reuse, as such calls have no stored sums yet"},
    {"too_costly", "no reuse, as its sums would save little or be too large"},
    {"failed", "no reuse, as reading the sums met a cap or an error"},
    {"sums", "from stored sums, and the rows that those lack"},
}};

constexpr std::string_view name_of(Served served) {
  return kServedTexts[std::to_underlying(served) < kServedTexts.size() ? std::to_underlying(served) : 0].name;
}

}  // namespace th
