#pragma once

// For tests and the fuzzer: what the readers make of some text, as text.

#include "ingest/formats/cell_text.h"
#include "ingest/formats/cells.h"
#include "ingest/formats/cutter.h"
#include "ingest/formats/read_rows.h"
#include "ingest/formats/schema_json.h"
#include "ingest/proposal/propose_schema.h"

namespace th::reading {

inline std::string spell(const Schema& schema, std::span<const Value> row) {
  std::vector<std::string> cells;
  for (const Value& value : row) cells.push_back(cell_to_json(schema.columns[cells.size()], value));
  return fmt::to_string(fmt::join(cells, " "));
}

// One "line: cell cell ..." for each row.
using Rows = std::vector<std::string>;

inline Result<Rows> whole(const Schema& schema, Format format, const ReadOptions& options, std::string_view body) {
  Rows rows;
  RowSink sink = [&](const ReadRow& row) {
    rows.push_back(fmt::format("{}: {}", row.line, spell(schema, row.values)));
  };
  TH_TRY(read_rows(schema, format, options, body, sink));
  return rows;
}

// As `load` would: `first` bytes, then `step` at a time.
inline Result<Rows> in_pieces(const Schema& schema, Format format, ReadOptions options, std::string_view body,
                              std::size_t first, std::size_t step) {
  Rows rows;
  const auto read = [&](const Piece& piece) -> Result<> {
    options.skipped_lines = piece.skipped_lines;
    for (std::string& row : TH_TRY(whole(schema, format, options, piece.body))) rows.push_back(std::move(row));
    return {};
  };
  Cutter cutter(schema, format, options);
  for (std::size_t size = first; size <= body.size(); body.remove_prefix(size), size = step) {
    if (const auto piece = TH_TRY(cutter.add(body.substr(0, size)))) TH_TRY(read(*piece));
  }
  TH_TRY(read(cutter.finish(body)));
  return rows;
}

inline Result<Schema> propose(Format format, const ReadOptions& options, std::string_view body, std::size_t first,
                              std::size_t step) {
  SchemaProposer proposer(options);
  TH_TRY(proposer.add_file(format, {}, [&]() -> Result<Bytes> {
    Bytes bytes(body.substr(0, std::exchange(first, step)));
    body.remove_prefix(bytes.size());
    return bytes;
  }));
  return proposer.finish();
}

}  // namespace th::reading
