#include "cli/commands.h"

#include "cli/client.h"

namespace th {

void on_run(CLI::App& command, std::function<Result<>()> run) {
  command.callback([run = std::move(run)] {
    const Result<> outcome = run();
    if (outcome) return;
    const Error& error = outcome.error();
    if (error.code == Code::bad_request && error.reason == "usage") throw WrongUsage(error.detail);
    throw std::runtime_error(error.detail);
  });
}

CLI::Validator not_empty() {
  return {[](const std::string& value) { return value.empty() ? "it is empty" : ""; }, ""};
}

void add_client_options(CLI::App& command, ClientOptions& options) {
  const std::string group = "Cluster";
  auto* const dir = command.add_option("--dir", options.dir, "The folder of a local cluster");
  auto* const url = command.add_option("--url", options.url, "Nodes' URLs, separated by commas [TALLYHOST_URL]");
  auto* const token =
      command.add_option("--token", options.token, "A bearer token; other users can see arguments [TALLYHOST_TOKEN]");
  auto* const token_file = command.add_option("--token-file", options.token_file, "A file that holds the token");
  auto* const ca = command.add_option("--ca", options.ca, "The authority of the nodes' certificates [TALLYHOST_CA]");
  for (CLI::Option* const option : {dir, url->excludes(dir), token, token_file->excludes(token), ca})
    option->group(group)->check(not_empty());
  command.add_flag("--no-tls", options.no_tls, "Allow http:// off loopback [TALLYHOST_NO_TLS=1]")->group(group);
}

}  // namespace th
