#pragma once

#include <vector>

#include "results/commands.h"

namespace th {

// A call's place among the calls of its group, which is the order in which they were accepted.
struct CallOrder {
  Term term;
  std::uint64_t serial = 0;
  auto operator<=>(const CallOrder&) const = default;
};

inline CallOrder order_of(const CallId& id) { return {id.term, id.serial}; }

// Remembers, in a few dozen rungs, how old calls are at least.
struct AgeLadder {
  // Every call up to `through` was there at `at_us`.
  struct Rung {
    std::int64_t at_us = 0;
    CallOrder through;
  };

  CallOrder passed;  // Calls up to here have outlived the period.
  std::vector<Rung> rungs;

  // Notes that the calls up to `newest` are there now, and moves `passed`.
  void advance(std::int64_t now_us, CallOrder newest, std::int64_t period_us);
  // A call has arrived after later ones, so rungs may no longer cover it. Returns whether any did.
  bool exclude(CallOrder call);
};

// Which of a group's results have expired, as two marks in the order of calls. So expiring a million results costs as
// much as expiring one, and nothing below a mark can ever be published again.
//
// With a retention of 60 s: calls 1, 2 and 4 are published, and the clock reaches 10 s, which makes the rung
// (10 s, 4). The slow call 3 is then published, and lowers the rung to (10 s, 2). At 20 s comes the rung (20 s, 4). So
// 1 and 2 expire at 70 s, and 3 and 4 at 80 s. A result may be kept a little longer than asked, and never shorter.
struct Retention {
  std::int64_t clock_us = 0;  // The sum of all AgeResults.
  AgeLadder results;
  AgeLadder tombstones;

  void age(const AgeResults& command, CallOrder newest);
};

}  // namespace th
