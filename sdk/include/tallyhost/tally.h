#pragma once

#include <numeric>
#include <string>
#include <vector>

#include "tallyhost/detail/columns.h"
#include "tallyhost/detail/emit.h"
#include "tallyhost/detail/keyed_values.h"

namespace tallyhost {
namespace detail {

template <class Index>
auto rows_by_key(const Index& index) {
  std::vector<std::uint32_t> rows(index.size());
  std::iota(rows.begin(), rows.end(), 0U);
  // A fraction of the code of sort().
  std::ranges::partial_sort(rows, rows.end(), [&](auto a, auto b) { return index.key(a) < index.key(b); });
  return std::make_shared<const std::vector<std::uint32_t>>(std::move(rows));
}
[[gnu::noinline]] inline auto ascending_rows(const IntIndex<>& index) { return rows_by_key(index); }
[[gnu::noinline]] inline auto ascending_rows(const BytesIndex<>& index) { return rows_by_key(index); }

}  // namespace detail

// Measures by key, like SQL's GROUP BY. It lists every key, in ascending order.
template <class Key, class Value>
class Tally : protected detail::KeyedValues<Key, Value> {
  using Base = detail::KeyedValues<Key, Value>;

 public:
  using key_type = Key;
  using mapped_type = Value;
  using typename Base::Iterator;
  using typename Base::value_type;

  Tally() = default;
  Tally(const Tally&) = delete;
  Tally& operator=(const Tally&) = delete;

  // These are as in Map.
  template <class Given>
  [[gnu::always_inline]] Value& operator[](const Given& key) {
    return detail::is_remote(this) ? remote_value(key) : Base::operator[](key);
  }
  template <class Given>
  const Value* find(const Given& key) const {
    return readable().find(key);
  }
  std::size_t size() const { return readable().size(); }
  bool empty() const { return readable().empty(); }
  Iterator begin() const { return begin_in(ascending()); }
  Iterator end() const { return readable().end(); }
  std::vector<Key> keys() const { return keys_in(ascending()); }

  // Adds each value to every measure of the key in the same row.
  template <class K, class V>
  void add(const Slice<K>& keys, const Slice<V>& values) {
    if (detail::SliceAccess::chunk(keys) != detail::SliceAccess::chunk(values)) {
      fail("add() takes two slices of one chunk of rows");
    }
    add_cells(detail::SliceAccess::cells(keys), detail::SliceAccess::cells(values));
  }

  // The rest is for the SDK.
  using SdkClass = Tally;
  using Measures = Value;
  static constexpr abi::KeyKind kKeyKind = Base::kIntegerKey ? abi::KeyKind::integer : abi::KeyKind::bytes;
  static constexpr abi::Ranking kRanking = abi::Ranking::none;
  const void* site() const { return this; }
  bool has_keys() const { return !Base::empty(); }

  void write(detail::Writer& out, abi::TallyHeader header) {
    const auto& index = this->index_;
    const std::size_t columns = detail::count_columns<Value>();
    if constexpr (Tally::kIntegerKey) {
      out.tally(header, columns, index.size(), [&](std::size_t row) { return index.key(row); }, {});
    } else {
      header.key_kind = abi::KeyKind::bytes;
      out.tally(header, columns, index.size(), [&](std::size_t row) { return index.end(row); }, index.bytes());
    }
    detail::write_columns(out, this->values_.view(), index.size());
  }

  void read(const abi::TallyView& tally, std::size_t window = 0) {
    for (std::size_t row = 0; row < tally.size(); ++row) {
      if constexpr (Tally::kIntegerKey) {
        this->index_.insert(tally.keys.narrow(row));
      } else {
        this->index_.insert(tally.bytes_key(row));
      }
    }
    if (this->index_.size() != tally.size()) fail("the partial repeats a key");
    this->values_.grow_to(tally.size());
    detail::read_columns(tally, this->values_.view(), window);
    in_order_ = true;
  }

