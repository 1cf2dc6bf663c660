#include "cluster/membership/seed_memory.h"

#include "cluster/routing/notes.h"

namespace th::cluster {
namespace {

constexpr const char* kSightingsPath = "cluster/seeds";

}  // namespace

SeedMemory::SeedMemory(Context context)
    : context_(context), sightings_(read_note<decltype(sightings_)>(context.env.disk, kSightingsPath)) {}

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
