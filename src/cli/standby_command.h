#pragma once

#include "cli/client.h"

namespace th {

// For `restore --follow`: makes the cluster the standby of an archive, and waits until it is current.
Result<> follow_archive(const ClientOptions& options, const std::string& source);

}  // namespace th