 protected:
  using typename Base::Order;

  Iterator begin_in(Order order) const { return {&readable(), 0, std::move(order)}; }

  std::vector<Key> keys_in(const Order& order) const {
    if (!order) return readable().keys();
    std::vector<Key> all;
    all.reserve(order->size());
    for (const std::uint32_t row : *order) all.push_back(this->key_at(row));
    return all;
  }

  const Base& readable() const {
    detail::check_readable(this);
    return *this;
  }

  bool in_order_ = false;  // The runtime has filled it, so its rows are those to be listed, in their order.

 private:
  Order ascending() const {
    detail::check_readable(this);
    if (in_order_) return nullptr;
    if (detail::TurnHeap::current() != nullptr) return detail::ascending_rows(this->index_);  // It may be a global.
    if (!ascending_ || ascending_->size() != size()) ascending_ = detail::ascending_rows(this->index_);
    return ascending_;
  }

  template <class K, class V>
  void add_cells(const detail::Cells<K> keys, const detail::Cells<V> values) {
    if constexpr (Base::kIntegerKey) {
      std::array<std::uint32_t, abi::kChunkRows> rows;
      std::string room;
      this->index_.insert_all(
          keys.size(), [keys, &room](std::size_t i) { return Base::encode(keys[i], room); }, rows.data());
      this->values_.grow_to(this->index_.size());
      const auto targets = this->values_.view();
      for (std::size_t i = 0; i < keys.size(); ++i) detail::feed(targets[rows[i]], values[i]);
    } else {
      for (std::size_t i = 0; i < keys.size(); ++i) detail::feed(Base::operator[](keys[i]), values[i]);
    }
  }

  template <class Given>
  [[gnu::always_inline]] Value& remote_value(const Given& key) {
    std::uint32_t handle = 0;
    if constexpr (std::is_same_v<Key, std::string> && std::is_same_v<Given, Text>) {
      const detail::TurnCell& cell = detail::TextAccess::cell(key);
      handle = detail::enter_cell(detail::tally_at(this), cell.input, cell.column);
    } else if constexpr (detail::PlainPair<Key, Given>) {
      handle = detail::enter_pair<Key>(detail::tally_at(this), key);
    } else {
      typename Base::LocalRoom room{};
      handle = detail::enter(detail::tally_at(this), Base::encode(key, room));
    }
    Value& value = detail::remote_value<Value>(this, handle);
    detail::assume_measures(value, detail::measure_at(this), handle);
    return value;
  }

  mutable Order ascending_;  // Right for as long as no key is added.
};

// Small items for a reducer that does its own merging, such as one struct from each partition. It lists them
// in ascending order, member by member, with repeats.
template <class Item>
class List {
 public:
  [[gnu::always_inline]] void push_back(const Item& item) { ++items_[std::tie(item)]; }
  // An item of another window has a count of zero.
  bool empty() const {
    return items_.empty() || std::ranges::all_of(items_, [](const auto& item) { return item.second.value() == 0; });
  }

  std::vector<Item> value() const {
    std::vector<Item> all;
    for (const auto& [item, count] : items_) {
      all.insert(all.end(), static_cast<std::size_t>(count.value()), std::get<0>(item));
    }
    return all;
  }

  // The rest is for the SDK.
  using SdkClass = List;
  using Measures = Count;
  static constexpr abi::KeyKind kKeyKind = abi::KeyKind::bytes;
  static constexpr abi::Ranking kRanking = abi::Ranking::none;
  const void* site() const { return &items_; }
  bool has_keys() const { return items_.has_keys(); }
  void write(detail::Writer& out, const abi::TallyHeader& header) { items_.write(out, header); }
  void read(const abi::TallyView& tally, std::size_t window = 0) { items_.read(tally, window); }

 private:
  Tally<std::tuple<Item>, Count> items_;
};

}  // namespace tallyhost
