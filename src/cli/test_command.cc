#include <absl/time/clock.h>

#include <algorithm>

#include "base/log.h"
#include "cli/commands.h"
#include "cli/develop/rehearsal.h"
#include "cli/develop/test_build.h"
#include "cli/printing.h"
#include "deploy/manifest_check.h"

namespace th {
namespace {

namespace fs = std::filesystem;

struct TestOptions {
  std::string folder;
  std::string route;
  std::string body;
  std::string method;
  std::string caller = "admin";
  std::vector<std::string> rows;  // TABLE=FILE
  load::FileOptions read;
  std::uint32_t partitions = 4;
};

template <class T>
Result<T> naming(const fs::path& file, Result<T> result) {
  if (!result && !result.error().detail.contains(file.string())) result.error().detail.insert(0, file.string() + ": ");
  return result;
}

// The files named with --rows, or else every tables/TABLE.* but the schema.
Result<std::vector<std::string>> samples_of(const TestOptions& options, const std::string& table) {
  std::vector<std::string> files;
  for (const std::string& given : options.rows) {
    if (given.starts_with(table + '=')) files.push_back(given.substr(table.size() + 1));
  }
  if (!files.empty()) return files;
  for (const fs::path& file : fs::directory_iterator(fs::path(options.folder) / "tables")) {
    const std::string name = file.filename();
    if (name.starts_with(table + '.') && name != table + ".json") files.push_back(file);
  }
  std::ranges::sort(files);
  return files;
}

Result<> fill(develop::SampleTables& tables, const TestOptions& options, const abi::Manifest& manifest) {
  for (const std::string& given : options.rows) {
    const auto named = [&](const abi::TableUse& table) { return given.starts_with(table.name + '='); };
    if (std::ranges::none_of(manifest.tables, named)) {
      return fail(Code::bad_request, "usage", "--rows {} is not TABLE=FILE with a table that the service reads", given);
    }
  }
  for (const abi::TableUse& table : manifest.tables) {
    const fs::path schema = fs::path(options.folder) / "tables" / (table.name + ".json");
    if (!fs::exists(schema)) {
      return fail(Code::not_found, "no_schema",
                  "the service reads {}: put its schema in {} (`tallyhost load "
                  "--propose-schema FILE` drafts one)",
                  table.name, schema.string());
    }
    TH_TRY(naming(schema, tables.create(table.name, schema)));
    std::uint64_t rows = 0;
    for (const std::string& file : TH_TRY(samples_of(options, table.name))) {
      rows += TH_TRY(naming(file, tables.load(table.name, file, options.read)));
    }
    fmt::print(stderr, "{} has {} rows\n", table.name, rows);
  }
  return {};
}

abi::Request request_for(const TestOptions& options, const abi::Manifest& manifest) {
  const std::string target = (options.route.starts_with('/') ? "" : "/") + options.route;
  const std::size_t mark = std::min(target.find('?'), target.size());
  abi::Request request{options.method, target.substr(0, mark), target.substr(std::min(mark + 1, target.size())),
                       options.body,   options.caller,         absl::ToUnixMicros(absl::Now())};
  if (request.method.empty()) request.method = match_route(manifest, "POST", request.path) ? "POST" : "GET";
  return request;
}

Result<> test(const TestOptions& options) {
  const std::shared_ptr<const Program> program = TH_TRY(develop::build_for_test(options.folder));
  const abi::Manifest& manifest = program->manifest();
  develop::SampleTables tables(options.partitions);
  log::set_sink(log::Level::info, [](log::Level /*level*/, std::string_view line) {
    fmt::print(stderr, "  {}\n", printable(std::string(line)));
  });
  TH_TRY(fill(tables, options, manifest));
  auto granted = TH_TRY(deploy::check_manifest(manifest, tables.catalog(), {"*"}, Limits{}.budget_ceiling));
  if (options.route.empty()) {
    for (const abi::Route& route : manifest.routes) fmt::print("{} {}\n", route.method, route.path);
    return {};
  }
  const abi::Response response =
      TH_TRY(develop::Rehearsal(tables, program, std::move(granted)).call(request_for(options, manifest)));
  fmt::print("{}{}", response.body, response.body.ends_with('\n') ? "" : "\n");
  if (response.status >= 400)
    return fail(Code::failed, "status", "the service answered with status {}", response.status);
  return {};
}

}  // namespace

void add_test_command(CLI::App& app) {
  const auto options = std::make_shared<TestOptions>();
  CLI::App& command =
      *app.add_subcommand("test", "Run a service on sample files, without a cluster, and show its partials");
  command.add_option("DIR", options->folder, "The service, with tables/TABLE.json and rows such as tables/TABLE.csv")
      ->required();
  command.add_option("ROUTE", options->route, "A path and query. Without it: check the columns and list the routes");
  command.add_option("BODY", options->body, "The request's body");
  command.add_option("--method", options->method, "Default: POST if the route takes it, or else GET");
  command.add_option("--caller", options->caller, "The principal's name")->capture_default_str();
  command.add_option("--rows", options->rows, "Read this file in place of the table's sample")
      ->type_name("TABLE=FILE")
      ->allow_extra_args(false);
  command.add_option("--partitions", options->partitions)->check(CLI::Range(1, 4096))->capture_default_str();
  options->read.add_flags(command);
  on_run(command, [options] { return test(*options); });
}

}  // namespace th
