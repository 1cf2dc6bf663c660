#include "pgwire/answer.h"

#include "base/codec.h"
#include "base/contains.h"
#include "pgwire/column_writer.h"
#include "pgwire/settings.h"
#include "pgwire/sqlstate.h"

namespace th::pgwire {
namespace {

using query::Row;
using Writers = std::vector<ColumnWriter>;

constexpr Row kRowsBetweenChecks = 64;

Field field_of(const query::Heading& heading, Oid type) {
  const query::PgType* const known = query::find_pg_type(type);
  const bool has_digits = type == oid::kNumeric && heading.precision != 0;
  return {heading.name, type, known != nullptr ? known->size_bytes : std::int16_t{-1},
          has_digits ? query::numeric_modifier(heading.precision, heading.scale) : -1};
}

// Where no description could be had, a number has the narrowest type that holds its value. A product with a
// quotient is described as a float, and is exact if its parameter turns out to be whole.
bool is_as_promised(Oid type, Oid promised) {
  const query::PgType* const element = query::find_element_type(type);
  const query::PgType* const promised_element = query::find_element_type(promised);
  if (element != nullptr && promised_element != nullptr) return is_as_promised(element->oid, promised_element->oid);
  return type == promised || (type == oid::kInt4 && promised == oid::kInt8) ||
         (is_integer(type) && promised == oid::kNumeric) ||
         ((is_integer(type) || type == oid::kNumeric) && promised == oid::kFloat8);
}

abi::Response response_of(Reply reply) { return {200, "application/octet-stream", std::move(reply).into_body()}; }

// A DataRow has the same body as a row of a binary COPY.
void put_values(Bytes& out, const Writers& writers, Row row) {
  put<std::int16_t>(out, writers.size());
  for (const ColumnWriter& writer : writers) {
    put<std::int32_t>(out, -1);
    if (writer.is_null(row)) continue;
    const std::size_t start = out.size();
    writer.append(out, row);
    patch_size(out, start - sizeof(std::int32_t), out.size() - start);
  }
}

// ---- COPY

// For the text that starts at `start`.
void escape(Bytes& out, std::size_t start, const CopyFormat& format) {
  constexpr std::string_view kControls = "\b\t\n\v\f\r";
  const bool is_csv = format.kind == CopyFormat::Kind::csv;
  const auto is_special = [&](char each) {
    if (each == static_cast<char>(format.delimiter)) return true;
    if (is_csv) return each == static_cast<char>(format.quote) || each == '\n' || each == '\r';
    return each == '\\' || (each >= kControls.front() && each <= kControls.back());
  };
  const std::string_view plain = std::string_view(out).substr(start);
  if (std::ranges::none_of(plain, is_special) && !(is_csv && (plain == format.null || plain == "\\."))) return;
  const std::string text(plain);
  out.resize(start);
  if (is_csv) out += format.quote;
  for (const char each : text) {
    if (is_csv ? each == static_cast<char>(format.quote) : is_special(each)) out += is_csv ? each : '\\';
    const std::size_t control = is_csv ? std::string_view::npos : kControls.find(each);
    out += control != std::string_view::npos ? "btnvfr"[control] : each;
  }
  if (is_csv) out += format.quote;
}

// `append(at)` writes one column's text, or gives false for a null.
template <class Append>
void put_line(Bytes& out, std::size_t columns, const CopyFormat& format, Append append) {
  for (std::size_t at = 0; at < columns; ++at) {
    if (at > 0) out += format.delimiter;
    const std::size_t start = out.size();
    append(at) ? escape(out, start, format) : void(out += format.null);
  }
  out += '\n';
}

bool is_binary(const std::optional<CopyFormat>& copy) { return copy && copy->kind == CopyFormat::Kind::binary; }

// Clients expect the start of a binary COPY in the message of its first row, or else of its end.
Bytes& with_signature(Bytes& out) {
  using namespace std::string_view_literals;
  return out.size() == kHeadBytes ? out += "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0"sv : out;
}

void put_header(Bytes& out, std::span<const Field> fields, const CopyFormat& format) {
  const Message message(out, 'd');
  put_line(out, fields.size(), format, [&](std::size_t at) { return out += fields[at].name, true; });
}

void put_end_of_binary_copy(Bytes& out) {
  const Message message(out, 'd');
  put<std::int16_t>(with_signature(out), -1);
}

void put_row(Bytes& out, const Writers& writers, Row row, const std::optional<CopyFormat>& copy) {
  const Message message(out, copy ? 'd' : 'D');
  if (!copy) return put_values(out, writers, row);
  if (is_binary(copy)) return put_values(with_signature(out), writers, row);
  put_line(out, writers.size(), *copy,
           [&](std::size_t at) { return !writers[at].is_null(row) && (writers[at].append(out, row), true); });
}

std::uint64_t text_bytes_in(const query::Relation& relation, Row row) {
  std::uint64_t size_bytes = 0;
  for (const auto& column : relation.columns)
    size_bytes += column->texts && column->flags[row] == 0 ? column->text_at(row).size() : 0;
  return size_bytes;
}

Result<> put_rows(Bytes& out, const Writers& writers, const query::Relation& relation,
                  const std::optional<CopyFormat>& copy, query::Work& work) {
  const std::uint64_t most_bytes = work.budget().partial_bytes;
  const Row rows = relation.rows;
  std::size_t counted_bytes = 0;
  for (Row row = 0; row < rows; ++row) {
    // Its columns may all show one long list.
    TH_TRY(query::check_answer_size(out.size() + text_bytes_in(relation, row), work.budget()));
    put_row(out, writers, row, copy);
    TH_TRY(query::check_answer_size(out.size(), work.budget()));
    if (row % kRowsBetweenChecks != kRowsBetweenChecks - 1) continue;
    if (counted_bytes == 0) out.reserve(std::min(out.size() / kRowsBetweenChecks * rows * 9 / 8, most_bytes));
    const std::size_t more_bytes = out.size() - std::exchange(counted_bytes, out.size());
    TH_TRY(work.hold(2 * more_bytes));
    TH_TRY(work.meter().spend(2 * more_bytes));
  }
  return {};
}

}  // namespace

Result<std::optional<Inquiry>> inquiry_of(const abi::Request& request) {
  if (request.path != kPath) return std::nullopt;
  return TH_TRY(decode<Inquiry>(request.body));
}

query::Question question_of(const Inquiry& inquiry, const abi::Request& request) {
  return {.sql = inquiry.sql,
          .parameters = inquiry.parameters,
          .parameter_types = inquiry.parameter_types,
          .readable = request.caller,
          .now_us = *inquiry.now_us != 0 ? *inquiry.now_us : request.accepted_us,
          .most_rows = inquiry.most_rows,
          .session = inquiry.session};
}

Result<> check_right(const abi::Request& request, const Catalog& catalog) {
  return query::check_right(question_of(TH_TRY(decode<Inquiry>(request.body)), request), catalog);
}

abi::Response render(const query::Description& description, std::int64_t now_us, Level level) {
  Reply reply{{.parameter_types = description.parameter_types}};
  reply.description.now_us.set(level, now_us);
  for (const query::Heading& heading : description.headings)
    reply.description.fields.push_back(field_of(heading, heading.oid));
  return response_of(std::move(reply));
}

Result<abi::Response> render(const query::Answer& answer, const Inquiry& inquiry, const Allowance& allowance) {
  const std::size_t columns = answer.headings.size();
  const bool is_promised = !inquiry.promised_types.empty();
  if (is_promised && inquiry.promised_types.size() != columns) return other_result_type();
  if (!inquiry.formats.fit(columns)) {
    return refuse("protocol_violation", "bind message has {} result formats but query has {} columns",
                  inquiry.formats.binary.size(), columns);
  }
  const absl::TimeZone zone = TH_TRY(zone_of(inquiry.session.settings));
  const bool copies_binary = is_binary(inquiry.copy);
  Reply reply{{.rows = answer.rows.rows}};
  Writers writers;
  for (std::size_t at = 0; at < columns; ++at) {
    const Oid type = is_promised ? inquiry.promised_types[at] : answer.headings[at].oid;
    if (!is_as_promised(answer.headings[at].oid, type) && contains(answer.rows[at].flags, std::uint8_t{0}))
      return other_result_type();
    const bool in_binary = inquiry.copy ? copies_binary : inquiry.formats.is_binary(at);
    reply.description.fields.push_back(field_of(answer.headings[at], type));
    writers.push_back(TH_TRY(ColumnWriter::make(answer.rows[at], type, in_binary, zone)));
  }
  query::Work work(allowance);
  TH_TRY(work.hold(answer.rows.size_bytes()));
  if (inquiry.copy && inquiry.copy->has_header && !copies_binary)
    put_header(reply.messages, reply.description.fields, *inquiry.copy);
  TH_TRY(put_rows(reply.messages, writers, answer.rows, inquiry.copy, work));
  if (copies_binary) put_end_of_binary_copy(reply.messages);
  return response_of(std::move(reply));
}

}  // namespace th::pgwire
