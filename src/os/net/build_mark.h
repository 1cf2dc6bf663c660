#pragma once

#include "base/level.h"

// The encodings of a level change until it is released, so two builds with the same newest level may not understand
// each other. In a greeting, the release's name therefore ends with "+" and a digest of that level's encodings.
namespace th {

Release marked(Release release);

// Builds whose newest levels differ meet at a released one, and 0.7.0 has no mark.
Result<> check_marks(const Release& ours, const Release& theirs);

}  // namespace th
