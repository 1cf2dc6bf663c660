#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "cli/cluster_file.h"

namespace th {

// DIR/settings.json: what `cluster up` was told. Node n serves HTTP on base_port + 2 * (n - 1), and peers on the next.
struct LocalSettings {
  std::uint32_t partitions = 120;
  std::uint32_t replicas = 3;
  std::uint32_t base_port = 7101;
  std::uint32_t zones = 0;       // Nodes take turns among this many.
  std::uint32_t cores = 0;       // For each node; zero shares out the machine's.
  std::uint32_t memory_mib = 0;  // Likewise.
  std::vector<std::uint32_t> gateways;
  std::vector<std::string> limits;  // "name=value"
};

// What is absent stays as it was, or takes its default in a new cluster.
struct LocalRequest {
  std::optional<std::uint32_t> nodes, gateways, partitions, replicas, base_port, zones, cores, memory_mib;
  // Off in a new local cluster, which listens only on loopback. Turn it on to try clients against TLS. It gains nothing
  // else there, and cost 16-17% more CPU at 1,000 calls/s: journal/transport.md.
  std::optional<bool> tls;
  std::vector<std::string> limits;
};

// A cluster of processes on this machine, kept in one folder. The folder is locked while this object lives.
class LocalCluster {
 public:
  static Result<LocalCluster> open(const std::filesystem::path& dir);
  // Makes the folder's files, or brings them in line with the request. Starts nothing.
  static Result<LocalCluster> prepare(const std::filesystem::path& dir, const LocalRequest& request);

  const std::filesystem::path& dir() const { return dir_; }
  const ClusterFile& file() const { return file_; }
  const LocalSettings& settings() const { return settings_; }
  std::filesystem::path secret_file() const { return dir_ / "secret"; }
  // Exists from a copy's first start until its catalog no longer names the original's archive.
  std::filesystem::path copy_mark() const { return dir_ / "copied"; }
  Result<ClusterFile::Node> find(NodeId id) const;
  // Whether any node has entered a cluster.
  bool formed() const;
  // Records the admin token, which is empty until the cluster has been formed.
  Result<> keep_token(std::string token);

  // Starts those of the nodes that are not running, and returns them.
  Result<std::vector<ClusterFile::Node>> start(const std::vector<NodeId>& ids);
  // Fails with the node's last words if it has stopped.
  Result<> check_running(const ClusterFile::Node& node) const;

 private:
  static Result<LocalCluster> lock(const std::filesystem::path& dir);
  Result<> load();
  Result<> create(const LocalRequest& request);
  Result<> revise(const LocalRequest& request);
  Result<> set_tls(bool tls);
  Result<> add_nodes(std::uint32_t data_nodes, std::uint32_t gateways);
  Result<> save() const;

  std::uint16_t http_port(NodeId id) const;
  std::string peer_address(NodeId id) const;
  std::filesystem::path log_file(NodeId id) const;
  std::vector<std::string> node_arguments(const ClusterFile::Node& node) const;

  std::filesystem::path dir_;
  std::shared_ptr<std::FILE> lock_;
  ClusterFile file_;
  LocalSettings settings_;
  bool copied_ = false;        // cluster.json was written in another folder.
  bool has_original_ = false;  // That folder is still there, so this one was not just moved.
  bool readdressed_ = false;
};

}  // namespace th
