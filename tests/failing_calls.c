// Preloaded into nodes, it fails their system calls as the file named by FAILING_CALLS says. See failing_calls.py.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kHang = -1 };  // For an errno: the call waits until the rule is gone.

// The rule is "CALL ERRNO ONCE PATTERN". One that holds only once is removed by the call that it fails.
struct Rule {
  int number, once;
};

static int matches(const char* call, int descriptor, const char* path, struct Rule* found) {
  const char* const rule_path = getenv("FAILING_CALLS");
  const int rule_file = rule_path ? (int)syscall(SYS_openat, AT_FDCWD, rule_path, O_RDONLY | O_CLOEXEC) : -1;
  if (rule_file < 0) return 0;
  char rule[1024] = "", failing[16] = "", pattern[900] = "", link[64] = "", target[1024] = "";
  syscall(SYS_read, rule_file, rule, sizeof rule - 1);
  close(rule_file);
  if (sscanf(rule, "%15s %d %d %899s", failing, &found->number, &found->once, pattern) != 4 ||
      strcmp(failing, call) != 0)
    return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (!path && readlink(link, target, sizeof target - 1) < 0) return 0;
  return fnmatch(pattern, path ? path : target, 0) == 0;
}

static int error_for(const char* call, int descriptor, const char* path) {
  const char* const rule_path = getenv("FAILING_CALLS");
  struct Rule rule;
  if (!matches(call, descriptor, path, &rule) || (rule.once && unlink(rule_path) != 0)) return 0;
  dprintf(2, "failed on purpose: %s\n", call);
  if (rule.number != kHang) return rule.number;
  while (access(rule_path, F_OK) == 0) usleep(10000);
  return 0;
}

static int fails(const char* call, int descriptor, const char* path) {
  const int before = errno;
  const int number = error_for(call, descriptor, path);
  errno = number ? number : before;
  return number;
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = va_arg(rest, int);
  va_end(rest);
  const int failed = fails("open", -1, path) || ((flags & O_ACCMODE) == O_RDONLY && fails("open-to-read", -1, path));
  return failed ? -1 : (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  return fails("read", file, NULL) ? -1 : syscall(SYS_pread64, file, bytes, size, offset);
}

// Reads that may not wait find nothing cached, so that the next pread() meets the rule.
ssize_t preadv2(int file, const struct iovec* parts, int count, off_t offset, int flags) {
  if (!matches("read", file, NULL, &(struct Rule){0}))
    return syscall(SYS_preadv2, file, parts, count, offset, 0L, flags);
  errno = EAGAIN;
  return -1;
}

ssize_t write(int file, const void* bytes, size_t size) {
  return fails("write", file, NULL) ? -1 : syscall(SYS_write, file, bytes, size);
}

int remove(const char* path) {
  __typeof__(remove)* const real = dlsym(RTLD_NEXT, "remove");
  return fails("remove", -1, path) ? -1 : real(path);
}

// remove_all() takes the files of a folder in this way. The pattern is matched against the folder.
int unlinkat(int folder, const char* name, int flags) {
  return fails("remove-within", folder, NULL) ? -1 : (int)syscall(SYS_unlinkat, folder, name, flags);
}

// The rule's number is no errno here, but how many MiB seem free.
int statvfs(const char* path, struct statvfs* disk) {
  __typeof__(statvfs)* const real = dlsym(RTLD_NEXT, "statvfs");
  const unsigned long free_mib = error_for("measure", -1, path);
  const int failed = real(path, disk);
  if (!failed && free_mib) disk->f_bavail = (free_mib << 20) / disk->f_frsize;
  return failed;
}

int open64(const char*, int, ...) __attribute__((alias("open")));
ssize_t pread64(int, void*, size_t, off64_t) __attribute__((alias("pread")));

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*run)(void*), void* argument) {
  __typeof__(pthread_create)* const real = dlsym(RTLD_NEXT, "pthread_create");
  return fails("thread", -1, "") ? errno : real(thread, attributes, run, argument);
}
