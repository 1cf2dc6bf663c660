#include "cli/follow/pg_note.h"
#include "cli/json_client.h"
#include "cli/load/adoption.h"
#include "cli/load/loader.h"
#include "cli/load/places.h"
#include "cli/load/renaming.h"
#include "cli/printing.h"

namespace th {
namespace {

struct SourceOptions {
  ClientOptions client;
  std::string table;
  std::vector<std::string> names;  // Of sources to forget, or of files to adopt.
  std::string from;
  std::string to;
  load::Reading reading;
  load::Adoption adoption;
  bool json = false;
};

std::string state_of(const Json& source) {
  if (source.contains("followed")) return source.at("followed").at("copying") == true ? "copying" : "followed";
  if (source.contains("copy_of")) return "copy";
  if (source.at("deleting") == true) return "deleting";
  return source.at("position") == source.at("rows") ? "loaded" : "unfinished";
}

Result<> list(const SourceOptions& options) {
  std::map<std::string, Json> sources;
  for (std::string from = "0"; !from.empty();) {
    const std::string target =
        fmt::format("/v1/tables/{}/sources?from={}", url_escape(options.table), url_escape(from));
    const Json page = TH_TRY(request_json(options.client, {"GET", target}, "sources"));
    for (const Json& source : page.at("sources")) sources[source.at("name")] = source;
    from = page.value("next", "");
  }
  std::vector<std::vector<std::string>> rows{{"SOURCE", "POSITION", "ROWS", "STATE", "OPTIONS"}};
  for (const auto& [name, source] : sources) {
    if (options.json) fmt::print("{}\n", source.dump());
    const auto read_with = source.at("options").get<load::Query>();
    rows.push_back({name, source.at("position").dump(), source.at("rows").dump(), state_of(source),
                    read_with.empty() ? "-" : load::spell_options(read_with)});
  }
  if (!options.json) print_table(rows);
  return {};
}

Result<> forget(const SourceOptions& options) {
  Client client = TH_TRY(Client::open(options.client));
  load::RemoteTable table = TH_TRY(load::RemoteTable::open_to_write(client, options.table));
  SourceRecords sources;
  for (const std::string& name : options.names) sources.push_back(TH_TRY(load::find_named(client, table, name)));
  for (const SourceRecord& source : sources) {
    if (!source.is_correcting() || source.deleting) continue;
    return fail(
        Code::conflict, "ambiguous_source",
        "the correction of {0} has not ended, and only its record can find the old rows. First load the file "
        "with --resend, or delete both versions with `tallyhost table delete {1} --source={0}`. Nothing was forgotten",
        load::shell_word(source.name), table.name());
  }
  for (const SourceRecord& source : sources) {
    TH_TRY(table.forget(client, source));
    fmt::print("Forgot {}. Its rows stay{}.\n", printable(source.name),
               source.numbers_rows() && !source.copy_of
                   ? ", and another load of that file would store them a second time"
                   : "");
    if (const auto note = follow::PgNote::of(source.feed.value_or(FeedState()));
        source.feed && note && !note->system.empty()) {
      fmt::print(
          "Unless another cluster uses the slot, PostgreSQL keeps its log until you run: SELECT "
          "pg_drop_replication_slot(slot_name) FROM "
          "pg_replication_slots WHERE starts_with(slot_name, '{}')\n",
          follow::slot_prefix_of(TH_TRY(follow::feed_id_of(*source.feed, source.ticket.id))));
    }
  }
  return {};
}

Result<bool> has_file(const std::string& name) {
  for (const std::string& path : load::spellings_of(name)) {
    if (TH_TRY(load::is_there(path))) return true;
  }
  return false;
}

std::string as_folder(const std::string& path) { return std::filesystem::path(load::whole_path(path)) / ""; }

Result<> rename(const SourceOptions& options) {
  Client client = TH_TRY(Client::open(options.client));
  const load::RemoteTable table = TH_TRY(load::RemoteTable::open_to_write(client, options.table));
  std::string from = as_folder(options.from);
  std::string to = as_folder(options.to);
  if (!options.from.ends_with('/')) {
    const SourceRecord source = TH_TRY(load::find_named(client, table, options.from));
    if (source.feed) return fail(Code::bad_request, "usage", "{} is followed", load::shell_word(source.name));
    from = source.name;
    const bool is_path = options.to.contains('/') || TH_TRY(has_file(options.to));
    to = is_path ? load::unpacked_name(load::whole_path(options.to)) : options.to;
    if (std::filesystem::is_directory(options.to))
      to = as_folder(options.to) + std::filesystem::path(from).filename().string();
  }
  const load::Renaming renaming = TH_TRY(load::plan_renaming(TH_TRY(table.all_sources(client)), from, to, has_file));
  TH_TRY(table.change_sources(client, renaming.changes));
  fmt::print("{}: {} renamed to {}{}\n", options.table, renaming.renamed, printable(to),
             renaming.left > 0 ? fmt::format(", {} left as their files have not moved", renaming.left) : "");
  return {};
}

Result<> adopt(const SourceOptions& options) {
  const std::vector<std::string> paths = TH_TRY(load::expand_folders(options.names));
  if (paths.size() != 1 && (options.adoption.rows > 0 || options.reading.file.read.contains("source")))
    return fail(Code::bad_request, "usage", "--rows and --source are for one file, so adopt each by itself");
  Client client = TH_TRY(Client::open(options.client));
  const load::RemoteTable table = TH_TRY(load::RemoteTable::open_to_write(client, options.table));
  load::Reading reading = options.reading;
  reading.takes_empty = true;
  const std::vector<load::NamedFile> files = TH_TRY(check_files(client, table, reading, paths));
  for (const std::string& line : TH_TRY(adopt_files(client, table, files, options.adoption))) fmt::print("{}\n", line);
  if (TH_TRY(standing_of(client, table)).closure != load::TableStanding::Closure::open)
    fmt::print("Once all of its files are adopted, `tallyhost source open {}` lets new ones in.\n", options.table);
  return {};
}

Result<> open(const SourceOptions& options) {
  Client client = TH_TRY(Client::open(options.client));
  const load::RemoteTable table = TH_TRY(load::RemoteTable::open_to_write(client, options.table));
  const load::TableStanding standing = TH_TRY(standing_of(client, table));
  if (standing.closure == load::TableStanding::Closure::from_old_release)
    TH_TRY(table.change_sources(client, std::array{SourceChange{.wanted = SourceRecord{std::string(kAdoptionMark)}}}));
  if (table.is_closed()) TH_TRY(table.reopen(client));
  fmt::print(
      "All files of table {} count as adopted. It goes by its records, and takes any other file for a new one.\n",
      options.table);
  return {};
}

}  // namespace

void add_source_command(CLI::App& app) {
  const auto options = std::make_shared<SourceOptions>();
  CLI::App& command =
      *app.add_subcommand("source", "Show and change what a table remembers of its files")->require_subcommand(1);
  const auto named = [&](const char* name, const char* help, Result<> (*run)(const SourceOptions&)) -> CLI::App& {
    CLI::App& action = add_action(command, name, help, options, run);
    action.add_option("TABLE", options->table)->required();
    return action;
  };
  named("list", "List the sources, and how far each is loaded", list).add_flag("--json", options->json, "Print NDJSON");
  named("forget", "Forget sources and keep their rows", forget)
      .add_option("NAME", options->names, "As `source list` shows it, or the path of its file")
      ->required();
  CLI::App& moving = named("rename", "Say that a loaded file, or a folder of them, has another name now", rename);
  moving.add_option("FROM", options->from, "A source, or a folder with a slash at its end")
      ->required()
      ->check(not_empty());
  moving.add_option("TO", options->to, "The new path or folder; without a slash or such a file, a --source name")
      ->required()
      ->check(not_empty());
  named("open", "Say that all files are adopted, so that a closed table takes new ones", open);
  CLI::App& taking = named("adopt", "Say which files a table holds, after a rescue or a release before 0.7.0", adopt);
  taking.add_option("FILE", options->names, "Files or folders that the table holds, and that may be loaded again")
      ->required();
  taking.add_option("--rows", options->adoption.rows, "How many rows were loaded, if the file has grown since")
      ->check(CLI::PositiveNumber);
  taking.add_flag("--some-gone", options->adoption.some_gone, "Go on without the rows that the table lacks");
  taking.add_option("--format", options->reading.format, "If the name and the first bytes mislead")
      ->check(CLI::IsMember({"csv", "json"}));
  options->reading.file.add_flags(taking);
}

}  // namespace th
