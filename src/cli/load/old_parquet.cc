#include "cli/load/old_parquet.h"

#include "cli/load/file_sender.h"
#include "ingest/column_names.h"
#include "os/time_zones.h"

namespace th::load {
namespace {

constexpr std::size_t kLinesAtOnce = 1024;
// A file is cut into so many parts, and the last row of each is looked for. Each look may cost a scan of the table.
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

// One for each row up to the first that cannot be read.
std::vector<RowRun> runs_of(const Schema& schema, ReadOptions options, const RowRun& before, std::string_view lines) {
  options.skipped_rows = before.rows;
  options.skipped_digest = before.digest;
  std::vector<RowRun> runs;
  RowSink note = [&runs](const ReadRow& row) { runs.push_back(row.through); };
  std::ignore = read_rows(schema, Format::json, options, lines, note);
  return runs;
}

std::string line_at(std::string_view lines, std::size_t index) {
  for (; index > 0; --index) lines.remove_prefix(lines.find('\n') + 1);
  return std::string(lines.substr(0, lines.find('\n') + 1));
}

Query after(Query query, const RowRun& run) {
  query["skipped_lines"] = query["skipped_rows"] = std::to_string(run.rows);
  query["skipped_digest"] = std::to_string(run.digest);
  return query;
}

Result<bool> is_stored(Client& client, const std::string& table, const PlacedLine& placed) {
  Query query = placed.query;
  query.insert({{"on_conflict", "skip"}, {"check_source", "true"}, {"only_stored", "true"}});
  const auto answer = client.send_retrying(insert_request(table, query, Format::json, placed.line));
  if (!answer && answer.error().reason != "same_start") return std::unexpected(answer.error());
  return answer.has_value();
}

}  // namespace

std::vector<OldReading> old_readings(ParquetOptions now) {
  std::vector<OldReading> readings;
  if (!now.old_values) readings.push_back({{.nan_is_null = now.nan_is_null, .old_values = true}, "--old-parquet"});
  if (now.nan_is_null) {
    readings.push_back({{.nan_is_text = true}, "--null ''"});
    readings.push_back({{.old_values = true}, "--old-parquet and --null ''"});
  }
  return readings;
}

bool may_read_otherwise(const Schema& schema, const DeclaredTypes& declared, const ReadOptions& options,
                        bool nan_is_null) {
  const ColumnNames names(schema);
  return std::ranges::any_of(declared, [&](const auto& column) {
    const std::optional<std::size_t> at = names.find(column.first);
    if (!at) return false;
    const bool as_text = schema.columns[*at].type == ColumnType::string;
    if (as_text && nan_is_null) return true;
    return column.second == "timestamp" ? as_text || options.timezone : as_text && column.second == "float64";
  });
}

Result<std::optional<Parting>> find_parting(const Schema& schema, std::uint64_t file_rows, ReadLines old,
                                            ReadLines present) {
  LineReader old_reader(old.source);
  LineReader new_reader(present.source);
  const ReadOptions old_options = TH_TRY(parse_read_options(old.query, find_system_zone));
  const ReadOptions new_options = TH_TRY(parse_read_options(present.query, find_system_zone));
  const std::uint64_t stride = file_rows / kSampledParts + 1;
  RowRun old_before;
  RowRun new_before;
  Parting parting;
  for (std::size_t rows = kLinesAtOnce; rows == kLinesAtOnce;) {
    const Bytes new_lines = TH_TRY(new_reader.next(kLinesAtOnce));
    Result<Bytes> old_text = old_reader.next(kLinesAtOnce);
    if (!old_text && old_text.error().code == Code::bad_request) break;
    const Bytes old_lines = TH_TRY(std::move(old_text));
    const std::vector<RowRun> new_runs = runs_of(schema, new_options, new_before, new_lines);
    const bool same = old_lines == new_lines && old_before.digest == new_before.digest && old.query == present.query;
    const std::vector<RowRun> old_runs = same ? new_runs : runs_of(schema, old_options, old_before, old_lines);
    rows = std::min(old_runs.size(), new_runs.size());
    for (std::size_t at = 0; at < rows; ++at) {
      const bool sampled = parting.old_lines.empty() || (file_rows - new_runs[at].rows) % stride == 0;
      if (sampled && old_runs[at].digest != new_runs[at].digest) {
        parting.old_lines.push_back({after(old.query, old_before), line_at(old_lines, at)});
        parting.new_lines.push_back({after(present.query, new_before), line_at(new_lines, at)});
      }
      old_before = old_runs[at];
      new_before = new_runs[at];
    }
  }
  return parting.old_lines.empty() ? std::nullopt : std::optional(std::move(parting));
}

Result<> refuse_if_stored_so(Client& client, const std::string& table, const Parting& parting) {
  std::size_t at = 0;
  while (at < parting.old_lines.size() && !TH_TRY(is_stored(client, table, parting.old_lines[at]))) ++at;
  if (at == parting.old_lines.size() || TH_TRY(is_stored(client, table, parting.new_lines[at]))) return {};
  return fail(
      Code::conflict, "same_start",
      "the table holds its rows as an earlier release read them, with other values for floats as text, the text nan or "
      "Spark's times. Give {} to keep those; to store them anew, first delete them in that way. If they are "
      "other rows, set source=NAME, with a name of their own",
      parting.flags);
}

}  // namespace th::load
