#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>

namespace th {

// Looks in this machine's time zone database. It reads each zone's file once.
std::optional<absl::TimeZone> find_system_zone(const std::string& name);

}  // namespace th
