#pragma once

#include "cluster/catalog_copy.h"

namespace th::cluster {

// In boot memory. It is about the node, whichever data folder that runs on.
inline constexpr const char* kWhereaboutsPath = "catalog-nodes";

// What earlier runs of this node have learned about whom to ask after a start. Loop thread only.
class SeedMemory {
 public:
  explicit SeedMemory(Context context);

  // Where the catalog's group was when this machine last ran, if that was on a later catalog than the data folder has.
  // The folder is then an old copy, and may know none of those nodes. Boot memory keeps this, so a reboot forgets it.
  const std::vector<std::string>& later_addresses() const { return later_addresses_; }

  // The node that last answered alone under a seed's name, unless the name has other `addresses` by now.
  NodeId node_at(const std::string& seed, const std::vector<std::string>& addresses) const;
  bool knows(const std::string& seed) const { return sightings_.contains(seed); }
  // Keeps it in the data folder. With no node, the name stands for several.
  void note(const std::string& seed, const std::vector<std::string>& addresses, NodeId node);

 private:
  struct Whereabouts {
    ClusterId cluster;
    std::uint64_t since_version = 0;
    std::vector<std::string> addresses;
    std::vector<Member> disks;
  };
  struct Sighting {
    std::vector<std::string> addresses;
    NodeId node;
    bool operator==(const Sighting&) const = default;
  };

  void follow_catalog();
  void store_sightings();

  Context context_;
  Whereabouts whereabouts_;
  std::vector<std::string> later_addresses_;
  std::map<std::string, Sighting> sightings_;
  bool storing_ = false;
  bool has_followed_ = false;
};

}  // namespace th::cluster
