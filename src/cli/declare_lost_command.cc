#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/client.h"
#include "cli/commands.h"

namespace th {
namespace {

constexpr Duration kPatience = 30s;

struct Arguments {
  ClientOptions client;
  std::vector<std::uint32_t> nodes;
  bool confirmed = false;
};

Result<> declare_lost(const Arguments& arguments) {
  Client client = TH_TRY(Client::open(arguments.client));
  if (!arguments.confirmed) {
    return fail(Code::bad_request, "usage",
                "writes that only node {} still had will be lost, if another node was restored from an old copy or "
                "most disks of a group are declared lost; add --yes if each disk is gone for good",
                fmt::join(arguments.nodes, " and node "));
  }
  for (const std::uint32_t node : arguments.nodes) {
    HttpRequest request{.method = "POST", .target = fmt::format("/v1/nodes/{}/lost", node)};
    if (arguments.nodes.size() > 1) request.body = nlohmann::json{{"with", arguments.nodes}}.dump();
    TH_TRY(client.change(std::move(request), kPatience));
    fmt::print("nothing waits for the lost disk of node {} any more\n", node);
  }
  return {};
}

}  // namespace

void add_declare_lost_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("declare-lost", "Say that a node's disk is gone for good");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_option("id", arguments->nodes, "The node, or all the nodes whose disks are gone")->required();
  command.add_flag("--yes", arguments->confirmed, "Confirm it");
  on_run(command, [arguments] { return declare_lost(*arguments); });
}

}  // namespace th
