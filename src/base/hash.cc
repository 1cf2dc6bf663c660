#include "base/hash.h"

// The newer interface allocates for each digest, and a call takes four short ones on the loop.
#define OPENSSL_SUPPRESS_DEPRECATED

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/sha.h>
#include <xxh_x86dispatch.h>

#include <algorithm>

#include "base/check.h"

namespace th {

Digest sha256(std::string_view bytes) {
  SHA256_CTX state;
  Digest digest;
  TH_CHECK(SHA256_Init(&state) == 1 && SHA256_Update(&state, bytes.data(), bytes.size()) == 1 &&
           SHA256_Final(digest.data(), &state) == 1);
  return digest;
}

std::uint64_t checksum(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed_dispatch(bytes.data(), bytes.size(), seed);
}

std::string to_hex(std::span<const std::uint8_t> bytes) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

bool from_hex(std::string_view hex, std::span<std::uint8_t> out) {
  if (hex.size() != out.size() * 2 || !std::ranges::all_of(hex, absl::ascii_isxdigit)) return false;
  std::ranges::copy(absl::HexStringToBytes({hex.data(), hex.size()}), out.begin());
  return true;
}

}  // namespace th
