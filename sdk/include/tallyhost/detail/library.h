#pragma once

// What the SDK adds to the standard library. It must precede every use, so flags.txt includes it in each source file.

#include "tallyhost/detail/marked_optional.h"
#include "tallyhost/detail/time_comparisons.h"
#include "tallyhost/detail/value_or.h"
