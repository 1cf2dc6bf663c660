#include "query/run/answer.h"

#include <set>

#include "ingest/formats/cell_text.h"
#include "ingest/formats/timestamps.h"
#include "query/run/arrays.h"

namespace th::query {
namespace {

void append_text(std::string& out, std::string_view text) { append_json(out, {.type = ColumnType::string}, text); }

// JSON has no infinity and no NaN.
bool has_json(Int128 value, Type type) { return !type.is_float() || std::isfinite(real_of(value)); }

void append_cell(std::string& out, Int128 value, Type type) {
  const auto narrow = static_cast<std::int64_t>(value);
  if (type.kind == Kind::exact) return append_decimal(out, value, type.scale);
  if (type.kind == Kind::boolean) return append_json(out, {.type = ColumnType::boolean}, narrow);
  if (type.is_float()) return append_json(out, {.type = ColumnType::float64}, real_of(value));
  if (type.kind == Kind::interval || type.kind == Kind::time_of_day) {
    append_as_text(out += '"', value, type);
    return void(out += '"');
  }
  if (type.kind != Kind::date) return append_json(out, {.type = ColumnType::timestamp}, narrow);
  const std::string time = format_timestamp(narrow);
  append_text(out, std::string_view(time).substr(0, time.find('T')));
}

// No less than its escapes make it.
std::uint64_t json_size_of(std::string_view text) {
  std::uint64_t size_bytes = text.size();
  for (const unsigned char each : text)
    size_bytes += each == '"' || each == '\\' || each == '\n' ? 1 : each < ' ' ? 5 : 0;
  return size_bytes;
}

// One value can be a list of any size, so each is paid for as it is written.
class JsonWriter {
 public:
  JsonWriter(std::string& out, Work& work) : out_(out), work_(work) {}

  Result<> append(const Values& column, Row row) {
    if (column.flags[row] != 0) {
      out_ += "null";
    } else if (is_array(column.type)) {
      TH_TRY(append_elements(column.text_at(row), element_of(column.type)));
    } else if (column.type.kind == Kind::text) {
      TH_TRY(grow_to(out_.size() + json_size_of(column.text_at(row))));
      append_text(out_, column.text_at(row));
    } else {
      if (!has_json(column.cells[row], column.type)) return overflow();
      append_cell(out_, column.cells[row], column.type);
    }
    return grow_to(out_.size());
  }

 private:
  Result<> append_elements(std::string_view array, Type type) {
    out_ += '[';
    for (ElementReader reader(array); reader.next();) {
      if (reader.place() > 1) out_ += ',';
      const std::optional<std::string>& text = reader.element();
      if (!text || type == kText) {
        text ? append_text(out_, *text) : void(out_ += "null");
      } else {
        const std::optional<Int128> cell = read_cell(*text, type);
        if (!cell || !has_json(*cell, type)) return overflow();
        append_cell(out_, *cell, type);
      }
      TH_TRY(grow_to(out_.size()));
    }
    out_ += ']';
    return {};
  }

  Result<> grow_to(std::uint64_t size_bytes) {
    if (size_bytes <= paid_bytes_) return {};
    TH_TRY(check_answer_size(size_bytes, work_.budget()));
    const std::uint64_t more_bytes = size_bytes - std::exchange(paid_bytes_, size_bytes);
    TH_TRY(work_.hold(2 * more_bytes));
    return work_.meter().spend(4 * more_bytes);
  }

  std::string& out_;
  Work& work_;
  std::uint64_t paid_bytes_ = 0;
};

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

Result<> check_answer_size(std::uint64_t size_bytes, const abi::Budget& budget) {
  if (size_bytes <= budget.partial_bytes) return {};
  return fail(Code::budget, "partial_bytes", "the answer exceeds {} bytes; give a LIMIT", budget.partial_bytes);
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
  JsonWriter writer(out, work);
  for (Row row = 0; row < answer.rows.rows; ++row) {
    out += row == 0 ? "{" : ",{";
    for (std::size_t at = 0; at < names.size(); ++at) {
      out.append(at == 0 ? "" : ",").append(names[at]) += ':';
      TH_TRY(writer.append(answer.rows[at], row));
    }
    out += '}';
  }
  return std::move(out) + "]}";
}

}  // namespace th::query
