#include "cli/cluster_view.h"
#include "cli/json_client.h"

namespace th {
namespace {

constexpr Duration kPatience = 10s;

struct Arguments {
  ClientOptions client;
};

Result<> finish(const Arguments& arguments) {
  Client client = TH_TRY(Client::open(arguments.client));
  const Level before = TH_TRY(view_cluster(client, kPatience)).level;
  std::ignore = TH_TRY(client.send_retrying({"POST", "/v1/cluster/upgrade"}));
  const Level level = TH_TRY(view_cluster(client, kPatience)).level;
  if (level > before) {
    fmt::print("The upgrade is finished. The cluster is at level {}, and refuses the old program.\n", level);
  } else {
    fmt::print("There is nothing to finish. The cluster is at level {}, the newest that its nodes know.\n", level);
  }
  return {};
}

}  // namespace

void add_upgrade_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("upgrade", "End an upgrade node by node")->require_subcommand(1);
  add_action(command, "finish", "Begin the new release's formats. The old program cannot be put back afterwards",
             std::make_shared<Arguments>(), finish);
}

}  // namespace th
