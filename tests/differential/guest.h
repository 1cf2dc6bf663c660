// What every drawn service starts with. Cells travel as plain numbers both ways: a time as its microseconds, and a
// decimal as its units.

#include <tallyhost/service.h>

#include <map>
#include <span>

using namespace tallyhost;

template <class T>
concept IsOptional = requires(T value) { value.has_value(); };

// The conditions of a plan. Each has four numbers in `conditions`: its column, its comparison, how many operands it
// takes from the list of its type, and a bit for each window that it is of, or none if it is of the whole plan.
template <class Key>
struct Question {
  std::optional<std::vector<std::int64_t>> conditions, integers;
  std::optional<std::vector<double>> floats;
  std::optional<std::vector<std::string>> strings;
  Keys<Key> keys;
  std::int64_t k, skip, cut;
  std::optional<Instant> until;
  std::optional<std::int64_t> absent;  // No call gives it.
  TH_FIELDS(conditions, integers, floats, strings, keys, k, skip, cut, until, absent)
};

struct Tuning {
  std::int64_t skip;
  std::optional<Instant> until;
  TH_FIELDS(skip, until)
};

template <class T>
T number(std::int64_t value) {
  if constexpr (std::is_same_v<T, Time>) {
    return Time(std::chrono::microseconds(value));
  } else {
    return T(value);
  }
}

template <class Args>
class Operands {
 public:
  explicit Operands(const Args& args) : args_(args) {}

  template <class T>
  T take() {
    if constexpr (std::is_same_v<T, double>) {
      return args_.floats->at(floats_++);
    } else if constexpr (std::is_same_v<T, std::string>) {
      return args_.strings->at(strings_++);
    } else {
      return number<T>(args_.integers->at(integers_++));
    }
  }

 private:
  const Args& args_;
  std::size_t integers_ = 0, floats_ = 0, strings_ = 0;
};

// `comparison` is the value of a Compare in model.py.
template <class T, class Column, class Source>
Filter condition(Column column, std::int64_t comparison, std::int64_t count, Source& source) {
  std::vector<T> operands;
  while (count-- > 0) operands.push_back(source.template take<T>());
  if (comparison == 6) return column.in(operands);
  if (comparison > 6) return comparison == 7 ? column.is_null() : column.not_null();
  const T operand = operands.at(0);
  if (comparison < 2) return comparison == 0 ? column == operand : column != operand;
  if (comparison < 4) return comparison == 2 ? column < operand : column <= operand;
  return comparison == 4 ? column > operand : column >= operand;
}

// A cell that outlives its row.
template <class T, class Cell>
T kept(const Cell& cell) {
  if constexpr (IsOptional<T>) {
    return cell ? T(kept<typename T::value_type>(*cell)) : T();
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
    return T(std::string_view(cell));
  } else {
    return cell;
  }
}

// Takes only the room that it needs, so that the 40 MB of the largest tallies fit the default memory.
inline Json list(std::span<const Json> items) {
  std::size_t size = 2;
  for (const Json& item : items) size += item.text().size() + 1;
  std::string text;
  text.reserve(size);
  text += '[';
  for (const Json& item : items) text.append(text.size() > 1 ? "," : "").append(item.text());
  text += ']';
  return Json::verbatim(std::move(text));
}
inline Json list(std::initializer_list<Json> items) { return list(std::span(items.begin(), items.size())); }

template <class Range, class Print>
Json each_of(const Range& range, Print print) {
  std::vector<Json> items;
  for (const auto& item : range) items.push_back(print(item));
  return list(items);
}

template <class T>
Json printed(const T& value) {
  if constexpr (IsOptional<T>) {
    return value ? printed(*value) : Json(nullptr);
  } else if constexpr (std::is_same_v<T, Time>) {
    return value.time_since_epoch().count();
  } else if constexpr (requires { value.units; }) {
    return value.units;
  } else if constexpr (requires { std::tuple_size<T>::value; }) {
    return std::apply([](const auto&... parts) { return list({printed(parts)...}); }, value);
  } else if constexpr (requires { value.bracket(0.5); }) {
    std::vector<Json> quantiles;
    for (const double fraction : {0.0, 0.5, 0.875, 1.0}) {  // As QUANTILES in model.py.
      if (const auto range = value.bracket(fraction)) {
        quantiles.push_back(printed(std::tuple(value.quantile(fraction), range->lowest, range->highest, range->rank)));
      }
    }
    return quantiles;
  } else if constexpr (requires { value.value().front().count; }) {
    std::vector<std::int64_t> counts;
    for (const auto& bucket : value.value()) counts.push_back(bucket.count);
    return counts;
  } else if constexpr (requires { value.value().front(); }) {
    std::vector<Json> items;
    for (const auto& item : value.value()) items.push_back(printed(item));
    return items;
  } else if constexpr (requires { value.value(); }) {
    return printed(value.value());
  } else if constexpr (requires { value.measures(); }) {
    return printed(value.measures());
  } else if constexpr (requires { value.keys(); }) {
    std::vector<Json> entries;
    for (const auto& [key, measures] : value) entries.push_back(list({printed(key), printed(measures)}));
    return list(entries);
  } else {
    return value;
  }
}

// Other ways to list a tally or a top, as a service would use a standard container.

template <class Keyed>
Json by_search(const Keyed& keyed) {
  std::vector<Json> entries;
  for (const auto& key : keyed.keys()) entries.push_back(list({printed(key), printed(*keyed.find(key))}));
  return list(entries);
}

template <class Keyed>
Json by_pointers(const Keyed& keyed) {
  std::vector<const typename Keyed::value_type*> kept;
  std::ranges::transform(keyed, std::back_inserter(kept), [](const auto& entry) { return &entry; });
  std::vector<Json> entries;
  for (const auto* entry : kept) entries.push_back(list({printed(entry->first), printed(entry->second)}));
  return list(entries);
}

template <class Keyed>
Json by_map(const Keyed& keyed) {
  Map<typename Keyed::key_type, typename Keyed::mapped_type> first;
  for (auto entry = keyed.begin(); entry != keyed.end(); entry++) first[entry->first] = entry->second;
  auto copy = first;
  first.clear();
  const auto moved = std::move(copy);
  return printed(moved);
}

// A tally of the reducer's own, filled backwards, must put its keys in order by itself.
template <class Own, class Keyed>
Json by_own_copy(const Keyed& keyed) {
  Own own;
  const auto keys = keyed.keys();
  for (auto key = keys.rbegin(); key != keys.rend(); ++key) own[*key] = *keyed.find(*key);
  return printed(own);
}
