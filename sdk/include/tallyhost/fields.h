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

// False if a T is too large to consist of these members alone.
template <class T, class... Members>
constexpr bool covers(std::type_identity<std::tuple<Members&...>> /*members*/) {
  const std::size_t most_bytes = (0 + ... + ((sizeof(Members) + alignof(T) - 1) / alignof(T) * alignof(T)));
  return std::is_empty_v<T> || most_bytes >= sizeof(T);
}

// Calls visit(name, member) for each member.
template <class T, class Visit>
void each_field(T& record, Visit&& visit) {
  using Plain = std::remove_const_t<T>;
  static_assert(Record<Plain>, "list the members of this struct in TH_FIELDS(...)");
  static_assert(covers<Plain>(std::type_identity<decltype(record.th_fields())>{}), "TH_FIELDS misses a member");
  static constexpr auto kNames = Plain::th_names();
  [&]<std::size_t... I>(std::index_sequence<I...>) {
    (visit(kNames[I], std::get<I>(record.th_fields())), ...);
  }(std::make_index_sequence<kNames.size()>{});
}

}  // namespace tallyhost::detail

#define TH_FIELDS(...)                                                                                     \
  static constexpr auto th_names() {                                                                       \
    return ::tallyhost::detail::split_names<::tallyhost::detail::count_names(#__VA_ARGS__)>(#__VA_ARGS__); \
  }                                                                                                        \
  auto th_fields() { return std::tie(__VA_ARGS__); }                                                       \
  auto th_fields() const { return std::tie(__VA_ARGS__); }

// For a struct that adds members to those of its base.
#define TH_MORE_FIELDS(Base, ...)                                                                              \
  static constexpr auto th_names() {                                                                           \
    return ::tallyhost::detail::split_names<::tallyhost::detail::count_names(#__VA_ARGS__)>(#__VA_ARGS__,      \
                                                                                            Base::th_names()); \
  }                                                                                                            \
  auto th_fields() { return std::tuple_cat(Base::th_fields(), std::tie(__VA_ARGS__)); }                        \
  auto th_fields() const { return std::tuple_cat(Base::th_fields(), std::tie(__VA_ARGS__)); }
