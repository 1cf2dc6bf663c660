#pragma once

// Exact top K. Keys rank by their first measure, highest first, and ties go to the smaller key. A key
// whose first measure is a Min or a Max of no values ranks last.

#include <algorithm>
#include <vector>

#include "tallyhost/abi/rank.h"
#include "tallyhost/detail/int_list.h"
#include "tallyhost/detail/partition_keys.h"
#include "tallyhost/detail/partition_sums.h"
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

template <class Key, class Value, abi::Ranking Kind, class Front = DenseSums>
class Ranked : public Tally<Key, Value, Front> {
  using All = Tally<Key, Value, Front>;

 public:
  // How many keys it lists and finds. Every partition must give the same number. Without this call, all of them.
  void keep(std::int64_t count) {
    if (count < 1) fail("keep() needs a count of at least 1");
    const auto wanted = static_cast<std::uint32_t>(std::min<std::int64_t>(count, abi::kKeepAll));
    if (keep_ != abi::kKeepAll && keep_ != wanted) fail("keep() was given two different counts");
    keep_ = wanted;
  }

  // These see only the keys that are kept as things stand, by rank. While partition() fills it as a member of the
  // Partial, other partitions are yet to add to it, and so no key is left out.
  std::size_t size() const { return std::min(All::size(), most_listed()); }
  typename All::Iterator begin() const { return this->begin_in(by_rank()); }
  typename All::Iterator end() const { return {&this->whole(), size()}; }
  std::vector<Key> keys() const { return this->keys_in(by_rank()); }
  template <class Given>
  const Value* find(const Given& key) const {
    const Value* const value = All::find(key);
    if (value == nullptr || All::size() <= most_listed()) return value;
    const std::uint32_t found = *this->index_.find(this->encode(key));
    const abi::Wide points = score(*value);
    std::size_t ahead = 0;
    for (std::uint32_t row = 0; row < this->values_.size() && ahead < keep_; ++row) {
      ahead += outranks(score(this->values_[row]), row, points, found) ? 1 : 0;
    }
    return ahead < keep_ ? value : nullptr;
  }

  // `position` is its place in the Partial.
  void set_depth(std::uint32_t depth, std::uint32_t position) {
    All::set_depth(depth, position);
    is_partial_ = true;
    lists_rows_ = depth == abi::kListRows;
    position_ = position;
  }

  template <class K, class V>
  void add(const Slice<K>& keys, const Slice<V>& values) {
    this->check_alike(keys, values);
    if constexpr (Ranked::kLoneSum && Countable<V>) {
      if (lists_rows_ && keep_ != abi::kKeepAll) return list_rows(SliceAccess::cells(keys), SliceAccess::cells(values));
    }
    Tally<Key, Value, Front>::add(keys, values);
  }

  void write(Writer& out, const abi::TallyHeader& header) {
    if constexpr (Ranked::kLoneSum) {
      if (!row_keys_.empty() && list_tallied()) {
        out.tally(ranked(header), 1, row_keys_.size(), row_keys_.pieces(), {});
        return out.column(abi::Merge::sum, row_keys_.size(), row_amounts_.pieces());
      }
    }
    Tally<Key, Value, Front>::write(out, ranked(header));
  }

  void read(const abi::TallyView& tally) {
    Tally<Key, Value, Front>::read(tally);
    keep_ = tally.header.keep;
    trim(keep_);
  }

 protected:
  // The runtime ranks integers, and across partitions only their sums. Other tallies reach the reducer whole.
  static constexpr abi::ColumnHeader kFirst =
      std::remove_cvref_t<decltype(first_measure(std::declval<Value>()))>::kColumn;
  static constexpr bool kNative = !kFirst.sparse && (Kind == abi::Ranking::local || kFirst.merge == abi::Merge::sum);

  abi::TallyHeader ranked(abi::TallyHeader header) const {
    header.ranking = kNative && keep_ != abi::kKeepAll ? Kind : abi::Ranking::none;
    header.keep = keep_;
    return header;
  }

  std::size_t most_listed() const { return is_partial_ ? SIZE_MAX : keep_; }

  bool outranks(abi::Wide points, std::uint32_t row, abi::Wide other_points, std::uint32_t other) const {
    return points != other_points ? other_points < points : this->index_.key(row) < this->index_.key(other);
  }

  [[gnu::noinline]] typename All::Order best_rows(std::size_t count) const {
    std::vector<abi::Wide> points(All::size());
    for (std::size_t row = 0; row < points.size(); ++row) points[row] = score(this->values_[row]);
    return this->first_rows(count, [&](auto a, auto b) { return outranks(points[a], a, points[b], b); });
  }

