#pragma once

#include <filesystem>

#include "os/loop/event_loop.h"

namespace th {

// Makes the folder if need be, and keeps other processes out of it for as long as the descriptor lives.
Result<Descriptor> lock_data_folder(const std::filesystem::path& folder);

// Raises the limit on open files as far as it goes, and returns it.
std::uint64_t raise_file_limit();
// Has the kernel make room for this many descriptors now. Each time that it doubles the table of a process with
// threads, whoever opens a descriptor stands for about 30 ms, and the loop would do so seven times as a storm's clients
// connect.
void reserve_descriptors(std::uint64_t count);

// Large guests ask for huge pages, and so may MALLOC_CONF or the system. But they could double the memory of a small
// node, so a node starts with them forbidden.
void allow_huge_pages(bool allowed);

// Calls `stop` on the loop at the first SIGTERM or SIGINT. The same signal again ends the process at once. One a
// process.
class StopSignal final : Poller::Watcher {
 public:
  StopSignal(EventLoop& loop, Task stop);
  ~StopSignal() override;

 private:
  void on_ready(bool readable, bool writable) override;

  EventLoop& loop_;
  Task stop_;
};

}  // namespace th
