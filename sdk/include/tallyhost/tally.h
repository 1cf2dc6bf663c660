#pragma once

#include <array>
#include <numeric>
#include <string>
#include <vector>

#include "tallyhost/detail/code_sums.h"
#include "tallyhost/detail/columns.h"
#include "tallyhost/detail/dense_sums.h"
#include "tallyhost/detail/join_check.h"
#include "tallyhost/detail/keyed_values.h"

namespace tallyhost {

// Measures by key, like SQL's GROUP BY. It lists every key, in ascending order.
template <class Key, class Value, class Front = detail::DenseSums>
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
  Value& operator[](const Given& key) {
    check_.fill();
    return whole()[key];
  }
  template <class Given>
  const Value* find(const Given& key) const {
    const Value* const value = whole().find(key);
    check_.search(key, value != nullptr, Base::size(), [this](std::size_t row) { return this->key_at(row); });
    return value;
  }
  std::size_t size() const { return whole().size(); }
  bool empty() const { return whole().empty(); }
  Iterator begin() const { return begin_in(ascending()); }
  Iterator end() const { return whole().end(); }
  std::vector<Key> keys() const { return keys_in(ascending()); }

  // Adds each value to every measure of the key in the same row. Much faster than a loop over the rows.
  template <class K, class V>
  void add(const Slice<K>& keys, const Slice<V>& values) {
    check_alike(keys, values);
    check_.fill();
    add_cells(detail::SliceAccess::cells(keys), detail::SliceAccess::cells(values));
  }

  // Says that this is a member of the Partial that partition() fills.
  void set_depth(std::uint32_t /*depth*/, std::uint32_t /*position*/) {
    if constexpr (std::is_same_v<Front, detail::DenseSums>) front_.allow();
  }

