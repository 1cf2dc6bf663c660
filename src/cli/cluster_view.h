#pragma once

#include <string>
#include <vector>

#include "cli/client.h"
#include "cluster/status/diagnosis.h"

namespace th {

// GET /v1/cluster, as far as the commands need it.
struct ClusterView {
  struct Node {
    NodeId id;
    std::string url;
    std::string zone;
    std::string role;
    std::string state;
    bool reachable = false;
    bool ready = false;
    bool in_touch = false;  // Without that, /readyz fails too.
    std::uint64_t free_bytes = 0;
    std::size_t replicas = 0;  // These three count partitions only.
    std::size_t leads = 0;
    std::uint64_t size_bytes = 0;
    std::size_t coordinates = 0;  // Result groups that it leads.
    std::string release;
  };

  struct Archive {
    std::string destination;
    bool following = false;
    Duration lag{};
    std::string until;  // Empty while it has no base.
    std::string trouble;
    bool encrypted = false;
    std::string from;  // Empty while it has no base, or has lost files of all.
  };

  struct Standby {
    std::string state;
    std::string source;
    std::string time;  // Of its state. Empty while it is being filled.
    Duration lag{};
    bool is_current = false;  // It has had all of the archive.
    std::string trouble;
    bool has_all = false;  // Of one that has been promoted.
  };

  struct GuardedTable {
    std::string name;
    bool is_being_replaced = false;
    std::string mirror;  // Its source, if it is one.
    bool is_closed = false;
  };

  std::uint64_t version = 0;  // Of the catalog of the node that answered.
  Level level = kFirstLevel;
  std::vector<Node> nodes;
  std::size_t partitions = 0;
  std::size_t replicas = 0;
  std::size_t leaderless = 0;      // Groups of any kind.
  std::size_t out_of_service = 0;  // Those, and the ones whose leader is damaged or stalled.
  std::size_t displaced = 0;       // Groups that are not led by their preferred node.
  std::size_t uncounted = 0;       // Partitions of which no replica answered.
  bool shows_counts = true;        // Rows and sizes need the right to read every table.
  std::uint64_t rows = 0;
  std::uint64_t size_bytes = 0;
  std::optional<Archive> archive;
  std::optional<Standby> standby;
  std::vector<FeedReport> sources;
  std::vector<GuardedTable> guarded_tables;
  std::vector<Problem> problems;
  std::string json;
};

Result<ClusterView> view_cluster(Client& client, Duration patience);

// As the nodes are to name an archive that the user has named.
Result<std::string> absolute_place(const std::string& place);
// Stops the archive at once, whatever it lacks.
Result<> end_archive(Client& client);

}  // namespace th
