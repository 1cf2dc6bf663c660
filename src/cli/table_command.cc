#include <unistd.h>

#include <iostream>

#include "cli/backup_folder.h"
#include "cli/json_client.h"
#include "cli/load/deletion.h"
#include "cli/printing.h"
#include "cli/settling.h"

namespace th {
namespace {

constexpr std::size_t kMostFileBytes = 64_MiB;

struct TableOptions {
  ClientOptions client;
  std::string name;
  std::string file;
  std::string column;
  std::string new_name;
  std::optional<std::string> key;
  load::FileOptions reading;
  unsigned limit = 0;  // Zero unless it was given.
  bool yes = false;
  bool reuses_names = false;

  std::string path() const { return "/v1/tables/" + url_escape(name); }
  std::string path_of_change(const char* step) const {
    return path() + step + (reuses_names ? "?reuse_names=true" : "");
  }
};

Result<Bytes> read_input(const std::string& path, const Result<load::Input>& input) {
  auto bytes = input ? input->text->read(kMostFileBytes + 1) : std::unexpected(input.error());
  if (!bytes) return fail(bytes.error().code, bytes.error().reason, "{}: {}", path, bytes.error().detail);
  if (bytes->size() > kMostFileBytes)
    return fail(Code::too_large, "usage", "{} has more than {} bytes", path, kMostFileBytes);
  return bytes;
}

Result<> list(const TableOptions& options) {
  std::vector<std::vector<std::string>> rows{{"TABLE", "COLUMNS", "PARTITION BY", "PRIMARY KEY", "RETENTION"}};
  const Json body = TH_TRY(request_json(options.client, {"GET", "/v1/tables"}, "tables"));
  for (const Json& table : body.at("tables")) {
    const Json& schema = table.at("schema");
    rows.push_back({table.at("name"), std::to_string(schema.at("columns").size()), schema.at("partition_by"),
                    comma_list(schema.at("primary_key")),
                    schema.contains("retention_s") ? schema["retention_s"].dump() + " s" : "-"});
  }
  print_table(rows);
  return {};
}

Result<> show(const TableOptions& options) {
  fmt::print("{}\n", TH_TRY(request_json(options.client, {"GET", options.path()}, "columns")).dump(2));
  return {};
}

Result<> put(const TableOptions& options) {
  Bytes schema = TH_TRY(read_input(options.file, load::open_input(options.file, nullptr)));
  TH_TRY(request_change(
      options.client, {"PUT", options.path_of_change(""), {{"content-type", "application/json"}}, std::move(schema)}));
  fmt::print("Table {} is ready.\n", options.name);
  return {};
}

Result<> change_column(const TableOptions& options, const char* step, const Json& body) {
  return request_change(options.client,
                        {"POST", options.path_of_change(step), {{"content-type", "application/json"}}, body.dump()});
}

Result<> rename_column(const TableOptions& options) {
  TH_TRY(change_column(options, "/rename-column", {{"column", options.column}, {"name", options.new_name}}));
  fmt::print("Column {} of {} is now {}.\n", options.column, options.name, options.new_name);
  return {};
}

Result<> drop_column(const TableOptions& options) {
  TH_TRY(change_column(options, "/drop-column", {{"column", options.column}}));
  fmt::print("Dropped column {0} of {1}. To take its values off every disk now, run: tallyhost table purge {1}\n",
             options.column, options.name);
  return {};
}

Result<> drop(const TableOptions& options) {
  if (!options.yes)
    return fail(Code::bad_request, "usage", "this erases every row of {}; add --yes to do it", options.name);
  TH_TRY(request_change(options.client, {"DELETE", options.path()}));
  fmt::print("Dropped {}.\n", options.name);
  return {};
}

// Only a person at a terminal is asked.
bool is_confirmed() {
  if (isatty(STDIN_FILENO) == 0 || isatty(STDERR_FILENO) == 0) return true;
  fmt::print(stderr, "Type yes to go on: ");
  std::string word;
  return std::getline(std::cin, word) && word == "yes";
}

// One attempt may take as long as rewriting a node's blocks does. To wait for a backup is no failure.
Result<> purge(const TableOptions& options) {
  constexpr Duration kLongestPurge = 7h;
  Client client = TH_TRY(Client::open(options.client));
  Json answer;
  std::string told;
  HttpRequest request{"POST", options.path() + "/purge", {{"tallyhost-keep-archive", "1"}}};
  const auto ask = [&] {
    auto response = client.send(request, kLongestPurge);
    if (!response && response.error().reason == "ends_archive") {
      fmt::print(stderr, "Note that {}.\n", response.error().detail);
      if (!options.yes && !is_confirmed())
        return Result<HttpResponse>(fail(Code::conflict, "not_confirmed", "nothing was purged"));
      request.headers.clear();
      response = client.send(request, kLongestPurge);
    }
    if (!response && response.error().retryable() && std::exchange(told, response.error().detail) != told)
      fmt::print(stderr, "Retrying, as {}.\n", told);
    return response;
  };
  const auto give_up = std::chrono::steady_clock::now() + kLongestPurge;
  TH_TRY(backup::persist([&]() -> Result<> {
    auto response = ask();
    while (!response && response.error().reason == "held_by_backup" && std::chrono::steady_clock::now() < give_up)
      response = ask();
    answer = Json::parse(TH_TRY(response).body);
    TH_TRY(check_change(*response));
    return {};
  }));
  fmt::print("No node's files hold a row of {} that was deleted before now.\n", options.name);
  for (const Json& node : answer.value("unheard", Json::array()))
    fmt::print("Node {} was removed and does not answer. If its data folder is left, delete it.\n", node.dump());
  return {};
}

// The answer has a row a line. Parsing it here would round decimals.
Result<> rows(const TableOptions& options) {
  constexpr unsigned kDefaultLimit = 1000;
  const unsigned limit = options.limit != 0 ? options.limit : kDefaultLimit;
  const std::string target =
      fmt::format("{}/rows?key={}&limit={}", options.path(), url_escape(options.key.value_or("")), limit);
  const Bytes body = TH_TRY(send_request(options.client, {"GET", target})).body;
  unsigned printed = 0;
  for (std::size_t start = body.find("\n{"); start != Bytes::npos; start = body.find("\n{", start + 1)) {
    std::string_view row = std::string_view(body).substr(start + 1, body.find('\n', start + 1) - start - 1);
    row.remove_suffix(row.ends_with(',') ? 1 : 2);
    fmt::print("{}\n", row);
    ++printed;
  }
  const Json head = Json::parse(printed == 0 ? body : body.substr(0, body.find("\n{")) + "]}");
  if (head.at("more") != true) return {};
  // Output that was cut short unasked must not pass for all of the key's rows.
  if (printed < limit)
    return fail(Code::too_large, "more_rows", "the key has more rows than the {} that fit one answer", printed);
  if (options.limit == 0)
    return fail(Code::too_large, "more_rows", "the key has more than {} rows; give --limit", limit);
  fmt::print(stderr, "There are more rows; raise --limit.\n");
  return {};
}

Result<load::Deleted> delete_rows(const TableOptions& options) {
  load::FileOptions reading = options.reading;
  const auto source = reading.read.extract("source");
  if (options.key.has_value() == (!options.file.empty() || source))
    return fail(Code::bad_request, "usage", "give either --key or --rows, or only --source");
  if (!options.file.empty()) return load::delete_file(options.client, options.name, options.reading, options.file);
  if (reading.any()) return fail(Code::bad_request, "usage", "the options for reading need --rows");
  if (!options.key) return load::delete_source(options.client, options.name, source.mapped());
  const Settling settling;
  const std::string target = options.path() + "/rows?key=" + url_escape(*options.key);
  return load::Deleted{
      TH_TRY(request_json(options.client, {"DELETE", target}, "deleted")).at("deleted").get<std::uint64_t>()};
}

Result<> erase(const TableOptions& options) {
  const auto [deleted, stale] = TH_TRY(delete_rows(options));
  fmt::print("{}: {} deleted{}\n", options.name, deleted,
             stale > 0 ? fmt::format(", {} kept for a greater version", stale) : "");
  return {};
}

}  // namespace

void add_table_command(CLI::App& app) {
  const auto options = std::make_shared<TableOptions>();
  CLI::App& command = *app.add_subcommand("table", "Create, change, inspect and drop tables")->require_subcommand(1);
  const auto named = [&](const char* name, const char* help, Result<> (*run)(const TableOptions&)) -> CLI::App& {
    CLI::App& action = add_action(command, name, help, options, run);
    action.add_option("TABLE", options->name)->required();
    return action;
  };
  add_action(command, "list", "List the tables", options, list);
  named("show", "Print a table's schema", show);
  CLI::App& define =
      named("put", "Create a table, add or widen columns, allow nulls, or set its indexes and retention", put);
  define.add_option("SCHEMA", options->file, "A JSON file; - is standard input")->required();
  CLI::App& rename = named("rename-column", "Give a column another name", rename_column);
  rename.add_option("OLD", options->column)->required();
  rename.add_option("NEW", options->new_name)->required();
  for (CLI::App* change : {&define, &rename})
    change->add_flag("--reuse-names", options->reuses_names, "No writer still uses a renamed column's former name");
  named("drop-column", "Erase a column and its values", drop_column).add_option("NAME", options->column)->required();
  named("drop", "Erase a table and its rows", drop).add_flag("--yes", options->yes, "Confirms it");
  named("purge", "Take deleted rows, dropped columns and dropped tables off every disk now", purge)
      .add_flag("--yes", options->yes, "Do not ask before the archive loses its earlier times");
  CLI::App& read = named("rows", "Print the rows of one partition key, as NDJSON", rows);
  read.add_option("--key", options->key, "A value of the partition column")->required();
  read.add_option("--limit", options->limit, "The most rows; without it, more than 1000 is an error");
  CLI::App& remove = named("delete", "Delete the rows of a key, a file or a source", erase);
  remove.add_option("--key", options->key, "Every row with this value of the partition column");
  remove.add_option("--rows", options->file, "A file of primary keys, or one that was loaded; - is standard input");
  options->reading.add_flags(remove);
}

}  // namespace th
