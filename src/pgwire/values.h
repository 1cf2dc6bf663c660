#pragma once

#include <absl/time/time.h>

#include <optional>
#include <vector>

#include "pgwire/messages.h"
#include "query/postgres/types.h"
#include "query/run/term.h"

// Single values in PostgreSQL's text and binary forms.
namespace th::pgwire {

namespace oid = query::oid;
using query::Int128;
using query::Oid;

// Binary dates and times count from the year 2000.
inline constexpr std::int64_t kEpochDays = 10'957;

constexpr bool is_integer(Oid type) {
  return type == oid::kInt2 || type == oid::kInt4 || type == oid::kInt8 || type == oid::kOid;
}

// Whether both forms are just its text.
constexpr bool is_string(Oid type) {
  const query::PgType* const known = query::find_pg_type(type);
  return known != nullptr && (known->category == 'S' || known->category == 'Z' || type == oid::kJson);
}

void append_float(Bytes& out, double number);
void append_float(Bytes& out, float number);
// These take microseconds since 1970. Without a zone, a time has no offset.
void append_date(Bytes& out, std::int64_t time_us);
void append_time(Bytes& out, std::int64_t time_us, const absl::TimeZone* zone);
void append_interval(Bytes& out, std::int64_t months, std::int64_t days, std::int64_t time_us);

// A binary numeric has its count of digits, the weight of the first, a sign, a scale, and the digits, of base 10,000.
void put_numeric(Bytes& out, Int128 unscaled, int scale);
// As text.
Result<std::string> read_numeric(std::string_view binary);

using Elements = std::vector<std::optional<std::string>>;
// These take one dimension. The elements are in the form of the array.
Result<Elements> read_text_array(std::string_view text);
Result<Elements> read_binary_array(std::string_view binary);
void put_binary_array(Bytes& out, const Elements& elements, Oid element_type);

}  // namespace th::pgwire
