#include "cluster/seed_memory.h"

#include <fmt/ranges.h>

#include "base/contains.h"
#include "cluster/notes.h"

namespace th::cluster {
namespace {

constexpr const char* kSightingsPath = "cluster/seeds";

}  // namespace

SeedMemory::SeedMemory(Context context)
    : context_(context),
      whereabouts_(read_note<Whereabouts>(context.env.boot_memory, kWhereaboutsPath)),
      sightings_(read_note<decltype(sightings_)>(context.env.disk, kSightingsPath)) {
  context.catalog.on_change([this] { follow_catalog(); });
}

void SeedMemory::follow_catalog() {
  const Catalog& catalog = *context_.catalog;
  const bool is_first = !std::exchange(has_followed_, true);
  if (whereabouts_.cluster == catalog.cluster && whereabouts_.since_version > catalog.version) {
    if (!is_first || whereabouts_.addresses.empty()) return;
    later_addresses_ = whereabouts_.addresses;
    log::warn("this machine has run on a later catalog than its data folder has, so {} count as seeds until a reboot",
              fmt::join(later_addresses_, ", "));
    return;
  }
  later_addresses_.clear();
  std::vector<std::string> addresses;
  for (const NodeId id : catalog.holders(kCatalogGroup)) {
    if (id != context_.env.self) addresses.push_back(catalog.nodes.at(id).profile.address);
  }
  // Also a disk that takes the place of a lost one dates the note: no earlier copy would call it.
  std::vector<Member> disks = catalog.voters(kCatalogGroup);
  std::erase_if(disks, [&](Member disk) { return contains(catalog.lost, disk); });
  std::ranges::sort(disks);
  if (whereabouts_.cluster == catalog.cluster && whereabouts_.addresses == addresses &&
      std::ranges::includes(whereabouts_.disks, disks))
    return;
  whereabouts_ = {catalog.cluster, catalog.version, std::move(addresses), std::move(disks)};
  write_note(context_.env.boot_memory, kWhereaboutsPath, whereabouts_);
}

NodeId SeedMemory::node_at(const std::string& seed, const std::vector<std::string>& addresses) const {
  const auto found = sightings_.find(seed);
  const bool holds = found != sightings_.end() && (addresses.empty() || addresses == found->second.addresses);
  return holds ? found->second.node : NodeId();
}

void SeedMemory::note(const std::string& seed, const std::vector<std::string>& addresses, NodeId node) {
  const Sighting sighting{addresses, node};
  if (std::exchange(sightings_[seed], sighting) != sighting) store_sightings();
}

void SeedMemory::store_sightings() {
  if (std::exchange(storing_, true)) return;
  offload(
      context_.env, Pool::storage,
      [&disk = context_.env.disk, sightings = sightings_] {
        write_note(disk, kSightingsPath, sightings);
        return sightings;
      },
      [this](const decltype(sightings_)& stored) {
        storing_ = false;
        if (stored != sightings_) store_sightings();
      });
}

}  // namespace th::cluster
