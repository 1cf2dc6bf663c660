#include "os/loop/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <random>

#include <fstream>
#include "os/loop/test_support.h"

namespace th {
namespace {

using testing::ElementsAre;

// A descriptor that becomes readable on demand.
class Bell final : Poller::Watcher {
 public:
  Bell(EventLoop& loop, Task heard, bool urgent = false) : loop_(loop), heard_(std::move(heard)) {
    loop.poller().watch(event_.get(), *this, {.urgent = urgent});
  }
  ~Bell() override { loop_.poller().forget(event_.get()); }
  void ring() { eventfd_write(event_.get(), 1); }

 private:
  void on_ready(bool /*readable*/, bool /*writable*/) override {
    eventfd_t count = 0;
    eventfd_read(event_.get(), &count);
    heard_();
  }

  EventLoop& loop_;
  Task heard_;
  Descriptor event_{eventfd(0, EFD_NONBLOCK)};
};

TEST(EventLoop, ATurnRunsUrgentSocketsFirstAndFlushesLast) {
  EventLoop loop;
  std::vector<std::string> order;
  const auto note = [&order](const char* what) { return [&order, what] { order.emplace_back(what); }; };
  Bell ordinary(loop, note("socket"));
  Bell urgent(loop, note("urgent"), /*urgent=*/true);
  ordinary.ring();
  urgent.ring();
  loop.start_timer(0us, note("timer"));
  loop.post([&] {
    order.emplace_back("posted");
    loop.at_flush(note("flush"));
    loop.at_end_of_turn([&] { loop.at_end_of_turn(note("end of turn")); });
  });
  loop.stop();
  loop.run();
  EXPECT_THAT(order, ElementsAre("urgent", "socket", "posted", "timer", "end of turn", "flush"));
}

TEST(EventLoop, WhatArrivesDuringALongTaskIsHeardBeforeTheTimerThatFellDue) {
  EventLoop loop;
  Timer suspicion(loop);
  Bell heartbeat(loop, [&] {
    suspicion.cancel();
    loop.stop();
  });
  loop.post([&] {
    suspicion.start(1ms, [] { ADD_FAILURE() << "suspected"; });
    heartbeat.ring();
    std::this_thread::sleep_for(5ms);
  });
  loop.run();
}

TEST(EventLoop, WhatArrivesDuringAPauseIsHeardBeforeTheTimerThatFellDue) {
  const auto child = [] {
    EventLoop loop;
    Bell heartbeat(loop, [] { _exit(0); });
    if (fork() == 0) {
      const pid_t paused = getppid();
      // The pause is to strike a loop that waits, however long a busy machine takes to get it there.
      for (std::string field; field != "S"; std::this_thread::sleep_for(20ms)) {
        std::ifstream(fmt::format("/proc/{}/stat", paused)) >> field >> field >> field;
      }
      kill(paused, SIGSTOP);
      heartbeat.ring();
      std::this_thread::sleep_for(2500ms);
      kill(paused, SIGCONT);
      _exit(0);
    }
    loop.start_timer(2s, [] { _exit(1); });
    loop.run();
  };
  EXPECT_EXIT(child(), testing::ExitedWithCode(0), "");
}

TEST(EventLoop, AWatcherThatIsDestroyedDuringTheTurnIsNotCalled) {
  EventLoop loop;
  std::optional<Bell> victim(std::in_place, loop, [] { ADD_FAILURE() << "called"; });
  Bell killer(loop, [&] { victim.emplace(loop, [] { ADD_FAILURE() << "called for its predecessor"; }); }, true);
  victim->ring();
  killer.ring();
  loop.stop();
  loop.run();
}

TEST(EventLoop, PostsFromManyThreadsAllRunInEachThreadsOrder) {
  constexpr int kPosts = 20'000;
  test::LoopThread runner;
  runner.start();
  std::array<int, 4> next{};
  {
    std::vector<std::jthread> posters;
    for (int& expected : next) {
      posters.emplace_back([&runner, &expected] {
        for (int i = 0; i < kPosts; ++i) runner.loop().post([&expected, i] { expected += expected == i ? 1 : 0; });
      });
    }
  }
  EXPECT_THAT(runner.call([&] { return next; }), testing::Each(kPosts));
}

TEST(TimerQueue, AgreesWithASortedMapUnderRandomStartsAndCancels) {
  std::mt19937 random(1);
  TimerQueue timers;
  using Key = std::pair<Instant, int>;
  std::map<Key, Loop::TimerId> model;
  std::vector<std::pair<Key, Loop::TimerId>> ever;
  int fired = -1;
  for (int step = 0; step < 50'000; ++step) {
    if (const auto choice = random() % 4; choice < 2 || model.empty()) {
      const Key key{Instant(Duration(random() % 500)), step};
      ever.emplace_back(key, model[key] = timers.add(key.first, [&fired, step] { fired = step; }));
    } else if (choice == 2) {
      const auto [key, id] = ever[random() % ever.size()];  // Often one that has ended.
      timers.cancel(id);
      model.erase(key);
    } else {
      ASSERT_EQ(timers.next_due(), model.begin()->first.first);
      timers.pop()();
      ASSERT_EQ(fired, model.extract(model.begin()).key().second);
    }
  }
}

}  // namespace
}  // namespace th
