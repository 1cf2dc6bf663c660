#include <unistd.h>

#include <csignal>
#include <future>

#include "cli/cluster_view.h"
#include "cli/commands.h"
#include "cli/export/copier.h"
#include "cli/load/progress.h"
#include "rows/column/history.h"

namespace th {
namespace {

using exports::FileFormat;

// Scans run at 10. On a node's machine, the command would otherwise take its cores from calls.
constexpr int kNiceness = 15;

struct ExportOptions {
  ClientOptions client;
  std::string table;
  std::string destination;
  std::string where;
  std::string timezone;
  std::string format = "parquet";
  bool verbatim = false;
  unsigned jobs = 4;
};

Result<FileFormat> format_of(const ExportOptions& options) {
  if (options.format == "csv") return options.verbatim ? FileFormat::verbatim_csv : FileFormat::csv;
  if (options.verbatim) return fail(Code::bad_request, "usage", "--verbatim is for --format=csv");
  return options.format == "ndjson" ? FileFormat::ndjson : FileFormat::parquet;
}

Result<> copy_all(exports::Work& work, const ExportOptions& options) {
  const load::ProgressBar bar(
      [&work] { return load::Progress{work.read_rows, work.read_partitions / work.partitions}; });
  const auto copy = [&](unsigned job) -> Result<> {
    Client client = TH_TRY(Client::open(options.client, job));
    client.outlast_restarts();
    return exports::Copier(work, std::move(client)).run();
  };
  std::vector<std::future<Result<>>> jobs;
  for (unsigned job = 0; job < std::min(options.jobs, work.partitions); ++job) {
    jobs.push_back(std::async(std::launch::async, [&, job] {
      Result<> copied = copy(job);
      if (!copied) work.failed = true;
      return copied;
    }));
  }
  for (auto& job : jobs) TH_TRY(job.get());
  return {};
}

Result<> run_export(const ExportOptions& options) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);  // If the writer of Parquet ends early, it says why.
  std::ignore = nice(kNiceness);
  const auto start = std::chrono::steady_clock::now();
  const FileFormat format = TH_TRY(format_of(options));
  Client client = TH_TRY(Client::open(options.client));
  const load::RemoteTable table = TH_TRY(load::RemoteTable::open(client, options.table));
  const Schema schema = present_columns(table.schema());
  exports::Destination destination(options.destination, schema, format);
  const exports::Selection selection{options.table, table.first_generation(), options.where, options.timezone};
  Condition condition = TH_TRY(selection.condition(table.schema()));
  const auto partitions = static_cast<std::uint32_t>(TH_TRY(view_cluster(client, load::kPatience)).partitions);
  exports::Work work{table, std::move(condition), partitions, destination};
  TH_TRY(exports::Copier(work, std::move(client)).check_right());
  TH_TRY(destination.open());
  if (const Result<> copied = copy_all(work, options); !copied) {
    return fail(copied.error().code, copied.error().reason, "{}. The export in {} is unfinished", copied.error().detail,
                options.destination);
  }
  const exports::Manifest manifest = TH_TRY(destination.finish(selection));
  const std::size_t files = manifest.files.size();
  const auto [rows, size_bytes] = manifest.total();
  fmt::print("{}: {} rows in {} {}, {:.1f} MB ({:.1f} s)\n", options.table, rows, files, files == 1 ? "file" : "files",
             static_cast<double>(size_bytes) / 1e6,
             std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
  return {};
}

}  // namespace

void add_export_command(CLI::App& app) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App& command = *app.add_subcommand("export", "Write a table's rows as Parquet, CSV or NDJSON files");
  command.add_option("TABLE", options->table)->required();
  command.add_option("DEST", options->destination, "A new or empty folder, or s3://BUCKET/PREFIX")
      ->required()
      ->check(not_empty());
  command
      .add_option("--where", options->where, "As in SQL: \"ts >= '2026-03-01' and kind in ('refund', 'chargeback')\"")
      ->type_name("CONDITION")
      ->check(not_empty());
  command.add_option("--timezone", options->timezone,
                     "The zone of the condition's dates, and of times without an offset");
  command.add_option("--format", options->format)
      ->check(CLI::IsMember({"parquet", "csv", "ndjson"}))
      ->capture_default_str();
  // Spares a program the apostrophes. It is off since a spreadsheet would run such text: journal/export.md.
  command.add_flag("--verbatim", options->verbatim,
                   "In CSV that no spreadsheet will open, put no apostrophe before text that looks like a formula");
  command.add_option("--jobs", options->jobs, "Partitions at a time; each takes a core here")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  add_client_options(command, options->client);
  on_run(command, [options] { return run_export(*options); });
}

}  // namespace th
