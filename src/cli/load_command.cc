#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/load/checked_file.h"
#include "cli/load/file_sender.h"
#include "cli/load/progress.h"
#include "ingest/propose_schema.h"
#include "ingest/schema_json.h"
#include "os/posix_files.h"
#include "os/time_zones.h"

namespace th {
namespace {

constexpr std::size_t kPieceBytes = 8_MiB;
// A node lets the rows of one write take at least 128 MiB when whole, which is 64 times as much.
constexpr std::size_t kUpdatePieceBytes = 2_MiB;

struct LoadOptions {
  ClientOptions client;
  std::string table;
  std::vector<std::string> files;
  load::Reading reading;
  std::string on_conflict = "reject";
  unsigned jobs = 8;
  bool propose = false;
};

Result<> show_file(const load::Reading& reading, const std::string& path, SchemaProposer& proposer) {
  load::Input input = TH_TRY(load::open_input(path, nullptr, reading.file.parquet()));
  const ReadOptions options = TH_TRY(parse_read_options(TH_TRY(reading.file.query_for(path, input)), find_system_zone));
  Bytes start = TH_TRY(input.source->read(kPieceBytes));
  if (input.parquet && start.empty()) start = "[]";
  TH_TRY(proposer.add_file(reading.format_of(path, input, start), input.declared, [&]() -> Result<Bytes> {
    return start.empty() ? input.source->read(kPieceBytes) : std::exchange(start, {});
  }));
  return reading.file.allow_from_folders(TH_TRY(proposer.add_folders(options.folders)));
}

Result<> propose(const LoadOptions& options, const ReadOptions& read) {
  // No table is needed, so the first argument is a file too, unless it can only be a table's name.
  std::vector<std::string> paths = options.files;
  if (paths.empty() || options.table == "-" || options.table.find_first_of("./") != std::string::npos ||
      (access(options.table.c_str(), F_OK) == 0 && !std::filesystem::is_directory(options.table)))
    paths.insert(paths.begin(), options.table);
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

// The node's advice is for one body. This keeps only what is right for the whole load.
std::unexpected<Error> explain(const LoadOptions& options, load::Failure failure) {
  std::string& detail = failure.error.detail;
  if (const std::size_t advice = detail.rfind("Set on_conflict="); failure.overtaken && advice != std::string::npos) {
    detail.replace(advice, std::string::npos,
                   "Later rows were sent meanwhile, so if the input repeats a key, the stored row may not be its "
                   "first. Set on_conflict=replace to keep the last, or skip conflicts in a load into a new table");
  }
  if (failure.error.reason == "same_start" && options.files.size() > 1)
    detail += ". Give that option for this file alone. The files before it are loaded, and those after it are not";
  return load::explain(failure.file, failure.parquet, std::move(failure.error));
}

Result<> send_files(const LoadOptions& options, const std::vector<load::CheckedFile>& files,
                    std::span<const std::size_t> pieces_after_gaps, const load::Destination& destination,
                    load::Uploader& uploader) {
  const load::ProgressBar bar(uploader);
  Result<> sent;
  for (std::size_t at = 0; at < files.size() && sent; ++at) {
    const double share = 1 / static_cast<double>(files[at].pieces() * files.size());
    sent = load::FileSender(destination, files[at], share, uploader).send(pieces_after_gaps[at]);
  }
  std::optional<load::Failure> failure = uploader.finish();
  return failure ? explain(options, *std::move(failure)) : sent;
}

Result<> run_load(const LoadOptions& options) {
  const ReadOptions read = TH_TRY(parse_read_options(options.reading.file.read, find_system_zone));
  if (options.propose) return propose(options, read);
  if (options.files.empty()) return fail(Code::bad_request, "usage", "name a table and files, or - for standard input");
  if (options.files.size() > 1 && read.source)
    return fail(Code::bad_request, "usage", "--source names one file, so load each by itself");
  for (const std::string& path : options.files) {
    if (path != "-" && access(path.c_str(), R_OK) != 0) return system_failure("read", path, errno);
  }
  // With skip, replace and update, the order of the rows decides which values stay.
  std::vector<Client> clients;
  while (clients.size() < (options.on_conflict == "reject" ? options.jobs : 1))
    clients.push_back(TH_TRY(Client::open(options.client, clients.size())));
  const HttpResponse table = TH_TRY(clients[0].send_retrying({"GET", "/v1/tables/" + url_escape(options.table)}));
  const Schema schema = TH_TRY(parse_schema(table.body));

  const auto start = std::chrono::steady_clock::now();
  load::Reading reading = options.reading;
  reading.partial_rows = options.on_conflict == "update";
  reading.altered = header_value(table.headers, "tallyhost-table-version") != "1";
  reading.piece_bytes = reading.partial_rows ? kUpdatePieceBytes : kPieceBytes;
  std::vector<load::CheckedFile> files;
  for (const std::string& path : options.files) {
    const load::CheckedFile& file = files.emplace_back(TH_TRY(load::CheckedFile::check(schema, reading, path)));
    if (file.title_lines() > 0)
      fmt::print(stderr, "{}: lines above the header that are taken for a title: {}\n", path, file.title_lines());
  }
  const bool numbered = numbering_columns(schema) && !reading.partial_rows;
  std::vector<std::size_t> pieces_after_gaps;
  for (const load::CheckedFile& file : files) {
    TH_TRY(file.check_old_readings(clients[0], options.table));
    pieces_after_gaps.push_back(TH_TRY(file.piece_after_gap(clients[0], options.table)));
  }
  load::Uploader uploader(std::move(clients), header_value(table.headers, "tallyhost-table-id"));
  const load::Destination destination{options.table, options.on_conflict, numbered, schema.version_by != ColumnId()};
  const Result<> sent = send_files(options, files, pieces_after_gaps, destination, uploader);
  const load::Totals totals = uploader.totals();
  if (sent) {
    fmt::print("{}: {} ({:.1f} s)\n", options.table, describe(totals),
               std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
  } else if (!totals.counts.empty()) {
    fmt::print(stderr, "Stopped after {}. It is safe to load the same rows again, if they are read the same way.\n",
               describe(totals));
  }
  return sent;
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
  command.add_option("FILE", options->files, "Files, perhaps in gzip or zstd; - is standard input");
  command.add_flag("--propose-schema", options->propose, "Load nothing, and print a schema that fits the files");
  command.add_option("--on-conflict", options->on_conflict, "For a primary key that is stored with other values")
      ->check(CLI::IsMember({"reject", "skip", "replace", "update"}));
  command.add_option("--format", options->reading.format, "If the name and the first bytes mislead")
      ->check(CLI::IsMember({"csv", "json"}));
  command.add_option("--jobs", options->jobs, "Requests at a time; one with skip, replace or update")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  options->reading.file.add_flags(command);
  add_client_options(command, options->client);
  on_run(command, [options] { return run_load(*options); });
}

}  // namespace th
