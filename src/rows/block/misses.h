#pragma once

#include <vector>

#include "env/files.h"

namespace th::rows {

// The reads of one order, made without waiting for the disk. An attempt goes on after a miss, to find its other misses
// too. Then a thread that may block calls wait(), and the order is attempted again. What wait() has read is kept, so
// no read misses twice, however small the operating system's cache is. One thread at a time.
class Misses {
 public:
  // For a last attempt, on a thread that may block: all later reads wait, and none misses.
  void be_patient() {
    wait();
    is_patient_ = true;
  }
  // True if it filled `out`. Errors are those of File::read(), and come only after a wait().
  Result<bool> read(const std::shared_ptr<File>& file, std::uint64_t offset, std::span<char> out);
  // Whether every read since the last wait() found its bytes.
  bool empty() const { return waited_ == reads_.size(); }
  void wait();

 private:
  struct Read {
    std::shared_ptr<File> file;
    std::uint64_t offset = 0;
    Bytes bytes;
    Result<> outcome;
  };

  std::vector<Read> reads_;
  std::size_t waited_ = 0;  // How many of them were made.
  bool is_patient_ = false;
};

// Readers of blocks stop at a miss with this error.
std::unexpected<Error> missed();
// Turns that error into success, for one who goes on to find other misses.
template <class T>
Result<> unless_missed(Result<T> result) {
  if (result || result.error().reason == missed().error().reason) return {};
  return std::unexpected(std::move(result.error()));
}

}  // namespace th::rows
