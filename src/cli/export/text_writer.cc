#include "cli/export/file_writers.h"
#include "ingest/formats/cell_text.h"
#include "ingest/formats/row_numbers.h"

namespace th::exports {
namespace {

constexpr std::size_t kFileBytes = 64_MiB;

class LineWriter {
 public:
  LineWriter(const Schema& schema, FileFormat format)
      : schema_(schema),
        numbering_(numbering_columns(schema)),
        json_(format == FileFormat::ndjson),
        text_(format == FileFormat::csv ? CsvText::guarded : CsvText::verbatim) {
    for (const Column& column : schema.columns) {
      const std::string_view name = column.name;
      if (json_) {
        labels_.push_back((labels_.empty() ? "{" : ",") + cell_to_json(column, name) + ":");
      } else {
        append_csv(header_, column, name, text_);
        header_ += &column == &schema.columns.back() ? '\n' : ',';
      }
    }
  }

  const std::string& header() const { return header_; }

  void append(std::string& out, std::span<const rows::ColumnValues> columns, std::size_t row) const {
    for (std::size_t at = 0; at < columns.size(); ++at) {
      const Column& column = schema_.columns[at];
      const Value value = value_at(columns[at], column.type, row);
      if (json_) {
        // Many readers of JSON would round a bare digest.
        const std::string_view quote = numbering_ && at == numbering_->digest ? "\"" : "";
        append_json(out.append(labels_[at]).append(quote), column, value);
        out += quote;
      } else {
        append_csv(at == 0 ? out : out += ',', column, value, text_);
      }
    }
    out += json_ ? "}\n" : "\n";
  }

 private:
  const Schema& schema_;
  std::optional<NumberingColumns> numbering_;
  bool json_;
  CsvText text_;
  std::string header_;
  std::vector<std::string> labels_;
};

}  // namespace

Result<> write_text(const Schema& schema, FileFormat format, std::span<const PackedRows> parts, TakeFile take) {
  const LineWriter lines(schema, format);
  std::string text = lines.header();
  std::uint64_t count = 0;
  for (const PackedRows& part : parts) {
    const std::vector<rows::ColumnValues> columns = TH_TRY(part.unpack(schema));
    for (std::uint32_t row = 0; row < part.rows; ++row, ++count) {
      if (text.size() >= kFileBytes) {
        TH_TRY(take(text, std::exchange(count, 0)));
        text.resize(lines.header().size());
      }
      lines.append(text, columns, row);
    }
  }
  return take(text, count);
}

}  // namespace th::exports
