#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <future>
#include <thread>

#include "os/loop/event_loop.h"

namespace th::test {

class TempFolder {
 public:
  TempFolder() {
    std::string name = testing::TempDir() + "tallyhost-test-XXXXXX";
    path_ = mkdtemp(name.data());
  }
  ~TempFolder() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// A loop on a thread of its own, beside the test's.
class LoopThread {
 public:
  ~LoopThread() { stop(); }

  EventLoop& loop() { return loop_; }
  void start() {
    thread_ = std::thread([this] { loop_.run(); });
  }
  void stop() {
    if (!thread_.joinable()) return;
    loop_.stop();
    thread_.join();
  }

  // Runs `work` on the loop and waits for it.
  template <class Work>
  auto call(Work work) {
    std::packaged_task<decltype(work())()> task(std::move(work));
    auto outcome = task.get_future();
    loop_.post(std::move(task));
    return outcome.get();
  }

 private:
  EventLoop loop_;
  std::thread thread_;
};

// False only if something is broken: the patience is far beyond what a slow machine needs.
template <class Condition>
bool eventually(Condition holds) {
  const auto give_up = std::chrono::steady_clock::now() + 60s;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > give_up) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

}  // namespace th::test
