#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/load/progress.h"
#include "cli/load/source.h"
#include "ingest/cutter.h"
#include "ingest/propose_schema.h"
#include "ingest/schema_json.h"
#include "os/posix_files.h"
#include "os/secret.h"
#include "os/time_zones.h"

namespace th {
namespace {

constexpr std::size_t kPieceBytes = 8_MiB;

struct LoadOptions {
  ClientOptions client;
  std::string table;
  std::vector<std::string> files;
  std::map<std::string, std::string> read;
  std::string on_conflict = "reject";
  std::string format;
  unsigned jobs = 8;
  bool propose = false;
};

struct OpenFile {
  load::Input input;
  Bytes start;
  Format format = Format::csv;
  std::map<std::string, std::string> options;
};

Result<OpenFile> open_file(const LoadOptions& options, const std::string& path) {
  OpenFile file{.input = TH_TRY(load::open_input(path)), .options = options.read};
  file.start = TH_TRY(file.input.source->read(kPieceBytes));
  if (file.input.parquet) {
    file.format = Format::json;
    file.options["decimal_mark"] = "point";
    if (file.start.empty()) file.start = "[]";
  } else if (options.format.empty()) {
    file.format = load::guess_format(path, file.start);
  } else if (options.format == "json") {
    file.format = Format::json;
  }
  return file;
}

std::string flag_of(const std::string& option) { return "--" + absl::StrReplaceAll(option, {{"_", "-"}}); }

// Names the file, and spells the options that the cluster's advice names as flags.
std::unexpected<Error> explain(load::Failure failure) {
  std::string& detail = failure.error.detail;
  if (const std::size_t set = detail.rfind("et "); set != std::string::npos) {
    std::string advice = absl::StrReplaceAll(detail.substr(set), {{" on_conflict=", " --on-conflict="}});
    for (const ReadOptionName& option : read_option_names()) {
      absl::StrReplaceAll({{fmt::format(" {}=", option.name), fmt::format(" {}=", flag_of(option.name))}}, &advice);
    }
    detail.replace(set, std::string::npos, absl::StrReplaceAll(advice, {{"--null= ", "--null '' "}}));
  }
  if (failure.parquet && detail.starts_with("line ")) detail.replace(0, 4, "row");
  return fail(failure.error.code, failure.error.reason, "{}: {}", failure.file == "-" ? "standard input" : failure.file,
              detail);
}

Result<> propose(const LoadOptions& options) {
  // No table is needed, so a single argument is the file.
  const std::string& path = options.files.empty() ? options.table : options.files.front();
  const auto schema = [&]() -> Result<Schema> {
    const OpenFile file = TH_TRY(open_file(options, path));
    return propose_schema(file.format, TH_TRY(parse_read_options(file.options, find_system_zone)), file.start,
                          file.start.size() < kPieceBytes);
  }();
  if (!schema) return explain({path, false, schema.error()});
  fmt::print("{}\n", nlohmann::ordered_json::parse(schema_to_json(*schema)).dump(2));
  fmt::print(stderr,
             "The types and keys are guesses from the start of the file. Check them, then run: tallyhost table put\n");
  return {};
}

HttpRequest request_for(const LoadOptions& options, const OpenFile& file, Piece piece) {
  HttpRequest request{"POST",
                      fmt::format("/v1/tables/{}/rows?on_conflict={}&skipped_lines={}", url_escape(options.table),
                                  options.on_conflict, piece.skipped_lines),
                      {{"content-type", file.format == Format::csv ? "text/csv" : "application/json"}},
                      std::move(piece.body)};
  if (!file.options.empty()) request.target += '&' + as_query(file.options);
  // Otherwise a late copy of a resent piece could undo a later piece, or a later delete.
  request.headers.emplace_back("idempotency-key", make_secret());
  return request;
}

// Stops without an error if the uploader has failed.
Result<> send_file(const LoadOptions& options, const Schema& schema, const std::string& path,
                   load::Uploader& uploader) {
  OpenFile file = TH_TRY(open_file(options, path));
  const ReadOptions read = TH_TRY(parse_read_options(file.options, find_system_zone));
  Cutter cutter(schema, file.format, read);
  double sent = 0;
  const auto send = [&](Piece piece) {
    const double before = std::exchange(sent, file.input.source->progress().value_or(0));
    return uploader.add({path, file.input.parquet, request_for(options, file, std::move(piece)),
                         (sent - before) / static_cast<double>(options.files.size())});
  };
  Bytes bytes = std::move(file.start);
  for (; bytes.size() == kPieceBytes; bytes = TH_TRY(file.input.source->read(kPieceBytes))) {
    if (std::optional<Piece> piece = TH_TRY(cutter.add(bytes)); piece && !send(*std::move(piece))) return {};
  }
  send(cutter.finish(bytes));
  return {};
}

std::optional<load::Failure> send_files(const LoadOptions& options, const Schema& schema, load::Uploader& uploader) {
  const load::ProgressBar bar(uploader);
  for (const std::string& path : options.files) {
    const Result<> sent = send_file(options, schema, path, uploader);
    if (!sent) return uploader.finish().value_or(load::Failure{path, false, sent.error()});
  }
  return uploader.finish();
}

Result<> run_load(const LoadOptions& options) {
  TH_TRY(parse_read_options(options.read, find_system_zone));
  if (options.propose) return propose(options);
  if (options.files.empty()) return fail(Code::bad_request, "usage", "name a table and files, or - for standard input");
  for (const std::string& path : options.files) {
    if (path != "-" && access(path.c_str(), R_OK) != 0) return system_failure("read", path, errno);
  }
  // With skip and replace, the order of the rows decides which values stay.
  std::vector<Client> clients;
  while (clients.size() < (options.on_conflict == "reject" ? options.jobs : 1))
    clients.push_back(TH_TRY(Client::open(options.client, clients.size())));
  const Schema schema =
      TH_TRY(parse_schema(TH_TRY(clients[0].send_retrying({"GET", "/v1/tables/" + url_escape(options.table)})).body));

  const auto start = std::chrono::steady_clock::now();
  load::Uploader uploader(std::move(clients));
  const std::optional<load::Failure> failure = send_files(options, schema, uploader);
  const load::Totals totals = uploader.totals();
  if (!failure) {
    fmt::print("{}: {} ({:.1f} s)\n", options.table, describe(totals),
               std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
    return {};
  }
  if (!totals.counts.empty())
    fmt::print(stderr, "Stopped after {}. It is safe to load the same rows again.\n", describe(totals));
  return explain(*failure);
}

}  // namespace

void add_read_options(CLI::App& command, std::map<std::string, std::string>& options) {
  for (const ReadOptionName& option : read_option_names()) {
    command
        .add_option_function<std::string>(
            flag_of(option.name), [&options, &option](const std::string& value) { options[option.name] = value; },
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
  command.add_flag("--propose-schema", options->propose, "Load nothing, and print a schema that fits the file");
  command.add_option("--on-conflict", options->on_conflict, "For a primary key that is stored with other values")
      ->check(CLI::IsMember({"reject", "skip", "replace"}));
  command.add_option("--format", options->format, "If the name and the first bytes mislead")
      ->check(CLI::IsMember({"csv", "json"}));
  command.add_option("--jobs", options->jobs, "Requests at a time; one with skip or replace")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  add_read_options(command, options->read);
  add_client_options(command, options->client);
  on_run(command, [options] { return run_load(*options); });
}

}  // namespace th
