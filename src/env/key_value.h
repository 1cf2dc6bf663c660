#pragma once

#include <chrono>
#include <optional>
#include <utility>
#include <vector>

#include "base/result.h"

namespace th {

// The reason of a Code::corrupt after which the store is empty, and scan_set_aside() may still have the caller's keys.
inline constexpr const char* kSetAside = "results_set_aside";

// An ordered map on disk, one a node. Calls block and are safe from any thread.
// A crash keeps some prefix of the batches, and at least those written before the last flush().
class KeyValueStore {
 public:
  struct Change {
    Bytes key;
    std::optional<Bytes> value;  // Absent erases the key.
  };

  struct Range {
    Bytes from;
    Bytes to;  // The first key beyond it.
  };
  using Visit = Fn<bool(std::string_view key, std::string_view value)>;
  using NextRange = Fn<std::optional<Range>()>;

  virtual ~KeyValueStore() = default;
  virtual Result<std::optional<Bytes>> get(std::string_view key) = 0;
  // Atomic.
  virtual Result<> write(const std::vector<Change>& batch) = 0;
  // Visits one range after another, each in order and all from one snapshot, until `visit` returns false. A range is
  // asked for when the last has been visited, so it may depend on what was found. Neither may read or write the store:
  // on damage, it would wait for this scan to end.
  virtual Result<> scan_ranges(NextRange next, Visit visit) = 0;
  Result<> scan(std::string_view from, std::string_view to, Visit visit) {
    auto once = [range = std::optional(Range{Bytes(from), Bytes(to)})]() mutable { return std::exchange(range, {}); };
    return scan_ranges(std::move(once), std::move(visit));
  }
  virtual Result<> erase_range(std::string_view from, std::string_view to) = 0;
  // Rises when a range has been erased, and as the store is set aside. While it stays the same, a key can go only by a
  // write(), so one that was there need not be looked up again. Quick.
  virtual std::uint64_t removals() const = 0;
  virtual Result<> flush() = 0;
  // If the disk is short of room, frees that of a range which was erased before the last flush() and stays empty.
  virtual Result<> reclaim(std::string_view /*from*/, std::string_view /*to*/) { return {}; }
  // Rewrites the files that hold what the keys with these prefixes had before their last flushed change. It fails
  // while one of them is still on the disk.
  virtual Result<> forget_history(const std::vector<Bytes>& /*prefixes*/) { return {}; }

  // Whether the disk has refused a read of one of its files, which has not been read whole since. Quick.
  virtual bool is_suspect() const { return false; }
  // Reads those files again, and says whether the disk still refuses.
  virtual bool has_bad_sector() { return false; }
  // Whether a read of one of its files has been under way for longer. Quick.
  virtual bool read_delay_exceeds(std::chrono::microseconds /*limit*/) const { return false; }
  struct CheckedFile {
    std::uint64_t number = 0;
    std::uint64_t size_bytes = 0;
  };
  // Checks the newest file whose number is below this one, past its own cache. A fault has the effect that it has on
  // any read.
  virtual std::optional<CheckedFile> check_file_before(std::uint64_t /*number*/) { return std::nullopt; }
  // Moves all files out of the way. The store is then empty, and its users must notice.
  virtual Result<> set_aside() { return {}; }
  // Visits a range of the files that were moved last, which hold what a crash at that moment would have kept.
  virtual Result<> scan_set_aside(const Range& /*range*/, Visit /*visit*/) { return {}; }

  struct Size {
    std::uint64_t stored_bytes = 0;
    std::uint64_t coming_bytes = 0;  // What flushes and compactions may add without any further write.
  };
  // Quick.
  virtual Size size() { return {}; }
};

}  // namespace th
