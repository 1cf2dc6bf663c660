#include "ingest/read_rows.h"

#include <array>

#include "ingest/bad_input.h"

namespace th {

Result<std::string_view> text_of(std::string_view body) {
  constexpr std::string_view kUtf16 = "this is UTF-16; save it as UTF-8";
  constexpr std::string_view kCompressed = "this is compressed; unpack it, or use `tallyhost load`";
  constexpr std::array<std::pair<std::string_view, std::string_view>, 6> kSignatures{{
      {"\xff\xfe", kUtf16},
      {"\xfe\xff", kUtf16},
      {"\x1f\x8b", kCompressed},
      {"\x28\xb5\x2f\xfd", kCompressed},
      {"PK\x03\x04", "this is a workbook or a zip file; save the sheet as CSV"},
      {"PAR1\x15", "this is Parquet; give `tallyhost load` the file itself"},
  }};
  for (const auto& [signature, advice] : kSignatures) {
    if (body.starts_with(signature)) return at_place(1, "", bad_value("{}", advice));
  }
  if (body.starts_with("\xef\xbb\xbf")) body.remove_prefix(3);
  if (body.find_first_not_of(" \t\r\n") == std::string_view::npos)
    return at_place(1, "", bad_value("the input is empty"));
  return body;
}

Result<> read_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                   RowSink& sink) {
  const std::string_view text = TH_TRY(text_of(body));
  return format == Format::csv ? read_csv(schema, options, text, sink) : read_json(schema, options, text, sink);
}

}  // namespace th
