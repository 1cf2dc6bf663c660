#include "ingest/formats/cell_text.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <nlohmann/json.hpp>

#include "ingest/formats/timestamps.h"

namespace th {
namespace {

// It has a point or an exponent, so that no reader takes it for an integer.
void append_double(std::string& out, double number) {
  const std::size_t start = out.size();
  fmt::format_to(std::back_inserter(out), "{}", number);
  if (out.find_first_of(".e", start) == std::string::npos) out += ".0";
}

// For any value but a null or a text.
void append_bare(std::string& out, const Column& column, const Value& value) {
  if (const auto* number = std::get_if<double>(&value)) return append_double(out, *number);
  const std::int64_t number = std::get<std::int64_t>(value);
  if (column.type == ColumnType::timestamp) return append_timestamp(out, number);
  if (column.type != ColumnType::boolean) return append_decimal(out, number, column.scale);
  out += number != 0 ? "true" : "false";
}

}  // namespace

void append_decimal(std::string& out, __int128_t unscaled, std::size_t scale) {
  std::array<char, 40> room;  // NOLINT(*-member-init): written before it is read
  std::string_view digits(room.data(),
                          unscaled == static_cast<std::int64_t>(unscaled)
                              ? std::to_chars(room.begin(), room.end(), static_cast<std::int64_t>(unscaled)).ptr
                              : fmt::format_to(room.data(), "{}", unscaled));
  if (scale > 0) {
    if (unscaled < 0) out += '-';
    digits.remove_prefix(unscaled < 0 ? 1 : 0);
    const std::size_t whole = digits.size() - std::min(digits.size(), scale);
    out.append(whole > 0 ? digits.substr(0, whole) : "0").push_back('.');
    digits.remove_prefix(whole);
    out.append(scale - digits.size(), '0');
  }
  out += digits;
}

void append_json(std::string& out, const Column& column, const Value& value) {
  const auto* text = std::get_if<std::string_view>(&value);
  const auto is_plain = [](char each) { return each >= ' ' && each != '"' && each != '\\'; };
  if (value == Value()) {
    out += "null";
  } else if (text != nullptr && !std::ranges::all_of(*text, is_plain)) {
    out += nlohmann::json(*text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  } else if (text != nullptr) {
    (out += '"').append(*text).push_back('"');
  } else if (column.type == ColumnType::timestamp) {
    append_bare(out += '"', column, value);
    out += '"';
  } else {
    append_bare(out, column, value);
  }
}

std::string cell_to_json(const Column& column, const Value& value) {
  std::string json;
  append_json(json, column, value);
  return json;
}

// Some spreadsheets trim a field first.
bool needs_guard(std::string_view text) {
  const std::size_t first = text.find_first_not_of(' ');
  return first != std::string_view::npos && std::string_view("=+-@'\t\r\n").contains(text[first]);
}

void append_csv(std::string& out, const Column& column, const Value& value, CsvText text) {
  if (value == Value()) return;
  if (!std::holds_alternative<std::string_view>(value)) return append_bare(out, column, value);
  std::string_view rest = std::get<std::string_view>(value);
  out += '"';
  if (text == CsvText::guarded && needs_guard(rest)) out += '\'';
  for (std::size_t quote = 0; (quote = rest.find('"')) != std::string_view::npos; rest.remove_prefix(quote + 1))
    out.append(rest.substr(0, quote + 1)).push_back('"');
  out.append(rest).push_back('"');
}

}  // namespace th
