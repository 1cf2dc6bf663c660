#pragma once

// Lets an empty std::optional carry a mark, which copies, moves, assignments and conversions take with them. Any other
// way of making an optional empty leaves it unmarked. empty_optionals.h marks absent arguments so.
// Code that orders a marked optional against an unmarked empty one may go on to choose either, as they are equal. That
// voids the mark, on all of its copies. Such a comparison is called a tie.

#include <algorithm>
#include <array>
#include <chrono>
#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tallyhost::detail {

// How one run of a reducer treats its ties, which are numbered from 1 as they occur.
struct Ties {
  std::uint32_t harmless = 0;  // So many of the first void no mark.
  std::uint32_t reversed = 0;  // This one comes out the other way, unless it is a <=>.
  std::uint32_t seen = 0;
};
inline constinit Ties ties;

}  // namespace tallyhost::detail

#ifdef __wasm__

namespace tallyhost::detail {

// Marks are numbered from 1, and those past the last number share it.
using Mark = std::uint8_t;
// This one is not for an absent argument, but for what a measure of no values gave.
inline constexpr Mark kMeasuredMark = UINT8_MAX;
inline constinit Mark last_mark = 0;
inline constinit std::array<bool, UINT8_MAX + 1> void_marks{};

// Only a cast in this form reaches a private base.
template <class T>
constexpr Mark mark_of(const std::optional<T>& empty) {
  return ((const std::__optional_storage_base<T>&)empty).th_mark;
}
template <class T>
constexpr Mark mark_of(const std::__optional_storage_base<T, false>& layer) {
  return layer.th_mark;
}
template <class T>
constexpr bool is_marked(const std::optional<T>& empty) {
  return mark_of(empty) != 0 && mark_of(empty) != kMeasuredMark && !void_marks[mark_of(empty)];
}
template <class T>
void mark(std::optional<T>& empty) {
  if (last_mark != kMeasuredMark - 1) ++last_mark;
  ((std::__optional_storage_base<T>&)empty).th_mark = last_mark;
}
template <class T>
void mark_as_measured(std::optional<T>& empty) {
  ((std::__optional_storage_base<T>&)empty).th_mark = kMeasuredMark;
}
bool is_measured(const auto& empty) { return mark_of(empty) == kMeasuredMark; }
inline void forget_marks() {
  last_mark = 0;
  void_marks = {};
}

// Whether the comparison is a tie that must be reversed.
template <class T, class U>
constexpr bool note_tie(const std::optional<T>& a, const std::optional<U>& b) {
  if (a || b || is_marked(a) == is_marked(b)) return false;
  if (++ties.seen > ties.harmless) void_marks[is_marked(a) ? mark_of(a) : mark_of(b)] = true;
  return ties.seen == ties.reversed;
}

template <class T>
constexpr bool kIsOptional = false;
template <class T>
constexpr bool kIsOptional<std::optional<T>> = true;

}  // namespace tallyhost::detail

// This takes the place of the layer of libc++'s optional through which all of those pass, unless they copy its bytes.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
template <class T>
struct std::__optional_storage_base<T, false> : std::__optional_destruct_base<T> {
  using Storage = std::__optional_destruct_base<T>;
  using Storage::Storage;

  constexpr bool has_value() const noexcept { return this->__engaged_; }
  constexpr T& __get() & noexcept { return this->__val_; }
  constexpr const T& __get() const& noexcept { return this->__val_; }
  constexpr T&& __get() && noexcept { return std::move(this->__val_); }
  constexpr const T&& __get() const&& noexcept { return std::move(this->__val_); }

  constexpr void reset() noexcept {
    Storage::reset();
    th_mark = 0;
  }

  template <class... Given>
  constexpr void __construct(Given&&... given) {
    std::__construct_at(std::addressof(this->__val_), std::forward<Given>(given)...);
    this->__engaged_ = true;
  }

  template <class Other>
  constexpr void __construct_from(Other&& other) {
    th_mark = tallyhost::detail::mark_of(other);
    if (other.has_value()) __construct(std::forward<Other>(other).__get());
  }

  template <class Other>
  constexpr void __assign_from(Other&& other) {
    th_mark = tallyhost::detail::mark_of(other);
    if (!other.has_value()) {
      Storage::reset();
    } else if (has_value()) {
      this->__val_ = std::forward<Other>(other).__get();
    } else {
      __construct(std::forward<Other>(other).__get());
    }
  }

