#pragma once

#include <map>
#include <mutex>

#include "shard/sums/kept_windows.h"
#include "shard/sums/table_sums.h"

namespace th::sums {

// The stored sums of one node's replicas. Safe from any thread. Those that return a Result may block, as may open().
class Shelf {
 public:
  using Name = std::pair<PartitionId, TableId>;

  explicit Shelf(Env& env, MemoryAccount& account = MemoryAccount::of_process());

  // The first time, it reads what the disk has.
  std::shared_ptr<TableSums> open(Name name);
  // Removes its files.
  Result<> drop(Name name);

  // Those that are open.
  std::vector<Name> tables() const;
  // Those that have a folder.
  Result<std::vector<Name>> stored_tables() const;
  // Of the files of those that are open.
  std::uint64_t size_bytes() const;
  // Has the next step of each table look for damaged files.
  void note_damage() { ++counters_.damage; }
  // When sums were last made in a partition that the node leads.
  Instant made_at() const { return counters_.made_at; }
  // How often they have been, for about one block each time.
  std::uint64_t led_steps() const { return counters_.led_steps; }
  // How often a replica has completed some families.
  std::uint64_t completions() const { return counters_.completions; }
  bool has_wanted_cuts(Name name) const;
  KeptWindows& windows() { return windows_; }

 private:
  std::shared_ptr<TableSums> find_or_add(Name name);
  bool lags(std::uint64_t earlier, std::uint64_t later) const;
  // Of all tables' Cuts. It forgets those that take it past `most_bytes`.
  std::uint64_t counts_bytes(std::uint64_t most_bytes);

  Env& env_;
  Counters counters_;
  KeptWindows windows_;
  mutable std::mutex mutex_;
  std::map<Name, std::shared_ptr<TableSums>> tables_;
  MemoryAccount::Cache counts_;
};

}  // namespace th::sums
