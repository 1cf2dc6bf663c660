#include "cli/local_cluster.h"

#include <absl/strings/ascii.h>
#include <sys/file.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/contains.h"
#include "cli/node_process.h"
#include "cli/settling.h"
#include "os/disk/local_files.h"
#include "os/disk/posix_files.h"
#include "os/net/certificates.h"
#include "os/net/secret.h"
#include "os/net/tls.h"
#include "os/process/control_group.h"
#include "os/process/data_folder.h"
#include "os/process/limit_table.h"

namespace th {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocalSettings, partitions, replicas, base_port, zones, cores, gateways,
                                                limits, memory_mib)

namespace {

namespace fs = std::filesystem;

constexpr const char* kSettingsName = "settings.json";
constexpr const char* kTlsFolder = "tls";
constexpr std::uint32_t kDefaultNodes = 3;
constexpr std::size_t kSeeds = 3;
constexpr std::uint32_t kHighestPort = 65535;
// A node that was killed a moment ago still looks alive.
constexpr Duration kKillLag = 300ms;

Result<> check_unchanged(std::string_view flag, std::optional<std::uint32_t> asked, std::uint32_t has) {
  if (!asked || *asked == has) return {};
  return fail(Code::conflict, "settings", "this cluster was made with {} {}, which cannot be changed", flag, has);
}

std::string_view limit_name(std::string_view setting) { return setting.substr(0, setting.find('=')); }

Result<> check_settings(const std::vector<std::string>& settings) {
  Limits limits;
  for (const std::string& setting : settings) TH_TRY(set_limit(limits, setting));
  return check_limits(limits);
}

// An empty folder needs nobody's word.
Result<> unless_empty(const Result<>& outcome) {
  return !outcome && outcome.error().code == Code::not_found ? Result<>() : outcome;
}

}  // namespace

Result<LocalCluster> LocalCluster::lock(const fs::path& dir) {
  LocalCluster cluster;
  std::error_code error;
  cluster.dir_ = fs::canonical(dir, error);
  if (error) return system_failure("open", dir, error.value());
  std::FILE* const file = std::fopen((cluster.dir_ / "lock").c_str(), "ae");
  if (file == nullptr) return system_failure("lock", dir, errno);
  cluster.lock_.reset(file, &std::fclose);
  if (flock(fileno(file), LOCK_EX) != 0) return system_failure("lock", dir, errno);
  return cluster;
}

Result<LocalCluster> LocalCluster::open(const fs::path& dir) {
  std::ignore = TH_TRY(read_cluster_file(dir));
  LocalCluster cluster = TH_TRY(lock(dir));
  TH_TRY(cluster.load());
  return cluster;
}

Result<LocalCluster> LocalCluster::prepare(const fs::path& dir, const LocalRequest& request) {
  std::error_code error;
  fs::create_directories(dir, error);
  if (error) return system_failure("create", dir, error.value());
  LocalCluster cluster = TH_TRY(lock(dir));
  const auto existing = read_cluster_file(dir);
  TH_TRY(!existing && existing.error().code == Code::not_found ? cluster.create(request) : cluster.load());
  TH_TRY(cluster.revise(request));
  return cluster;
}

Result<> LocalCluster::load() {
  file_ = TH_TRY(read_cluster_file(dir_));
  try {
    settings_ = nlohmann::json::parse(TH_TRY(read_local_file(dir_ / kSettingsName)));
  } catch (const nlohmann::json::exception& error) {
    return fail(Code::corrupt, "settings", "{} is damaged: {}", (dir_ / kSettingsName).string(), error.what());
  }
  // A copy of the folder must not take the original's processes and data for its own.
  for (auto& node : file_.nodes) {
    const std::string own = dir_ / fmt::format("node-{}", node.id);
    copied_ = copied_ || node.data_dir != own;
    std::error_code unknown;
    const bool is_another = fs::exists(node.data_dir, unknown) && !fs::equivalent(node.data_dir, own, unknown);
    has_original_ = has_original_ || (node.data_dir != own && (is_another || unknown));
    node.data_dir = own;
  }
  return {};
}

Result<> LocalCluster::create(const LocalRequest& request) {
  if (!fs::exists(secret_file())) TH_TRY(write_private_file(secret_file(), make_secret() + "\n"));
  return add_nodes(request.nodes.value_or(std::max(kDefaultNodes, request.replicas.value_or(0))),
                   request.gateways.value_or(0));
}

