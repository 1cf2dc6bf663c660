#pragma once

#include <span>

#include "ingest/read_options.h"
#include "rows/schema.h"

namespace th {

// Takes one value for each column of the schema. Strings last until it returns.
using RowSink = Fn<void(std::span<const Value> row, std::uint64_t line)>;

// Stops at the first bad row, with an error that names its line and column. After an error, rows that the sink already
// took may have been misread.
Result<> read_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                   RowSink& sink);

// Drops a byte-order mark. Refuses what is empty or plainly not UTF-8 text, saying what it is.
Result<std::string_view> text_of(std::string_view body);

// The two formats, from text.
Result<> read_csv(const Schema& schema, const ReadOptions& options, std::string_view text, RowSink& sink);
Result<> read_json(const Schema& schema, const ReadOptions& options, std::string_view text, RowSink& sink);

}  // namespace th
