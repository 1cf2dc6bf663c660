#pragma once

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// What earlier runs of this node have learned about its seeds. Loop thread only.
class SeedMemory {
 public:
  explicit SeedMemory(Context context);

  // The node that last answered alone under a seed's name, unless the name has other `addresses` by now.
  NodeId node_at(const std::string& seed, const std::vector<std::string>& addresses) const;
  bool knows(const std::string& seed) const { return sightings_.contains(seed); }
  // Keeps it in the data folder. With no node, the name stands for several.
  void note(const std::string& seed, const std::vector<std::string>& addresses, NodeId node);

 private:
  struct Sighting {
    std::vector<std::string> addresses;
    NodeId node;
    bool operator==(const Sighting&) const = default;
  };

  void store_sightings();

  Context context_;
  std::map<std::string, Sighting> sightings_;
  bool storing_ = false;
};

}  // namespace th::cluster
