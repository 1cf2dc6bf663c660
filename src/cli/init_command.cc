#include "cli/commands.h"
#include "cli/formation.h"
#include "os/net/secret.h"

namespace th {
namespace {

struct InitOptions {
  ClientOptions client;
  std::string secret_file;
  Formation formation;
};

Result<> init(const InitOptions& options) {
  const std::string secret = TH_TRY(read_secret_file(options.secret_file));
  const std::string token = TH_TRY(form_cluster(options.client, secret, options.formation));
  fmt::print(stderr, "The cluster is formed. Its admin token:\n");
  fmt::print("{}\n", token);
  return {};
}

}  // namespace

void add_init_command(CLI::App& cluster) {
  CLI::App& command = *cluster.add_subcommand("init", "Form a cluster from running nodes, and print its admin token");
  const auto options = std::make_shared<InitOptions>();
  command.add_option("--url", options->client.url, "The URL of any node [TALLYHOST_URL]")->check(not_empty());
  command.add_option("--ca", options->client.ca, "The authority of the nodes' certificates [TALLYHOST_CA]");
  command.add_flag("--no-tls", options->client.no_tls, "Allow http:// off loopback [TALLYHOST_NO_TLS=1]");
  command.add_option("--secret-file", options->secret_file, "The secret that the nodes share")->required();
  command.add_option("--nodes", options->formation.nodes, "How many nodes to wait for, gateways included")->required();
  command.add_option("--partitions", options->formation.partitions, "Fixed for the cluster's life")->required();
  command.add_option("--replicas", options->formation.replicas, "Copies of each partition [3]");
  on_run(command, [options] { return init(*options); });
}

}  // namespace th
