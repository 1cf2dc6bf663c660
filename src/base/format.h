#pragma once

#include <fmt/format.h>

#include "base/ids.h"

template <class Tag, class Number>
struct fmt::formatter<th::Id<Tag, Number>> {
  constexpr auto parse(format_parse_context& context) { return context.begin(); }
  auto format(th::Id<Tag, Number> id, format_context& context) const {
    return fmt::format_to(context.out(), "{}", id.value);
  }
};
