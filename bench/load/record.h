#pragma once

#include <deque>

#include "oracle.h"
#include "trace.h"

namespace tallybench {

// What became of one call.
struct Record {
  Question question;
  int64_t scheduled_us = 0;      // from the start of the timed part
  int64_t lag_us = 0;            // how late the driver sent it
  int64_t latency_us = 0;        // from the scheduled time
  int64_t refused_after_us = 0;  // until the first refusal, from the scheduled time
  int attempts = 0;
  int refusals = 0;  // retried ones too
  bool timed = true;
  bool answered = false;
  bool replay_differed = false;
  std::string text;    // the answer, or "code/reason"
  std::string detail;  // of a refusal
  Trace trace;
};

using Records = std::deque<Record>;

}  // namespace tallybench
