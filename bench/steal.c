// steal PERCENT: takes that share of the core that it runs on, in short bursts, as a network tunnel or another tenant
// does. It walks 2 MiB meanwhile, so that the core's other work also loses its nearest caches.
// It prints a line once it has the real-time priority that this needs, and ends with its parent.

#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <time.h>

enum { kPeriodNs = 4000000, kSecondNs = 1000000000, kMostPercent = 75, kLineBytes = 64, kLinesALook = 64 };

static long now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (time.tv_sec * kSecondNs) + time.tv_nsec;
}

static void walk_until(long end_ns) {
  static volatile char memory[2 << 20];
  static size_t at;
  while (now_ns() < end_ns) {
    for (int line = 0; line < kLinesALook; ++line) memory[at = (at + kLineBytes) % sizeof memory]++;
  }
}

int main(int argc, char** argv) {
  const long percent = argc == 2 ? strtol(argv[1], NULL, 10) : 0;
  if (percent < 1 || percent > kMostPercent) {
    (void)fprintf(stderr, "usage: steal PERCENT, from 1 to %d\n", kMostPercent);
    return 2;
  }
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}) != 0) {
    perror("steal");
    return 1;
  }
  (void)puts("stealing");
  (void)fflush(stdout);
  for (;;) {
    const long start_ns = now_ns(), next_ns = start_ns + kPeriodNs;
    walk_until(start_ns + (kPeriodNs * percent / 100));
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){next_ns / kSecondNs, next_ns % kSecondNs}, NULL);
  }
}
