#include "cli/load/old_parquet.h"

#include "base/contains.h"
#include "ingest/column_names.h"
#include "ingest/read_rows.h"
#include "ingest/row_search.h"
#include "os/time_zones.h"

namespace th::load {
namespace {

constexpr std::size_t kLinesAtOnce = 1024;
// A file is cut into so many parts, and of each the last row that differs is looked for.
constexpr std::uint64_t kSampledParts = 8;

class LineReader {
 public:
  explicit LineReader(Source& source) : source_(source) {}

  // Fewer lines only at the end.
  Result<Bytes> next(std::size_t lines) {
    std::size_t end = 0;
    while (lines > 0) {
      if (const std::size_t found = held_.find('\n', end); found != Bytes::npos) {
        end = found + 1;
        --lines;
        continue;
      }
      const Bytes more = TH_TRY(source_.read(64_KiB));
      if (more.empty()) break;
      held_ += more;
    }
    Bytes taken = held_.substr(0, end);
    held_.erase(0, end);
    return taken;
  }

 private:
  Source& source_;
  Bytes held_;
};

struct KnownRow {
  std::uint64_t key = 0;  // Its search_digest().
  RowRun before;
};

// One reading of a file, some lines at a time.
struct Batch {
  const Query& query;
  ReadOptions options;
  RowRun run;
  Bytes lines;
  std::vector<KnownRow> rows;  // Up to the first line that cannot be read.

  void read(const Schema& schema) {
    options.skipped_rows = run.rows;
    options.skipped_digest = run.digest;
    rows.clear();
    RowSink note = [&](const ReadRow& row) {
      rows.push_back({search_digest(schema, row.values), std::exchange(run, row.through)});
    };
    std::ignore = read_rows(schema, Format::json, options, lines, note);
  }
};

std::string line_at(std::string_view lines, std::size_t index) {
  for (; index > 0; --index) lines.remove_prefix(lines.find('\n') + 1);
  return std::string(lines.substr(0, lines.find('\n') + 1));
}

PlacedLine place(const Batch& batch, std::size_t at) {
  Query query = batch.query;
  if (batch.options.partial_rows) query["on_conflict"] = "update";
  return place_line(line_at(batch.lines, at), std::move(query), batch.rows[at].before);
}

}  // namespace

std::vector<OldReading> old_readings(ParquetOptions now, bool reads_folders) {
  std::vector<OldReading> readings;
  if (!now.old_values) readings.push_back({{.nan_is_null = now.nan_is_null, .old_values = true}, "--old-parquet"});
  if (now.nan_is_null) {
    readings.push_back({{.nan_is_text = true}, "--null ''"});
    readings.push_back({{.old_values = true}, "--old-parquet and --null ''"});
  }
  for (std::size_t at = 0, count = readings.size(); reads_folders && at < count; ++at)
    readings.push_back({readings[at].options, readings[at].flags + " and --folders=ignore", true});
  return readings;
}

bool may_read_otherwise(const Schema& schema, const DeclaredTypes& declared, const ReadOptions& options,
                        bool nan_is_null) {
  const ColumnNames names(schema);
  return std::ranges::any_of(declared, [&](const auto& column) {
    const std::optional<std::size_t> at = names.find(column.first);
    if (!at || !(numbering_columns(schema) || contains(schema.primary_key, schema.columns[*at].id))) return false;
    const bool as_text = schema.columns[*at].type == ColumnType::string;
    if (as_text && nan_is_null) return true;
    return column.second == "timestamp" ? as_text || options.timezone : as_text && column.second == "float64";
  });
}

Result<std::optional<Parting>> find_parting(const Schema& schema, std::uint64_t file_rows, ReadLines old,
                                            ReadLines present, bool partial_rows) {
  LineReader old_reader(old.source);
  LineReader new_reader(present.source);
  Batch before{old.query, TH_TRY(parse_read_options(old.query, find_system_zone))};
  Batch now{present.query, TH_TRY(parse_read_options(present.query, find_system_zone))};
  before.options.partial_rows = now.options.partial_rows = partial_rows;
  const std::uint64_t stride = file_rows / kSampledParts + 1;
  // By the parts that lie after them. The first row that differs has a place of its own.
  std::map<std::uint64_t, std::pair<PlacedLine, PlacedLine>, std::greater<>> samples;
  for (std::uint64_t first = 0, rows = kLinesAtOnce; rows == kLinesAtOnce; first += rows) {
    now.lines = TH_TRY(new_reader.next(kLinesAtOnce));
    Result<Bytes> old_text = old_reader.next(kLinesAtOnce);
    if (!old_text && old_text.error().code == Code::bad_request) break;
    before.lines = TH_TRY(std::move(old_text));
    const bool same = before.lines == now.lines && before.run.digest == now.run.digest && old.query == present.query;
    now.read(schema);
    if (same) {
      before.run = now.run;
      before.rows = now.rows;
    } else {
      before.read(schema);
    }
    rows = std::min(before.rows.size(), now.rows.size());
    std::map<std::uint64_t, std::size_t> chosen;
    for (std::size_t at = 0; at < rows; ++at) {
      if (before.rows[at].key == now.rows[at].key) continue;
      chosen[samples.empty() && chosen.empty() ? kSampledParts : (file_rows - first - at - 1) / stride] = at;
    }
    for (const auto& [part, at] : chosen) samples[part] = {place(before, at), place(now, at)};
  }
  if (samples.empty()) return std::nullopt;
  const bool numbered = numbering_columns(schema).has_value();
  const auto is_time = [&](ColumnId column) { return schema.find(column)->type == ColumnType::timestamp; };
  Parting parting{
      .how = "as an earlier release read them, with other values for floats as text, the text nan or Spark's times",
      .way_on = numbered ? "source=NAME, with a name of their own"
                         : "--new-parquet, which is right whenever no release before 0.3.0 has loaded this table",
      .shifts_keys = !numbered && now.options.timezone && std::ranges::any_of(schema.primary_key, is_time)};
  for (const auto& [part, lines] : samples) {
    parting.old_lines.push_back(lines.first);
    parting.new_lines.push_back(lines.second);
  }
  return parting;
}

}  // namespace th::load
