#pragma once

#include "base/memory_account.h"
#include "env/files.h"

namespace th::rows {

// The reads of one order, made without waiting for the disk. A miss starts the disk, and the attempt goes on to find
// its other misses too. The order is attempted again a little later, and what it has read since the miss is kept for
// that. One thread at a time.
class Misses {
 public:
  // For a last attempt, on a thread that may block: its reads wait, and none misses.
  void be_patient() { is_patient_ = true; }
  // Begins a later attempt with the reads that missed. Unless it is then empty(), the disk is still at work.
  void try_again();
  // True if it filled `out`. A read that fails is a miss, until a patient one gives the error of File::read().
  Result<bool> read(const std::shared_ptr<File>& file, std::uint64_t offset, std::span<char> out);
  // Whether every read of this attempt found its bytes.
  bool empty() const { return is_empty_; }
  // If so, what it reads is not wanted by a second order for that.
  bool is_retry() const { return is_retry_; }

 private:
  struct Read {
    std::shared_ptr<File> file;
    std::uint64_t offset;
    Bytes bytes;
    bool has_come;
  };

  bool has_room(std::size_t size_bytes);

  bool is_empty_ = true;
  bool is_patient_ = false;
  bool is_retry_ = false;
  std::vector<Read> kept_;
  std::size_t kept_bytes_ = 0;
  MemoryAccount::Lease lease_;
};

inline constexpr const char* kNotCached = "not_cached";

// Readers of blocks stop at a miss with this error.
std::unexpected<Error> missed();
// Turns that error into success, for one who goes on to find other misses.
template <class T>
Result<> unless_missed(Result<T> result) {
  if (result || result.error().reason == kNotCached) return {};
  return std::unexpected(std::move(result.error()));
}

}  // namespace th::rows
