#include "base/hash.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <xxh_x86dispatch.h>

#include <algorithm>

#include "base/check.h"

namespace th {

Digest sha256(std::string_view bytes) {
  // Fetched once: OpenSSL 3 would otherwise look the algorithm up, under a lock, for every digest.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest;
  TH_CHECK(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, algorithm, nullptr) == 1);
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
