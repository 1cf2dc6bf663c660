#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace th {

// DIR/cluster.json: how to reach a local cluster.
struct ClusterFile {
  struct Node {
    NodeId id;
    int pid = 0;
    std::string url;
    std::string data_dir;
  };

  std::string token;
  std::string ca;  // The path of the authority's certificate, if the cluster uses TLS.
  std::vector<Node> nodes;
};

// Code::not_found if there is none.
Result<ClusterFile> read_cluster_file(const std::filesystem::path& dir);
// Atomic, with mode 0600.
Result<> write_cluster_file(const std::filesystem::path& dir, const ClusterFile& cluster);

}  // namespace th
