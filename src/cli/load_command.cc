#include "cli/client.h"
#include "cli/commands.h"
#include "os/secret.h"

namespace th {
namespace {

struct LoadOptions {
  ClientOptions client;
  std::string table;
  std::vector<std::string> files;
};

Result<> load(const LoadOptions& options) {
  Client client = TH_TRY(Client::open(options.client));
  for (const std::string& file : options.files) {
    const HttpResponse response =
        TH_TRY(client.send_retrying({"POST",
                                     "/v1/tables/" + url_escape(options.table) + "/rows",
                                     {{"content-type", file.ends_with("json") ? "application/json" : "text/csv"}},
                                     TH_TRY(read_local_file(file))}));
    fmt::print("{}: {}\n", file, response.body);
  }
  return {};
}

}  // namespace

void add_load_command(CLI::App& app) {
  const auto options = std::make_shared<LoadOptions>();
  CLI::App& command = *app.add_subcommand("load", "Insert the rows of files into a table");
  command.add_option("TABLE", options->table)->required();
  command.add_option("FILE", options->files)->required();
  add_client_options(command, options->client);
  on_run(command, [options] { return load(*options); });
}

}  // namespace th
