#pragma once

#include <memory>
#include <span>

#include "env/env.h"
#include "replica/state_machine.h"
#include "rows/scan_spec.h"

namespace th {

// A partition's tables after one log entry. Immutable and safe from any thread.
class PartitionVersion {
 public:
  LogIndex index() const;
  std::uint64_t stored_rows() const;
  std::uint64_t stored_bytes() const;
};

// Runs one ScanSpec over one partition after another, keeping its prepared filters and scratch space. One thread.
class Scanner {
 public:
  // The spec outlives the scanner.
  explicit Scanner(const ScanSpec& spec);

  // Moves to a partition. Null `keys` means all rows; otherwise they are sorted and distinct. Both arguments outlive
  // the scan. An unknown table or column is Code::not_found, never an empty scan.
  Result<> open(const PartitionVersion& version, const abi::Values* keys);
  // Writes the next chunk (tallyhost/abi/chunk.h) and returns its rows; 0 only at the end. Damage is reported to the
  // replica and returned as Code::corrupt.
  Result<std::uint32_t> next(std::span<std::byte> buffer);
};

// The state machine of one partition.
class Partition final : public StateMachine {
 public:
  // Safe from any thread. Holds at least every entry for which apply() has returned.
  std::shared_ptr<const PartitionVersion> version() const;
};

// What a node's partitions share: the cache, the memory budget of new rows, compaction and the scrub.
class PartitionStore {
 public:
  explicit PartitionStore(Env& env);
  std::shared_ptr<Partition> make(const std::string& folder, std::shared_ptr<StateMachine::Host> host);
};

}  // namespace th
