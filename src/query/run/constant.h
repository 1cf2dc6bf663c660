#pragma once

#include "query/run/zones.h"
#include "query/sql/literals.h"

namespace th::query {

struct Constant {
  Type type{Kind::unknown};
  std::optional<Int128> value;  // Nothing is null. A text has zero.
  std::string text;
  std::int64_t months = 0;  // Of an interval, beside the microseconds.
  std::int64_t days = 0;    // Those of its microseconds that follow a zone's calendar.
  // While a statement is described, a constant may only stand in for a value. This is then the number of the parameter
  // that waits for a type, or else kSomeValue.
  std::uint32_t parameter = 0;
  int bits = 0;  // That any value of such an integer fits.

  bool is_unknown() const { return parameter != 0; }
  // 'infinity' or '-infinity', which can only be compared with.
  bool is_infinite() const { return type.is_time() && value && *value != static_cast<std::int64_t>(*value); }
};

std::string_view name_of(Type type);

// A number is exact unless it has an exponent. One with too many digits is refused.
Result<Constant> constant_of(const Literal& literal);
// A text stands for the kind of value that its place wants, as '2026-01-31' does beside a time. Any other constant
// stays as it is. An instant without an offset is in `zone`. A date or a local time is the one that is written,
// whatever follows it.
Result<Constant> read_as(Constant constant, Kind kind, Zone zone = {});
// What a text is read as if it stands beside values of both types.
Type type_for_quoted(Type one, Type other);

}  // namespace th::query
