#pragma once

#include "base/types.h"

namespace th {

// While it lives, this thread's reads first try the page cache, and run its task before they wait for the disk.
class DiskWaitListener {
 public:
  // The tasks of the thread's earlier listeners run after this one. Without a task it hides them.
  explicit DiskWaitListener(Task task) : task_(std::move(task)), outer_(std::exchange(innermost, this)) {}
  DiskWaitListener(const DiskWaitListener&) = delete;
  DiskWaitListener& operator=(const DiskWaitListener&) = delete;
  ~DiskWaitListener() { innermost = outer_; }

  static bool any() { return innermost != nullptr; }
  static void tell_all() {
    for (DiskWaitListener* each = innermost; each != nullptr && each->task_; each = each->outer_) each->task_();
  }

 private:
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
  static inline thread_local DiskWaitListener* innermost = nullptr;

  Task task_;
  DiskWaitListener* const outer_;
};

}  // namespace th
