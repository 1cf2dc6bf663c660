#pragma once

#include <cstdint>
#include <string_view>

// For hash tables whose keys users choose. Whoever can compute a table's hash can choose keys that all collide, which
// makes it quadratic. So these hashes depend on a secret of the node, and nothing that leaves its folder may.
namespace th {

// A real node calls this once, before it has threads. Elsewhere the secret is fixed, so that simulations replay.
void set_hash_secret(std::string_view random_bytes);

namespace detail {
inline std::uint64_t secret_seed = 0x243f6a8885a308d3;
}

// What a hash of integers starts from.
inline std::uint64_t secret_seed() { return detail::secret_seed; }
// What stands for a string in such a hash.
std::int64_t secret_token(std::string_view text);

}  // namespace th