  typename All::Order by_rank() const { return this->in_order_ ? nullptr : best_rows(most_listed()); }

  // Leaves the best keys, in order of rank.
  [[gnu::noinline]] void trim(std::uint32_t count) {
    const auto order = best_rows(count);
    const auto index = this->index_;
    StableVector<Value> values = std::move(this->values_);
    this->clear();
    this->values_.reserve(order->size());
    for (const std::uint32_t row : *order) append(index.key(row), std::move(values[row]));
  }

  template <class Encoded>
  void append(const Encoded& key, Value&& value) {
    if (this->index_.insert(key) != this->values_.size()) {
      fail("a LocalTop met one key in two partitions: use Top unless the key is the partition column");
    }
    this->values_.emplace_back(std::move(value));
  }

  std::uint32_t keep_ = abi::kKeepAll;
  bool lists_rows_ = false;
  bool is_partial_ = false;
  IntList row_keys_;

 private:
  // The runtime is about to look each row up among a few leading keys, so a tally of them would be wasted.
  template <class K, class V>
  void list_rows(const Cells<K> keys, const Cells<V> values) {
    const std::size_t taken = offer(keys, values);
    if (const std::size_t rest = keys.size() - taken; rest > 0) {
      encode_rows(keys, values, taken, rest, row_keys_.extend(rest), row_amounts_.extend(rest));
    }
  }

  // How many of the first rows the runtime took. It then reads them where they are, which saves a list and its copy.
  template <class K, class V>
  std::size_t offer(const Cells<K> keys, const Cells<V> values) {
    if constexpr (std::is_same_v<std::tuple<Key, K, V, Value>,
                                 std::tuple<std::int64_t, std::int64_t, std::int64_t, Sum<std::int64_t>>>) {
      return offer_rows(position_, keys.data(), values.data(), keys.size()) ? keys.size() : 0;
    } else {
      constexpr std::size_t kBatchRows = 256;  // The stack is small.
      std::array<std::int64_t, kBatchRows> some_keys;
      std::array<std::int64_t, kBatchRows> amounts;
      for (std::size_t first = 0; first < keys.size(); first += kBatchRows) {
        const std::size_t count = std::min(kBatchRows, keys.size() - first);
        encode_rows(keys, values, first, count, some_keys.data(), amounts.data());
        if (!offer_rows(position_, some_keys.data(), amounts.data(), count)) return first;
      }
      return keys.size();
    }
  }

  template <class K, class V>
  void encode_rows(const Cells<K> keys, const Cells<V> values, std::size_t first, std::size_t count,
                   std::int64_t* encoded_keys, std::int64_t* amounts) {
#pragma clang loop vectorize(assume_safety) interleave_count(4)
    for (std::size_t i = 0; i < count; ++i) {
      encoded_keys[i] = this->encode(keys[first + i]);
      amounts[i] = Ranked::amount_of(values[first + i]);
    }
  }

  // Adds the keys that were tallied one by one to the list. If a sum is too wide for that, it tallies the list instead.
  bool list_tallied() {
    const std::size_t tallied = All::size();
    bool too_wide = false;
    for (std::size_t row = 0; row < tallied; ++row) too_wide = too_wide || this->values_[row].cell().carry != 0;
    if (too_wide) {
      for (std::size_t piece = 0; piece < row_keys_.pieces().pieces.size(); ++piece) {
        const std::int64_t* amount = row_amounts_.pieces().pieces[piece].data();
        for (const std::int64_t key : row_keys_.pieces().pieces[piece]) this->spill()(key, *amount++);
      }
      return false;
    }
    if (tallied == 0) return true;
    std::int64_t* const keys = row_keys_.extend(tallied);
    std::int64_t* const amounts = row_amounts_.extend(tallied);
    for (std::size_t row = 0; row < tallied; ++row) {
      keys[row] = this->index_.key(row);
      amounts[row] = this->values_[row].cell().low;
    }
    return true;
  }

  IntList row_amounts_;
  std::uint32_t position_ = 0;
};

}  // namespace detail

// The top keys, where a key may have rows in many partitions. If the first measure is a Count or an integer or decimal
// Sum, hosts disclose only as much as it takes to prove the ranking.
template <class Key, class Value = Sum<>>
using Top = detail::Ranked<Key, Value, abi::Ranking::spanning>;

// The top values of the partition column. Each has all its rows in one partition, so losers are dropped at once.
template <auto Column, class Value = Sum<>, class Key = typename decltype(Column)::Type>
class LocalTop : public detail::Ranked<Key, Value, abi::Ranking::local, detail::PartitionSums> {
  static_assert(Column.kPartition, "LocalTop needs a PartitionColumn: use Top for any other key");
  using Base = detail::Ranked<Key, Value, abi::Ranking::local, detail::PartitionSums>;

