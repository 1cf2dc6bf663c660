#include "sandbox/watch.h"

#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <system_error>

#include "base/check.h"
#include "sandbox/in_handler.h"

// The C library's own entry to sigaction(). ThreadSanitizer wraps the public one, and would hold a signal back until
// instrumented code runs, which in a guest's endless loop is never.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __sigaction(int signal, const struct sigaction* action, struct sigaction* previous);

namespace th {
namespace {

constexpr int kTickSignal = SIGVTALRM;
constexpr long kTickNs = 4'000'000;
constexpr std::int64_t kDeadlineGraceUs = Watch::kDeadlineGrace.count();
constexpr std::size_t kSignalStackBytes = 64_KiB;
// A loop reads a cell of the wrong type through a null pointer (ThColumn), and no column is longer than this.
constexpr std::size_t kNullColumnBytes = 16_KiB;

struct ThreadState {
  Watch* volatile watch = nullptr;
  volatile bool ticking = false;
  int timer = -1;
};

constinit thread_local ThreadState this_thread;
struct sigaction earlier_segv;
struct sigaction earlier_ill;

TH_IN_HANDLER std::int64_t read_clock_us(clockid_t clock) {
  timespec now;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  syscall(SYS_clock_gettime, clock, &now);
  return now.tv_sec * 1'000'000 + now.tv_nsec / 1000;
}

// One tick at a time, so that a thread that has turned to other work is left alone.
TH_IN_HANDLER void schedule_tick() {
  static constexpr itimerspec kOnce{.it_value = {.tv_nsec = kTickNs}};
  this_thread.ticking = true;
  syscall(SYS_timer_settime, this_thread.timer, 0, &kOnce, nullptr);
}

// Owns a thread's timer and the stack on which its handlers run.
class ThreadResources {
 public:
  ThreadResources() = default;
  ThreadResources(const ThreadResources&) = delete;
  ThreadResources& operator=(const ThreadResources&) = delete;

  ~ThreadResources() {
    if (this_thread.timer >= 0) syscall(SYS_timer_delete, std::exchange(this_thread.timer, -1));
    const stack_t none{.ss_flags = SS_DISABLE};
    if (signal_stack_) sigaltstack(&none, nullptr);
  }

  bool acquire() {
    stack_t stack{};
    if (sigaltstack(nullptr, &stack) != 0) return false;
    if ((stack.ss_flags & SS_DISABLE) != 0) {
      signal_stack_ = std::make_unique_for_overwrite<char[]>(kSignalStackBytes);
      stack = {.ss_sp = signal_stack_.get(), .ss_size = kSignalStackBytes};
      if (sigaltstack(&stack, nullptr) != 0) return false;
    }
    sigset_t needed;
    sigemptyset(&needed);
    for (const int signal : {kTickSignal, SIGSEGV, SIGILL}) sigaddset(&needed, signal);
    pthread_sigmask(SIG_UNBLOCK, &needed, nullptr);

    sigevent event{.sigev_signo = kTickSignal, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    return syscall(SYS_timer_create, CLOCK_THREAD_CPUTIME_ID, &event, &this_thread.timer) == 0;
  }

 private:
  std::unique_ptr<char[]> signal_stack_;
};

}  // namespace

struct SignalHandlers {
  TH_IN_HANDLER static bool in_guest(const Watch& watch, const greg_t* registers) {
    const auto instruction = static_cast<std::uintptr_t>(registers[REG_RIP]);
    const auto stack = static_cast<std::uintptr_t>(registers[REG_RSP]);
    return instruction >= reinterpret_cast<std::uintptr_t>(watch.module_.code_begin) &&
           instruction < reinterpret_cast<std::uintptr_t>(watch.module_.code_end) && stack >= watch.stack_floor_ &&
           stack < reinterpret_cast<std::uintptr_t>(&watch.control_);
  }

  TH_IN_HANDLER static void leave_guest(Watch& watch, greg_t* registers) {
    watch.instruction_ = static_cast<std::uintptr_t>(registers[REG_RIP]);
    watch.frame_ = static_cast<std::uintptr_t>(registers[REG_RBP]);
    watch.stack_ = static_cast<std::uintptr_t>(registers[REG_RSP]);
    registers[REG_RSP] = static_cast<greg_t>(watch.control_.host_stack);
    registers[REG_RIP] = reinterpret_cast<greg_t>(watch.module_.leave);
  }

