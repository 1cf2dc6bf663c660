#include "cli/load/whole_file.h"

#include "ingest/formats/read_rows.h"
#include "sandbox/time_zones.h"

namespace th::load {

Result<WholeFile> read_whole(const Schema& schema, const FileOptions& options, const Snapshot& snapshot,
                             std::size_t most_bytes) {
  const std::string& path = snapshot.path();
  WholeFile file;
  const Result<> read = [&]() -> Result<> {
    const Input input = TH_TRY(snapshot.open(&schema, options.parquet()));
    file.parquet = input.parquet;
    file.body = TH_TRY(input.text->read(most_bytes + 1));
    if (file.body.size() > most_bytes)
      return fail(Code::too_large, "usage", "it has more than {} MiB, which is the most here", most_bytes / 1_MiB);
    const Format format = input.parquet ? Format::json : guess_format(path, file.body);
    file.content_type = format == Format::csv ? "text/csv" : "application/json";
    if (!input.packed) TH_TRY(options.settle_last_line(path, format, file.body));
    file.query = TH_TRY(options.query_for(path, input, &schema));
    if (!file.query.contains("folders")) return {};
    const ReadOptions as_read = TH_TRY(parse_read_options(file.query, find_system_zone));
    return options.allow_from_folders(TH_TRY(survey_rows(schema, format, as_read, file.body)).from_folders);
  }();
  if (!read) return explain(path, file.parquet, read.error());
  return file;
}

}  // namespace th::load
