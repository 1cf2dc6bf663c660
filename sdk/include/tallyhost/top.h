#pragma once

// Exact top K. Keys rank by their first measure, highest first, and ties go to the smaller key. A key
// whose first measure is a Min or a Max of no values ranks last.

#include <algorithm>
#include <vector>

#include "tallyhost/abi/rank.h"
#include "tallyhost/detail/input.h"
#include "tallyhost/detail/turn_cells.h"
#include "tallyhost/float_sum.h"
#include "tallyhost/tally.h"

namespace tallyhost {
namespace detail {

template <class Value>
abi::Wide score(const Value& value) {
  const auto& measure = first_measure(value);
  if constexpr (requires { measure.cell(); }) {
    return abi::rank_of(measure.kColumn.merge, measure.cell());
  } else {
    return {to_ordered(measure.value())};
  }
}

template <class Key, class Value, abi::Ranking Kind>
class Ranked : public Tally<Key, Value> {
  using All = Tally<Key, Value>;
  static constexpr abi::ColumnHeader kFirst =
      std::remove_cvref_t<decltype(first_measure(std::declval<Value>()))>::kColumn;

 public:
  // How many keys it lists and finds. Every partition must give the same number. Without this call, all of them.
  void keep(std::int64_t count) {
    if (is_remote(this)) {
      fail_in_function("calls keep(). Move that to `static void rank(const Args& args, Partial& out)`");
    }
    if (count < 1) fail("keep() needs a count of at least 1");
    const auto wanted = static_cast<std::uint32_t>(std::min<std::int64_t>(count, abi::kKeepAll));
    if (keep_ != abi::kKeepAll && keep_ != wanted) fail("keep() was given two different counts");
    keep_ = wanted;
  }

  // These see only the keys that are kept as things stand, by rank. While partition() fills it as a member of the
  // Partial, other partitions are yet to add to it, and so no key is left out.
  std::size_t size() const { return std::min(All::size(), most_listed()); }
  typename All::Iterator begin() const { return this->begin_in(by_rank()); }
  typename All::Iterator end() const { return {&this->readable(), size()}; }
  std::vector<Key> keys() const { return this->keys_in(by_rank()); }
  template <class Given>
  const Value* find(const Given& key) const {
    const Value* const value = All::find(key);
    if (value == nullptr || All::size() <= most_listed()) return value;
    std::string room;
    const std::uint32_t found = *this->index_.find(Ranked::encode(key, room));
    const abi::Wide points = score(*value);
    std::size_t ahead = 0;
    for (std::uint32_t row = 0; row < this->values_.size() && ahead < keep_; ++row) {
      ahead += outranks(score(this->values_[row]), row, points, found) ? 1 : 0;
    }
    return ahead < keep_ ? value : nullptr;
  }

  // The rest is for the SDK. The runtime ranks integers, and across partitions only their sums. Other tallies reach
  // the reducer whole.
  static constexpr abi::Ranking kRanking =
      !kFirst.sparse && (Kind == abi::Ranking::local || kFirst.merge == abi::Merge::sum) ? Kind : abi::Ranking::none;
  std::uint32_t kept() const { return keep_; }
  void begin_partition() { is_partial_ = true; }

  void write(Writer& out, abi::TallyHeader header) {
    header.ranking = keep_ != abi::kKeepAll ? kRanking : abi::Ranking::none;
    header.keep = keep_;
    All::write(out, header);
  }

  void read(const abi::TallyView& tally) {
    All::read(tally);
    keep_ = std::min(keep_, tally.header.keep);
    trim(keep_);
  }

 protected:
  std::size_t most_listed() const { return is_partial_ ? SIZE_MAX : keep_; }

  bool outranks(abi::Wide points, std::uint32_t row, abi::Wide other_points, std::uint32_t other) const {
    return points != other_points ? other_points < points : this->index_.key(row) < this->index_.key(other);
  }

  [[gnu::noinline]] typename All::Order best_rows(std::size_t count) const {
    std::vector<abi::Wide> points(All::size());
    for (std::size_t row = 0; row < points.size(); ++row) points[row] = score(this->values_[row]);
    return this->first_rows(count, [&](auto a, auto b) { return outranks(points[a], a, points[b], b); });
  }

  typename All::Order by_rank() const {
    check_readable(this);
    return this->in_order_ ? nullptr : best_rows(most_listed());
  }

  // Leaves the best keys, in order of rank.
  [[gnu::noinline]] void trim(std::uint32_t count) {
    const auto order = best_rows(count);
    const auto index = this->index_;
    StableVector<Value> values = std::move(this->values_);
    this->clear();
    this->values_.reserve(order->size());
    for (const std::uint32_t row : *order) {
      this->index_.insert(index.key(row));
      this->values_.emplace_back(std::move(values[row]));
    }
  }

  std::uint32_t keep_ = abi::kKeepAll;
  bool is_partial_ = false;
};

}  // namespace detail

// The top keys, where a key may have rows in many partitions. If the first measure is a Count or an integer or decimal
// Sum, hosts disclose only as much as it takes to prove the ranking.
template <class Key, class Value = Sum<>>
using Top = detail::Ranked<Key, Value, abi::Ranking::spanning>;

// The top values of the partition column. Each has all its rows in one partition, so losers are dropped at once.
template <auto Column, class Value = Sum<>>
class LocalTop : public detail::Ranked<detail::TypeOf<Column>, Value, abi::Ranking::local> {
  static_assert(Column.kPartition, "LocalTop needs a PartitionColumn: use Top for any other key");

 public:
  using PartitionKey = detail::TypeOf<Column>;

  template <class Given>
  [[gnu::always_inline]] Value& operator[](const Given& key) {
    if (detail::is_remote(this) && !detail::is_key_of_turn<PartitionKey>(detail::key_input(), key)) {
      detail::fail_in_function("is wrong: a LocalTop got a key that is not the partition key of its rows. Use Top");
    }
    if (!detail::is_remote(this)) has_unchecked_keys_ = true;
    return Tally<PartitionKey, Value>::operator[](key);
  }

  template <class K, class V>
  void add(const Slice<K>& keys, const Slice<V>& values) {
    if (!std::is_same_v<K, PartitionKey> || !detail::SliceAccess::is_partition_column(keys)) has_unchecked_keys_ = true;
    Tally<PartitionKey, Value>::add(keys, values);
  }

  // For the SDK, once partition() has returned. `input` reads a partition column of this type.
  void end_partition(std::uint32_t input) {
    if (has_unchecked_keys_) check_keys(input);
    if (this->index_.size() > this->keep_) this->trim(this->keep_);
    // Asking about every key costs more than adding it up, so slices of the partition column are taken on trust, and
    // only the winners are checked.
    if (!has_unchecked_keys_) check_keys(input);
  }

 private:
  void check_keys(std::uint32_t input) const {
    for (std::size_t row = 0; row < this->index_.size(); ++row) {
      if (!detail::owns_key(input, this->index_.key(row))) {
        detail::fail_in_function("is wrong: a LocalTop got a key that belongs to another partition. Use Top");
      }
    }
  }

  bool has_unchecked_keys_ = false;
};

}  // namespace tallyhost
