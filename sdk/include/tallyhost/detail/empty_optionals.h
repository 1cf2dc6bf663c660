#pragma once

// An absent argument turns its filter off. A null key or a measure of no values must not, though it is an empty
// std::optional too. This tells them apart while a reducer runs, and refuses where it cannot.

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tallyhost/fields.h"
#include "tallyhost/values.h"

namespace tallyhost::detail {

// A bit for each family of types that convert to one another. A null string cannot become an empty optional number.
template <class T>
constexpr unsigned family_of() {
  if constexpr (Stringy<T>) return 1;
  if constexpr (AnyTime<T>) return 2;
  if constexpr (AnyDecimal<T>) return 4;
  return Ordered<T> ? 8 : 0;
}

// Calls visit(name, member) for each empty optional among the members of a struct, and of the structs in it.
template <class T, class Visit>
void each_empty(const T& value, const Visit& visit, std::string_view name = {}) {
  if constexpr (Optional<T>) {
    if (value) return each_empty(*value, visit, name);
    visit(name, value);
  } else if constexpr (Record<T>) {
    each_field(value, [&](std::string_view inner, const auto& member) { each_empty(member, visit, inner); });
  }
}

class EmptyOptionals {
 public:
  // The service is handed a null key or a measure of no values. An empty optional may from now on be a copy of it.
  template <class T>
  void note_null() {
    null_families_ |= family_of<T>();
  }

  // `doubted` is what doubt() gave for these Args in the round before.
  template <class Args>
  void begin_reducing(const Args& args, const std::vector<std::string>& doubted) {
    *this = {};
    reducing_ = true;
    each_empty(args, [&]<class T>(std::string_view name, const std::optional<T>& member) {
      if (std::ranges::count(doubted, name) != 0) return note_null<T>();
      absent_.push_back({name, &member});
    });
  }
  void end_reducing() { *this = {}; }

  template <class T>
  bool may_be_null(const std::optional<T>& empty) const {
    return saw_null<T>() && std::ranges::count(absent_, &empty, &Absent::member) == 0;
  }

  // The members of the next stage's Args that may stand for a null. One that has the name of an absent argument is
  // taken for that argument.
  template <class Args>
  std::vector<std::string> doubt(const Args& next) const {
    std::vector<std::string> names;
    each_empty(next, [&]<class T>(std::string_view name, const std::optional<T>& /*member*/) {
      if (saw_null<T>() && std::ranges::count(absent_, name, &Absent::name) == 0) names.emplace_back(name);
    });
    return names;
  }

 private:
  template <class T>
  bool saw_null() const {
    return reducing_ && (null_families_ & family_of<T>()) != 0;
  }

  struct Absent {
    std::string_view name;
    const void* member;
  };
  std::vector<Absent> absent_;
  unsigned null_families_ = 0;
  bool reducing_ = false;
};
inline constinit EmptyOptionals empty_optionals;

// What a measure gives that may have had no values. It is const so that a filter can tell it, as a const temporary,
// from any other optional. A class of its own would change how a service's code converts it and deduces types from it.
template <class T>
using Measured = const std::optional<T>;

template <class T>
std::optional<T> no_value() {
  empty_optionals.note_null<T>();
  return std::nullopt;
}

}  // namespace tallyhost::detail
