#pragma once

// TH_FIELDS names the members of a struct, so that the SDK can parse, ship, merge and print it.

#include <algorithm>
#include <array>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

#include "tallyhost/detail/host.h"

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

// Counts the members in what __builtin_dump_struct() prints, given the format of each piece.
struct MemberCounter {
  constexpr void operator()(std::string_view format, const auto&... /*values*/) {
    if (open_braces != 0) {
      open_braces += format.ends_with("{\n") ? 1 : format.ends_with("}\n") ? -1 : 0;
    } else if (std::exchange(opens_member, false)) {
      open_braces = 1;
    } else if (format.find('=') != std::string_view::npos) {
      ++members;
      opens_member = format.ends_with('=');
    }
  }

  std::size_t members = 0;
  bool opens_member = false;  // The last member is a struct, whose own members follow in braces.
  int open_braces = 0;
};

// Its own and those of all its bases, whether or not they have constructors.
template <class T>
constexpr std::size_t count_members(const T& value) {
  MemberCounter counter;
  __builtin_dump_struct(&value, counter);
  return counter.members;
}

template <class T>
constexpr std::size_t count_members() {
  union Unmade {
    constexpr Unmade() : nothing() {}
    constexpr ~Unmade() {}
    char nothing;
    T value;
  } unmade;
  return count_members(unmade.value);
}

// The dump follows references, so a struct that holds one can be counted only once it exists.
template <class T>
concept CountedByCompiler = requires { typename std::integral_constant<std::size_t, count_members<T>()>; };

// Stands for any member of `Whole`, but for no base. Never called.
template <class Whole, std::size_t Place>
struct AnyMember {
  template <class Member>
    requires(!std::is_base_of_v<Member, Whole>)
  operator Member&() const;
};

// Unlike braces, parentheses take one value for each member, also for an array.
template <class T, std::size_t... Place>
constexpr bool takes_members(std::index_sequence<Place...> /*places*/) {
  return std::is_aggregate_v<T> && std::is_constructible_v<T, AnyMember<T, Place>...>;
}

// Whether the list has room for every member. A struct that holds a reference must take no further initialiser, and
// since only a plain aggregate shows that, it is weighed too. each_field() finds what both of these miss.
template <class T, class... Members>
constexpr bool covers(std::type_identity<std::tuple<Members&...>> /*members*/) {
  if constexpr (CountedByCompiler<T>) {
    return count_members<T>() <= sizeof...(Members);
  } else if constexpr (takes_members<T>(std::make_index_sequence<sizeof...(Members) + 1>{})) {
    return false;
  } else {
    return (0 + ... + ((std::max(sizeof(Members), sizeof(void*)) + alignof(T) - 1) / alignof(T) * alignof(T))) >=
           sizeof(T);
  }
}

template <std::size_t Count>
constexpr bool are_distinct(const std::array<std::string_view, Count>& names) {
  return std::ranges::all_of(names, [&](std::string_view name) { return std::ranges::count(names, name) == 1; });
}

template <class T>
constexpr void check_fields() {
  static_assert(Record<T>, "list the members of this struct in TH_FIELDS(...)");
  if constexpr (Record<T>) {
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
  if constexpr (!CountedByCompiler<Plain>) {
    if (count_members(record) > kNames.size()) {
      fail("TH_FIELDS misses a member of the struct that lists " + std::string(kNames.empty() ? "" : kNames.front()));
    }
  }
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
  auto th_fields() { return std::tie(__VA_ARGS__); } \
  auto th_fields() const { return std::tie(__VA_ARGS__); }

// For a struct that adds members to those of its base.
#define TH_MORE_FIELDS(Base, ...)                                                       \
  TH_FIELD_NAMES(#__VA_ARGS__, Base::th_names())                                        \
  auto th_fields() { return std::tuple_cat(Base::th_fields(), std::tie(__VA_ARGS__)); } \
  auto th_fields() const { return std::tuple_cat(Base::th_fields(), std::tie(__VA_ARGS__)); }
