#pragma once

#include "record.h"

namespace tallybench {

struct CheckOptions {
  // Of each class, this many answers evenly spread, and up to as many again of each of two groups: those that no
  // write can race, and those that were retried or slow, since a fault makes those. 0 checks all.
  size_t sample = 10'000;
  // Of each class, this many unraced answers are compared in full. Summaries are cheap, but for class B, and
  // get ten times as many besides. The dearest tops of classes H and I get a tenth.
  size_t exact = 150;
  size_t threads = std::max(1U, std::thread::hardware_concurrency());
};

// The answers that check_answers would take. Only those that are evenly spread stay `timed`.
Records sample_answers(const Records& records, size_t sample);

// Returns {"wrong", "examples", "seconds", "classes": {"A": {"exact", "bounds", "shape", "rows_matched"}}}.
// "exact" counts only calls that match a row.
Json check_answers(const Traffic& traffic, const Records& records, const CheckOptions& options);

}  // namespace tallybench
