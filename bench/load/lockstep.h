#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client.h"
#include "util.h"

namespace tallybench {

// Keeps the processes that load one ledger near each other, so that its rows arrive in about the order of their times.
// Each notes how far it has come in a small table of the cluster, and reads there how far the others have. A process
// that has not moved for a minute is left behind. Safe from any thread.
class Lockstep {
 public:
  // A `part` that equals `parts` only watches. No part gets more than `lead_rows` ahead of another.
  Lockstep(Target target, size_t part, size_t parts, int64_t rows, int64_t lead_rows);

  // Waits until a body that starts at this row may be sent.
  void reach(int64_t row);
  // Waits until all parts have ended. Throws if one was left behind.
  void finish();

 private:
  void exchange(Client& client);
  void learn(const std::vector<int64_t>& rows);

  const Target target_;
  const std::string load_;  // Tells it from earlier loads of other sizes.
  const size_t part_;
  const size_t parts_;
  const int64_t lead_rows_;
  const int64_t start_us_ = now_us();

  std::mutex mutex_;
  std::condition_variable moved_;
  int64_t own_row_ = 0;
  int64_t slowest_row_ = 0;  // Of the parts that are not left behind.
  int64_t moved_us_ = now_us();
  std::vector<std::pair<size_t, int64_t>> left_behind_;  // Each with the row at which it stands.
  std::jthread thread_;
};

// Before any part starts.
void create_lockstep_table(const Target& target);
// Waits until another process has done that.
void await_lockstep_table(const Target& target);

}  // namespace tallybench
