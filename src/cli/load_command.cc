#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/load/progress.h"
#include "cli/load/source.h"
#include "cli/load/surveyor.h"
#include "ingest/cutter.h"
#include "ingest/propose_schema.h"
#include "ingest/schema_json.h"
#include "os/posix_files.h"
#include "os/secret.h"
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
  std::map<std::string, std::string> read;
  std::string on_conflict = "reject";
  std::string format;
  unsigned jobs = 8;
  bool propose = false;

  std::size_t piece_bytes() const { return on_conflict == "update" ? kUpdatePieceBytes : kPieceBytes; }
};

struct OpenFile {
  load::Input input;
  Bytes start;
  Format format = Format::csv;
};

Result<OpenFile> open_file(const LoadOptions& options, const std::string& path, const Schema* table) {
  OpenFile file{.input = TH_TRY(load::open_input(path, table))};
  file.start = TH_TRY(file.input.source->read(options.piece_bytes()));
  if (file.input.parquet) {
    file.format = Format::json;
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

Result<> show_file(const LoadOptions& options, const std::string& path, SchemaProposer& proposer) {
  OpenFile file = TH_TRY(open_file(options, path, nullptr));
  return proposer.add_file(file.format, file.input.declared, [&file]() -> Result<Bytes> {
    return file.start.empty() ? file.input.source->read(kPieceBytes) : std::exchange(file.start, {});
  });
}

Result<> propose(const LoadOptions& options, const ReadOptions& read) {
  // No table is needed, so the first argument may be a file too.
  std::vector<std::string> paths = options.files;
  if (std::error_code ignored; paths.empty() || std::filesystem::is_regular_file(options.table, ignored))
    paths.insert(paths.begin(), options.table);
  SchemaProposer proposer(read);
  for (const std::string& path : paths) {
    if (const Result<> shown = show_file(options, path, proposer); !shown) return explain({path, false, shown.error()});
  }
  const Result<Schema> schema = proposer.finish();
  if (!schema) return explain({paths.front(), false, schema.error()});
  fmt::print("{}\n", nlohmann::ordered_json::parse(schema_to_json(*schema)).dump(2));
  if (numbering_columns(*schema)) {
    fmt::print(stderr, "No id is unique, so the key has {} and {}, which a load fills in to keep every row.\n",
               kRowColumn, kDigestColumn);
  }
  fmt::print(stderr, "These types and keys fit every row. Check what they mean, then run: tallyhost table put\n");
  return {};
}

HttpRequest request_for(const LoadOptions& options, const OpenFile& file, Piece piece, load::Surveyor::Options read) {
  HttpRequest request{"POST",
                      fmt::format("/v1/tables/{}/rows?on_conflict={}&skipped_lines={}", url_escape(options.table),
                                  options.on_conflict, piece.skipped_lines),
                      {{"content-type", file.format == Format::csv ? "text/csv" : "application/json"}},
                      std::move(piece.body)};
  read.insert(options.read.begin(), options.read.end());
  if (!read.empty()) request.target += '&' + as_query(read);
  // Otherwise a late copy of a resent piece could undo a later piece, or a later delete.
  request.headers.emplace_back("idempotency-key", make_secret());
  return request;
}

// If the uploader has failed, its error is the one to report.
Result<> send_file(const LoadOptions& options, const Schema& schema, const ReadOptions& read, const std::string& path,
                   OpenFile& file, load::Uploader& uploader) {
  double sent = 0;
  load::Surveyor surveyor(
      schema, file.format, read, file.input.numbers_in_text,
      [&](Piece piece, load::Surveyor::Options more) -> Result<> {
        const double before = std::exchange(sent, file.input.source->progress().value_or(0));
        if (uploader.add({path, file.input.parquet, request_for(options, file, std::move(piece), std::move(more)),
                          (sent - before) / static_cast<double>(options.files.size())}))
          return {};
        return fail(Code::failed, "stopped", "an earlier piece was not stored");
      });
  Cutter cutter(schema, file.format, read);
  Bytes bytes = std::move(file.start);
  for (; bytes.size() == options.piece_bytes(); bytes = TH_TRY(file.input.source->read(options.piece_bytes()))) {
    if (std::optional<Piece> piece = TH_TRY(cutter.add(bytes))) TH_TRY(surveyor.add(*std::move(piece)));
  }
  TH_TRY(surveyor.add(cutter.finish(bytes)));
  return surveyor.finish();
}

std::optional<load::Failure> send_files(const LoadOptions& options, const Schema& schema, const ReadOptions& read,
                                        load::Uploader& uploader) {
  const load::ProgressBar bar(uploader);
  for (const std::string& path : options.files) {
    Result<OpenFile> file = open_file(options, path, &schema);
    const Result<> sent =
        file ? send_file(options, schema, read, path, *file, uploader) : std::unexpected(file.error());
    if (!sent) return uploader.finish().value_or(load::Failure{path, file && file->input.parquet, sent.error()});
  }
  return uploader.finish();
}

Result<> run_load(const LoadOptions& options) {
  ReadOptions read = TH_TRY(parse_read_options(options.read, find_system_zone));
  if (options.propose) return propose(options, read);
  read.partial_rows = options.on_conflict == "update";
  if (options.files.empty()) return fail(Code::bad_request, "usage", "name a table and files, or - for standard input");
  for (const std::string& path : options.files) {
    if (path != "-" && access(path.c_str(), R_OK) != 0) return system_failure("read", path, errno);
  }
  // With skip, replace and update, the order of the rows decides which values stay.
  std::vector<Client> clients;
  while (clients.size() < (options.on_conflict == "reject" ? options.jobs : 1))
    clients.push_back(TH_TRY(Client::open(options.client, clients.size())));
  const Schema schema =
      TH_TRY(parse_schema(TH_TRY(clients[0].send_retrying({"GET", "/v1/tables/" + url_escape(options.table)})).body));

  const auto start = std::chrono::steady_clock::now();
  load::Uploader uploader(std::move(clients));
  const std::optional<load::Failure> failure = send_files(options, schema, read, uploader);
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
  command.add_flag("--propose-schema", options->propose, "Load nothing, and print a schema that fits the files");
  command.add_option("--on-conflict", options->on_conflict, "For a primary key that is stored with other values")
      ->check(CLI::IsMember({"reject", "skip", "replace", "update"}));
  command.add_option("--format", options->format, "If the name and the first bytes mislead")
      ->check(CLI::IsMember({"csv", "json"}));
  command.add_option("--jobs", options->jobs, "Requests at a time; one with skip, replace or update")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  add_read_options(command, options->read);
  add_client_options(command, options->client);
  on_run(command, [options] { return run_load(*options); });
}

}  // namespace th
