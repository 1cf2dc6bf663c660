#pragma once

#include <filesystem>
#include <string>

#include "base/hash.h"
#include "base/result.h"

namespace th {

// 32 unpredictable bytes.
Digest random_digest();
// A new secret or token: 64 hex digits.
std::string make_secret();

// The secret that a cluster's nodes share. Refuses one that is short, or that other users of the machine can read.
Result<std::string> read_secret_file(const std::filesystem::path& path);

// HMAC-SHA-256.
Digest sign(std::string_view secret, std::string_view message);

// The bearer token that may form the cluster. It does not reveal the secret, but the first admin token follows from it.
std::string formation_token(std::string_view secret);

// The bearer token that opens only the state and the metrics. No other token follows from it.
std::string monitoring_token(std::string_view secret);

// Refuses a file that every user can read.
Result<> check_private(const std::filesystem::path& path);

}  // namespace th
