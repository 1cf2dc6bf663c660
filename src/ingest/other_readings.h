#pragma once

#include "ingest/read_options.h"

namespace th {

// A way in which an earlier load or release may have read a text unasked, and so stored other values from it.
struct OtherReading {
  ReadOptions options;
  std::string advice;  // The options that read it so.
};

// One for each combination of the differences that these options make. `start` has the header. In a table with a key,
// other values are a conflict, so only a difference that nobody asked for and that can change a key counts.
std::vector<OtherReading> other_readings(const Schema& schema, Format format, const ReadOptions& options,
                                         std::string_view start);

}  // namespace th
