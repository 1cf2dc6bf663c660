#include "cli/settling.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <string_view>

namespace th {
namespace {

std::atomic<int> open_writes = 0;
std::atomic<int> held_signal = 0;

void end_by(int number) {
  std::signal(number, SIG_DFL);
  kill(getpid(), number);
}

void hold(int number) {
  if (held_signal.exchange(number) != 0 || open_writes == 0) return end_by(number);
  constexpr std::string_view kNote =
      "\nWaiting for the outcome of what is under way. If you interrupt again, a write may apply for 30 s more.\n";
  std::ignore = write(STDERR_FILENO, kNote.data(), kNote.size());
}

void leave() {
  if (--open_writes == 0 && held_signal != 0) end_by(held_signal);
}

}  // namespace

Settling::Settling() {
  static std::once_flag once;
  std::call_once(once, [] {
    for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
      if (const auto before = std::signal(number, hold); before != SIG_DFL) std::signal(number, before);
    }
  });
  ++open_writes;
  if (held_signal == 0) return;
  leave();
  while (true) pause();
}

Settling::~Settling() { leave(); }

}  // namespace th
