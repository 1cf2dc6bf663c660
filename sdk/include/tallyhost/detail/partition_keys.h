#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "tallyhost/detail/cells.h"
#include "tallyhost/detail/key_index.h"
#include "tallyhost/fields.h"

namespace tallyhost::detail {

// The values of PartitionColumns that partition() has been given so far. A LocalTop, a Lookup or a join is right only
// for such a key: any other may have rows in another partition.
//
// Keys are listed in the order of their rows, and are nearly always asked about in that order, so a question costs
// one comparison. Any other question moves the list into a hash index. A string is known by its 64-bit hash.
class PartitionKeys {
 public:
  // If one LocalTop alone will ask, it remembers the keys that it takes as slices, and they are not listed here.
  explicit PartitionKeys(bool for_one_top) : for_one_top_(for_one_top) {}

  void watch(ColumnState& column) { columns_.push_back(&column); }

  void start_partition() {
    for (ColumnState* const column : columns_) column->is_noted = true;
    left_ = nullptr;
    list_.clear();
    index_.clear();
    next_ = 0;
  }

  template <class Key>
  void note(const Key& key) {
    if constexpr (Optional<Key>) {
      if (key) note(*key);
    } else {
      if (list_.size() >= kMostListed) index_list();
      list_.push_back(fingerprint(key));
    }
  }

  // Must come before the next chunk overwrites the column.
  [[gnu::noinline]] void note_chunk(ColumnState& column) {
    if (std::exchange(column.is_noted, true)) return;
    if (list_.size() >= kMostListed) index_list();
    switch (column.type) {
      case abi::ColumnType::string:
        return note_strings(Cells<std::string>(column));
      case abi::ColumnType::int32:
        return note_numbers(Cells<std::int32_t>(column));
      case abi::ColumnType::boolean:
        return note_numbers(Cells<bool>(column));
      case abi::ColumnType::float64:
        return note_numbers(Cells<double>(column));
      default:
        const auto* const keys = Cells<std::int64_t>(column).data();
        list_.insert(list_.end(), keys, keys + column.rows);
    }
  }

  void leave_to_top(ColumnState& column) {
    column.is_noted = column.is_noted || for_one_top_;
    left_ = &column;
  }
  // True if the top may have keys that are not here. It must then note them, and later ones are listed. So are those of
  // the current chunk, which the top may have passed on to the runtime.
  bool take_over_from_top() {
    if (for_one_top_ && left_ != nullptr) left_->is_noted = false;
    return std::exchange(for_one_top_, false);
  }

  // For a key of several parts, whether any of them is a partition key.
  template <class Key>
  bool has(const Key& key) {
    if constexpr (Optional<Key>) {
      return key && has(*key);
    } else if constexpr (Tuple<Key>) {
      return std::apply([this](const auto&... parts) { return (this->has(parts) || ...); }, key);
    } else if constexpr (Record<Key>) {
      return has(key.th_fields());
    } else if constexpr (std::is_same_v<Key, Text>) {
      return key.is_partition_key() || has_fingerprint(fingerprint(key));
    } else if constexpr (Ordered<Key> || Stringy<Key>) {
      return has_fingerprint(fingerprint(key));
    } else {
      return false;
    }
  }

 private:
  static constexpr std::size_t kMostListed = std::size_t{1} << 20;  // 8 MiB, a small share of the memory cap.

  template <class Key>
  static std::int64_t fingerprint(const Key& key) {
    if constexpr (Stringy<Key>) {
      return static_cast<std::int64_t>(QuickHash{}(borrow(key)));
    } else if constexpr (std::is_convertible_v<Key, Time>) {
      return to_int(exactly<Time>(key));
    } else if constexpr (Countable<Key>) {
      return static_cast<std::int64_t>(count_of(key));
    } else {
      return to_ordered(key);
    }
  }

  template <class T>
  void note_numbers(const Cells<T> keys) {
    const std::size_t first = list_.size();
    list_.resize(first + keys.size());
    for (std::size_t row = 0; row < keys.size(); ++row) list_[first + row] = to_ordered(keys[row]);
  }

  void note_strings(const Cells<std::string> keys) {
    std::vector<char> used(keys.distinct());
    for (std::size_t row = 0; row < keys.size(); ++row) used[keys.codes()[row]] = 1;
    for (std::size_t code = 0; code < used.size(); ++code) {
      if (used[code] != 0) list_.push_back(fingerprint(keys.text(code)));
    }
  }

  bool has_fingerprint(std::int64_t key) {
    if (next_ < list_.size() && list_[next_] == key) [[likely]] {
      ++next_;
      return true;
    }
    return (next_ != 0 && list_[next_ - 1] == key) || search(key);
  }

  [[gnu::noinline]] bool search(std::int64_t key) {
    for (ColumnState* const column : columns_) {
      if (!column->is_noted) note_chunk(*column);
    }
    while (next_ < list_.size()) {
      if (list_[next_++] == key) return true;
    }
    index_list();
    return index_.find(key).has_value();
  }

  [[gnu::noinline]] void index_list() {
    for (const std::int64_t key : list_) index_.insert(key);
    list_.clear();
    next_ = 0;
  }

  std::vector<ColumnState*> columns_;
  std::vector<std::int64_t> list_;
  std::size_t next_ = 0;  // In the list, just past the last key that was asked about.
  IntIndex<> index_;
  bool for_one_top_;
  ColumnState* left_ = nullptr;  // The last that was left to the top, in this partition.
};

// Set while a stage runs that has a LocalTop or several inputs.
inline PartitionKeys* partition_keys = nullptr;

template <class Key>
bool is_partition_key(const Key& key) {
  return partition_keys == nullptr || partition_keys->has(key);
}

}  // namespace tallyhost::detail
