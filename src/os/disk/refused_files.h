#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <set>

namespace th {

// The files of one folder over which the disk has given EIO, until they can be read again. Safe from any thread.
class RefusedFiles {
 public:
  explicit RefusedFiles(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // RocksDB's errors have the file and the errno only in their text. Any other is ignored.
  void note(std::string_view error);
  bool any() const { return any_; }
  // Reads each through, and forgets those that are whole or gone. Returns whether one is left. Blocks.
  bool reread();
  void clear();

 private:
  const std::filesystem::path folder_;
  std::mutex mutex_;
  std::set<std::string> names_;
  std::atomic<bool> any_ = false;
};

}  // namespace th