  void write(detail::Writer& out, abi::TallyHeader header) {
    if constexpr (kLoneSum && std::is_same_v<Front, detail::DenseSums>) {
      if (front_.open()) return write_densely(out, header);
    }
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

  void read(const abi::TallyView& tally) {
    for (std::size_t row = 0; row < tally.size(); ++row) {
      if constexpr (Tally::kIntegerKey) {
        this->index_.insert(tally.keys.narrow(row));
      } else {
        this->index_.insert(tally.bytes_key(row));
      }
    }
    if (this->index_.size() != tally.size()) fail("the partial repeats a key");
    this->values_.grow_to(tally.size());
    detail::read_columns(tally, this->values_.view());
    in_order_ = true;
  }

 protected:
  // One integer sum by an integer key is the common large tally, and gets a faster table in front of the map.
  static constexpr bool kLoneSum = Base::kIntegerKey && detail::Measure<Value> && detail::only_sums<Value>();

  using typename Base::Order;

  template <class K, class V>
  static void check_alike(const Slice<K>& keys, const Slice<V>& values) {
    if (detail::SliceAccess::chunk(keys) != detail::SliceAccess::chunk(values)) {
      fail("add() takes two slices of one chunk of rows");
    }
  }

  // The first `most` rows by an order of rows.
  template <class Before>
  Order first_rows(std::size_t most, Before before) const {
    std::vector<std::uint32_t> rows(size());
    std::iota(rows.begin(), rows.end(), 0U);
    most = std::min(most, rows.size());
    std::ranges::partial_sort(rows, rows.begin() + static_cast<std::ptrdiff_t>(most), before);
    rows.resize(most);
    return std::make_shared<const std::vector<std::uint32_t>>(std::move(rows));
  }

  Iterator begin_in(Order order) const {
    check_.give_keys();
    return {&whole(), 0, std::move(order)};
  }

  std::vector<Key> keys_in(const Order& order) const {
    check_.give_keys();
    if (!order) return whole().keys();
    std::vector<Key> all;
    all.reserve(order->size());
    for (const std::uint32_t row : *order) all.push_back(this->key_at(row));
    return all;
  }

  // What one row adds to a lone sum.
  template <class V>
  static std::int64_t amount_of(const V& value) {
    Value one;
    detail::feed(one, value);
    return one.cell().low;
  }

  // The map with everything in it.
  Base& whole() const {
    auto& self = const_cast<Tally&>(*this);  // The contents stay the same
    if constexpr (kLoneSum) self.front_.drain(self.spill());
    return self;
  }

  auto spill() {
    return [this](std::int64_t key, std::int64_t amount) {
      Base::operator[](detail::from_ordered<Key>(key)).add_rows(amount, amount);
    };
  }

  Front front_;
  bool in_order_ = false;  // The runtime has filled it, so its rows are those to be listed, in their order.

 private:
  Order ascending() const {
    if (in_order_) return nullptr;
    if (!ascending_ || ascending_->size() != size()) {
      ascending_ = first_rows(SIZE_MAX, [this](auto a, auto b) { return this->index_.key(a) < this->index_.key(b); });
    }
    return ascending_;
  }

  template <class K, class V>
  void add_cells(const detail::Cells<K>& keys, const detail::Cells<V>& values) {
    if constexpr (Tally::kIntegerKey) {
      if constexpr (kLoneSum && detail::Countable<V>) {
        if (add_in_front(keys, values)) return;
      }
      return add_by_integer(keys, values);
    } else if constexpr (std::is_same_v<K, std::string> && detail::only_sums<Value>() && detail::Countable<V>) {
      const auto total = [&](std::size_t code, std::int64_t count, std::int64_t sum) {
        Value& value = (*this)[detail::borrow(keys.text(code))];
        detail::each_measure<Value>([&](auto pick) { pick(value).add_rows(count, sum); });
      };
      if (detail::sum_by_code(keys, values, total)) return;
    }
    for (std::size_t row = 0; row < keys.size(); ++row) detail::feed((*this)[keys[row]], values[row]);
  }

  template <class K, class V>
  bool add_in_front(const detail::Cells<K> keys, const detail::Cells<V> values) {
    const auto amount = [values](std::size_t i) { return amount_of(values[i]); };
    return front_.add(keys.size(), [this, keys](std::size_t i) { return this->encode(keys[i]); }, amount, spill());
  }

  // The map's keys, then those that are only in front of it.
  void write_densely(detail::Writer& out, const abi::TallyHeader& header) {
    const std::size_t mapped = Base::size();
    abi::Magnitudes keys;
    abi::Magnitudes sums{INT32_MAX};
    for (std::size_t row = 0; row < mapped; ++row) {
      const std::int64_t amount = front_.take(this->index_.key(row));
      this->values_[row].add_rows(amount, amount);
      keys.note({this->index_.key(row)});
      sums.note(this->values_[row].cell());
    }
    keys.note(front_.widest_key());
    const std::size_t rows = mapped + front_.list();
    const auto key = [=, this, front = front_](std::size_t i) {
      return i < mapped ? this->index_.key(i) : front.key(i - mapped);
    };
    const auto sum = [=, values = this->values_.view(), front = front_](std::size_t i) {
      return i < mapped ? values[i].cell() : abi::Wide{front.sum(i - mapped)};
    };
    out.tally(header, 1, rows, key, {}, keys);
    out.column(abi::Merge::sum, rows, sum, sums);
  }

  template <class K, class V>
  void add_by_integer(const detail::Cells<K> keys, const detail::Cells<V> values) {
    std::array<std::uint32_t, abi::kChunkRows> rows;
    this->index_.insert_all(keys.size(), [this, keys](std::size_t i) { return this->encode(keys[i]); }, rows.data());
    this->values_.grow_to(this->index_.size());
    const auto targets = this->values_.view();
#pragma clang loop unroll_count(4)
    for (std::size_t i = 0; i < keys.size(); ++i) detail::feed(targets[rows[i]], values[i]);
  }

  mutable detail::TallyJoinCheck check_;
  mutable Order ascending_;  // Right for as long as no key is added.
};

// Small items for a reducer that does its own merging, such as one struct from each partition. It lists them
// in ascending order, member by member, with repeats.
template <class Item>
class List {
 public:
  void push_back(const Item& item) { ++items_[std::tie(item)]; }

  std::vector<Item> value() const {
    std::vector<Item> all;
    for (const auto& [item, count] : items_) {
      all.insert(all.end(), static_cast<std::size_t>(count.value()), std::get<0>(item));
    }
    return all;
  }

  void write(detail::Writer& out, const abi::TallyHeader& header) { items_.write(out, header); }
  void read(const abi::TallyView& tally) { items_.read(tally); }

 private:
  Tally<std::tuple<Item>, Count> items_;
};

}  // namespace tallyhost
