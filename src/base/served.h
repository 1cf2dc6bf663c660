#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

namespace th {

// Where a partition's partial came from: from slices, or from all its rows for one of these reasons. Stored in
// receipts.
enum class Served : std::uint8_t { unknown, slices, shape, keys, index, off, first_call, too_costly, failed, sums };

struct ServedText {
  std::string_view name;
  std::string_view meaning;
};

inline constexpr std::array<ServedText, 10> kServedTexts{{
    {"unknown", "an earlier release did not record how"},
    {"slices", "from slices, and the rows that those lack"},
    {"shape", "no reuse, as the stage is not a `row` of one table"},
    {"keys", "by the plan's list of keys"},
    {"index", "through an index"},
    {"off", "no reuse, as partial_cache_bytes is 0"},
    {"first_call", "no reuse, as this is the first such call and its window is small"},
    {"too_costly", "no reuse, as the slices of such calls lately took too much memory or time"},
    {"failed", "no reuse, as making slices met a cap or an error"},
    {"sums", "from stored sums, and the rows that those lack"},
}};

constexpr std::string_view name_of(Served served) {
  return kServedTexts[std::to_underlying(served) < kServedTexts.size() ? std::to_underlying(served) : 0].name;
}

}  // namespace th
