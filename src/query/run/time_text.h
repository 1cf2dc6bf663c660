#pragma once

#include <span>

#include "query/run/term.h"

// Times and intervals as text.
namespace th::query {

// Fields, and the texts before, between and after them.
struct TimeFormat {
  std::vector<std::int64_t> fields;
  std::vector<std::string> texts{""};
  std::int64_t unit_us = 0;  // The text is the same throughout each period of this length.
};

Result<TimeFormat> read_to_char_format(std::string_view pattern);
Result<TimeFormat> read_strftime_format(std::string_view pattern);

bool is_sound_format(std::span<const std::int64_t> fields, std::span<const std::string> texts);
void append_formatted(std::string& out, std::int64_t time_us, std::span<const std::int64_t> fields,
                      std::span<const std::string> texts);

// As a cast does: 2026-01-31, then 12:00:00.25, and for an interval 3 days 04:05:06.
void append_date(std::string& out, std::int64_t time_us);
void append_clock(std::string& out, std::int64_t length_us);
void append_date_and_time(std::string& out, std::int64_t time_us);
void append_interval(std::string& out, Int128 length_us);

}  // namespace th::query
