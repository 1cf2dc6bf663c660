#include "ingest/bulk_pace.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace th {
namespace {

// A host that stores rows first. Calls need a part of its time, and a loader keeps eight bodies in flight.
struct Outcome {
  double storing = 0;       // Its share of the time.
  Duration longest_wait{};  // Once the first eight bodies, which come at once, have passed.
};

Outcome load_beside(double calls, Duration to_store_a_mib) {
  constexpr Duration kLength = 60s;
  const Duration body = 4 * to_store_a_mib;
  BulkPace pace(60ms);
  Duration rows{};  // These two have yet to be worked off.
  Duration queue{};
  Outcome outcome;
  for (Instant now; now < Instant(kLength); now += 1ms) {
    if (rows <= 7 * body && pace.may_start(now)) {
      pace.start(4_MiB, now);
      rows += body;
    }
    const Duration for_rows = std::min(rows, 900us);
    rows -= for_rows;
    queue = std::max(queue + std::chrono::duration_cast<Duration>(calls * 1000us) - (1ms - for_rows), 0us);
    const auto wait = std::chrono::duration_cast<Duration>(queue / std::max(calls, 0.01));
    pace.note_wait(wait, now);
    outcome.storing += for_rows * 1.0 / kLength;
    if (now > Instant(10s)) outcome.longest_wait = std::max(outcome.longest_wait, wait);
  }
  return outcome;
}

TEST(BulkPace, ALoadTakesMostOfWhatCallsLeave) {
  for (const double calls : {0.3, 0.5, 0.7}) {
    for (const Duration to_store_a_mib : {5ms, 10ms, 20ms}) {
      const Outcome outcome = load_beside(calls, to_store_a_mib);
      EXPECT_LT(outcome.longest_wait, 250ms) << calls;
      EXPECT_GT(outcome.storing, 0.5 * (1 - calls)) << calls;
    }
  }
}

TEST(BulkPace, ALoadIsNotSlowedWithoutCallsNorStoppedByAStorm) {
  EXPECT_NEAR(load_beside(0, 10ms).storing, 0.9, 0.01);
  EXPECT_GE(load_beside(3, 10ms).storing, 0.05);
}

}  // namespace
}  // namespace th
