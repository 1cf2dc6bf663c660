#include <algorithm>
#include <thread>

#include "cli/cluster_view.h"
#include "cli/commands.h"
#include "cli/formation.h"
#include "cli/local_cluster.h"
#include "cli/node_process.h"
#include "os/net/secret.h"

namespace th {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kUpPatience = 180s;
constexpr Duration kReadyPatience = 15s;  // Once every group has a leader, stragglers do not hold `up` back for long.
constexpr Duration kBalancePatience = 2s;
constexpr Duration kRequestPatience = 5s;
constexpr Duration kPollGap = 20ms;

// Repeats `step` while it fails with a retryable error and every node runs.
Result<> keep_trying(const LocalCluster& cluster, Clock::time_point deadline, Fn<Result<>()> step) {
  for (;; std::this_thread::sleep_for(kPollGap)) {
    const Result<> outcome = step();
    if (outcome) return {};
    for (const auto& node : cluster.file().nodes) TH_TRY(cluster.check_running(node));
    if (!outcome.error().retryable() || Clock::now() >= deadline) return outcome;
  }
}

Result<> check_led(const ClusterView& view) {
  if (view.leaderless == 0) return {};
  const Problem problem = view.problems.empty() ? Problem{.what = "Some groups have no leader"} : view.problems.front();
  return fail(Code::unavailable, "no_leader", "{}. {} The nodes are still running.", problem.what, problem.advice);
}

Result<> await_formation(LocalCluster& cluster, Clock::time_point deadline) {
  const ClusterFile& file = cluster.file();
  for (const auto& node : file.nodes) {
    HttpClient one(TH_TRY(parse_url(node.url)), file.ca);
    TH_TRY(keep_trying(cluster, deadline, [&]() -> Result<> {
      std::ignore = TH_TRY(one.send({"GET", "/healthz"}, kRequestPatience));
      return {};
    }));
  }
  if (!file.token.empty()) return {};
  const std::string secret = TH_TRY(read_secret_file(cluster.secret_file()));
  const Formation formation{static_cast<std::uint32_t>(file.nodes.size()), cluster.settings().partitions,
                            cluster.settings().replicas};
  return keep_trying(cluster, deadline, [&]() -> Result<> {
    return cluster.keep_token(TH_TRY(form_cluster({.dir = cluster.dir()}, secret, formation)));
  });
}

Result<> await_service(LocalCluster& cluster) {
  const auto deadline = Clock::now() + kUpPatience;
  TH_TRY(await_formation(cluster, deadline));
  const std::vector<ClusterFile::Node>& nodes = cluster.file().nodes;
  // A node takes no other token while the catalog has no leader, and then its problems matter most.
  const std::string token = monitoring_token(TH_TRY(read_secret_file(cluster.secret_file())));
  Client client = TH_TRY(Client::open({.dir = cluster.dir(), .token = token}));
  std::optional<Clock::time_point> led_at;
  return keep_trying(cluster, deadline, [&]() -> Result<> {
    const ClusterView view = TH_TRY(view_cluster(client, kRequestPatience));
    TH_TRY(check_led(view));
    if (!led_at) led_at = Clock::now();
    const bool ready = view.nodes.size() >= nodes.size() && std::ranges::all_of(view.nodes, [](const auto& node) {
                         return (node.ready && node.in_touch) || node.state == "removed";
                       });
    const auto waited = Clock::now() - *led_at;
    if (waited > kReadyPatience || (ready && (view.displaced == 0 || waited > kBalancePatience))) return {};
    return fail(Code::unavailable, "not_ready", "some nodes are still catching up");
  });
}

Result<> check_token(const LocalCluster& cluster) {
  Client client = TH_TRY(Client::open({.dir = cluster.dir()}));
  std::ignore = TH_TRY(view_cluster(client, kRequestPatience));
  return {};
}

Result<> leave_archive_to_original(const LocalCluster& cluster) {
  if (!std::filesystem::exists(cluster.copy_mark())) return {};
  Client client = TH_TRY(Client::open({.dir = cluster.dir()}));
  if (TH_TRY(view_cluster(client, kRequestPatience)).archive) {
    TH_TRY(end_archive(client));
    fmt::print("This copy leaves the archive to its original. Give it its own with: tallyhost archive start DEST\n");
  }
  std::filesystem::remove(cluster.copy_mark());
  return {};
}

Result<> up(const std::string& dir, const LocalRequest& request) {
  LocalCluster cluster = TH_TRY(LocalCluster::prepare(dir, request));
  std::vector<NodeId> ids;
  for (const auto& node : cluster.file().nodes) ids.push_back(node.id);
  const std::vector<ClusterFile::Node> started = TH_TRY(cluster.start(ids));
  Result<> serving = await_service(cluster);
  if (serving) serving = check_token(cluster);
  if (!serving) {
    if (serving.error().code == Code::unauthenticated && cluster.formed()) {
      return fail(Code::unauthenticated, "token",
                  "the nodes are running, but refuse the token in {}; put a valid one there",
                  (cluster.dir() / "cluster.json").string());
    }
    if (serving.error().reason != "no_leader") std::ignore = stop_nodes(started);
    return serving;
  }
  TH_TRY(leave_archive_to_original(cluster));
  fmt::print("{} nodes are up with {} partitions, at {} and the URLs in {}\n", ids.size(),
             cluster.settings().partitions, cluster.file().nodes.front().url,
             (cluster.dir() / "cluster.json").string());
  return {};
}

Result<> down(const std::string& dir) {
  const LocalCluster cluster = TH_TRY(LocalCluster::open(dir));
  fmt::print("stopped {} nodes\n", TH_TRY(stop_nodes(cluster.file().nodes)));
  return {};
}

Result<> start_node(const std::string& dir, NodeId id) {
  LocalCluster cluster = TH_TRY(LocalCluster::open(dir));
  std::ignore = TH_TRY(cluster.find(id));
  const bool started = !TH_TRY(cluster.start({id})).empty();
  const ClusterFile::Node node = TH_TRY(cluster.find(id));
  // It listens once it has opened its folder. One that takes longer than this is left to go on.
  HttpClient http(TH_TRY(parse_url(node.url)), cluster.file().ca);
  for (const auto deadline = Clock::now() + kReadyPatience; started && is_running(node) && Clock::now() < deadline;
       std::this_thread::sleep_for(kPollGap)) {
    if (http.send({"GET", "/healthz"}, kRequestPatience)) break;
  }
  TH_TRY(cluster.check_running(node));
  fmt::print("node {} {} as pid {}\n", id, started ? "runs" : "was already running", node.pid);
  return {};
}

Result<> stop_node(const std::string& dir, NodeId id) {
  const LocalCluster cluster = TH_TRY(LocalCluster::open(dir));
  const bool stopped = TH_TRY(stop_nodes({TH_TRY(cluster.find(id))})) > 0;
  fmt::print("node {} {}\n", id, stopped ? "has stopped" : "was not running");
  return {};
}

struct Arguments {
  std::string dir;
  std::uint32_t node = 0;
  LocalRequest request;
};

CLI::App& add_local(CLI::App& cluster, const char* name, const char* help, Arguments& arguments) {
  CLI::App& command = *cluster.add_subcommand(name, help);
  command.add_option("--dir", arguments.dir, "The cluster's folder")->required();
  return command;
}

void add_up(CLI::App& cluster, const std::shared_ptr<Arguments>& arguments) {
  CLI::App& command = add_local(cluster, "up", "Start a cluster on this machine, or reopen or grow one", *arguments);
  LocalRequest& request = arguments->request;
  command.add_option("--nodes", request.nodes, "Data nodes [3]")->check(CLI::Range(1, 1000));
  command.add_option("--partitions", request.partitions, "Fixed for the cluster's life [120]")
      ->check(CLI::Range(1, 65536));
  command.add_option("--replicas", request.replicas, "Copies of each partition [3]")->check(CLI::Range(1, 7));
  command.add_option("--base-port", request.base_port, "Each node takes two ports, from here up [7101]")
      ->check(CLI::Range(1, 65534));
  command.add_option("--gateways", request.gateways, "Further nodes that coordinate calls and hold no rows [0]")
      ->check(CLI::Range(0, 100));
  command.add_option("--zones", request.zones, "Spread the nodes over this many zones")->check(CLI::Range(1, 1000));
  command.add_option("--cores", request.cores, "Size each node's threads for this many cores")
      ->check(CLI::Range(1, 1024));
  command.add_option("--memory-mib", request.memory_mib, "Keep each node within this much memory [an equal share]")
      ->check(CLI::PositiveNumber);
  command.add_flag_function(
      "--tls,!--no-tls", [&request](std::int64_t votes) { request.tls = votes > 0; },
      "Use TLS, with certificates made in DIR/tls; it is remembered");
  command.add_option("--set", request.limits, "A limit of every node, as name=value; it is remembered");
  on_run(command, [arguments] { return up(arguments->dir, arguments->request); });
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Run a cluster on this machine, or form one on many");
  cluster.require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  add_up(cluster, arguments);
  on_run(add_local(cluster, "down", "Stop a local cluster; its data stays", *arguments),
         [arguments] { return down(arguments->dir); });

  CLI::App& start = add_local(cluster, "start-node", "Start a stopped node on whatever is in its folder", *arguments);
  start.add_option("id", arguments->node, "The node")->required();
  on_run(start, [arguments] { return start_node(arguments->dir, NodeId(arguments->node)); });

  CLI::App& stop = add_local(cluster, "stop-node", "Stop a node, once it has handed over its leaderships", *arguments);
  stop.add_option("id", arguments->node, "The node")->required();
  on_run(stop, [arguments] { return stop_node(arguments->dir, NodeId(arguments->node)); });

  add_init_command(cluster);
}

}  // namespace th