  tallyhost::detail::Mark th_mark = 0;  // It means nothing while there is a value.
};
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace std {  // NOLINT(cert-dcl58-cpp)

// These have more constraints than the library's own, so they are preferred.
#define TH_NOTE_TIES(op)                                                          \
  template <class T, class U>                                                     \
    requires requires(const T& a, const U& b) { static_cast<bool>(a op b); }      \
  constexpr bool operator op(const optional<T>& a, const optional<U>& b) {        \
    if (a && b) return static_cast<bool>(*a op * b);                              \
    return (a.has_value() op b.has_value()) != tallyhost::detail::note_tie(a, b); \
  }
TH_NOTE_TIES(<)
TH_NOTE_TIES(<=)
TH_NOTE_TIES(>)
TH_NOTE_TIES(>=)
#undef TH_NOTE_TIES

template <class T, three_way_comparable_with<T> U>
  requires true
constexpr compare_three_way_result_t<T, U> operator<=>(const optional<T>& a, const optional<U>& b) {
  if (a && b) return *a <=> *b;
  tallyhost::detail::note_tie(a, b);
  return a.has_value() <=> b.has_value();
}

// The lesser or greater of two empty optionals is marked only if both are, so these need void no mark.
template <class T>
  requires tallyhost::detail::kIsOptional<T>
constexpr const T& min(const T& a, const T& b) {
  return (a || b ? b < a : tallyhost::detail::is_marked(a)) ? b : a;
}

template <class T>
  requires tallyhost::detail::kIsOptional<T>
constexpr const T& max(const T& a, const T& b) {
  return (a || b ? a < b : tallyhost::detail::is_marked(a)) ? b : a;
}

template <class T>
  requires is_move_constructible_v<T> && is_move_assignable_v<T>
constexpr void swap(optional<T>& a, optional<T>& b) noexcept {
  optional<T> first = std::move(a);
  a = std::move(b);
  b = std::move(first);
}

}  // namespace std

// The library's member does nothing with two empty optionals, and passes through no layer. It can only be replaced type
// by type, so this names those that a filter takes. values.h adds the SDK's own.
#define TH_SWAP_MARKS(...)                                                    \
  template <>                                                                 \
  constexpr void std::optional<__VA_ARGS__>::swap(optional& other) noexcept { \
    std::swap(*this, other);                                                  \
  }
TH_SWAP_MARKS(bool)
TH_SWAP_MARKS(signed char)
TH_SWAP_MARKS(unsigned char)
TH_SWAP_MARKS(short)
TH_SWAP_MARKS(unsigned short)
TH_SWAP_MARKS(int)
TH_SWAP_MARKS(unsigned)
TH_SWAP_MARKS(long)
TH_SWAP_MARKS(unsigned long)
TH_SWAP_MARKS(long long)
TH_SWAP_MARKS(unsigned long long)
TH_SWAP_MARKS(__int128)
TH_SWAP_MARKS(float)
TH_SWAP_MARKS(double)
TH_SWAP_MARKS(std::string)
TH_SWAP_MARKS(std::string_view)
TH_SWAP_MARKS(std::chrono::sys_days)
TH_SWAP_MARKS(std::chrono::sys_time<std::chrono::hours>)
TH_SWAP_MARKS(std::chrono::sys_time<std::chrono::minutes>)
TH_SWAP_MARKS(std::chrono::sys_seconds)
TH_SWAP_MARKS(std::chrono::sys_time<std::chrono::milliseconds>)
TH_SWAP_MARKS(std::chrono::sys_time<std::chrono::microseconds>)

#else

#define TH_SWAP_MARKS(...)

// A native build, such as a unit test, has another library. There a mark stays with the optional that got it.
namespace tallyhost::detail {

inline std::vector<const void*> marked;
inline void mark(const auto& empty) { marked.push_back(&empty); }
inline void mark_as_measured(const auto& /*empty*/) {}
inline bool is_measured(const auto& /*empty*/) { return true; }
inline void forget_marks() { marked.clear(); }
inline bool is_marked(const auto& empty) { return std::ranges::count(marked, &empty) != 0; }

}  // namespace tallyhost::detail

#endif
