#pragma once

#include <deque>
#include <mutex>

#include "env/env.h"

namespace th::rows {

// One of the immutable files that calls keep reading from. To open and close it takes as long as three reads, so it
// stays open. Safe from any thread.
class OpenFile {
 public:
  // Null while it is closed.
  std::shared_ptr<File> get() const {
    const std::lock_guard lock(mutex_);
    return file_;
  }
  // The last one is closed outside the lock.
  void set(std::shared_ptr<File> file) {
    const std::lock_guard lock(mutex_);
    file_.swap(file);
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<File> file_;
};

// Bounds those of a node, by closing the one that was opened first. Safe from any thread.
class OpenFiles {
 public:
  Result<std::shared_ptr<File>> open(Env& env, const std::string& path, const std::shared_ptr<OpenFile>& into);
  // A file that was removed takes its room on the disk for as long as it is open.
  void close_removed(FileSystem& disk);

 private:
  struct Opened {
    std::weak_ptr<OpenFile> holder;
    std::weak_ptr<File> file;
    std::string path;
  };

  std::mutex mutex_;
  std::deque<Opened> opened_;
};

}  // namespace th::rows
