#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/load/delta_mirror.h"
#include "cli/load/folder_order.h"
#include "cli/load/lake_tables.h"
#include "cli/load/places.h"
#include "cli/load/progress.h"
#include "ingest/formats/schema_json.h"
#include "ingest/proposal/propose_schema.h"
#include "os/disk/posix_files.h"
#include "sandbox/time_zones.h"

namespace th {
namespace {

struct LoadOptions {
  load::Loading loading;
  std::string table;
  std::vector<std::string> files;
  bool replace = false;
  std::string schema;  // A path.
  bool forget_deleted = false;
  bool propose = false;
  std::string order;
  // For a Delta table.
  bool copy_again = false;
  bool end = false;
};

Result<> show_file(const load::Reading& reading, const std::string& path, SchemaProposer& proposer) {
  load::Input input = TH_TRY(load::open_input(path, nullptr, reading.file.parquet()));
  const ReadOptions options =
      TH_TRY(parse_read_options(TH_TRY(reading.file.query_for(path, input, nullptr)), find_system_zone));
  Bytes start = TH_TRY(input.text->read(reading.piece_bytes()));
  if (input.parquet && start.empty()) start = "[]";
  TH_TRY(proposer.add_file(reading.format_of(path, input, start), input.declared, [&]() -> Result<Bytes> {
    return start.empty() ? input.text->read(reading.piece_bytes()) : std::exchange(start, {});
  }));
  return reading.file.allow_from_folders(TH_TRY(proposer.add_folders(options.folders)));
}

Result<> propose(const LoadOptions& options, const ReadOptions& read) {
  // No table is needed, so the first argument is a file too, unless it can only be a table's name.
  std::vector<std::string> paths = options.files;
  if (paths.empty() || options.table == "-" || options.table.find_first_of("./") != std::string::npos ||
      (access(options.table.c_str(), F_OK) == 0 && !std::filesystem::is_directory(options.table)))
    paths.insert(paths.begin(), options.table);
  load::Reading reading = options.loading.reading;
  const std::optional<std::string> root = load::find_delta_root(paths);
  paths = root ? read_as_delta(TH_TRY(load::DeltaSnapshot::read(*root)), reading.file)
               : TH_TRY(load::expand_folders(paths));
  if (paths.empty()) return fail(Code::not_found, "no_files", "the Delta table has no files");
  SchemaProposer proposer(read);
  for (const std::string& path : paths) {
    if (const Result<> shown = show_file(reading, path, proposer); !shown)
      return load::explain(path, false, shown.error());
  }
  const Result<Schema> schema = proposer.finish();
  if (!schema) return load::explain(paths.front(), false, schema.error());
  fmt::print("{}\n", nlohmann::ordered_json::parse(schema_to_json(*schema)).dump(2));
  if (numbering_columns(*schema)) {
    fmt::print(stderr, "No id is unique, so the key has {} and {}, which a load fills in to keep every row.\n",
               kRowColumn, kDigestColumn);
  }
  fmt::print(stderr, "These types and keys fit every row. Check what they mean, then run: tallyhost table put\n");
  return {};
}

Result<> report(const std::string& table, const load::Sent& sent, std::chrono::duration<double> took) {
  const load::Totals& totals = sent.totals;
  if (!sent.outcome && !totals.counts.empty()) {
    fmt::print(stderr, "Stopped after {}. It is safe to load the same rows again, if they are read the same way.\n",
               describe(totals));
  }
  TH_TRY(sent.outcome);
  fmt::print("{}: {} ({:.1f} s)\n", table, describe(totals), took.count());
  std::fflush(stdout);
  TH_TRY(check_ties(totals));
  if (totals.counts.contains("stale")) {
    fmt::print(stderr,
               "A stale row was not stored, as its key has the same or a greater version, or had when it was deleted, "
               "or as it was deleted during this replacement. "
               "To set columns that are null and keep the version, give --on-conflict=fill, with the stored version or "
               "none.\n");
  }
  return {};
}

Result<load::RemoteTable> open_table(Client& client, const LoadOptions& options) {
  if (!options.schema.empty() && !options.replace && !options.copy_again)
    return fail(Code::bad_request, "usage", "--schema needs --replace; to alter a table, use `tallyhost table put`");
  load::RemoteTable table = TH_TRY(load::RemoteTable::open_to_write(client, options.table));
  TH_TRY(table.plan_schema(TH_TRY(load::read_schema_file(options.schema)), options.forget_deleted));
  return table;
}

Result<> run_delta(const LoadOptions& options, const std::string& root) {
  Client client = TH_TRY(Client::open(options.loading.client));
  const load::RemoteTable table = TH_TRY(open_table(client, options));
  client.outlast_restarts();
  if (options.end) return end_delta_mirror(client, table, root);
  const auto start = std::chrono::steady_clock::now();
  const load::Totals totals =
      TH_TRY(load_delta(client, table, root, options.loading, options.copy_again || options.replace));
  return report(options.table, {totals}, std::chrono::steady_clock::now() - start);
}

// Gives the folders whose order nobody has stated, though it decides. A follower's record states it too.
Result<std::vector<std::string>> settle_order(Client& client, const load::RemoteTable& table,
                                              const LoadOptions& options, std::vector<std::string>& paths) {
  std::vector<std::string> folders;
  if (options.order == "times") {
    if (std::ranges::any_of(paths, [](const std::string& path) { return path == "-" || is_s3(path); }))
      return fail(Code::bad_request, "usage", "--order=times is for local files");
    load::sort_by_times(paths);
  }
  const std::string& on_conflict = options.loading.choices.on_conflict;
  if (!options.order.empty() || (on_conflict != "replace" && on_conflict != "update")) return folders;
  std::error_code ignored;
  for (const std::string& path : options.files)
    if (std::filesystem::is_directory(path, ignored)) folders.push_back(path);
  const bool is_followed =
      options.files.size() == 1 && folders.size() == 1 &&
      !TH_TRY(table.find_sources(client, std::array{load::mirror_name(load::root_path(folders.front()))})).empty();
  if (is_followed) load::sort_by_times(paths);
  if (is_followed || table.schema().version_by || numbering_columns(table.schema())) folders.clear();
  return folders;
}

Result<> run_load(const LoadOptions& options) {
  load::Loading loading = options.loading;
  const ReadOptions read = TH_TRY(parse_read_options(loading.reading.file.read, find_system_zone));
  if (options.propose) return propose(options, read);
  if (options.files.empty()) return fail(Code::bad_request, "usage", "name a table and files, or - for standard input");
  if (options.end && options.files.size() == 1) return run_delta(options, load::root_path(options.files.front()));
  if (const std::optional<std::string> root = load::find_delta_root(options.files)) return run_delta(options, *root);
  if (options.copy_again || options.end)
    return fail(Code::bad_request, "usage", "--copy-again and --end are for the root of a Delta table");
  std::vector<std::string> paths = TH_TRY(load::expand_folders(options.files));
  if (paths.size() > 1 && read.source)
    return fail(Code::bad_request, "usage", "--source names one file, so load each by itself");
  for (const std::string& path : paths) {
    if (path != "-" && !is_s3(path) && access(path.c_str(), R_OK) != 0) return system_failure("read", path, errno);
  }
  const bool is_partial = loading.choices.on_conflict == "update" || loading.choices.on_conflict == "fill";
  if (is_partial) loading.reading.purpose = load::Purpose::update;
  // Its writer may just have made the file. But a replacement must not rest on what a failed export has left.
  loading.reading.takes_empty = loading.reading.file.last_line == "skip" && !options.replace;
  Client client = TH_TRY(Client::open(loading.client));
  const load::RemoteTable table = TH_TRY(open_table(client, options));
  client.outlast_restarts();
  loading.unordered_folders = TH_TRY(settle_order(client, table, options, paths));

  const auto start = std::chrono::steady_clock::now();
  const load::Sent sent = (options.replace ? load::replace_rows : load::load_files)(client, table, loading, paths);
  return report(options.table, sent, std::chrono::steady_clock::now() - start);
}

}  // namespace

void add_read_options(CLI::App& command, std::map<std::string, std::string>& options) {
  for (const ReadOptionName& option : read_option_names()) {
    command
        .add_option_function<std::string>(
            load::flag_of(option.name), [&options, &option](const std::string& value) { options[option.name] = value; },
            option.help)
        ->type_name(option.values)
        ->group("Reading");
  }
}

void add_load_command(CLI::App& app) {
  const auto options = std::make_shared<LoadOptions>();
  CLI::App& command = *app.add_subcommand("load", "Insert the rows of CSV, TSV, JSON or Parquet files into a table");
  command.add_option("TABLE", options->table, "A table that exists")->required();
  command.add_option(
      "FILE", options->files,
      "Files, perhaps in gzip or zstd, folders, or the root of a Delta table; also under s3://. - is standard input");
  command.add_flag("--propose-schema", options->propose, "Load nothing, and print a schema that fits the files");
  load::Loading& loading = options->loading;
  CLI::Option* replace =
      command.add_flag("--replace", options->replace, "The files' rows take the place of all the table's, in one step");
  command
      .add_flag("--undo-changes", loading.undoes_changes, "With --replace: go back to an outdated export of the table")
      ->needs(replace);
  command.add_option("--schema", options->schema, "With --replace: the table gets this schema in the same step")
      ->type_name("FILE")
      ->check(not_empty());
  command
      .add_flag("--forget-deleted", options->forget_deleted,
                "Accept that another partition_by forgets deleted versions")
      ->needs("--schema");
  command
      .add_option("--on-conflict", loading.choices.on_conflict, "For a primary key that is stored with other values")
      ->check(CLI::IsMember({"reject", "skip", "replace", "update", "fill"}));
  command
      .add_flag("--resend", loading.choices.resend, "Send the loaded rows again too, which brings deleted ones back")
      ->excludes(replace);
  command.add_option("--order", options->order, "In which a folder's files apply, where the later row wins")
      ->check(CLI::IsMember({"names", "times"}));
  command.add_option("--format", loading.reading.format, "If the name and the first bytes mislead")
      ->check(CLI::IsMember({"csv", "json"}));
  command.add_option("--jobs", loading.jobs, "Requests at a time; one where the order of rows decides")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command.add_flag("--copy-again", options->copy_again, "Put its present rows in the place of all the table's")
      ->group("A Delta table");
  command.add_flag("--end", options->end, "Mirror it no more, and let others write the table")->group("A Delta table");
  loading.choices.add_flags(command);
  loading.reading.file.add_flags(command);
  add_client_options(command, loading.client);
  on_run(command, [options] { return run_load(*options); });
}

}  // namespace th
