#pragma once

#include <array>
#include <string>
#include <vector>

#include "tallyhost/detail/columns.h"
#include "tallyhost/map.h"

namespace tallyhost {

// Measures by key, like SQL's GROUP BY. The reducer gets every key, in ascending order.
template <class Key, class Value>
class Tally : public Map<Key, Value> {
 public:
  // Adds each value to every measure of the key in the same row. Much faster than a loop over the rows.
  template <class K, class V>
  void add(const Slice<K>& keys, const Slice<V>& values) {
    if constexpr (Tally::kIntegerKey) {
      return add_by_integer(keys, values);
    } else if constexpr (std::is_same_v<K, std::string> && kSmallValue && detail::Countable<V>) {
      if (keys.distinct() <= kFewCodes && keys.size() >= kLanes * keys.distinct() && detail::cannot_overflow(values)) {
        return add_by_code(keys, values);
      }
    }
    for (std::size_t row = 0; row < keys.size(); ++row) detail::feed((*this)[keys[row]], values[row]);
  }

  void write(detail::Writer& out, abi::TallyHeader header) const {
    const auto& index = this->index_;
    const std::size_t columns = detail::count_columns<Value>();
    if constexpr (Tally::kIntegerKey) {
      out.tally(header, columns, index.size(), [&](std::size_t row) { return index.key(row); }, {});
    } else {
      header.key_kind = abi::KeyKind::bytes;
      out.tally(header, columns, index.size(), [&](std::size_t row) { return index.end(row); }, index.bytes());
    }
    detail::write_columns(out, this->values_.data(), index.size());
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
    this->values_.resize(tally.size());
    detail::read_columns(tally, this->values_.data());
  }

 private:
  static constexpr std::size_t kFewCodes = 64;
  static constexpr std::size_t kLanes = 4;
  static constexpr bool kSmallValue = std::is_trivially_copyable_v<Value> && sizeof(Value) <= 128;

  template <class K, class V>
  void add_by_integer(const Slice<K> keys, const Slice<V> values) {
    std::array<std::uint32_t, abi::kChunkRows> rows;
    this->index_.insert_all(keys.size(), [this, keys](std::size_t i) { return this->encode(keys[i]); }, rows.data());
    this->values_.resize(this->index_.size());
    Value* const targets = this->values_.data();
#pragma clang loop unroll_count(4)
    for (std::size_t i = 0; i < keys.size(); ++i) detail::feed(targets[rows[i]], values[i]);
  }

  // Sums into scratch values by code, and looks each string up once. Neighbouring rows use different copies of the
  // scratch values, so that a run of one key does not wait on its own stores.
  template <class V>
  void add_by_code(const Slice<std::string> keys, const Slice<V> values) {
    lanes_.assign(keys.distinct() * kLanes, Value{});
    Value* const lanes = lanes_.data();
    std::uint64_t used = 0;
    const auto add_row = [&](std::size_t row, std::size_t lane) {
      const std::size_t code = keys.code(row);
      const V value = values[row];
      used |= std::uint64_t{1} << code;
      detail::each_measure<Value>([&](auto pick) {
        auto& measure = pick(lanes[code * kLanes + lane]);
        if constexpr (requires { measure.add_small(value); }) {
          measure.add_small(value);
        } else {
          detail::feed(measure, value);
        }
      });
    };
    std::size_t row = 0;
    for (; row + kLanes <= keys.size(); row += kLanes) {
#pragma clang loop unroll(full)
      for (std::size_t lane = 0; lane < kLanes; ++lane) add_row(row + lane, lane);
    }
    for (; row < keys.size(); ++row) add_row(row, 0);
    for (; used != 0; used &= used - 1) {
      const auto code = static_cast<std::size_t>(std::countr_zero(used));
      Value& total = (*this)[keys.text(code).view()];
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        detail::each_measure<Value>([&](auto pick) { pick(total).merge(pick(lanes[code * kLanes + lane])); });
      }
    }
  }

  std::vector<Value> lanes_;
};

// Small items for a reducer that does its own merging, such as one struct from each partition. The reducer gets them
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

  void write(detail::Writer& out, const abi::TallyHeader& header) const { items_.write(out, header); }
  void read(const abi::TallyView& tally) { items_.read(tally); }

 private:
  Tally<std::tuple<Item>, Count> items_;
};

}  // namespace tallyhost
