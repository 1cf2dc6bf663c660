#pragma once

// An absent argument turns its filter off. A null key or a measure of no values must not, though it is an empty
// std::optional too. So a reducer's absent arguments are marked, and their copies with them. Once it has been handed
// a null, any other empty optional of a like type may come from that null, and ends the call if it reaches a filter.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tallyhost/detail/marked_optional.h"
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

// Calls visit(optional) for each empty optional within a value.
template <class T, class Visit>
void each_empty(T& value, const Visit& visit) {
  using Plain = std::remove_const_t<T>;
  if constexpr (Optional<Plain>) {
    value ? each_empty(*value, visit) : visit(value);
  } else if constexpr (Record<Plain>) {
    each_field(value, [&](std::string_view /*name*/, auto& member) { each_empty(member, visit); });
  } else if constexpr (Tuple<Plain>) {
    std::apply([&](auto&... parts) { (each_empty(parts, visit), ...); }, value);
  } else if constexpr (Vector<Plain> && !std::is_same_v<Plain, std::vector<bool>>) {
    for (auto& element : value) each_empty(element, visit);
  }
}

class EmptyOptionals {
 public:
  // What the service is handed for a null key.
  template <class T>
  std::optional<T> null() {
    null_families_ |= family_of<T>();
    return std::nullopt;
  }

  // And for a measure of no values.
  template <class T>
  std::optional<T> measured_null() {
    std::optional<T> empty = null<T>();
    mark_as_measured(empty);
    return empty;
  }

  // `doubts` is what doubt() said of the same Args in the round before.
  template <class Args>
  void begin_reducing(Args& args, std::string_view doubts) {
    forget_marks();
    reducing_ = true;
    null_families_ = 0;
    each_empty(args, [&]<class T>(std::optional<T>& member) {
      if (doubts.starts_with(kMayBeNull)) {
        member = null<T>();
      } else {
        mark(member);
      }
      if (!doubts.empty()) doubts.remove_prefix(1);
    });
  }
  void end_reducing() { reducing_ = false; }

  template <class T>
  bool may_be_null(const std::optional<T>& empty) const {
    return reducing_ && (null_families_ & family_of<T>()) != 0 && !is_marked(empty);
  }

  // A letter for each empty optional in the next stage's Args.
  template <class Args>
  std::string doubt(const Args& next) const {
    std::string doubts;
    if (reducing_) each_empty(next, [&](const auto& member) { doubts += may_be_null(member) ? kMayBeNull : kAbsent; });
    return doubts;
  }

 private:
  static constexpr char kMayBeNull = 'n';
  static constexpr char kAbsent = 'a';

  unsigned null_families_ = 0;
  bool reducing_ = false;
};
inline constinit EmptyOptionals empty_optionals;

// What a measure gives that may have had no values. It is const so that a filter can tell it, as a const temporary
// with the mark of a measure, from any other optional. A class of its own would change how a service's code converts it
// and deduces types from it.
template <class T>
using Measured = const std::optional<T>;

}  // namespace tallyhost::detail
