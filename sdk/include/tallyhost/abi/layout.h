#pragma once

// What a partial (partial.h) is made of, apart from its keys and values.

#include <cstdint>
#include <string>
#include <vector>

namespace tallyhost::abi {

inline constexpr std::uint32_t kMaxTallies = 256;
inline constexpr std::uint32_t kMaxTallyColumns = 1024;
inline constexpr std::uint32_t kKeepAll = UINT32_MAX;

enum class Merge : std::uint8_t { sum, min, max };

// Byte keys are compared whole and ordered as unsigned bytes.
enum class KeyKind : std::uint8_t { integer, bytes };

// Whether the reducer wants only the `keep` keys that are highest in the first column, ties going to the smaller key.
enum class Ranking : std::uint8_t {
  none,
  local,     // No key occurs in two partitions, so every merge may drop the rest.
  spanning,  // The first column is a sum over many partitions.
};

struct ColumnHeader {
  Merge merge = Merge::sum;
  // A key has a list of (index, value) in ascending order of index, merged index by index, and not just one value.
  bool sparse = false;
  bool operator==(const ColumnHeader&) const = default;
};

// One tally of a partial that the runtime adds up.
struct TallyLayout {
  std::string name;
  KeyKind key_kind = KeyKind::integer;
  Ranking ranking = Ranking::none;  // The partial says none if the plan keeps every key.
  bool scalar = false;              // It has the one key 0, and takes values without an entry.
  std::vector<ColumnHeader> columns;
};

// Which keys of a tally the reducer wants.
struct Rank {
  std::uint32_t keep = kKeepAll;
  bool operator==(const Rank&) const = default;
};

}  // namespace tallyhost::abi
