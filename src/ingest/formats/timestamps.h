#pragma once

#include "ingest/formats/read_options.h"

namespace th {

// Microseconds since 1970, from a date, perhaps with a time and an offset. A date alone is its midnight, in UTC unless
// the options name a zone.
Result<std::int64_t> parse_timestamp(std::string_view text, const ReadOptions& options);
// From the same texts: the midnight, in UTC, of the date that is written, whatever time and offset follow it.
Result<std::int64_t> parse_written_date(std::string_view text, const ReadOptions& options);

// Seconds east of UTC, from Z, UTC, GMT, +05:30, -0800, +01 or UTC+2.
std::optional<int> parse_offset(std::string_view text);

// RFC 3339, in UTC.
std::string format_timestamp(std::int64_t time_us);
void append_timestamp(std::string& out, std::int64_t time_us);

// Where the text of a time has its fraction of a second, with the mark, and its offset. An absent one is empty.
struct TimeParts {
  std::string_view fraction;
  std::string_view offset;
};
Result<TimeParts> find_time_parts(std::string_view text, const ReadOptions& options);

}  // namespace th
