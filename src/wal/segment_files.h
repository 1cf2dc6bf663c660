#pragma once

#include <map>
#include <mutex>

#include "wal/format.h"
#include "wal/proof.h"

namespace th::wal {

struct Batch {
  WalPosition start;
  Bytes bytes;  // Not sealed yet.
  std::uint64_t oldest_segment = 0;
  std::uint64_t salt = 0;  // For a new segment, if this is its first batch.
};

// The log's files and its proof. Every call blocks. read() is safe from any thread, and the rest belongs on Pool::log.
class SegmentFiles {
 public:
  static Result<std::unique_ptr<SegmentFiles>> open(FileSystem& disk, Proof proof, std::uint64_t run,
                                                    const std::vector<SegmentScan>& live);

  // Makes the batch durable, advances the proof, and frees older segments. After Code::disk_full it may be repeated.
  Result<> write(Batch& batch);
  Result<> remove_spares();
  Result<Bytes> read(WalPosition position) const;

  std::uint64_t oldest() const { return oldest_; }
  std::uint64_t newest() const { return newest_; }

 private:
  struct Segment {
    std::shared_ptr<File> file;
    std::uint64_t salt = 0;
  };

  SegmentFiles(FileSystem& disk, Proof proof, std::uint64_t run) : disk_(disk), proof_(std::move(proof)), run_(run) {}

  Result<> start_segment(std::uint64_t number, std::uint64_t salt);
  Result<> free_before(std::uint64_t number);
  Result<Segment> find(std::uint64_t number) const;

  FileSystem& disk_;
  Proof proof_;
  std::uint64_t run_;
  std::uint64_t oldest_ = 1;
  std::uint64_t newest_ = 0;
  Segment tail_;
  std::uint64_t tail_end_ = 0;
  std::vector<std::string> spares_;  // Overwriting a file syncs faster than growing one.

  mutable std::mutex mutex_;
  std::map<std::uint64_t, Segment> segments_;
};

}  // namespace th::wal
