#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/result.h"

namespace th {

// How much of a top whose keys span partitions is compared.
enum class Compared : std::uint8_t { all_keys, winners };

// Merges each of two lists of partials, and names the first tally in which a reducer could tell the results apart.
// Nothing if there is none. Encodings, the order of keys and the losers of a local top do not count.
Result<std::optional<std::string>> find_difference(std::span<const Bytes> plain, std::span<const Bytes> other,
                                                   Compared compared = Compared::all_keys);

}  // namespace th
