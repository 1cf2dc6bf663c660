#pragma once

#include "api/endpoints.h"

namespace th {

// Has the log say who asked for a deploy or an administrative change, and how it ended. Other requests are left alone.
// Clearing the line that it returns takes that back.
std::shared_ptr<std::string> audit(const Endpoint& endpoint, Exchange& exchange);

}  // namespace th
