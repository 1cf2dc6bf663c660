#pragma once

#include "cli/follow/follower.h"

namespace th::follow {

// False if no stored row has a value in this column. To know that takes the right to read.
Result<bool> may_hold_values(Follower& follower, std::uint32_t position);

}  // namespace th::follow
