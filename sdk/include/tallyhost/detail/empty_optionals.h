#pragma once

// An absent argument turns its filter off. A null key or a measure of no values must not, though it is an empty
// std::optional too. This tells them apart while a reducer runs, and refuses where it cannot.
//
// A member of the Args is known by its address. A copy is not, so then the reducer runs a second time, in which each
// null is replaced by a value, its *stand-in*. What is still empty in that run did not come from a null. If the
// reducer then goes another way, that run shows nothing, and the doubt stays.

#include <algorithm>
#include <array>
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

// Which nulls get a value in one run of a reducer.
struct StandIns {
  static constexpr std::size_t kMostTriedAlone = 16;

  bool all = false;
  std::optional<std::size_t> only = {};  // In the order in which their sources are first read.
  bool for_absent = false;               // The absent arguments get one instead.

  // All get one that harms no division or index. A lone one is low, so that a comparison treats it as it does a null.
  template <class T>
  T value() const {
    constexpr std::int64_t kLow = -(1 << 30);
    if constexpr (std::is_same_v<T, std::string>) {
      return all ? "1" : "";
    } else if constexpr (Countable<T>) {
      return from_count<T>(all ? 1 : fits<CountOf<T>>(kLow) ? kLow : 0);
    } else if constexpr (std::floating_point<T>) {
      return static_cast<T>(all ? 1 : kLow);
    } else {
      return T{};
    }
  }
};

// Calls visit(name, optional) for each optional within a value. The name is that of the innermost member.
template <class T, class Visit>
void each_optional(T& value, const Visit& visit, std::string_view name = {}) {
  using Plain = std::remove_const_t<T>;
  if constexpr (Optional<Plain>) {
    if (value) each_optional(*value, visit, name);
    visit(name, value);
  } else if constexpr (Record<Plain>) {
    each_field(value, [&](std::string_view inner, auto& member) { each_optional(member, visit, inner); });
  } else if constexpr (Tuple<Plain>) {
    std::apply([&](auto&... parts) { (each_optional(parts, visit, name), ...); }, value);
  } else if constexpr (Vector<Plain> && !std::is_same_v<Plain, std::vector<bool>>) {
    for (auto& element : value) each_optional(element, visit, name);
  }
}

// The empty members of the next stage's Args that may stand for a null, by name.
struct Doubts {
  std::vector<std::string> members;
  bool may_be_absent = false;  // The reducer had an absent argument that one of them could be a copy of.
};

class EmptyOptionals {
 public:
  // What the service is handed for a null key or a measure of no values. An empty optional may from now on be a copy.
  // All nulls of one source get a value together, so that one which was tested is still there when it is used.
  template <class T>
  std::optional<T> null(const void* source = nullptr) {
    null_families_ |= family_of<T>();
    if constexpr (family_of<T>() != 0) {
      if (const std::size_t number = number_of(source); stand_ins_.all || stand_ins_.only == number) {
        standing_in_ = true;
        return stand_ins_.value<T>();
      }
    }
    return std::nullopt;
  }
  // Of the last reducer. The sources are counted up to one more than are tried alone.
  std::size_t null_sources() const { return source_count_; }
  const std::vector<std::string>& absent_names() const { return absent_names_; }
  bool standing_in() const { return standing_in_; }

  // Gives a key its nulls back.
  template <class Key>
  Key without_stand_ins(Key key) const {
    each_optional(key, [this]<class T>(std::string_view /*name*/, std::optional<T>& part) {
      if constexpr (family_of<T>() != 0) {
        if (part == stand_ins_.value<T>()) part.reset();
      }
    });
    return key;
  }

  // `doubted` names the members that may stand for a null of the round before.
  template <class Args>
  void begin_reducing(Args& args, const std::vector<std::string>& doubted, StandIns stand_ins) {
    *this = {};
    reducing_ = true;
    stand_ins_ = stand_ins;
    each_optional(args, [&]<class T>(std::string_view name, std::optional<T>& member) {
      if (member) return;
      if (std::ranges::count(doubted, name) != 0) {
        member = null<T>(&member);
      } else if (stand_ins.for_absent && family_of<T>() != 0) {
        member = StandIns{.all = true}.value<T>();
      } else {
        absent_.push_back(&member);
        absent_names_.emplace_back(name);
        absent_families_ |= family_of<T>();
      }
    });
  }
  void end_reducing() {
    reducing_ = false;
    standing_in_ = false;
    stand_ins_ = {};
  }

  template <class T>
  bool may_be_null(const std::optional<T>& empty) const {
    return reducing_ && (null_families_ & family_of<T>()) != 0 && std::ranges::count(absent_, &empty) == 0;
  }

  template <class Args>
  Doubts doubt(const Args& next) const {
    Doubts doubts;
    if (!reducing_) return doubts;
    each_optional(next, [&]<class T>(std::string_view name, const std::optional<T>& member) {
      if (member || !may_be_null(member)) return;
      doubts.members.emplace_back(name);
      doubts.may_be_absent = doubts.may_be_absent || (absent_families_ & family_of<T>()) != 0;
    });
    return doubts;
  }

 private:
  [[gnu::noinline]] std::size_t number_of(const void* source) {
    std::size_t number = 0;
    while (number < source_count_ && sources_[number] != source) ++number;
    if (number == source_count_ && number < sources_.size()) sources_[source_count_++] = source;
    return number;
  }

  std::vector<const void*> absent_;  // Members of the Args.
  std::vector<std::string> absent_names_;
  unsigned absent_families_ = 0;
  unsigned null_families_ = 0;
  std::array<const void*, StandIns::kMostTriedAlone + 1> sources_{};
  std::size_t source_count_ = 0;
  StandIns stand_ins_;
  bool reducing_ = false;
  bool standing_in_ = false;
};
inline constinit EmptyOptionals empty_optionals;

// What a measure gives that may have had no values. It is const so that a filter can tell it, as a const temporary,
// from any other optional. A class of its own would change how a service's code converts it and deduces types from it.
template <class T>
using Measured = const std::optional<T>;

template <class T>
std::optional<T> no_value(const void* measure) {
  return empty_optionals.null<T>(measure);
}

}  // namespace tallyhost::detail
