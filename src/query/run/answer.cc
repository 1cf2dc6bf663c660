#include "query/run/answer.h"

#include <set>

#include "ingest/formats/cell_text.h"
#include "ingest/formats/timestamps.h"
#include "query/run/arrays.h"

namespace th::query {
namespace {

void append_text(std::string& out, std::string_view text) { append_json(out, {.type = ColumnType::string}, text); }

void append_cell(std::string& out, Int128 value, Type type) {
  const auto narrow = static_cast<std::int64_t>(value);
  if (type.kind == Kind::exact) return append_decimal(out, value, type.scale);
  if (type.kind == Kind::boolean) return append_json(out, {.type = ColumnType::boolean}, narrow);
  if (type.is_float()) {
    const double number = real_of(printable(value, type));
    return append_json(out, {.type = ColumnType::float64}, std::isfinite(number) ? number : Value());
  }
  if (type.kind == Kind::interval || type.kind == Kind::time_of_day) {
    append_as_text(out += '"', value, type);
    return void(out += '"');
  }
  if (type.kind != Kind::date) return append_json(out, {.type = ColumnType::timestamp}, narrow);
  const std::string time = format_timestamp(narrow);
  append_text(out, std::string_view(time).substr(0, time.find('T')));
}

void append_elements(std::string& out, std::string_view array, Type type) {
  out += '[';
  for (std::string_view before; const std::optional<std::string>& text : read_elements(array).value_or(Elements())) {
    out += std::exchange(before, ",");
    const std::optional<Int128> cell = text && type != kText ? read_cell(*text, type) : std::nullopt;
    cell ? append_cell(out, *cell, type) : text&& type == kText ? append_text(out, *text) : void(out += "null");
  }
  out += ']';
}

void append_value(std::string& out, const Values& column, Row row) {
  if (column.flags[row] != 0) return void(out += "null");
  if (is_array(column.type)) return append_elements(out, column.text_at(row), element_of(column.type));
  column.type.kind == Kind::text ? append_text(out, column.text_at(row))
                                 : append_cell(out, column.cells[row], column.type);
}

// As JSON strings.
std::vector<std::string> distinct_names(std::span<const Heading> headings) {
  std::set<std::string> written;
  for (const Heading& heading : headings) written.insert(heading.name);
  std::set<std::string> taken;
  std::vector<std::string> names;
  for (const Heading& heading : headings) {
    std::string name = heading.name;
    for (int number = 1; taken.contains(name) || (number > 1 && written.contains(name)); ++number)
      name = fmt::format("{}_{}", heading.name, number);
    append_text(names.emplace_back(), name);
    taken.insert(std::move(name));
  }
  return names;
}

}  // namespace

std::string Heading::type_name() const {
  constexpr std::array kNames{"int32",  "int64",     "decimal", "float64",  "bool",
                              "string", "timestamp", "date",    "interval", "time"};
  if (!array_type.empty()) return array_type;
  return sort == Sort::decimal ? fmt::format("decimal({},{})", precision, scale) : kNames.at(std::to_underlying(sort));
}

Result<std::string> to_json(const Answer& answer, const Allowance& allowance) {
  Work work(allowance);
  TH_TRY(work.hold(answer.rows.size_bytes()));
  const std::vector<std::string> names = distinct_names(answer.headings);
  std::string out = R"({"columns":[)";
  for (std::size_t at = 0; at < names.size(); ++at)
    out +=
        fmt::format(R"({}{{"name":{},"type":"{}"}})", at == 0 ? "" : ",", names[at], answer.headings[at].type_name());
  out += R"(],"rows":[)";
  for (Row row = 0; row < answer.rows.rows; ++row) {
    const std::size_t start = out.size();
    out += row == 0 ? "{" : ",{";
    for (std::size_t at = 0; at < names.size(); ++at) {
      out.append(at == 0 ? "" : ",").append(names[at]) += ':';
      append_value(out, answer.rows[at], row);
    }
    out += '}';
    if (out.size() > allowance.budget.partial_bytes) {
      return fail(Code::budget, "partial_bytes", "the answer exceeds {} bytes; give a LIMIT",
                  allowance.budget.partial_bytes);
    }
    TH_TRY(work.hold(2 * (out.size() - start)));
    TH_TRY(work.meter().spend(4 * (out.size() - start)));
  }
  return std::move(out) + "]}";
}

}  // namespace th::query