Result<> LocalCluster::revise(const LocalRequest& request) {
  if (formed()) {
    TH_TRY(check_unchanged("--partitions", request.partitions, settings_.partitions));
    TH_TRY(check_unchanged("--replicas", request.replicas, settings_.replicas));
  } else {
    file_.token.clear();  // Any token there is of a cluster whose data is gone.
  }
  const auto gateways = static_cast<std::uint32_t>(settings_.gateways.size());
  const auto data_nodes = static_cast<std::uint32_t>(file_.nodes.size()) - gateways;
  if (request.nodes.value_or(data_nodes) < data_nodes || request.gateways.value_or(gateways) < gateways) {
    return fail(Code::conflict, "settings",
                "this cluster has {} nodes and {} gateways; to retire one, run: tallyhost drain ID", data_nodes,
                gateways);
  }
  readdressed_ = request.base_port.value_or(settings_.base_port) != settings_.base_port;
  if (readdressed_ && std::ranges::any_of(file_.nodes, is_running)) {
    return fail(Code::conflict, "settings", "the cluster is running from port {}; bring it down first",
                settings_.base_port);
  }
  settings_.partitions = request.partitions.value_or(settings_.partitions);
  settings_.replicas = request.replicas.value_or(settings_.replicas);
  settings_.base_port = request.base_port.value_or(settings_.base_port);
  settings_.zones = request.zones.value_or(settings_.zones);
  settings_.memory_mib = request.memory_mib.value_or(settings_.memory_mib);
  settings_.cores = request.cores.value_or(settings_.cores);
  for (const std::string& limit : request.limits) {
    std::erase_if(settings_.limits, [&](const std::string& old) { return limit_name(old) == limit_name(limit); });
    settings_.limits.push_back(limit);
  }
  TH_TRY(check_settings(settings_.limits));
  TH_TRY(set_tls(request.tls.value_or(!file_.ca.empty())));
  return add_nodes(request.nodes.value_or(data_nodes) - data_nodes, request.gateways.value_or(gateways) - gateways);
}

// Each `up` renews the certificate, so a local cluster's never runs out.
Result<> LocalCluster::set_tls(bool tls) {
  if (tls == file_.ca.empty() && std::ranges::any_of(file_.nodes, is_running)) {
    return fail(Code::conflict, "settings", "the cluster is running {} TLS; bring it down first",
                tls ? "without" : "with");
  }
  file_.ca = tls ? dir_ / kTlsFolder / kAuthorityFile : "";
  return tls ? make_certificates(dir_ / kTlsFolder, {"127.0.0.1", "localhost"}) : Result<>();
}

Result<> LocalCluster::add_nodes(std::uint32_t data_nodes, std::uint32_t gateways) {
  for (std::uint32_t added = 0; added < data_nodes + gateways; ++added) {
    const NodeId id(static_cast<std::uint32_t>(file_.nodes.size()) + 1);
    file_.nodes.push_back({.id = id, .data_dir = dir_ / fmt::format("node-{}", id)});
    if (added >= data_nodes) settings_.gateways.push_back(id.value);
  }
  if (settings_.base_port + 2 * file_.nodes.size() - 1 > kHighestPort) {
    return fail(Code::bad_request, "port", "{} nodes need two ports each; lower --base-port", file_.nodes.size());
  }
  for (auto& node : file_.nodes) {
    node.url = fmt::format("{}://127.0.0.1:{}", file_.ca.empty() ? "http" : "https", http_port(node.id));
  }
  return {};
}

Result<> LocalCluster::save() const {
  TH_TRY(write_private_file(dir_ / kSettingsName, nlohmann::json(settings_).dump(2) + "\n"));
  return write_cluster_file(dir_, file_);
}

Result<> LocalCluster::keep_token(std::string token) {
  file_.token = std::move(token);
  return save();
}

Result<ClusterFile::Node> LocalCluster::find(NodeId id) const {
  const auto node = std::ranges::find(file_.nodes, id, &ClusterFile::Node::id);
  if (node != file_.nodes.end()) return *node;
  return fail(Code::not_found, "unknown_node", "there is no node {}; this cluster has 1 to {}", id, file_.nodes.size());
}

bool LocalCluster::formed() const {
  return std::ranges::any_of(file_.nodes, [](const auto& node) {
    return fs::exists(node.data_dir + "/cluster/genesis") || fs::exists(node.data_dir + "/cluster/catalog");
  });
}

std::uint16_t LocalCluster::http_port(NodeId id) const {
  return static_cast<std::uint16_t>(settings_.base_port + 2 * (id.value - 1));
}
std::string LocalCluster::peer_address(NodeId id) const { return fmt::format("127.0.0.1:{}", http_port(id) + 1); }
fs::path LocalCluster::log_file(NodeId id) const { return dir_ / fmt::format("node-{}.log", id); }

