#pragma once

#include <map>
#include <mutex>

#include "rows/copy_scan.h"

namespace th::rows {

// What several scans of the same versions have in common: each partition's rows in the union of their windows are found
// once, by whoever comes first, and their columns laid side by side. Safe from any thread.
class SharedScan {
 public:
  struct Span {
    std::vector<ColumnView> views;  // By slot.
    Run run;
    Range order;
    std::optional<Mask> mask;
    std::shared_ptr<const void> owner;
  };
  struct Decoded {
    std::vector<Span> spans;
    std::unique_ptr<std::byte[]> bytes;
    bool usable = true;
  };

  // Null unless the specs are of one table, and ungrouped.
  static std::shared_ptr<SharedScan> of(std::span<const ScanSpec> specs, const std::shared_ptr<const Shape>& shape);

  const CopyForm& form() const { return form_; }
  const Decoded& decoded(const TableVersion& version);

 private:
  struct Slot {
    std::once_flag once;
    Decoded decoded;
  };

  void decode(const TableVersion& version, Decoded& out) const;

  CopyForm form_;
  Range window_;
  std::mutex mutex_;
  std::map<const TableVersion*, Slot> slots_;
};

// One of the scans. One thread.
class SharedReader {
 public:
  SharedReader(SharedScan& shared, const ScanSpec& spec);

  // False if the partition must be scanned apart.
  bool open(const TableVersion& version);
  Result<std::uint32_t> next(std::span<std::byte> buffer);

 private:
  SharedScan& shared_;
  Selection selection_;
  ChunkWriter writer_;
  std::vector<std::size_t> slots_;
  std::size_t graded_slot_ = 0;
  std::vector<std::pair<Predicate, std::size_t>> predicates_;
  std::vector<const ColumnView*> views_;
  std::span<const SharedScan::Span> rest_;
};

}  // namespace th::rows
