#pragma once

#include <arrow/array.h>
#include <arrow/result.h>

#include <cstdint>
#include <functional>
#include <string>

namespace th::parquet_text {

// What the table will make of a column's values.
struct Target {
  enum class Kind : std::uint8_t {
    unread,  // The column is left on the disk, and {} stands for each value.
    hidden,  // The same, and the rows lack it.
    text,
    float64,
    scaled,   // An integer or a decimal.
    other,    // A timestamp or a boolean.
    unknown,  // There is no table yet, and {} stands for a value that none could hold.
  };
  // What its timestamps are, if another than the file says so.
  enum class Clock : std::uint8_t { as_marked, instant, local };

  bool is_read() const { return kind != Kind::unread && kind != Kind::hidden; }

  Kind kind = Kind::unread;
  int scale = 0;
  bool nan_is_null = false;
  bool nan_is_text = false;  // In a string column. With neither, it is refused there.
  Clock clock = Clock::as_marked;
};

// What Parquet says of a column and Arrow's type does not.
enum class Meaning : std::uint8_t { plain, uuid, opaque };
// Spark's INT96 timestamps are instants, and its old calendar gives early days other numbers.
enum class Writer : std::uint8_t { other, spark, old_spark };

// Appends the value of a row, which is not null, as JSON. Returns why it cannot be stored, or null.
using Speller = std::function<const char*(std::string& out, std::int64_t row)>;

// The values without a dictionary or an extension around them.
arrow::Result<std::shared_ptr<arrow::Array>> unwrapped(std::shared_ptr<arrow::Array> values);

// Numbers become JSON numbers with all their digits, so that no option or guess about text applies to them.
// `nanoseconds` is null, or has the same timestamps in nanoseconds, wrapped around at 64 bits.
arrow::Result<Speller> make_speller(const std::shared_ptr<arrow::Array>& values, Target target, Meaning meaning,
                                    Writer writer, const std::shared_ptr<arrow::Array>& nanoseconds);

// As a table's schema spells the type, or "uint64", or "nested".
std::string declared_type(const arrow::DataType& type);

void append_json_string(std::string& out, std::string_view text);

}  // namespace th::parquet_text
