#pragma once

#include <string>

#include "base/result.h"
#include "env/http.h"

namespace th {

// A new cluster's admin token follows from its secret, so a formation that was cut short can be repeated without
// losing the token. Whoever holds the secret could join as a node anyway.
std::string first_admin_token(std::string_view secret);

// POST /v1/cluster/init, with its authorization.
HttpRequest formation_request(std::string_view secret, std::size_t nodes, std::uint32_t partitions,
                              std::uint32_t replicas);

}  // namespace th
