#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <mutex>

#include "env/env.h"

namespace th::timeline {

// What a host keeps on its timelines, within Limits::partial_cache_bytes. When that is full, the principal that holds
// the most loses what it has used least lately, and first what it has used only once. Safe from any thread.
class Cache {
 public:
  struct Key {
    std::uint64_t timeline = 0;
    Bytes name;  // It tells the type of what is kept.
    std::uint32_t slot = 0;

    auto operator<=>(const Key&) const = default;
  };
  struct Entry {
    std::shared_ptr<const void> kept;
    std::uint64_t size_bytes = 0;
    PrincipalId payer;
    Duration idle_life{};
    bool is_proven = false;  // More than one order has had use of it.
    Instant used;
  };

  explicit Cache(Env& env) : env_(env) {}

  // Those of all slots of the key's name, by slot. That is no use of them.
  std::vector<std::pair<std::uint32_t, Entry>> find(const Key& key) const;
  // It counts as used now.
  void put(Key key, Entry entry);
  // Drops what has been idle for its life, and what is of a timeline that has ended.
  void tidy(absl::FunctionRef<bool(std::uint64_t timeline)> has_ended);
  std::uint64_t size_bytes() const;
  // For work that needs the memory.
  void shrink_to(std::uint64_t size_bytes);

 private:
  using Entries = std::map<Key, Entry>;

  // Each of these two leaves the freeing to its caller, who does it outside the lock.
  Entries::node_type take(Entries::const_iterator entry);
  Entries::node_type evict();

  Env& env_;
  mutable std::mutex mutex_;  // Guards the rest.
  Entries entries_;
  std::map<PrincipalId, std::uint64_t> held_bytes_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace th::timeline
