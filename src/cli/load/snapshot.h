#pragma once

#include "cli/load/input.h"

namespace th::load {

// An input as it was at one moment, so that it can be read twice. Of a file that grows, it is the bytes that it had
// then. What comes from a pipe is kept in a temporary file without a name.
class Snapshot {
 public:
  static Result<Snapshot> take(const std::string& path);

  Result<Input> open(const Schema* table, ParquetOptions parquet) const;
  // Closes the file if its path can be opened again, since a load may have more files than descriptors. From then on,
  // open() may give another file that has taken the name, which the caller must notice.
  void let_go() {
    if (has_path_) kept_ = Descriptor();
  }
  const std::string& path() const { return path_; }

  // Whether its writer seems not to have finished: it has the file open, may have it open, or has stopped at the end of
  // a block.
  bool seems_unfinished() const { return unfinished_; }
  bool changed_lately() const { return changed_lately_; }

 private:
  std::string path_;
  Descriptor kept_;
  bool has_path_ = false;
  std::int64_t size_bytes_ = 0;
  bool unfinished_ = false;
  bool changed_lately_ = false;
};

}  // namespace th::load
