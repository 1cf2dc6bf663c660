// Where the time of calls went, by what the cluster said of each.
#pragma once

#include "record.h"

namespace tallybench {

// Adds "phases" for all timed calls, and for each class and route. Each has the means of "all" answered calls, of the
// "typical" tenth around the median, and of the "slowest" hundredth, with the nodes that most often answered those
// last. Each second of the timeline gets its own "slowest".
void add_phases(Json& report, const Records& records);
void print_phases(const Json& report);

}  // namespace tallybench
