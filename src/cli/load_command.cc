#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/load/file_sender.h"
#include "cli/load/open_sources.h"
#include "cli/load/places.h"
#include "cli/load/progress.h"
#include "ingest/formats/schema_json.h"
#include "ingest/proposal/propose_schema.h"
#include "os/disk/posix_files.h"
#include "sandbox/time_zones.h"

namespace th {
namespace {

struct LoadOptions {
  ClientOptions client;
  std::string table;
  std::vector<std::string> files;
  load::Reading reading;
  std::string on_conflict = "reject";
  load::Choices choices;
  unsigned jobs = load::Sending().jobs;
  bool propose = false;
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
  paths = TH_TRY(load::expand_folders(paths));
  load::Reading reading = options.reading;
  reading.file.live_files = true;  // A schema that holds removed rows too does no harm.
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

Result<> run_load(const LoadOptions& options, bool reads_all_rows) {
  const ReadOptions read = TH_TRY(parse_read_options(options.reading.file.read, find_system_zone));
  if (options.propose) return propose(options, read);
  if (options.files.empty()) return fail(Code::bad_request, "usage", "name a table and files, or - for standard input");
  const std::vector<std::string> paths = TH_TRY(load::expand_folders(options.files));
  if (paths.size() > 1 && read.source)
    return fail(Code::bad_request, "usage", "--source names one file, so load each by itself");
  for (const std::string& path : paths) {
    if (path != "-" && !is_s3(path) && access(path.c_str(), R_OK) != 0) return system_failure("read", path, errno);
  }
  Client client = TH_TRY(Client::open(options.client));
  const load::RemoteTable table = TH_TRY(load::RemoteTable::open(client, options.table));
  client.outlast_restarts();

  const auto start = std::chrono::steady_clock::now();
  load::Reading reading = options.reading;
  if (options.on_conflict == "update") reading.purpose = load::Purpose::update;
  reading.takes_empty = reading.may_be_rotated = options.choices.if_changed == load::IfChanged::rotated;
  // A pipe could not be read a second time.
  reads_all_rows =
      reads_all_rows ||
      (reading.may_be_rotated && std::ranges::any_of(paths, [](const auto& path) { return !load::name_of({}, path); }));
  const auto check = [&](const std::string& path,
                         const std::optional<SourceRecord>& earlier) -> Result<std::optional<load::CheckedFile>> {
    if (earlier && !reads_all_rows) return load::CheckedFile::check_grown(table.schema(), reading, path, *earlier);
    return load::CheckedFile::check(table.schema(), reading, path, earlier ? earlier->rows : 0);
  };
  const auto files = TH_TRY(check_files(client, table, reading, paths, load::UnknownFiles::refuse, check));
  for (const load::NamedFile& named : files) {
    if (const std::uint64_t lines = named.file.title_lines())
      fmt::print(stderr, "{}: lines above the header that are taken for a title: {}\n", named.file.path(), lines);
    if (named.file.skips_a_line())
      fmt::print(stderr, "{}: its last line has no line end, and is left out\n", load::title_of(named.file.path()));
  }
  load::Choices choices = options.choices;
  choices.skips = options.on_conflict == "skip";
  choices.replaces = options.on_conflict == "replace";
  choices.only_adds = !choices.resend && (options.on_conflict == "reject" || choices.skips);
  load::ReadOtherwise read_otherwise;
  const auto sources = TH_TRY(open_sources(client, table, files, choices, read_otherwise));
  // With skip, replace and update, the order of the rows decides which values stay.
  const unsigned jobs = options.on_conflict == "reject" ? options.jobs : 1;
  const load::Sending sending{
      .client = options.client, .jobs = jobs, .on_conflict = options.on_conflict, .only_adds = choices.only_adds};
  const auto [totals, outcome] = send_files(table, sending, files, sources);
  if (!outcome && !totals.counts.empty()) {
    fmt::print(stderr, "Stopped after {}. It is safe to load the same rows again, if they are read the same way.\n",
               describe(totals));
  }
  TH_TRY(outcome);
  TH_TRY(close_sources(client, table, files, sources, totals.files_with_skips, choices.only_adds));
  fmt::print("{}: {} ({:.1f} s)\n", options.table, describe(totals),
             std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
  if (totals.counts.contains("stale")) {
    std::fflush(stdout);
    fmt::print(stderr,
               "A stale row was not stored, as its key has the same or a greater version, or had when it was "
               "deleted. Give it a greater one.\n");
  }
  return {};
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
  command.add_option("FILE", options->files,
                     "Files, perhaps in gzip or zstd, or folders; both also under s3://. - is standard input");
  command.add_flag("--propose-schema", options->propose, "Load nothing, and print a schema that fits the files");
  command.add_option("--on-conflict", options->on_conflict, "For a primary key that is stored with other values")
      ->check(CLI::IsMember({"reject", "skip", "replace", "update"}));
  command.add_option("--format", options->reading.format, "If the name and the first bytes mislead")
      ->check(CLI::IsMember({"csv", "json"}));
  command.add_option("--jobs", options->jobs, "Requests at a time; one with skip, replace or update")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  options->choices.add_flags(command);
  command
      .add_flag("--resend", options->choices.resend, "Send the loaded rows again too, which brings deleted ones back")
      ->group("Rows without a key");
  options->reading.file.add_flags(command);
  add_client_options(command, options->client);
  on_run(command, [options] {
    const Result<> loaded = run_load(*options, options->choices.resend);
    return !loaded && loaded.error().reason == load::kNeedsAllRows ? run_load(*options, true) : loaded;
  });
}

}  // namespace th
