#include <absl/strings/numbers.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/contains.h"
#include "cli/cluster_view.h"
#include "cli/commands.h"

namespace th {
namespace {

constexpr Duration kPatience = 30s;
constexpr Duration kPollGap = 1s;

struct Arguments {
  ClientOptions client;
  std::vector<std::uint32_t> nodes;
  bool no_wait = false;
};

// Waits to be told of each removal: the node that answers may not even have heard of the drain.
Result<> await_removal(Client& client, const std::vector<std::uint32_t>& ids, std::uint64_t drained_at) {
  for (std::string shown;; std::this_thread::sleep_for(kPollGap)) {
    const ClusterView view = TH_TRY(view_cluster(client, kPatience));
    if (view.version < drained_at) {
      client.move_on();
      continue;
    }
    std::size_t removed = 0;
    std::size_t replicas = 0;
    std::size_t active = 0;
    for (const ClusterView::Node& node : view.nodes) {
      active += node.role == "data" && node.state == "active" ? 1 : 0;
      if (!contains(ids, node.id.value)) continue;
      removed += node.state == "removed" ? 1 : 0;
      replicas += node.replicas;
    }
    if (removed == std::set(ids.begin(), ids.end()).size()) return {};
    std::string progress = fmt::format("{} replicas left to move", replicas);
    if (replicas > 0 && active < view.replicas) progress += "; too few data nodes are active to take them";
    if (view.leaderless > 0) progress += "; some groups have no leader (see: tallyhost status)";
    if (progress != shown) fmt::print(stderr, "{}\n", shown = progress);
  }
}

Result<> drain(const Arguments& arguments) {
  Client client = TH_TRY(Client::open(arguments.client));
  HttpRequest request{.method = "POST", .target = fmt::format("/v1/nodes/{}/drain", arguments.nodes.front())};
  if (arguments.nodes.size() > 1) request.body = nlohmann::json{{"with", arguments.nodes}}.dump();
  const HttpResponse answer = TH_TRY(client.send_retrying(request, kPatience));
  std::uint64_t drained_at = 0;
  // This header also shows that the answer is a node's.
  if (!absl::SimpleAtoi(std::string(header_value(answer.headers, "tallyhost-catalog-version").value_or("")),
                        &drained_at))
    return fail(Code::failed, "bad_answer",
                "{} did not say in which catalog node {} is draining. It is a proxy, or a node before 0.3.0, which "
                "has begun the drain; see: tallyhost status",
                client.url(), arguments.nodes.front());
  for (const std::uint32_t id : arguments.nodes) fmt::print("node {} is draining\n", id);
  if (arguments.no_wait) return {};
  std::fflush(stdout);
  TH_TRY(await_removal(client, arguments.nodes, drained_at));
  for (const std::uint32_t id : arguments.nodes) fmt::print("node {} is removed, and can be stopped\n", id);
  return {};
}

}  // namespace

void add_drain_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("drain", "Move everything off nodes, and remove them from the cluster");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_option("id", arguments->nodes, "The nodes")->required();
  command.add_flag("--no-wait", arguments->no_wait, "Return at once; the moves go on either way");
  on_run(command, [arguments] { return drain(*arguments); });
}

}  // namespace th
