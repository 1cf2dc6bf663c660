#include "os/process/stop_watchdog.h"

#include <gtest/gtest.h>

namespace th {
namespace {

TEST(StopWatchdog, EndsAStopThatTakesTooLong) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto hang = [] {
    StopWatchdog watchdog;
    watchdog.start(10ms);
    std::this_thread::sleep_for(60s);
  };
  EXPECT_EXIT(hang(), testing::ExitedWithCode(0), "");
}

TEST(StopWatchdog, LetsAStopInTimeGoOn) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto stop = [] {
    StopWatchdog().start(60s);
    _exit(7);
  };
  EXPECT_EXIT(stop(), testing::ExitedWithCode(7), "");
}

}  // namespace
}  // namespace th
