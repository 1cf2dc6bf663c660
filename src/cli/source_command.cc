#include "cli/follow/follower.h"
#include "cli/json_client.h"
#include "cli/load/source_plan.h"
#include "cli/load/stored_keys.h"
#include "cli/printing.h"

namespace th {
namespace {

struct SourceOptions {
  ClientOptions client;
  std::string table;
  std::vector<std::string> names;  // Of sources to forget, or of files to adopt.
  load::Reading reading;
  std::uint64_t rows = 0;  // Zero for all.
  bool none = false;
  bool some_gone = false;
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
  const load::RemoteTable table = TH_TRY(load::RemoteTable::open(client, options.table));
  SourceRecords sources;
  for (const std::string& name : options.names) sources.push_back(TH_TRY(load::find_named(client, table, name)));
  for (const SourceRecord& source : sources) {
    if (!source.is_correcting() || source.deleting) continue;
    return fail(Code::conflict, "ambiguous_source",
                "the correction of {0} has not ended, and only its record can find the old rows. First load the file "
                "again, or delete both versions with `tallyhost table delete {1} --source={0}`. Nothing was forgotten",
                load::shell_word(source.name), table.name());
  }
  for (SourceRecord& source : sources) {
    if (source.feed) TH_TRY(table.fence_feed(client, source));
    if (source.feed && table.may_be_copying(*source.feed))
      TH_TRY(table.end_copy(client, source.name, source.ticket, table.next_era(*source.feed)));
    std::vector<SourceChange> changes{{.expected = source}};
    // A new copy would not remove the rows that the database deletes meanwhile. Only a database has eras.
    const bool has_copied = source.feed && source.feed->era > 0;
    if (has_copied) changes.push_back({.wanted = SourceRecord{follow::forgotten_mark(source.name)}});
    TH_TRY(table.change_sources(client, changes));
    fmt::print("Forgot {}. Its rows stay{}.\n", printable(source.name),
               source.numbers_rows() && !source.copy_of
                   ? ", and another load of that file would store them a second time"
                   : "");
    if (has_copied || (source.feed && source.name.starts_with("postgres:")))
      fmt::print("PostgreSQL keeps its log until you run: SELECT pg_drop_replication_slot('tallyhost_{:016x}')\n",
                 source.ticket.id);
  }
  return {};
}

Result<SourceRecord> adopted(const load::NamedFile& named, std::uint64_t rows, Level level) {
  SourceRecord record{named.name, named.file.numbered() ? load::new_ticket() : SourceTicket()};
  named.file.describe(record, level);
  const std::optional<RowRun> start = TH_TRY(named.file.start(rows > 0 ? rows : record.rows, record.columns));
  if (!start) return fail(Code::bad_request, "usage", "{} has only {} rows", named.file.path(), record.rows);
  if (start->rows < record.rows) {
    record.bytes = {};
    record.facts = {};
  }
  record.hash = start->hash;
  record.rows = record.position = record.adopted_rows = start->rows;
  return record;
}

// The keys that a file's rows get now must be the stored ones, or its next load would store those rows again.
Result<> check_keys(Client& client, const load::RemoteTable& table, std::span<const load::FileStart> starts) {
  const std::vector<load::UnstoredRows> unstored = TH_TRY(find_unstored(client, table, starts));
  for (std::size_t at = 0; at < starts.size(); ++at) {
    const auto [count, first] = unstored[at];
    if (count == 0) continue;
    const bool may_have_grown = first > 1 && first + count - 1 == starts[at].rows;
    return starts[at].file->explain(
        {Code::conflict, "ambiguous_source",
         fmt::format("{} of its {} rows, from row {} on, have keys that the table lacks. If the earlier release read "
                     "them otherwise, give the options that read them so. {}If they have been deleted or have expired, "
                     "give --some-gone. Nothing was adopted",
                     count, starts[at].rows, first,
                     may_have_grown ? fmt::format("If the file has grown, give --rows={}. ", first - 1) : "")});
  }
  return {};
}

Result<> adopt(const SourceOptions& options) {
  if (options.none != options.names.empty())
    return fail(Code::bad_request, "usage", "name the files that the table holds, or give --none");
  if (options.names.size() != 1 && (options.rows > 0 || options.reading.file.read.contains("source")))
    return fail(Code::bad_request, "usage", "--rows and --source are for one file, so adopt each by itself");
  Client client = TH_TRY(Client::open(options.client));
  const load::RemoteTable table = TH_TRY(load::RemoteTable::open(client, options.table));
  const std::vector<load::NamedFile> files =
      TH_TRY(check_files(client, table, options.reading, options.names, load::UnknownFiles::allow));
  std::vector<load::FileStart> keyed;
  std::vector<SourceChange> changes;
  std::string report;
  for (const load::NamedFile& named : files) {
    // Until a load has gone on from it, an adoption can be put right by another.
    const bool in_use = named.earlier && named.earlier->rows > named.earlier->adopted_rows;
    if (in_use || named.file.rows() == 0) {
      report += fmt::format("{}: {}\n", named.name, in_use ? "has a record already" : "has no rows");
      continue;
    }
    const SourceRecord record = TH_TRY(adopted(named, options.rows, table.level()));
    changes.push_back({named.earlier, record});
    if (!record.numbers_rows() && !options.some_gone) keyed.push_back({&named.file, record.rows});
    report += fmt::format("{}: its first {} rows count as loaded\n", named.name, record.rows);
  }
  TH_TRY(check_keys(client, table, keyed));
  changes.push_back({.wanted = SourceRecord{std::string(kAdoptionMark)}});
  TH_TRY(table.change_sources(client, changes));
  fmt::print("{}Table {} takes any other file for a new one.\n", report, options.table);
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
  CLI::App& taking = named("adopt", "Say which files a release before 0.7.0 has loaded into a table", adopt);
  taking.add_option("FILE", options->names, "Files that the table holds, and that may be loaded again");
  taking.add_flag("--none", options->none, "None of the table's files will be loaded again");
  taking.add_option("--rows", options->rows, "How many rows were loaded, if the file has grown since")
      ->check(CLI::PositiveNumber);
  taking.add_flag("--some-gone", options->some_gone, "Rows whose keys the table lacks were deleted or have expired");
  taking.add_option("--format", options->reading.format, "If the name and the first bytes mislead")
      ->check(CLI::IsMember({"csv", "json"}));
  options->reading.file.add_flags(taking);
}

}  // namespace th
