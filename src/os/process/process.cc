#include "os/process/process.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace th {
namespace {

// Never closed, since a signal may come at any time.
int signal_event = -1;

}  // namespace

Result<Descriptor> lock_data_folder(const std::filesystem::path& folder) {
  const std::filesystem::path full = std::filesystem::absolute(folder).lexically_normal();
  std::filesystem::path existing = full;
  for (std::error_code error; !std::filesystem::exists(existing, error) && !error;) existing = existing.parent_path();
  if (existing != full) TH_TRY(PosixFiles(existing).make_folder(full.lexically_relative(existing)));

  Descriptor lock(open(full.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) return system_failure("open", full, errno);
  // A process that was just killed takes a moment to let go.
  for (int tries = 0; flock(lock.get(), LOCK_EX | LOCK_NB) != 0; ++tries) {
    if (errno != EWOULDBLOCK) return system_failure("lock", full, errno);
    if (tries == 300) return fail(Code::conflict, "locked", "another node is running on {}", full.string());
    std::this_thread::sleep_for(10ms);
  }
  return lock;
}

std::uint64_t raise_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

void reserve_descriptors(std::uint64_t count) {
  const Descriptor highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(count) - 1));
}

void allow_huge_pages(bool allowed) { prctl(PR_SET_THP_DISABLE, allowed ? 0UL : 1UL, 0UL, 0UL, 0UL); }

StopSignal::StopSignal(EventLoop& loop, Task stop) : loop_(loop), stop_(std::move(stop)) {
  signal_event = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  loop.poller().watch(signal_event, *this, {});
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) {
    const int saved = errno;
    eventfd_write(signal_event, 1);
    errno = saved;
  };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  sigaction(SIGTERM, &action, nullptr);
  sigaction(SIGINT, &action, nullptr);
  // Both become errors of the write that caused them.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
}

StopSignal::~StopSignal() { loop_.poller().forget(signal_event); }

void StopSignal::on_ready(bool /*readable*/, bool /*writable*/) {
  loop_.poller().forget(signal_event);
  stop_();
}

}  // namespace th
