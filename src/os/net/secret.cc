#include "os/net/secret.h"

#include <absl/strings/ascii.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "base/check.h"
#include "os/disk/local_files.h"

namespace th {
namespace {

constexpr std::size_t kShortestSecret = 32;

}  // namespace

Digest random_digest() {
  Digest bytes;
  TH_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return bytes;
}

std::string make_secret() { return to_hex(random_digest()); }

Result<> check_private(const std::filesystem::path& path) {
  std::error_code missing;
  using std::filesystem::perms;
  const perms allowed = std::filesystem::status(path, missing).permissions();
  if (missing || (allowed & perms::others_read) == perms::none) return {};
  return fail(Code::bad_request, "secret", "every user can read {0}; run: chmod 600 {0}", path.string());
}

Result<std::string> read_secret_file(const std::filesystem::path& path) {
  std::string secret = TH_TRY(read_local_file(path));
  TH_TRY(check_private(path));
  absl::StripAsciiWhitespace(&secret);
  if (secret.size() < kShortestSecret) {
    return fail(Code::bad_request, "secret", "the secret in {} is shorter than {} characters", path.string(),
                kShortestSecret);
  }
  return secret;
}

Digest sign(std::string_view secret, std::string_view message) {
  Digest signature;
  TH_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                reinterpret_cast<const unsigned char*>(message.data()), message.size(), signature.data(),
                nullptr) != nullptr);
  return signature;
}

std::string formation_token(std::string_view secret) { return to_hex(sign(secret, "tallyhost formation token")); }

std::string monitoring_token(std::string_view secret) { return to_hex(sign(secret, "tallyhost monitoring token")); }

}  // namespace th
