#pragma once

#include <sys/epoll.h>

#include <optional>
#include <vector>

#include "os/disk/posix_files.h"

namespace th {

// Tells which descriptors are ready, for as long as they are. One thread, but for wake().
class Poller {
 public:
  class Watcher {
   public:
    virtual ~Watcher() = default;
    // A descriptor that has failed or hung up is readable, even if reading was not asked for.
    virtual void on_ready(bool readable, bool writable) = 0;
  };

  struct Interest {
    bool read = true;
    bool write = false;
    bool urgent = false;  // Served before the others.
    bool operator==(const Interest&) const = default;
  };

  Poller();

  // Starts or changes a watch. It costs nothing if the interest is the same.
  void watch(int descriptor, Watcher& watcher, Interest interest);
  // Must come before the descriptor is closed. The watcher is not called again, even for what wait() has found.
  void forget(int descriptor);

  enum class Outcome : std::uint8_t { ready, timed_out, interrupted };
  Outcome wait(std::optional<Duration> timeout);
  // Calls the watchers of all that wait() found.
  void dispatch();
  void wake();
  // Is readable while wait() would find anything.
  int descriptor() const { return epoll_.get(); }

 private:
  struct Watch {
    Watcher* watcher = nullptr;
    Interest interest;
    std::uint32_t generation = 0;
  };

  void notify(epoll_event& event, bool only_urgent);

  Descriptor epoll_;
  Descriptor wake_up_;
  std::vector<Watch> watches_;  // By descriptor.
  std::vector<epoll_event> events_;
  std::size_t ready_ = 0;
  bool precise_ = true;
};

}  // namespace th
