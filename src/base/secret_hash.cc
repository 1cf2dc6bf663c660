#include "base/secret_hash.h"

// Most keys are short, and then the call takes as long as the hash.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

#include "base/hash.h"

namespace th {
namespace {

using Secret = std::array<std::uint64_t, 24>;

Secret expand(std::string_view bytes) {
  Secret words{};
  for (std::size_t at = 0; at < words.size(); ++at) words[at] = checksum(bytes, at);
  return words;
}

// A seed would not do: XXH3 has inputs that collide under every seed.
Secret& secret() {
  static Secret words = expand({});
  return words;
}

}  // namespace

void set_hash_secret(std::string_view random_bytes) {
  secret() = expand(random_bytes);
  detail::secret_seed = checksum(random_bytes, secret().size());
}

std::int64_t secret_token(std::string_view text) {
  return static_cast<std::int64_t>(XXH3_64bits_withSecret(text.data(), text.size(), secret().data(), sizeof(Secret)));
}

}  // namespace th
