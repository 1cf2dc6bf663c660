#include "pgwire/column_writer.h"

#include <absl/strings/numbers.h>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/cell_text.h"
#include "pgwire/sqlstate.h"
#include "query/run/arrays.h"
#include "query/run/calendar.h"

namespace th::pgwire {
namespace {

using query::kDayUs;
using query::Kind;
using query::Row;

template <class Test>
bool all_values(const query::Values& column, Test test) {
  for (Row row = 0; row < column.cells.size(); ++row) {
    if (column.flags[row] == 0 && !test(column.cells[row])) return false;
  }
  return true;
}

// Of the text of an element.
Result<Bytes> element_as_binary(const std::string& text, query::Type element, Oid type) {
  if (is_string(type)) return text;
  const std::optional<Int128> cell = element.kind != Kind::text ? query::read_cell(text, element) : std::nullopt;
  if (!cell)
    return refuse("feature_not_supported", "{} cannot be sent in binary; cast its array to text", quoted_text(text));
  query::Values column{element};
  column.append(*cell);
  Bytes out;
  const absl::TimeZone any_zone;
  TH_TRY(ColumnWriter::make(column, type, /*is_binary=*/true, any_zone)).append(out, 0);
  return out;
}

// Such a value is a string in PostgreSQL's text form.
Result<Bytes> as_binary(std::string_view text, query::Type array, Oid type) {
  const query::PgType* const element_type = query::find_element_type(type);
  if (element_type == nullptr)
    return refuse("feature_not_supported", "a column of the type {} cannot be sent in binary; cast it to text", type);
  Elements elements = TH_TRY(read_text_array(text));
  for (auto& element : elements) {
    if (element) element = TH_TRY(element_as_binary(*element, query::element_of(array), element_type->oid));
  }
  Bytes out;
  put_binary_array(out, elements, element_type->oid);
  return out;
}

}  // namespace

// The ways to write a cell.
struct ColumnWriter::Forms {
  using Writer = const ColumnWriter&;

  static Int128 cell(Writer writer, Row row) { return writer.column_->cells[row]; }
  static std::int64_t narrow(Writer writer, Row row) { return static_cast<std::int64_t>(cell(writer, row)); }
  static Int128 whole(Writer writer, Row row) {
    return writer.unit_ == 1 ? cell(writer, row) : cell(writer, row) / writer.unit_;
  }
  static double real(Writer writer, Row row) {
    const query::Type type = writer.column_->type;
    if (type.is_float()) return query::real_of(query::printable(cell(writer, row), type));
    Bytes digits;
    append_decimal(digits, cell(writer, row), type.scale);
    double nearest = 0;
    std::ignore = absl::SimpleAtod(digits, &nearest);
    return nearest;
  }

  template <class Integer>
  static Result<Append> of_integer(ColumnWriter& writer, bool is_binary) {
    const Int128 unit = writer.unit_ = query::power_of_ten(writer.column_->type.scale);
    const auto fits = [unit](Int128 value) {
      if (unit == 1) return value == static_cast<Integer>(value);
      return value % unit == 0 && value / unit == static_cast<Integer>(value / unit);
    };
    if (writer.column_->type.kind != Kind::exact || !all_values(*writer.column_, fits)) return other_result_type();
    if (is_binary) return [](Writer own, Bytes& out, Row row) { put(out, static_cast<Integer>(whole(own, row))); };
    return [](Writer own, Bytes& out, Row row) { append_decimal(out, whole(own, row), 0); };
  }

  template <class Float, class Bits>
  static Result<Append> of_float(Writer writer, bool is_binary) {
    if (!writer.column_->type.is_number()) return other_result_type();
    if (is_binary)
      return [](Writer own, Bytes& out, Row row) { put(out, std::bit_cast<Bits>(static_cast<Float>(real(own, row)))); };
    return [](Writer own, Bytes& out, Row row) { append_float(out, static_cast<Float>(real(own, row))); };
  }

  static Result<Append> of_numeric(Writer writer, bool is_binary) {
    if (writer.column_->type.kind != Kind::exact) return other_result_type();
    if (is_binary)
      return [](Writer own, Bytes& out, Row row) { put_numeric(out, cell(own, row), own.column_->type.scale); };
    return [](Writer own, Bytes& out, Row row) { append_decimal(out, cell(own, row), own.column_->type.scale); };
  }

  static Result<Append> of_boolean(Writer writer, bool is_binary) {
    if (writer.column_->type.kind != Kind::boolean) return other_result_type();
    if (is_binary) return [](Writer own, Bytes& out, Row row) { out += cell(own, row) != 0 ? '\1' : '\0'; };
    return [](Writer own, Bytes& out, Row row) { out += cell(own, row) != 0 ? 't' : 'f'; };
  }

