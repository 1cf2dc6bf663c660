#pragma once

// The whole SDK. A service includes this header alone; docs/sdk.md describes it.
//
// `tallyhost build` compiles the functions that are the same for every service once. Even so, clang goes through each
// of them again for every service, in case it can be inlined, unless it is marked `noinline`. So the large ones are.

// The library's templates are checked like the service's own code, since they compute with its types.
#include <algorithm>
#include <array>
#include <chrono>
#include <memory>
#include <numeric>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

// The SDK's own loops wrap on purpose or have proved their bounds, and its doors check by exactly().
#ifdef __wasm__
#pragma clang attribute push(__attribute__((no_sanitize("integer", "float-cast-overflow"))), apply_to = function)
#endif
#include "tallyhost/calendar.h"
#include "tallyhost/detail/arithmetic_checks.h"
#include "tallyhost/detail/exports.h"
#include "tallyhost/float_sum.h"
#include "tallyhost/group.h"
#include "tallyhost/json.h"
#include "tallyhost/latest.h"
#include "tallyhost/map.h"
#include "tallyhost/route.h"
#include "tallyhost/row.h"
#include "tallyhost/rows.h"
#include "tallyhost/sketches.h"
#include "tallyhost/tally.h"
#include "tallyhost/tally_via.h"
#include "tallyhost/top.h"
#ifdef __wasm__
#pragma clang attribute pop
#endif
