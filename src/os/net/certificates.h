#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace th {

inline constexpr unsigned kCertificateDays = 730;

// Writes node.pem and node.key for these host names and IP addresses into `folder`, beside the authority's ca.pem.
// The authority is the one in `authority_folder`, or else in `folder`, and is made there if there is none.
// A ca.pem that `folder` has already must include it.
Result<> make_certificates(const std::filesystem::path& folder, const std::vector<std::string>& hosts,
                           unsigned days = kCertificateDays, const std::filesystem::path& authority_folder = {});

}  // namespace th
