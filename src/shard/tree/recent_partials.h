#pragma once

#include <array>
#include <mutex>

#include "shard/tree/copy_cache.h"

namespace th {

// The last few partials that workers have made on table copies. An order gets its base when it arrives, so on a new
// copy a whole queue of orders would have none, and each would read all its rows. With these, each builds on the orders
// that ran while it waited. It keeps no partial alive. Safe from any thread.
class RecentPartials {
 public:
  // How many there have been.
  std::uint64_t count() const { return count_; }
  void add(const CopyPlan& plan, const std::shared_ptr<const CopyPartial>& made);
  // Gives the plan a larger base, if there is one beyond the first `known`.
  void improve(CopyPlan& plan, std::uint64_t known) const;

 private:
  struct Entry {
    Digest family{};
    std::uint64_t copy = 0;
    std::weak_ptr<const CopyPartial> partial;
  };

  mutable std::mutex mutex_;
  std::array<Entry, 256> ring_;
  std::atomic<std::uint64_t> count_ = 0;
};

}  // namespace th
