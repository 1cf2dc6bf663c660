#pragma once

#include <thread>

#include "api/backup_protocol.h"
#include "cli/client.h"

namespace th::backup {

Result<Catalog> ask_catalog(Client& client);

// Has every partition hold a state for as long as this object lasts (see partition/holds.h).
class Holds {
 public:
  explicit Holds(Client client);
  ~Holds();

  // A random number that names the holds.
  std::uint64_t id() const { return id_; }
  // Call it once. A thread then renews the holds.
  Result<HeldCluster> take();
  // For a partition that has been copied. Safe from any thread.
  void release(Client& client, PartitionId partition) const;

 private:
  std::string target() const;
  void renew_until(const std::stop_token& stop);

  Client client_;
  const std::uint64_t id_;
  std::jthread renewer_;
};

}  // namespace th::backup
