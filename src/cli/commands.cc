#include "cli/commands.h"

#include "cli/arguments.h"
#include "cli/client.h"

namespace th {
namespace {

int run(int argc, char** argv, const AddCommands& add_commands) {
  CLI::App app("Runs functions beside partitioned, replicated rows, and publishes one answer a call.", "tallyhost");
  app.failure_message([](const CLI::App* /*app*/, const CLI::Error& error) {
    return fmt::format("tallyhost: {} (see --help)\n", error.what());
  });
  app.require_subcommand(0, 1);
  add_commands(app);
  try {
    parse_arguments(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (!app.get_subcommands().empty()) return 0;
  fmt::print(stderr, "{}", app.help());
  return 2;
}

}  // namespace

int run_program(int argc, char** argv, const AddCommands& add_commands) {
  try {
    const int status = run(argc, argv, add_commands);
    if (std::fflush(stdout) != 0) throw std::system_error(errno, std::generic_category(), "cannot write the output");
    return status;
  } catch (const std::exception& error) {
    std::fflush(stdout);
    std::fprintf(stderr, "tallyhost: %s\n", error.what());
    return dynamic_cast<const WrongUsage*>(&error) != nullptr ? 2 : 1;
  }
}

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
