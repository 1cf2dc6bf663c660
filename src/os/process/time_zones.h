#pragma once

#include "ingest/formats/read_options.h"

namespace th {

// The ZoneFinder for this machine's time zone database. It reads each zone's file once.
std::optional<absl::TimeZone> find_system_zone(const std::string& name);

}  // namespace th
