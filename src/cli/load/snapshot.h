#pragma once

#include "cli/load/input.h"

namespace th::load {

// An input as it was at one moment, so that it can be read twice. Of a file that grows, it is the bytes that it had
// then. What comes from a pipe is kept in a temporary file without a name.
class Snapshot {
 public:
  static Result<Snapshot> take(const std::string& path);

  // Where the reading of a plain file has ended.
  struct Mark {
    Bytes opening;  // What the rest needs before it, to be read by itself.
    std::int64_t byte = 0;
    std::uint64_t sum = 0;  // Of the bytes just before.
  };
  // These two before let_go(). The mark lies so many bytes before the end.
  Result<Mark> mark(Bytes opening, std::size_t left_bytes) const;
  // From now on it is only what follows the mark. False if the file is no longer the same just before that.
  Result<bool> skip_to(const Mark& mark);
  void rewind() { start_.reset(); }

  // The CRC-32 of its bytes before `end`, as far as it still has them, given that of those before `begin`.
  Result<std::uint32_t> extend_crc(std::uint32_t crc, std::uint64_t begin, std::uint64_t end) const;
  std::uint64_t size_bytes() const { return static_cast<std::uint64_t>(size_bytes_); }

  Result<Input> open(const Schema* table, ParquetOptions parquet) const;
  // Its bytes as they are, packed or not, whatever has been skipped.
  Result<Input> open_bytes(std::uint64_t begin = 0) const;
  // Closes the file if its path can be opened again, since a load may have more files than descriptors. From then on,
  // open() may give another file that has taken the name, which the caller must notice.
  void let_go() {
    if (has_path_) kept_ = Descriptor();
  }
  const std::string& path() const { return path_; }
  std::uint64_t inode() const { return inode_; }
  std::int64_t modified_ns() const { return modified_ns_; }

  bool changed_lately() const { return changed_lately_; }
  // Whether its writer has it open, may have it open, has just written, or has lately stopped at the end of a block.
  bool may_go_on() const { return may_go_on_; }

 private:
  Result<Descriptor> descriptor() const;
  Result<std::uint64_t> sum_before(std::int64_t byte) const;

  std::string path_;
  Descriptor kept_;
  bool has_path_ = false;
  std::uint64_t inode_ = 0;
  std::int64_t modified_ns_ = 0;
  std::int64_t size_bytes_ = 0;
  bool changed_lately_ = false;
  bool may_go_on_ = false;
  std::optional<Mark> start_;
};

}  // namespace th::load
