#include <fmt/ranges.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "cli/client.h"
#include "cli/cluster_view.h"
#include "cli/commands.h"
#include "os/net/secret.h"

namespace th {
namespace {

constexpr Duration kPatience = 30s;
constexpr Duration kViewPatience = 5s;

struct Arguments {
  ClientOptions client;
  std::vector<std::uint32_t> nodes;
  bool confirmed = false;
  bool keep_tokens = false;
  std::string secret_file;
};

// No disk that is left need know that an archive was started, so only the operator can tell that one is missing.
std::string advice_on_the_archive(const Result<ClusterView>& view) {
  if (!view) return "The start of an archive may be forgotten; see `tallyhost status`.";
  if (view->archive) return fmt::format("The cluster keeps its archive in {}.", view->archive->destination);
  return "The cluster keeps no archive. If it kept one, run `tallyhost archive start` again.";
}

// Empty without a secret.
Result<std::string> secret_token(const Arguments& arguments) {
  std::string file = arguments.secret_file;
  const std::string local = arguments.client.dir + "/secret";
  if (std::error_code ignored; file.empty() && !arguments.client.dir.empty() && std::filesystem::exists(local, ignored))
    file = local;
  if (file.empty()) return "";
  return formation_token(TH_TRY(read_secret_file(file)));
}

Result<> declare_lost(const Arguments& arguments) {
  Client client = TH_TRY(Client::open(arguments.client));
  if (!arguments.confirmed) {
    return fail(Code::bad_request, "usage",
                "writes that only node {} still had will be lost, if another node was restored from an old copy or "
                "most disks of a group are declared lost. So will revocations. If the catalog waits for these disks, "
                "all tokens but yours may end; add --yes if each disk is gone for good",
                fmt::join(arguments.nodes, " and node "));
  }
  const std::string secret = TH_TRY(secret_token(arguments));
  nlohmann::json body;
  if (arguments.nodes.size() > 1) body["with"] = arguments.nodes;
  if (arguments.keep_tokens) body["keep_tokens"] = true;
  for (const std::uint32_t node : arguments.nodes) {
    HttpRequest request{.method = "POST", .target = fmt::format("/v1/nodes/{}/lost", node)};
    if (!secret.empty()) request.headers.emplace_back("tallyhost-secret-token", secret);
    if (!body.empty()) request.body = body.dump();
    TH_TRY(client.change(std::move(request), kPatience));
    fmt::print("nothing waits for the lost disk of node {} any more\n", node);
  }
  if (arguments.nodes.size() == 1 && secret.empty()) return {};
  const Result<ClusterView> view = view_cluster(client, kViewPatience);
  fmt::print("{}\n", advice_on_the_archive(view));
  if (!arguments.keep_tokens) fmt::print("All tokens but yours may have ended; see `tallyhost principal list`.\n");
  return {};
}

}  // namespace

void add_declare_lost_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("declare-lost", "Say that a node's disk is gone for good");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_option("id", arguments->nodes, "The node, or all the nodes whose disks are gone")->required();
  command.add_flag("--yes", arguments->confirmed, "Confirm it");
  // Spares the clients new tokens. It is off since the lost disks may have held a revocation, so give it only if none
  // was made lately: journal/bugs/rescue-revives-a-removed-admin.md.
  command.add_flag("--keep-tokens", arguments->keep_tokens, "End no token, though revocations may be forgotten");
  command.add_option("--secret-file", arguments->secret_file, "The nodes' secret, for when they cannot check tokens");
  on_run(command, [arguments] { return declare_lost(*arguments); });
}

}  // namespace th
