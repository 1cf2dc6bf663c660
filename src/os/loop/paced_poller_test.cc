#include "os/loop/paced_poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

#include "os/loop/event_loop.h"

namespace th {
namespace {

// Watches a descriptor that is always ready, and asks for a long pause at each look.
class Pauses : public testing::Test, Poller::Watcher {
 protected:
  Pauses() { loop.paced().poller().watch(ready_.get(), *this, {}); }

  void on_ready(bool /*readable*/, bool /*writable*/) override {
    std::this_thread::sleep_for(held_up_for);
    loop.paced().pause_until(loop.now() + 1h);
    if (++looks == 20) loop.stop();
  }

  EventLoop loop;
  Duration held_up_for{};
  int looks = 0;

 private:
  Descriptor ready_{eventfd(1, EFD_CLOEXEC)};
};

TEST_F(Pauses, EndByThemselves) {
  const Instant start = loop.now();
  loop.run();
  EXPECT_GE(loop.now() - start, 19 * PacedPoller::kLongestPause);
}

// What came meanwhile would otherwise seem to have come just now.
TEST_F(Pauses, DoNotFollowATurnThatWasHeldUp) {
  held_up_for = 2 * PacedPoller::kLongestPause;
  int turns = -1;  // The first review comes before any turn.
  loop.after_turns([&](Instant now) {
    ++turns;
    return now;
  });
  loop.run();
  EXPECT_EQ(looks, turns);
}

}  // namespace
}  // namespace th
