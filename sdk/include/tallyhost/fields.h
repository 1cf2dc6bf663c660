#pragma once

// TH_FIELDS names the members of a struct, so that the SDK can parse, ship, merge and print it.

#include <algorithm>
#include <array>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

namespace tallyhost::detail {

constexpr std::size_t count_names(std::string_view list) {
  return list.empty() ? 0 : static_cast<std::size_t>(std::ranges::count(list, ',')) + 1;
}

template <std::size_t Count, std::size_t Inherited = 0>
constexpr auto split_names(std::string_view list, std::array<std::string_view, Inherited> inherited = {}) {
  std::array<std::string_view, Inherited + Count> names{};
  std::ranges::copy(inherited, names.begin());
  for (std::size_t i = Inherited; i < names.size(); ++i) {
    list.remove_prefix(list.find_first_not_of(", "));
    names[i] = list.substr(0, list.find_first_of(", "));
    list.remove_prefix(names[i].size());
  }
  return names;
}

template <class T>
concept Record = requires { T::th_names(); };

// Stands for any member of an aggregate, or with `Derived` for any base of that. Never called.
template <std::size_t Place, class Derived = void>
struct AnyPart {
  template <class Part>
    requires(std::is_void_v<Derived> || (std::is_base_of_v<Part, Derived> && !std::is_same_v<Part, Derived>))
  operator Part() const&;
};

// Whether the bases and members of an aggregate are at least `Count`. Unlike braces, parentheses take one value for
// each, also for an array.
template <class T, std::size_t Count, class Derived = void>
constexpr bool has_parts() {
  return []<std::size_t... I>(std::index_sequence<I...>) {
    return requires { ::new T(AnyPart<I, Derived>{}...); };
  }(std::make_index_sequence<Count>{});
}

template <class T, std::size_t Count = 0>
constexpr std::size_t count_bases() {
  if constexpr (has_parts<T, Count + 1, T>()) return count_bases<T, Count + 1>();
  return Count;
}

template <class T>
constexpr std::size_t count_members();

// Stands for any base of `Derived` that has so many members. Never called.
template <class Derived, std::size_t Members>
struct BaseWith {
  template <class Part>
    requires(std::is_base_of_v<Part, Derived> && !std::is_same_v<Part, Derived> && count_members<Part>() == Members)
  operator Part() const&;
};

template <class T, std::size_t Base, std::size_t Count = 0>
constexpr std::size_t count_members_of_base() {
  constexpr bool kFits = []<std::size_t... I>(std::index_sequence<I...>) {
    return requires { ::new T(AnyPart<I, T>{}..., BaseWith<T, Count>{}); };
  }(std::make_index_sequence<Base>{});
  if constexpr (kFits || Count == sizeof(T)) {
    return Count;
  } else {
    return count_members_of_base<T, Base, Count + 1>();
  }
}

template <class T, std::size_t Count = 1>
constexpr std::size_t count_parts() {
  if constexpr (has_parts<T, Count + 1>()) return count_parts<T, Count + 1>();
  return Count;
}

// Its own and those of all its bases. Only an aggregate shows them, so any other struct is taken at its word.
template <class T>
constexpr std::size_t count_members() {
  if constexpr (std::is_aggregate_v<T> && !std::is_empty_v<T>) {
    return []<std::size_t... Base>(std::index_sequence<Base...>) {
      return ((count_parts<T>() - sizeof...(Base)) + ... + count_members_of_base<T, Base>());
    }(std::make_index_sequence<count_bases<T>()>{});
  } else if constexpr (Record<T>) {
    return T::th_names().size();
  } else {
    return 0;
  }
}

// The struct in which the list stands, and the base whose list it goes on from, or void.
template <class Owner, class Base>
std::pair<Owner*, Base*> list_of(Base* (Owner::*)());

// Whether the list has room for every member. An aggregate's are counted, and any struct is weighed.
template <class T, class... Members>
constexpr bool covers(std::type_identity<std::tuple<Members&...>> /*members*/) {
  using Owner = std::remove_pointer_t<typename decltype(list_of(&T::th_base))::first_type>;
  using Base = std::remove_pointer_t<typename decltype(list_of(&T::th_base))::second_type>;
  using Inherited = std::conditional_t<std::is_same_v<Owner, T>, Base, Owner>;
  if (count_members<T>() > sizeof...(Members)) return false;
  if constexpr (!std::is_void_v<Inherited>) {
    if (!covers<Inherited>(std::type_identity<decltype(std::declval<Inherited&>().th_fields())>{})) return false;
  }
  const std::size_t most_bytes = (0 + ... + ((sizeof(Members) + alignof(T) - 1) / alignof(T) * alignof(T)));
  return std::is_empty_v<T> || most_bytes >= sizeof(T);
}

template <std::size_t Count>
constexpr bool are_distinct(const std::array<std::string_view, Count>& names) {
  return std::ranges::all_of(names, [&](std::string_view name) { return std::ranges::count(names, name) == 1; });
}

template <class T>
constexpr void check_fields() {
  static_assert(Record<T>, "list the members of this struct in TH_FIELDS(...)");
  if constexpr (requires { &T::th_base; }) {
    static_assert(covers<T>(std::type_identity<decltype(std::declval<T&>().th_fields())>{}),
                  "TH_FIELDS misses a member");
  }
}

// Calls visit(name, member) for each member.
template <class T, class Visit>
void each_field(T& record, Visit&& visit) {
  using Plain = std::remove_const_t<T>;
  check_fields<Plain>();
  static constexpr auto kNames = Plain::th_names();
  [&]<std::size_t... I>(std::index_sequence<I...>) {
    (visit(kNames[I], std::get<I>(record.th_fields())), ...);
  }(std::make_index_sequence<kNames.size()>{});
}

}  // namespace tallyhost::detail

#define TH_FIELD_NAMES(list, ...)                                                                                     \
  static_assert(                                                                                                      \
      ::tallyhost::detail::are_distinct(                                                                              \
          ::tallyhost::detail::split_names<::tallyhost::detail::count_names(list)>(list __VA_OPT__(, ) __VA_ARGS__)), \
      "TH_FIELDS lists a name twice");                                                                                \
  static constexpr auto th_names() {                                                                                  \
    return ::tallyhost::detail::split_names<::tallyhost::detail::count_names(list)>(list __VA_OPT__(, ) __VA_ARGS__); \
  }

#define TH_FIELDS(...)                               \
  TH_FIELD_NAMES(#__VA_ARGS__)                       \
  void* th_base() { return nullptr; }                \
  auto th_fields() { return std::tie(__VA_ARGS__); } \
  auto th_fields() const { return std::tie(__VA_ARGS__); }

// For a struct that adds members to those of its base.
#define TH_MORE_FIELDS(Base, ...)                                                       \
  TH_FIELD_NAMES(#__VA_ARGS__, Base::th_names())                                        \
  Base* th_base() { return this; }                                                      \
  auto th_fields() { return std::tuple_cat(Base::th_fields(), std::tie(__VA_ARGS__)); } \
  auto th_fields() const { return std::tuple_cat(Base::th_fields(), std::tie(__VA_ARGS__)); }
