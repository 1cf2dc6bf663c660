#pragma once

// Lets an empty std::optional carry a mark, which copies, moves, assignments and conversions take with them. Any other
// way of making an optional empty leaves it unmarked. empty_optionals.h marks absent arguments so.

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#ifdef __wasm__

namespace tallyhost::detail {

// Only a cast in this form reaches a private base.
template <class T>
constexpr bool is_marked(const std::optional<T>& empty) {
  return ((const std::__optional_storage_base<T>&)empty).th_marked;
}
template <class T>
constexpr bool is_marked(const std::__optional_storage_base<T, false>& layer) {
  return layer.th_marked;
}
template <class T>
void mark(std::optional<T>& empty) {
  ((std::__optional_storage_base<T>&)empty).th_marked = true;
}
inline void forget_marks() {}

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
    th_marked = false;
  }

  template <class... Given>
  constexpr void __construct(Given&&... given) {
    std::__construct_at(std::addressof(this->__val_), std::forward<Given>(given)...);
    this->__engaged_ = true;
  }

  template <class Other>
  constexpr void __construct_from(Other&& other) {
    th_marked = tallyhost::detail::is_marked(other);
    if (other.has_value()) __construct(std::forward<Other>(other).__get());
  }

  template <class Other>
  constexpr void __assign_from(Other&& other) {
    th_marked = tallyhost::detail::is_marked(other);
    if (!other.has_value()) {
      Storage::reset();
    } else if (has_value()) {
      this->__val_ = std::forward<Other>(other).__get();
    } else {
      __construct(std::forward<Other>(other).__get());
    }
  }

  bool th_marked = false;  // It means nothing while there is a value.
};
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

// The library takes two empty optionals for interchangeable. Their lesser or greater is marked only if both are.
namespace std {  // NOLINT(cert-dcl58-cpp)

template <class T>
  requires tallyhost::detail::kIsOptional<T>
constexpr const T& min(const T& a, const T& b) {
  return b < a || (!a && !b && tallyhost::detail::is_marked(a)) ? b : a;
}

template <class T>
  requires tallyhost::detail::kIsOptional<T>
constexpr const T& max(const T& a, const T& b) {
  return a < b || (!a && !b && tallyhost::detail::is_marked(a)) ? b : a;
}

template <class T>
  requires is_move_constructible_v<T> && is_move_assignable_v<T>
constexpr void swap(optional<T>& a, optional<T>& b) noexcept {
  optional<T> first = std::move(a);
  a = std::move(b);
  b = std::move(first);
}

}  // namespace std

#else

// A native build, such as a unit test, has another library. There a mark stays with the optional that got it.
namespace tallyhost::detail {

inline std::vector<const void*> marked;
inline void mark(const auto& empty) { marked.push_back(&empty); }
inline void forget_marks() { marked.clear(); }
inline bool is_marked(const auto& empty) { return std::ranges::count(marked, &empty) != 0; }

}  // namespace tallyhost::detail

#endif
