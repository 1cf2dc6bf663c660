#pragma once

// Any partial as JSON, for `tallyhost test`.

#include <string>

#include "tallyhost/detail/columns.h"
#include "tallyhost/json.h"

namespace tallyhost::detail {

struct ShowsPartials;
template <class Stage, class Switch = ShowsPartials>
constexpr bool kShowsPartials = requires { sizeof(Switch); };

template <class T>
Json shown(const T& value);

// A JSON array of the first few elements.
template <class Range, class Show>
Json first_few(const Range& range, Show show) {
  constexpr std::size_t kShown = 8;
  std::string out = "[";
  std::size_t count = 0;
  for (auto each = range.begin(); each != range.end() && count < kShown; ++each, ++count)
    write_element(out, show(*each));
  if (range.size() > kShown) write_element(out, std::to_string(range.size() - kShown) + " more");
  return Json::verbatim(out + ']');
}

template <class T>
Json shown(const T& value) {
  if constexpr (Record<T>) {
    std::string out = "{";
    each_field(value, [&](std::string_view name, const auto& member) { write_member(out, name, shown(member)); });
    return Json::verbatim(out + '}');
  } else if constexpr (abi::shape::Map<T>) {
    return first_few(value, [](const auto& entry) { return Json(std::pair(entry.first, shown(entry.second))); });
  } else if constexpr (StdArray<T>) {
    return first_few(value, [](const auto& element) { return shown(element); });
  } else if constexpr (requires { value.quantile(0.5); }) {
    return object({{"count", value.count()}, {"median", value.quantile(0.5)}});
  } else if constexpr (requires { typename T::LabelStage; }) {
    return "(by labels)";
  } else if constexpr (Measure<T>) {
    return value;
  } else {
    return first_few(value.value(), std::identity());
  }
}

}  // namespace tallyhost::detail
