#pragma once

// The whole SDK. A service includes this header alone; docs/sdk.md describes it.

#include "tallyhost/detail/exports.h"
#include "tallyhost/float_sum.h"
#include "tallyhost/json.h"
#include "tallyhost/map.h"
#include "tallyhost/route.h"
#include "tallyhost/rows.h"
#include "tallyhost/sketches.h"
#include "tallyhost/tally.h"
#include "tallyhost/top.h"
