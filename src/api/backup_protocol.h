#pragma once

#include "archive/format.h"
#include "catalog/catalog.h"
#include "replica/replicas.h"

// The encoded bodies of /v1/backup and /v1/restores, and a message between nodes that they share with purges. Those
// that are not a file with a checksum of its own are sealed.
namespace th {

// Releases before 0.7.0 had no levels, and understood only their own bodies.
Result<> check_release(std::string_view theirs);

// Puts this release's version and a checksum in front of a body. `subject` is what the body is for: it is not sent, but
// both sides must name the same.
Bytes seal_body(std::string_view subject, std::string_view body);
// The body, which points into `sealed`. Damage on the way is retryable.
Result<std::string_view> unseal_body(std::string_view subject, std::string_view sealed);

struct FenceGroup {
  static constexpr MessageKind kKind{810, Lane::calls};
  using Reply = Fenced;
  GroupId group;
};

// The answer to a backup that has asked every partition to hold its state. The logs lead on from there to `cut`.
struct HeldCluster {
  Catalog catalog;
  std::vector<LogIndex> held_at;  // By GroupId. Zero for the result groups.
  archive::Point cut;
};

struct OpenedSnapshot {
  ClusterId cluster;
  std::string id;
  Checkpoint checkpoint;
};

struct SavedVersion {
  ServiceVersion version;
  Bytes wasm;
};

}  // namespace th