  TH_IN_HANDLER static void on_fault(int signal, siginfo_t* info, void* context) {
    greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    Watch* watch = this_thread.watch;
    if (watch == nullptr || info->si_code <= 0 || !in_guest(*watch, registers)) return pass_on(signal, info, context);
    if (signal == SIGSEGV && watch->instance_.unlock(info->si_addr, 1)) return;
    if (signal == SIGILL) {
      const auto code = static_cast<std::uint32_t>(registers[REG_RAX]);
      watch->trap_ = code <= TH_TRAP_BAD_ROWS ? static_cast<ThTrap>(code) : TH_TRAP_UNREACHABLE;
    } else {
      const std::size_t offset = static_cast<std::byte*>(info->si_addr) - watch->instance_.memory();
      if (offset < watch->instance_.guard().size_bytes && !watch->instance_.guards(offset)) return;
      const bool in_stack = info->si_addr < static_cast<void*>(&watch->control_);
      watch->fault_offset_ = offset;
      watch->trap_ = in_stack ? TH_TRAP_EXHAUSTION : TH_TRAP_OOB;
      if (reinterpret_cast<std::uintptr_t>(info->si_addr) < kNullColumnBytes) watch->trap_ = TH_TRAP_BAD_CELL;
    }
    watch->stop_ = Stop::trap;
    leave_guest(*watch, registers);
  }

  TH_IN_HANDLER static void pass_on(int signal, siginfo_t* info, void* context) {
    const struct sigaction& earlier = signal == SIGSEGV ? earlier_segv : earlier_ill;
    if ((earlier.sa_flags & SA_SIGINFO) != 0) return earlier.sa_sigaction(signal, info, context);
    __sigaction(signal, &earlier, nullptr);
    raise(signal);
  }

  // The members of std::atomic would be instrumented.
  TH_IN_HANDLER static bool is_withdrawn(const Watch& watch) {
    return watch.withdrawn_ != nullptr && *reinterpret_cast<const volatile bool*>(watch.withdrawn_);
  }

  TH_IN_HANDLER static void check_time(Watch& watch) {
    const std::int64_t cpu_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    if (watch.first_tick_us_ == 0) watch.first_tick_us_ = cpu_us;
    if (watch.cpu_start_us_ == 0) watch.cpu_start_us_ = cpu_us;
    if (cpu_us - watch.cpu_start_us_ >= watch.cpu_limit_us_) {
      watch.stop_ = Stop::cpu;
    } else if (cpu_us - watch.first_tick_us_ >= kDeadlineGraceUs &&
               read_clock_us(CLOCK_MONOTONIC) >= watch.deadline_us_) {
      watch.stop_ = Stop::deadline;
    } else if (is_withdrawn(watch)) {
      watch.stop_ = Stop::withdrawn;
    }
  }

  TH_IN_HANDLER static void on_tick(int /*signal*/, siginfo_t* /*info*/, void* context) {
    this_thread.ticking = false;
    Watch* watch = this_thread.watch;
    if (watch == nullptr) return;
    if (watch->stop_ == Stop::none) check_time(*watch);
    greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    if (watch->stop_ != Stop::none && in_guest(*watch, registers)) return leave_guest(*watch, registers);
    schedule_tick();
  }

  static bool install() {
    struct sigaction action{};
    sigemptyset(&action.sa_mask);
    sigaddset(&action.sa_mask, kTickSignal);
    action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
    action.sa_sigaction = on_tick;
    if (__sigaction(kTickSignal, &action, nullptr) != 0) return false;
    action.sa_sigaction = on_fault;
    return __sigaction(SIGSEGV, &action, &earlier_segv) == 0 && __sigaction(SIGILL, &action, &earlier_ill) == 0;
  }
};

Duration Watch::thread_cpu() { return Duration(read_clock_us(CLOCK_THREAD_CPUTIME_ID)); }

Duration Watch::steady_time() {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

Result<> Watch::prepare_thread() {
  if (this_thread.timer >= 0) return {};
  static const bool installed = SignalHandlers::install();
  thread_local ThreadResources resources;
  if (installed && resources.acquire()) return {};
  return fail(Code::unavailable, "no_timer", "cannot limit a function's CPU time: {}",
              std::system_category().message(errno));
}

Watch::Watch(const ThModule& module, Instance& instance, Duration cpu_limit, Duration time_left,
             const std::atomic<bool>* withdrawn)
    : module_(module),
      instance_(instance),
      control_(instance.control()),
      stack_floor_(instance.stack_floor()),
      cpu_limit_us_(cpu_limit.count()),
      deadline_us_((steady_time() + std::min<Duration>(time_left, 24h)).count()),
      withdrawn_(withdrawn) {
  TH_CHECK(this_thread.timer >= 0 && this_thread.watch == nullptr);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  this_thread.watch = this;
  if (!this_thread.ticking) schedule_tick();
}

Watch::~Watch() {
  this_thread.watch = nullptr;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace th
