#pragma once

#include "env/files.h"

namespace th::rows {

// The reads of one attempt at an order, made without waiting for the disk. A miss starts the disk, and the attempt goes
// on to find its other misses too. The order is attempted again a little later. One thread.
class Misses {
 public:
  // For a last attempt, on a thread that may block: its reads wait, and none misses.
  void be_patient() { is_patient_ = true; }
  // True if it filled `out`. A read that fails is a miss, until a patient one gives the error of File::read().
  Result<bool> read(const std::shared_ptr<File>& file, std::uint64_t offset, std::span<char> out);
  // Whether every read found its bytes.
  bool empty() const { return is_empty_; }

 private:
  bool is_empty_ = true;
  bool is_patient_ = false;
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
