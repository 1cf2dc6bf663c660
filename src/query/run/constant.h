#pragma once

#include <absl/time/time.h>

#include "query/run/term.h"
#include "query/sql/literals.h"

namespace th::query {

struct Constant {
  Type type{Kind::unknown};
  std::optional<Int128> value;  // Nothing is null. A text has zero.
  std::string text;
  std::int64_t months = 0;      // Of an interval, beside the microseconds.
  std::uint32_t parameter = 0;  // A text that holds the place of this parameter, while a statement is described.
};

std::string_view name_of(Type type);

// A number is exact unless it has an exponent. One with too many digits is refused.
Result<Constant> constant_of(const Literal& literal);
// A text stands for the kind of value that its place wants, as '2026-01-31' does beside a time. Any other constant
// stays as it is. An instant without an offset is in `zone`. A date or a local time is the one that is written,
// whatever follows it.
Result<Constant> read_as(Constant constant, Kind kind, absl::TimeZone zone = absl::UTCTimeZone());
// What a text is read as if it stands beside values of both types.
Type type_for_quoted(Type one, Type other);

}  // namespace th::query
