#pragma once

#include <string>

#include "cli/client.h"
#include "cluster/routing/options.h"

namespace th {

// Forms the cluster whose nodes share `secret`, and returns its first admin token. Safe to repeat.
// `options` need no token, and `formation` no admin_token.
Result<std::string> form_cluster(ClientOptions options, std::string_view secret, const Formation& formation);

}  // namespace th