  static Result<Append> of_date(Writer writer, bool is_binary) {
    if (writer.column_->type.kind != Kind::date) return other_result_type();
    if (!is_binary) return [](Writer own, Bytes& out, Row row) { append_date(out, narrow(own, row)); };
    return [](Writer own, Bytes& out, Row row) {
      put<std::int32_t>(out, query::floor_divide(narrow(own, row), kDayUs) - kEpochDays);
    };
  }

  static Result<Append> of_time(Writer writer, bool is_binary) {
    if (const Kind kind = writer.column_->type.kind; kind != Kind::time && kind != Kind::local_time)
      return other_result_type();
    if (!is_binary) return [](Writer own, Bytes& out, Row row) { append_time(out, narrow(own, row), own.zone_); };
    if (!all_values(*writer.column_, [](Int128 time_us) { return time_us - kEpochDays * kDayUs > INT64_MIN; }))
      return refuse("datetime_field_overflow", "timestamp out of range");
    return [](Writer own, Bytes& out, Row row) { put(out, narrow(own, row) - kEpochDays * kDayUs); };
  }

  static Result<Append> of_interval(Writer writer, bool is_binary) {
    if (writer.column_->type.kind != Kind::interval) return other_result_type();
    if (!is_binary) {
      return [](Writer own, Bytes& out, Row row) {
        append_interval(out, 0, narrow(own, row) / kDayUs, narrow(own, row) % kDayUs);
      };
    }
    return [](Writer own, Bytes& out, Row row) {
      put(out, narrow(own, row) % kDayUs);
      put<std::int32_t>(out, narrow(own, row) / kDayUs);
      put<std::int32_t>(out, 0);
    };
  }

  static Result<Append> of_time_of_day(Writer writer, bool is_binary) {
    if (writer.column_->type.kind != Kind::time_of_day) return other_result_type();
    if (is_binary) return [](Writer own, Bytes& out, Row row) { put(out, narrow(own, row)); };
    return [](Writer own, Bytes& out, Row row) { append_interval(out, 0, 0, narrow(own, row)); };
  }

  static Result<Append> of_string(ColumnWriter& writer, Oid type, bool is_binary) {
    const query::Values& column = *writer.column_;
    if (column.type.kind != Kind::text) return other_result_type();
    if (!is_binary || is_string(type)) return [](Writer own, Bytes& out, Row row) { out += own.column_->text_at(row); };
    for (Row row = 0; row < column.cells.size(); ++row)
      writer.arrays_.push_back(writer.is_null(row) ? Bytes()
                                                   : TH_TRY(as_binary(column.text_at(row), column.type, type)));
    return [](Writer own, Bytes& out, Row row) { out += own.arrays_[row]; };
  }

  static Result<Append> of(ColumnWriter& writer, Oid type, bool is_binary) {
    switch (type) {
      case oid::kInt2:
        return of_integer<std::int16_t>(writer, is_binary);
      case oid::kInt4:
        return of_integer<std::int32_t>(writer, is_binary);
      case oid::kInt8:
        return of_integer<std::int64_t>(writer, is_binary);
      case oid::kOid:
        return of_integer<std::uint32_t>(writer, is_binary);
      case oid::kFloat4:
        return of_float<float, std::uint32_t>(writer, is_binary);
      case oid::kFloat8:
        return of_float<double, std::uint64_t>(writer, is_binary);
      case oid::kNumeric:
        return of_numeric(writer, is_binary);
      case oid::kBool:
        return of_boolean(writer, is_binary);
      case oid::kDate:
        return of_date(writer, is_binary);
      case oid::kTimestamp:
      case oid::kTimestampTz:
        return of_time(writer, is_binary);
      case oid::kTime:
        return of_time_of_day(writer, is_binary);
      case oid::kInterval:
        return of_interval(writer, is_binary);
      default:
        return of_string(writer, type, is_binary);
    }
  }
};

Result<ColumnWriter> ColumnWriter::make(const query::Values& column, Oid type, bool is_binary,
                                        const absl::TimeZone& zone) {
  ColumnWriter writer;
  writer.column_ = &column;
  if (type == oid::kTimestampTz) writer.zone_ = &zone;
  // Nulls have any type.
  if (!all_values(column, [](Int128 /*value*/) { return false; }))
    writer.append_ = TH_TRY(Forms::of(writer, type, is_binary));
  return writer;
}

}  // namespace th::pgwire
