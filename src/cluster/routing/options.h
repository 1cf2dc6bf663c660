#pragma once

#include "catalog/catalog.h"

namespace th {

struct ClusterOptions {
  NodeProfile profile;
  std::vector<std::string> seeds;  // Peer addresses of a few nodes.
  bool standalone = false;         // It never has another node. See Voucher.
};

// Forms a cluster, once, from the nodes that have found this one through the seeds.
struct Formation {
  std::uint32_t nodes = 0;  // How many to wait for.
  std::uint32_t partitions = 0;
  std::uint32_t replicas = 3;
  Digest admin_token{};  // The hash of the first token of the principal "admin".
};

}  // namespace th
