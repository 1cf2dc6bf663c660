#include <nlohmann/json.hpp>

#include "cli/client.h"
#include "cli/commands.h"
#include "os/disk/local_files.h"

namespace th {
namespace {

constexpr Duration kPatience = 8min;
// A node says nothing while it compiles. Behind a balancer, nothing else shows that it has frozen.
constexpr Duration kSilence = 150s;

struct DeployOptions {
  ClientOptions client;
  std::string file;
  std::string name;
};

Result<> deploy(const DeployOptions& options) {
  const std::string name = options.name.empty() ? std::filesystem::path(options.file).stem().string() : options.name;
  Bytes wasm = TH_TRY(read_local_file(options.file));
  Client client = TH_TRY(Client::open(options.client));
  const std::string target = "/v1/services/" + url_escape(name);
  const HttpResponse response = TH_TRY(client.send_retrying(
      {"PUT", target, {{"content-type", "application/wasm"}}, std::move(wasm)}, kPatience, kSilence));
  const auto version = nlohmann::json::parse(response.body);
  fmt::print("Version {} of {} is live at {}/services/{}/\n", version.at("version").get<unsigned>(), name, client.url(),
             name);
  return {};
}

}  // namespace

void add_deploy_command(CLI::App& app) {
  const auto options = std::make_shared<DeployOptions>();
  CLI::App& command = *app.add_subcommand("deploy", "Make a built service live");
  command.add_option("FILE", options->file, "The service's .wasm")->required();
  command.add_option("--name", options->name, "The service's name (default: the file's, without .wasm)")
      ->check(not_empty());
  add_client_options(command, options->client);
  on_run(command, [options] { return deploy(*options); });
}

}  // namespace th
