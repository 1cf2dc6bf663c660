// Preloaded into a node. While the file $TALLYBENCH_NODE.slow-syncs exists, each sync takes 200 ms longer. While
// $TALLYBENCH_NODE.cut-off exists, the node's sockets drop all that arrives, so that TCP soon stops sending as well.

#define _GNU_SOURCE
#include <dirent.h>
#include <limits.h>
#include <linux/filter.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kSlowSyncUs = 200000, kLookEveryUs = 20000 };

static atomic_bool slow_syncs, cut_off;

static bool is_set(const char* node, const char* trouble) {
  char path[PATH_MAX];
  (void)snprintf(path, sizeof path, "%s.%s", node, trouble);
  return access(path, F_OK) == 0;
}

static void set_deaf(int socket, bool deaf) {
  int domain = 0;
  socklen_t size = sizeof domain;
  if (getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size) != 0 || domain != AF_INET) return;
  struct sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const struct sock_fprog program = {1, &drop};
  setsockopt(socket, SOL_SOCKET, deaf ? SO_ATTACH_FILTER : SO_DETACH_FILTER, &program, sizeof program);
}

static void set_all_deaf(bool deaf) {
  DIR* const open_files = opendir("/proc/self/fd");
  if (!open_files) abort();
  for (const struct dirent* file = readdir(open_files); file; file = readdir(open_files)) {
    set_deaf((int)strtol(file->d_name, NULL, 10), deaf);
  }
  closedir(open_files);
}

static void* watch(void* node) {
  for (;; usleep(kLookEveryUs)) {
    slow_syncs = is_set(node, "slow-syncs");
    const bool deaf = is_set(node, "cut-off");
    if (atomic_exchange(&cut_off, deaf) || deaf) set_all_deaf(deaf);
  }
}

__attribute__((constructor)) static void start(void) {
  unsetenv("LD_PRELOAD");  // The node's compiler needs none of this.
  sigset_t all, before;    // The node's signals are for its own threads.
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_t thread;
  if (pthread_create(&thread, NULL, watch, getenv("TALLYBENCH_NODE")) != 0) abort();
  pthread_sigmask(SIG_SETMASK, &before, NULL);
}

static int sync_file(long call, int file) {
  if (slow_syncs) usleep(kSlowSyncUs);
  return (int)syscall(call, file);
}

int fsync(int file) { return sync_file(SYS_fsync, file); }
int fdatasync(int file) { return sync_file(SYS_fdatasync, file); }

int connect(int socket, const struct sockaddr* address, socklen_t size) {
  if (cut_off) set_deaf(socket, true);
  return (int)syscall(SYS_connect, socket, address, size);
}
