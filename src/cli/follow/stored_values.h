#pragma once

#include "cli/follow/follower.h"

namespace th::follow {

// False if no stored row has a value in this column. To know that takes the right to read.
Result<bool> may_hold_values(Follower& follower, std::uint32_t position);

// Whether a sample of the rows has keys that are all midnights in UTC, and no times that are all midnights in this
// other zone. False without the right to read.
Result<bool> holds_date_keys_in_utc(Follower& follower, absl::TimeZone zone);

}  // namespace th::follow