 public:
  static constexpr bool kNeedsWholePartitions = !LocalTop::kNative;

  template <class Given>
  Value& operator[](const Given& key) {
    check(key);
    return Base::operator[](key);
  }

  template <class K, class V>
  void add(const Slice<K>& keys, const Slice<V>& values) {
    detail::ColumnState* const column = detail::SliceAccess::column(keys);
    if (column == nullptr || !column->is_partition) {
      for (const auto key : keys) check(key);
    } else if (detail::partition_keys != nullptr) {
      detail::partition_keys->leave_to_top(*column);
    }
    Base::add(keys, values);
  }

  void set_depth(std::uint32_t depth, std::uint32_t position) {
    Base::set_depth(depth, position);
    leaders_.depth = depth;
    if (lists_all() || this->lists_rows_) this->whole();  // The front table pays only when most keys can be dropped.
  }

  // Moves the keys that can still win aside, and leaves the tally empty for the next partition.
  void end_partition() {
    if (this->lists_rows_) return;
    leaders_.keep(this->keep_);
    if constexpr (LocalTop::kIntegerKey) {
      if (lists_all()) return list_partition();
    }
    if (!this->values_.empty()) this->whole();
    for (std::size_t row = 0; row < this->values_.size(); ++row) {
      leaders_.offer(this->index_.key(row), std::move(this->values_[row]));
    }
    this->clear();
    if constexpr (LocalTop::kLoneSum) {
      this->front_.end_partition([this](std::int64_t key, std::int64_t sum) {
        Value value;
        value.set_cell({sum});
        leaders_.offer(key, std::move(value));
      });
      this->front_.set_bar(leaders_.bar.carry == 0 ? leaders_.bar.low : 0);
    }
  }

  void write(detail::Writer& out, const abi::TallyHeader& header) {
    if (this->lists_rows_) {
      this->whole();
      return Base::write(out, header);
    }
    if (lists_all()) {
      out.tally(this->ranked(header), detail::count_columns<Value>(), listed_keys_.size(),
                [this](std::size_t row) { return listed_keys_[row]; }, {});
      return detail::write_columns(out, listed_values_.data(), listed_values_.size());
    }
    if (leaders_.size() > leaders_.wanted()) leaders_.trim(leaders_.wanted());
    leaders_.write(out, header);
  }

 private:
  template <class Given>
  void check(const Given& key) {
    if (!detail::is_partition_key(key) && !(note_own_keys() && detail::is_partition_key(key))) [[unlikely]] {
      fail("a LocalTop got a key that is not from a PartitionColumn, so it may have rows in other partitions: use Top");
    }
  }

  [[gnu::noinline]] bool note_own_keys() {
    if (!detail::partition_keys->take_over_from_top()) return false;
    for (const Key& key : this->whole().keys()) detail::partition_keys->note(key);
    for (const auto& piece : this->row_keys_.pieces().pieces) {
      for (const std::int64_t key : piece) detail::partition_keys->note(key);
    }
    return true;
  }

  // When the runtime wants every key there is nothing to rank, and a list is far quicker than the leaders' index.
  bool lists_all() const { return LocalTop::kIntegerKey && leaders_.depth == abi::kKeepAll; }

  void list_partition() {
    for (std::size_t row = 0; row < this->values_.size(); ++row) {
      listed_keys_.push_back(this->index_.key(row));
      listed_values_.push_back(std::move(this->values_[row]));
    }
    this->clear();
  }

  struct Leaders : detail::Ranked<Key, Value, abi::Ranking::local> {
    using detail::Ranked<Key, Value, abi::Ranking::local>::trim;

    Leaders() { this->is_partial_ = true; }

    std::uint32_t wanted() const { return abi::deepen(this->keep_, depth); }

    template <class Encoded>
    void offer(const Encoded& key, Value&& value) {
      if (!(detail::score(value) < bar)) admit(key, std::move(value));
    }

    template <class Encoded>
    [[gnu::noinline]] void admit(const Encoded& key, Value&& value) {
      this->append(key, std::move(value));
      if (this->size() / 2 < wanted()) return;
      trim(wanted());
      bar = detail::score(this->values_[this->size() - 1]);
    }

    abi::Wide bar{0, INT64_MIN};  // Enough keys score at least this.
    std::uint32_t depth = 1;
  };
  Leaders leaders_;
  std::vector<std::int64_t> listed_keys_;
  std::vector<Value> listed_values_;
};

}  // namespace tallyhost