std::vector<std::string> LocalCluster::node_arguments(const ClusterFile::Node& node) const {
  // Twice its share, so that a busy node can use the cores of idle ones.
  const std::size_t share = std::clamp<std::size_t>(2 * available_cores() / file_.nodes.size(), 1, available_cores());
  std::vector<std::string> arguments{"node"};
  const auto add = [&](const char* flag, const std::string& value) {
    arguments.insert(arguments.end(), {flag, value});
  };
  add("--id", std::to_string(node.id.value));
  add("--data-dir", node.data_dir);
  add("--peer-listen", peer_address(node.id));
  add("--listen", fmt::format("127.0.0.1:{}", http_port(node.id)));
  add("--secret-file", secret_file());
  if (fs::exists(dir_ / "archive.key")) add("--archive-key-file", dir_ / "archive.key");
  if (!file_.ca.empty()) add("--tls-dir", dir_ / kTlsFolder);
  add("--cores", std::to_string(settings_.cores != 0 ? settings_.cores : share));
  const std::uint64_t share_mib = available_memory_bytes() / file_.nodes.size() / 1_MiB;
  add("--memory", fmt::format("{}MiB", settings_.memory_mib != 0 ? settings_.memory_mib : share_mib));
  // When every address has changed, the catalog's record of them is no help.
  const std::size_t seeds = readdressed_ && formed() ? file_.nodes.size() : std::min(kSeeds, file_.nodes.size());
  std::string addresses;
  for (std::size_t i = 0; i < seeds; ++i) addresses += (i == 0 ? "" : ",") + peer_address(file_.nodes[i].id);
  add("--seeds", addresses);
  if (settings_.zones != 0) add("--zone", fmt::format("zone-{}", (node.id.value - 1) % settings_.zones + 1));
  if (contains(settings_.gateways, node.id.value)) add("--role", "gateway");
  for (const std::string& limit : settings_.limits) add("--set", limit);
  return arguments;
}

Result<std::vector<ClusterFile::Node>> LocalCluster::start(const std::vector<NodeId>& ids) {
  const auto settled_at = std::chrono::steady_clock::now() + kKillLag;
  std::vector<ClusterFile::Node*> stopped;
  for (auto& node : file_.nodes) {
    const auto lag = std::chrono::ceil<Duration>(settled_at - std::chrono::steady_clock::now());
    if (!contains(ids, node.id) || !await_exit(node, lag)) continue;
    TH_TRY(check_port_free(http_port(node.id)));
    TH_TRY(check_port_free(http_port(node.id) + 1));
    stopped.push_back(&node);
  }
  // A copy's nodes would dial the original's, at their own former addresses. With another secret, none is let in.
  if (copied_ || readdressed_) TH_TRY(write_private_file(secret_file(), make_secret() + "\n"));
  if (std::exchange(copied_, false)) {
    if (has_original_) TH_TRY(write_private_file(copy_mark(), ""));
    for (const auto& node : file_.nodes) TH_TRY(unless_empty(adopt_data_folder(node.data_dir, Original::local_one)));
  }
  setenv(kCopyMarkVariable, copy_mark().c_str(), 1);  // NOLINT(concurrency-mt-unsafe): the command has one thread.
  // Unlike its nodes, this folder knows that the cluster has never grown.
  if (file_.nodes.size() - settings_.gateways.size() <= std::max(settings_.replicas / 2, 1U)) {
    setenv(kVouchedVariable, "1", 1);  // NOLINT(concurrency-mt-unsafe): the command has one thread.
  }
  std::vector<ClusterFile::Node> started;
  const Result<> outcome = [&]() -> Result<> {
    const Settling settling;  // Until the processes are recorded.
    for (ClusterFile::Node* node : stopped) {
      node->pid = TH_TRY(spawn_self(node_arguments(*node), log_file(node->id)));
      started.push_back(*node);
    }
    return save();
  }();
  if (outcome) return started;
  std::ignore = stop_nodes(started);  // Nothing records them.
  return std::unexpected(outcome.error());
}

Result<> LocalCluster::check_running(const ClusterFile::Node& node) const {
  if (is_running(node)) return {};
  std::string log = read_local_file(log_file(node.id)).value_or("");
  absl::StripTrailingAsciiWhitespace(&log);
  return fail(Code::failed, "node_stopped", "node {} stopped; the end of {} says: {}", node.id,
              log_file(node.id).string(), log.substr(log.rfind('\n') + 1));
}

}  // namespace th
