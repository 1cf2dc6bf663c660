#include "os/loop/threads.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "base/disk_waits.h"
#include "os/loop/test_support.h"

namespace th {
namespace {

int own_niceness() { return getpriority(PRIO_PROCESS, gettid()); }

class Pools : public testing::Test {
 protected:
  Pools() { runner.start(); }
  ~Pools() override { runner.stop(); }

  test::LoopThread runner;
  ThreadPools pools{runner.loop(), /*cores=*/1};
};

TEST_F(Pools, TheLogRunsItsTasksInOrder) {
  std::vector<int> order;
  std::promise<void> done;
  for (int i = 0; i < 10'000; ++i) pools.post(Pool::log, [&order, i] { order.push_back(i); });
  pools.post(Pool::log, [&] { done.set_value(); });
  done.get_future().wait();
  pools.stop();
  EXPECT_EQ(order.size(), 10'000);
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TEST_F(Pools, ATaskThatNeverYieldsDoesNotBlockANodeWithOneCore) {
  std::atomic<bool> second_ran = false;
  std::atomic<bool> release = false;
  pools.post(Pool::scan, [&] { release.wait(false); });
  pools.post(Pool::scan, [&] { second_ran = true; });
  EXPECT_TRUE(test::eventually([&] { return second_ran.load(); }));
  release = true;
  release.notify_all();
  pools.stop();
}

TEST_F(Pools, TasksOfOneTurnGetMoreWorkersWhenTheFirstAreStuck) {
  for (int round = 0; round < 200; ++round) {
    const auto arrived = std::make_shared<std::atomic<int>>(0);
    const auto all_there = [arrived] { return test::eventually([&] { return *arrived == 3; }); };
    const auto arrive = [=] {
      ++*arrived;
      all_there();
    };
    runner.call([&] {
      pools.post(Pool::request, arrive);
      pools.post(Pool::request, [this, arrive] {
        pools.post(Pool::request, arrive);
        arrive();
      });
    });
    ASSERT_TRUE(all_there());
  }
  pools.stop();
}

TEST(SerialPool, AWorkerCallsForAnotherOnlyOnceItWaitsForTheDisk) {
  test::LoopThread runner;  // It never starts, so no patience runs out.
  WorkerPool pool(runner.loop(), "serial", 2, 0, {1h, /*is_serial=*/true});
  std::atomic<bool> second_ran = false;
  std::promise<bool> helped;
  pool.post([&] {
    pool.post([&] { second_ran = true; });
    EXPECT_EQ(pool.tasks(), 2);
    EXPECT_FALSE(second_ran);
    DiskWaitListener::tell_all();
    helped.set_value(test::eventually([&] { return second_ran.load(); }));
  });
  EXPECT_TRUE(helped.get_future().get());
  pool.stop();
}

TEST_F(Pools, AScanThatKeepsPostingResultsDoesNotKeepOthersOutForGood) {
  std::atomic<bool> second_ran = false;
  pools.post(Pool::scan, [&] {
    pools.post(Pool::scan, [&] { second_ran = true; });
    test::eventually([&] {
      runner.loop().post([] {});
      return second_ran.load();
    });
  });
  EXPECT_TRUE(test::eventually([&] { return second_ran.load(); }));
  pools.stop();
}

TEST_F(Pools, EveryTaskRunsAndAsManyAtOnceAsThereAreThreads) {
  for (int round = 0; round < 500; ++round) {
    const auto arrived = std::make_shared<std::atomic<int>>(0);
    const auto all_there = [arrived] { return test::eventually([&] { return *arrived == 3; }); };
    for (int i = 0; i < 3; ++i) {
      pools.post(Pool::apply, [=] {
        ++*arrived;
        all_there();
      });
    }
    ASSERT_TRUE(all_there());
  }
}

TEST_F(Pools, ABusyWorkersPostsReachALoopThatHasNothingElseToWakeIt) {
  std::promise<void> done;
  pools.post(Pool::scan, [&] {
    for (int i = 0; i < 100; ++i) runner.call([] {});
    done.set_value();
  });
  EXPECT_EQ(done.get_future().wait_for(60s), std::future_status::ready);
  pools.stop();
}

TEST_F(Pools, AThreadAskedForByALowPriorityWorkerStillGetsItsOwnPriority) {
  std::promise<int> scan;
  std::promise<int> apply;
  pools.post(Pool::scan, [&] {
    scan.set_value(own_niceness());
    pools.post(Pool::apply, [&] { apply.set_value(own_niceness()); });
  });
  EXPECT_EQ(scan.get_future().get(), std::min(own_niceness() + 10, 19));
  EXPECT_EQ(apply.get_future().get(), own_niceness());
  pools.stop();
}

TEST(ThreadPools, CallsFillTheCoresWhileEachHasAScanOrARequest) {
  EventLoop loop;
  ThreadPools pools(loop, 2);
  std::promise<void> release;
  const auto hold = [released = release.get_future().share()] { released.wait(); };
  pools.post(Pool::storage, hold);
  pools.post(Pool::scan, hold);
  while (pools.calls_fill_cores()) std::this_thread::yield();  // A new thread counts until it has found no work.
  pools.post(Pool::request, hold);
  EXPECT_TRUE(pools.calls_fill_cores());
  release.set_value();
  while (pools.calls_fill_cores()) std::this_thread::yield();
  pools.stop();
}

TEST_F(Pools, TasksPostedAfterTheStopAreDestroyedWithoutRunning) {
  const auto captured = std::make_shared<int>(0);
  pools.stop();
  pools.post(Pool::storage, [captured] { ++*captured; });
  pools.stop();
  EXPECT_EQ(captured.use_count(), 1);
  EXPECT_EQ(*captured, 0);
}

TEST(IoThreads, AGatewayHasOneFromTwoCoresOn) {
  EXPECT_EQ(IoThreads::count_for(1, /*is_gateway=*/true), 0U);
  EXPECT_EQ(IoThreads::count_for(2, /*is_gateway=*/true), 1U);
  EXPECT_EQ(IoThreads::count_for(2, /*is_gateway=*/false), 0U);
  EXPECT_EQ(IoThreads::count_for(8, /*is_gateway=*/true), 2U);
}

}  // namespace
}  // namespace th
