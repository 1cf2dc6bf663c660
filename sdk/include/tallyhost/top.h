#pragma once

// Exact rankings. Unless a top is told otherwise, keys rank by their first measure, highest first. Ties go to the
// smaller key. A key without a score, from a Min or Max of no values or a denominator of zero, ranks last.

#include <algorithm>
#include <functional>
#include <vector>

#include "tallyhost/detail/input.h"
#include "tallyhost/detail/podium.h"
#include "tallyhost/detail/terms.h"
#include "tallyhost/detail/turn_cells.h"
#include "tallyhost/float_sum.h"
#include "tallyhost/tally.h"

namespace tallyhost {
namespace detail {

template <class Part>
constexpr abi::KeyPart key_part() {
  using enum abi::KeyPart;
  using Plain = typename NotNull<Part>::type;
  static_assert(Ordered<Plain> || std::is_same_v<Plain, std::string>, "a group is of numbers, times and strings");
  if constexpr (Optional<Part>) return Ordered<Plain> ? optional_number : optional_text;
  return Ordered<Plain> ? number : text;
}

inline std::uint32_t as_count(std::int64_t count) {
  return static_cast<std::uint32_t>(std::min<std::int64_t>(count, abi::kKeepAll));
}

template <class Key, class Value, abi::Ranking Kind>
class Ranked : public Tally<Key, Value> {
  using All = Tally<Key, Value>;
  static constexpr abi::ColumnHeader kFirst =
      std::remove_cvref_t<decltype(first_measure(std::declval<Value>()))>::kColumn;
  static constexpr std::uint32_t kMeasures = count_columns<Value>();

 public:
  Ranked() {
    static_assert(Rankable<std::remove_cvref_t<decltype(first_measure(std::declval<Value>()))>>,
                  "the first measure of a top has one number as its value");
    declared_.ordering.local = Kind == abi::Ranking::local;
    declared_.names_sparse = kFirst.sparse;
  }

  // Names a measure of each key for by() and having(): `measure(&Totals::count)`. Any function from the value to a
  // reference to one of its measures will do.
  template <class Pick>
  auto measure(Pick pick) const {
    const auto sample = std::make_unique<const Value>();
    const auto& picked = std::invoke(pick, *sample);
    using Picked = std::remove_cvref_t<decltype(picked)>;
    static_assert(Rankable<Picked>, "measure() names one measure, whose value is one number");
    std::uint32_t found = kMeasures;
    each_measure<Value>([&, number = 0U](auto each) mutable {
      if (static_cast<const void*>(&each(*sample)) == &picked) found = number;
      ++number;
    });
    if (found == kMeasures) fail("the function that measure() gets must return a reference into the value");
    return Term<Picked>{{this, found, 0, Picked::kColumn.sparse}};
  }
  // The first, or only, measure.
  auto measure() const { return measure(first_measure<Value>); }

  // Ranks by a measure, or by `a - b` or `a / b` of two.
  Ranked& by(const Scoring& scoring) {
    abi::Ordering& ordering = declaring().ordering;
    if (ordering.conditions.empty()) declared_.names_sparse = false;
    ordering.formula = scoring.formula;
    ordering.first = column_at(scoring.first);
    ordering.second = column_at(scoring.second);
    return *this;
  }

  Ranked& lowest_first() {
    declaring().ordering.ascending = true;
    return *this;
  }

  // Leaves out the keys whose totals fail a comparison, such as `count >= 100`. One with an empty optional passes all.
  Ranked& having(const Requirement& wanted) {
    abi::Ordering& ordering = declaring().ordering;
    if (wanted.value) ordering.conditions.push_back({column_at(wanted.place), wanted.compare, *wanted.value});
    return *this;
  }

  // Ranks apart the keys that differ in the first parts of their tuple. Groups are listed in ascending order.
  template <std::size_t Parts = 1>
  Ranked& per_group() {
    static_assert(Parts > 0 && Parts < kKeyParts<Key>, "per_group() needs a tuple key that starts with the group");
    [&]<std::size_t... I>(std::index_sequence<I...>) {
      declaring().ordering.group = {key_part<std::tuple_element_t<I, Key>>()...};
    }(std::make_index_sequence<Parts>{});
    return *this;
  }

  // Leaves out so many of the best keys, for a later page.
  Ranked& skip(std::int64_t count) {
    if (count < 0) fail("skip() needs a count of at least 0");
    declaring().skip = as_count(count);
    return *this;
  }

  // How many keys it lists and finds. Every partition must give the same number. Without this call, all of them.
  Ranked& keep(std::int64_t count) {
    if (is_remote(this)) {
      fail_in_function("calls keep(). Move that to `static void rank(const Args& args, Partial& out)`");
    }
    if (count < 1) fail("keep() needs a count of at least 1");
    std::uint32_t& kept = declared_.ordering.keep;
    if (kept != abi::kKeepAll && kept != as_count(count)) fail("keep() was given two different counts");
    kept = as_count(count);
    return *this;
  }

  // These see only the keys that are kept as things stand, by rank. While partition() fills it as a member of the
  // Partial, other partitions are yet to add to it, and so no key is left out.
  std::size_t size() const {
    const std::size_t all = All::size();
    if (is_partial_ || this->in_order_) return all;
    if (!declared_.has_one_list()) return by_rank()->size();
    return std::min<std::size_t>(all - std::min<std::size_t>(all, declared_.skip), declared_.ordering.keep);
  }
  bool empty() const { return size() == 0; }
  typename All::Iterator begin() const { return this->begin_in(by_rank()); }
  typename All::Iterator end() const { return {&this->readable(), size()}; }
  std::vector<Key> keys() const { return this->keys_in(by_rank()); }
  template <class Given>
  const Value* find(const Given& key) const {
    const Value* const value = All::find(key);
    if (value == nullptr || size() == All::size()) return value;
    const auto listed = by_rank();
    for (const std::uint32_t row : *listed) {
      if (&this->values_[row] == value) return value;
    }
    return nullptr;
  }

