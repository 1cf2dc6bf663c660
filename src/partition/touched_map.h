#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <ranges>

namespace th {

// A map that knows which entries may have changed, since every way to a mutable one notes its key. So what follows a
// change need not look at the others. Nobody may keep a reference past forget_touched().
template <class Key, class Value>
class TouchedMap {
 public:
  using Map = std::map<Key, Value>;

  const Map& all() const { return map_; }
  bool contains(Key key) const { return map_.contains(key); }

  // Null if there is none.
  Value* find(Key key) {
    const auto found = map_.find(key);
    if (found == map_.end()) return nullptr;
    touched_.insert(key);
    return &found->second;
  }
  Value& at(Key key) {
    touched_.insert(key);
    return map_.at(key);
  }
  Map& touch_all() {
    touched_.insert(std::views::keys(map_).begin(), std::views::keys(map_).end());
    return map_;
  }
  void add(Key key, Value value) {
    touched_.insert(key);
    map_.emplace(key, std::move(value));
  }
  Map::node_type extract(Key key) {
    touched_.insert(key);
    return map_.extract(key);
  }

  // Ascending, with those that have gone.
  const absl::btree_set<Key>& touched() const { return touched_; }
  void forget_touched() { touched_.clear(); }

 private:
  Map map_;
  absl::btree_set<Key> touched_;
};

}  // namespace th
