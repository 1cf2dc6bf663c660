#pragma once

#include <functional>
#include <map>

#include "base/hash.h"
#include "env/loop.h"

namespace th {

// The families of orders that a cache of partials knows, by name. It decides which orders may use the cache: a family
// counts once it has been seen three times, rests for a number of orders when it has had too many set-backs, and is
// forgotten when it is idle and holds nothing. Loop thread only.
//
// `Family` has a container `entries`, and `bool take_rest()`, which is true once for each rest that it has earned.
template <class Family>
class Families {
 public:
  // Each sweep first calls `drop_unused`, which is to drop the entries last used at or before the given time.
  Families(Loop& loop, std::function<void(Instant)> drop_unused)
      : loop_(loop), drop_unused_(std::move(drop_unused)), sweeper_(loop) {}

  // Counts an order. Null if it is to run without the cache.
  Family* admit(const Digest& name) {
    if (known_.empty()) sweeper_.start(kIdleLife, [this] { sweep(); });
    if (known_.size() >= kMostFamilies && !known_.contains(name)) return nullptr;
    Known& known = known_[name];
    known.asked = loop_.now();
    if (known.family.take_rest()) known.resting_orders = kRestOrders;
    if (known.resting_orders > 0) {
      --known.resting_orders;
      return nullptr;
    }
    if (known.orders == kOrdersBeforeCaching) return &known.family;
    ++known.orders;
    return nullptr;
  }

  // Null if it is forgotten, which one with entries never is.
  Family* find(const Digest& name) {
    const auto found = known_.find(name);
    return found == known_.end() ? nullptr : &found->second.family;
  }

  void for_each(const auto& visit) {
    for (auto& [name, known] : known_) visit(known.family);
  }

 private:
  static constexpr std::uint32_t kOrdersBeforeCaching = 3;
  static constexpr std::uint32_t kRestOrders = 400;
  static constexpr Duration kIdleLife = 10s;  // Entries and families last one to two of these when unused.
  static constexpr std::size_t kMostFamilies = 8192;

  struct Known {
    Family family;
    Instant asked;
    std::uint32_t orders = 0;
    std::uint32_t resting_orders = 0;  // Still to run without the cache.
  };

  void sweep() {
    const Instant idle_since = loop_.now() - kIdleLife;
    drop_unused_(idle_since);
    std::erase_if(known_, [&](const auto& each) {
      return each.second.family.entries.empty() && each.second.asked <= idle_since;
    });
    if (!known_.empty()) sweeper_.start(kIdleLife, [this] { sweep(); });
  }

  Loop& loop_;
  std::function<void(Instant)> drop_unused_;
  std::map<Digest, Known> known_;
  Timer sweeper_;
};

}  // namespace th
