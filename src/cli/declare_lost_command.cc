#include "cli/client.h"
#include "cli/commands.h"

namespace th {
namespace {

constexpr Duration kPatience = 30s;

struct Arguments {
  ClientOptions client;
  std::uint32_t node = 0;
  bool confirmed = false;
};

Result<> declare_lost(const Arguments& arguments) {
  Client client = TH_TRY(Client::open(arguments.client));
  if (!arguments.confirmed) {
    return fail(Code::bad_request, "usage",
                "if another node was also restored from an old copy, writes that only node {} still had will be lost; "
                "add --yes if its disk is gone for good",
                arguments.node);
  }
  const HttpRequest request{.method = "POST", .target = fmt::format("/v1/nodes/{}/lost", arguments.node)};
  TH_TRY(client.change(request, kPatience));
  fmt::print("nothing waits for the lost disk of node {} any more\n", arguments.node);
  return {};
}

}  // namespace

void add_declare_lost_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("declare-lost", "Say that a node's disk is gone for good");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_option("id", arguments->node, "The node")->required();
  command.add_flag("--yes", arguments->confirmed, "Confirm it");
  on_run(command, [arguments] { return declare_lost(*arguments); });
}

}  // namespace th
