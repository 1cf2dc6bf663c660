#pragma once

#include <thread>

#include "catalog/catalog.h"
#include "cli/client.h"

namespace th::backup {

Result<Catalog> ask_catalog(Client& client);

// Has every partition hold the state of one moment for as long as this object lasts (see partition/holds.h).
class Holds {
 public:
  struct Start {
    std::uint64_t backup = 0;  // A random number that names the holds.
    std::int64_t began_us = 0;
    std::vector<LogIndex> held_at;  // By GroupId.
    Catalog catalog;                // Every partition holds each of its tables.
  };

  explicit Holds(Client client) : client_(std::move(client)) {}
  ~Holds();

  // Call it once. A thread then renews the holds.
  Result<Start> take();
  // For a partition that has been copied. Safe from any thread.
  void release(Client& client, PartitionId partition) const;

 private:
  std::string target() const;
  Result<> attempt();
  Result<> begin_anew();
  void release_all();
  void renew_until(const std::stop_token& stop);

  Client client_;
  Start start_;
  Catalog earlier_;                // From before the present start.
  std::optional<Catalog> before_;  // From before the first of the present holds.
  unsigned replacements_ = 0;      // Starts that were given up because a table was replaced.
  std::jthread renewer_;
};

}  // namespace th::backup
