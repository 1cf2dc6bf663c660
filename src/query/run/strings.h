#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// SQL's functions of strings in UTF-8. Places and lengths are in characters, and places count from 1. One that gives
// false has no result, or one that is longer than a cell.
namespace th::query::strings {

std::int64_t length(std::string_view text);
// Zero if it is absent.
std::int64_t place_of(std::string_view text, std::string_view part);
std::int64_t first_code_point(std::string_view text);
// % stands for any characters, and _ for one, unless it follows the escape, which is one byte or none.
bool is_like(std::string_view text, std::string_view pattern, std::string_view escape = "");

// A negative count leaves out so many at the other end.
std::string_view left(std::string_view text, std::int64_t count);
std::string_view right(std::string_view text, std::int64_t count);
// A negative start counts from the end, and a negative count goes backwards.
std::string_view substring(std::string_view text, std::int64_t start, std::int64_t count);
std::string_view trim_start(std::string_view text, std::string_view characters);
std::string_view trim_end(std::string_view text, std::string_view characters);
// A negative number counts from the end. The separator is not empty.
std::string_view split_part(std::string_view text, std::string_view separator, std::int64_t number);

void append_upper(std::string& out, std::string_view text);
void append_lower(std::string& out, std::string_view text);
// Each word of letters and digits starts with a capital, and has no other.
void append_capitalized(std::string& out, std::string_view text);
bool append_character(std::string& out, std::int64_t code_point);
void append_reversed(std::string& out, std::string_view text);
// Each character of `from` becomes the one at its place in `to`, or is dropped.
void append_translated(std::string& out, std::string_view text, std::string_view from, std::string_view to);
bool append_replaced(std::string& out, std::string_view text, std::string_view part, std::string_view by);
// The first characters of the text over and over.
bool append_cycle(std::string& out, std::string_view text, std::int64_t count);

}  // namespace th::query::strings
