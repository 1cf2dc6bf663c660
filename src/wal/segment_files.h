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
  std::uint64_t salt = 0;            // For a new segment, if this is its first batch.
  std::uint64_t closed_segment = 0;  // No file of this segment or an earlier one may be used again.
};

// The log's files and its proof. Every call blocks. Those that read are safe from any thread, and the rest belongs on
// Pool::log.
class SegmentFiles {
 public:
  static Result<std::unique_ptr<SegmentFiles>> open(FileSystem& disk, Proof proof, std::uint64_t run,
                                                    const std::vector<SegmentScan>& live);

  // Makes the batch durable, advances the proof, and frees older segments. After Code::disk_full it may be repeated.
  Result<> write(Batch& batch);
  Result<> remove_spares();
  Result<Bytes> read(WalPosition position) const;
  // Checks what was synced of a segment, as the next start would, and returns its size. A dropped one passes.
  Result<std::uint64_t> verify(std::uint64_t number) const;
  // The first and the last.
  std::pair<std::uint64_t, std::uint64_t> live_segments() const;

  std::uint64_t oldest() const { return oldest_; }
  std::uint64_t newest() const { return newest_; }

 private:
  struct Segment {
    std::shared_ptr<File> file;
    std::uint64_t salt = 0;
    std::uint64_t end = sizeof(SegmentHeader);  // Of what is synced.
  };

  SegmentFiles(FileSystem& disk, Proof proof, std::uint64_t run) : disk_(disk), proof_(std::move(proof)), run_(run) {}

  Result<> start_segment(std::uint64_t number, std::uint64_t salt);
  void fill_ahead(std::uint64_t batch_bytes, std::uint64_t end);
  Result<> free_before(std::uint64_t number);
  Result<Segment> find(std::uint64_t number) const;

  FileSystem& disk_;
  Proof proof_;
  std::uint64_t run_;
  std::uint64_t oldest_ = 1;
  std::uint64_t newest_ = 0;
  std::uint64_t closed_ = 0;
  Segment tail_{.end = 0};
  std::uint64_t tail_size_ = 0;      // Of its file.
  std::vector<std::string> spares_;  // Overwriting a file syncs faster than growing one.

  mutable std::mutex mutex_;
  std::map<std::uint64_t, Segment> segments_;
};

}  // namespace th::wal
