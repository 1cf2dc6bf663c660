#pragma once

#include <mutex>

#include "catalog/history.h"
#include "env/env.h"
#include "replica/state_machine.h"

namespace th {

inline constexpr std::uint32_t kCatalogFormat = 8;  // Of its checkpoints, and of each node's copy.

// The one file of a checkpoint, which has passed its checksum.
Result<Catalog> decode_catalog_file(std::string_view bytes);

// The state machine of kCatalogGroup. A checkpoint is one file that holds the whole catalog.
class CatalogMachine final : public StateMachine {
 public:
  // Made on the loop thread.
  CatalogMachine(Env& env, std::string folder);

  Result<> restore(const Checkpoint& checkpoint) override;
  Result<std::vector<Bytes>> apply(std::span<const Command> commands) override;
  Fn<Result<Checkpoint>()> freeze(Purpose purpose) override;

  // All are safe from any thread.
  std::pair<LogIndex, std::shared_ptr<const Catalog>> applied() const;
  std::shared_ptr<const Catalog> catalog() const;
  CatalogUpdate since(std::uint64_t version) const;

 private:
  FileSystem& disk_;
  const std::string folder_;

  mutable std::mutex mutex_;
  CatalogHistory history_;
  LogIndex applied_;
  std::uint64_t file_serial_;
};

}  // namespace th
