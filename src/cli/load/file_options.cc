#include "cli/load/file_options.h"

#include <filesystem>

#include <absl/strings/str_replace.h>

#include "cli/commands.h"
#include "cli/export/layout.h"
#include "cli/load/delta_partitions.h"
#include "cli/load/lake_tables.h"
#include "cli/load/places.h"
#include "ingest/formats/column_names.h"
#include "ingest/formats/encoding.h"
#include "ingest/formats/numbers.h"
#include "ingest/formats/records.h"

namespace th::load {
namespace {

// A relative path or a link may skip folders, of which `given` are the rest. Without a table, any name may become a
// column's, unless the path has chosen some.
bool skips_a_columns_folder(const std::string& path, const FolderValues& given, const Schema* table) {
  std::error_code ignored;
  FolderValues above = folder_values(std::filesystem::absolute(path, ignored).lexically_normal().string());
  above.merge(folder_values(std::filesystem::canonical(path, ignored).string()));
  if (table == nullptr) return given.empty() && !above.empty();
  const ColumnNames names(*table);
  return std::ranges::any_of(above, [&](const auto& folder) {
    const auto column = names.find(folder.first);
    if (!column) return names.fits_several(folder.first) && !given.contains(folder.first);
    return std::ranges::none_of(given, [&](const auto& one) { return names.find(one.first) == column; });
  });
}

Result<std::string> folders_of(const std::string& path, bool give_columns, const Schema* table) {
  // A folder that the path leaves again says nothing of the file.
  const bool turns_back = !is_s3(path) && path.contains("/../");
  const std::string direct = turns_back ? std::filesystem::path(path).lexically_normal().string() : path;
  if (give_columns && path != "-" && !is_s3(path) && skips_a_columns_folder(path, folder_values(direct), table)) {
    return fail(
        Code::bad_request, "ambiguous",
        "only the folders in its path count, but it also lies in one such as country=DE/ that the path skips; give "
        "its whole path without links, or set folders=ignore");
  }
  return direct.substr(0, direct.rfind('/') + 1);
}

// Writers spell a number with a point there, but a text as it is, and the path does not say which it was.
Result<> check_points(const FolderValues& values, const Schema& table) {
  const ColumnNames names(table);
  for (const auto& [name, text] : values) {
    const auto at = names.find(name);
    if (!at || !text || table.columns[*at].type == ColumnType::string) continue;
    if (!text->contains('.') || !parse_numeral(*text, '.') || !parse_numeral(*text, ',')) continue;
    return fail(Code::bad_request, "ambiguous",
                "the point in its folder {}={} may be a decimal one; rename the folder with a comma or without the "
                "point, or set folders=ignore if the file has that column",
                name, *text);
  }
  return {};
}

std::string timezone_in(const Query& read) { return read.contains("timezone") ? read.at("timezone") : ""; }

}  // namespace

void FileOptions::add_flags(CLI::App& command) {
  add_read_options(command, read);
  command.add_option("--folders", folders, "Whether a folder such as country=DE/ gives a column that the file lacks")
      ->check(CLI::IsMember({"columns", "ignore"}))
      ->group("Reading");
  command.add_option("--last-line", last_line, "For a last line of CSV that has no line end")
      ->check(CLI::IsMember({"whole", "skip"}))
      ->group("Reading");
  command
      .add_option("--partition-timezone", partition_timezone, "In which a Delta table's writer spelled partition times")
      ->type_name("ZONE")
      ->group("Reading");
  command.add_flag("--live-files", live_files, "Read Parquet as plain files, though it may be Hudi's or Iceberg's")
      ->group("Reading");
}

Query FileOptions::recorded() const {
  Query options = read;
  options.erase("source");
  if (!folders.empty()) options["folders"] = folders;
  // Earlier releases read such folders in the zone of --timezone, so to state that one changes no reading.
  if (!partition_timezone.empty() && partition_timezone != timezone_in(read))
    options["partition_timezone"] = partition_timezone;
  return options;
}

bool give_same_values(Query options, Query others) {
  for (Query* each : {&options, &others}) {
    each->erase("unknown_columns");
    std::erase_if(*each, [](const auto& option) { return option.first == "apostrophes" && option.second == "keep"; });
  }
  return options == others;
}

void FileOptions::follow(Query recorded) {
  read = std::move(recorded);
  const auto choice = read.extract("folders");
  folders = choice ? choice.mapped() : "";
  const auto zone = read.extract("partition_timezone");
  partition_timezone = zone ? zone.mapped() : timezone_in(read);
}

Result<Query> FileOptions::query_for(const std::string& path, const Input& input, const Schema* table) const {
  // A schema that holds removed rows too does no harm.
  if (input.parquet && path != "-" && table != nullptr && !delta) TH_TRY(check_lake_file(path, live_files));
  Query query = read;
  std::error_code not_local;  // A link may have another name than its file.
  query.merge(exports::options_for(std::filesystem::canonical(path, not_local).string()));
  query.merge(exports::options_for(path));
  // The converter applies it to floats, and to no text.
  const bool only_floats = input.parquet && nan_is_null();
  if (only_floats) query.erase("null");
  const std::string named = folders == "ignore" ? ""
                            : delta             ? TH_TRY(partition_folders(*this, path, table))
                                                : TH_TRY(folders_of(path, folders == "columns", table));
  const FolderValues values = folder_values(named);
  const auto mark = query.find("decimal_mark");
  if (folders == "columns" && table != nullptr && mark != query.end() && mark->second == "comma")
    TH_TRY(check_points(values, *table));
  if (!values.empty()) query["folders"] = named;
  const auto is_nan = [](const auto& folder) { return folder.second == "nan"; };
  if (only_floats && std::ranges::any_of(values, is_nan) && query["null_folders"] != "keep")
    query["null_folders"] = "nan";
  return query;
}

Result<> FileOptions::allow_from_folders(const std::string& column) const {
  if (column.empty() || folders == "columns") return {};
  return fail(Code::bad_request, "ambiguous",
              "its path names the column {}, which the file lacks; set folders=columns to store that value, or "
              "folders=ignore",
              column);
}

// Half of 1252 is a number too, and a quote at the end may be the first of a pair.
Result<> FileOptions::settle_last_line(const std::string& path, Format format, Bytes& text) const {
  const std::size_t end = text.find_last_of("\r\n");
  if (format != Format::csv) {
    // Half an object shows itself. Without a finished one before it, the reader names the fault.
    if (last_line == "skip") text.resize(finished_bytes({}, format, {}, text).value_or(text.size()));
    return {};
  }
  if (end == Bytes::npos || end + 1 == text.size()) return {};
  if (last_line == "skip") text.resize(end + 1);
  // An object appears only when it is whole. The reader names what is no text.
  if (!last_line.empty() || is_s3(path) || !text_of(text)) return {};
  return fail(Code::bad_request, "ambiguous",
              "its last line has no line end, and its writer may not have finished it; set last_line=skip to leave it "
              "for later, or last_line=whole");
}

std::string flag_of(const std::string& option) { return "--" + absl::StrReplaceAll(option, {{"_", "-"}}); }

std::string title_of(const std::string& path) { return path == "-" ? "standard input" : path; }

std::unexpected<Error> explain(const std::string& path, bool parquet, Error error) {
  std::string& detail = error.detail;
  // What stands before the advice may quote the file.
  const std::size_t quote = detail.rfind("' ");
  if (const std::size_t set = detail.find("et ", quote == std::string::npos ? 0 : quote); set != std::string::npos) {
    std::string advice = detail.substr(set);
    const auto spell = [&advice](const char* name) {
      absl::StrReplaceAll({{fmt::format(" {}=", name), fmt::format(" {}=", flag_of(name))}}, &advice);
    };
    for (const char* name : {"on_conflict", "folders", "last_line"}) spell(name);
    for (const ReadOptionName& option : read_option_names()) spell(option.name);
    detail.replace(set, std::string::npos,
                   absl::StrReplaceAll(advice, {{"--null= ", "--null '' "},
                                                {R"(--null="")", R"(--null='""')"},
                                                {R"(--null=\N)", R"(--null='\N')"}}));
  }
  if (parquet && detail.starts_with("line ")) detail.replace(0, 4, "row");
  return fail(error.code, error.reason, "{}: {}", title_of(path), detail);
}

}  // namespace th::load