  // The rest is for the SDK. An abi::Rank is of integers, and across partitions only of their sums.
  using SdkClass = Ranked;
  static constexpr abi::Ranking kRanking =
      !kFirst.sparse && (Kind == abi::Ranking::local || kFirst.merge == abi::Merge::sum) ? Kind : abi::Ranking::none;
  const Declaration& declared() const { return declared_; }
  void declare(Declaration declared) { declared_ = std::move(declared); }
  // One of the Keeps.
  void take_rank(std::optional<std::uint32_t> count) {
    knows_order_ = count.has_value();
    if (count) keep(*count);
  }
  void begin_partition() { is_partial_ = true; }

  void write(Writer& out, abi::TallyHeader header) {
    header.keep = declared_.ordering.keep;
    header.ranking = header.keep != abi::kKeepAll && has_plain_order() ? kRanking : abi::Ranking::none;
    All::write(out, header);
  }

  void read(const abi::TallyView& tally, std::size_t window = 0) {
    All::read(tally, window);
    if (tally.header.keep < declared_.depth()) {
      if (declared_.skip != 0) fail("call keep() in rank(), where skip() is, and not in partition()");
      declared_.ordering.keep = tally.header.keep;
    }
    if (window == 0 && declared_.windows == 1) return trim(winners(declared_, &this->values_));
    std::vector<StableVector<Value>> windows(declared_.windows);
    for (std::size_t each = 0; each < windows.size(); ++each) {
      windows[each].grow_to(tally.size());
      read_columns(tally, windows[each].view(), each);
    }
    trim(winners(declared_, windows.data()));
  }

 protected:
  // `windows` has the values of each window that the declaration may name.
  [[gnu::noinline]] std::vector<std::uint32_t> winners(const Declaration& declared,
                                                       const StableVector<Value>* windows) const {
    Podium podium(declared);
    std::vector<Int128> values(std::size_t{declared.windows} * kMeasures);
    for (std::uint32_t row = 0; row < this->index_.size(); ++row) {
      for (std::uint32_t column = 0; column < values.size();) {
        each_measure<Value>([&, &value = windows[column / kMeasures][row]](auto pick) {
          using Each = std::remove_cvref_t<decltype(pick(value))>;
          if constexpr (!Each::kColumn.sparse) {
            values[column] = abi::value_of(Each::kColumn.merge, pick(value).cell());
          } else if constexpr (Rankable<Each>) {
            if (declared.names(column)) values[column] = to_ordered(pick(value).value());
          }
          ++column;
        });
      }
      if constexpr (Ranked::kIntegerKey) {
        podium.enter(row, this->index_.key(row), {}, values.data());
      } else {
        podium.enter(row, 0, this->index_.key(row), values.data());
      }
    }
    return std::move(podium).winners();
  }

  // Leaves these rows, in this order.
  [[gnu::noinline]] void trim(const std::vector<std::uint32_t>& rows) {
    const auto index = this->index_;
    StableVector<Value> values = std::move(this->values_);
    this->clear();
    this->values_.reserve(rows.size());
    for (const std::uint32_t row : rows) {
      this->index_.insert(index.key(row));
      this->values_.emplace_back(std::move(values[row]));
    }
  }

  // Whether keys may be dropped by their first measure before the reducer. rank() or a constructor may say otherwise.
  bool has_plain_order() const { return knows_order_ && declared_.is_plain() && declared_.skip == 0; }

  Declaration declared_;
  // partition() is not told an order that rank() declares. Then only the reducer may apply what partition() keeps.
  bool knows_order_ = true;

 private:
  typename All::Order by_rank() const {
    check_readable(this);
    if (this->in_order_) return nullptr;
    return std::make_shared<const std::vector<std::uint32_t>>(is_partial_ ? winners({}, &this->values_)
                                                                          : winners(declared_, &this->values_));
  }

  Declaration& declaring() {
    if (is_remote(this) || is_partial_) {
      fail_in_function("declares a ranking. Move that to `static void rank(const Args& args, Partial& out)`");
    }
    return declared_;
  }

  std::uint32_t column_at(const Place& place) {
    if (place.top != this) fail("a top is ranked by a measure of another top");
    declared_.windows = std::max(declared_.windows, place.window + 1);
    declared_.names_sparse |= place.sparse;
    return place.window * kMeasures + place.measure;
  }

  bool is_partial_ = false;
};

}  // namespace detail

// The top keys, where a key may have rows in many partitions. Hosts disclose only as much as it takes to prove the
// ranking, unless it names a sketch or a sum of doubles.
template <class Key, class Value = Sum<>>
using Top = detail::Ranked<Key, Value, abi::Ranking::spanning>;

// The top values of the partition column. Each has all its rows in one partition, so losers are dropped at once.
template <auto Column, class Value = Sum<>>
class LocalTop : public detail::Ranked<detail::TypeOf<Column>, Value, abi::Ranking::local> {
  static_assert(Column.kPartition, "LocalTop needs a PartitionColumn: use Top for any other key");

 public:
  using SdkClass = LocalTop;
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
    if (this->has_plain_order() && this->index_.size() > this->declared_.depth())
      this->trim(this->winners(this->declared_, &this->values_));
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
