#pragma once

#include "catalog/catalog.h"
#include "replica/replicas.h"

// The encoded bodies of /v1/backup and /v1/restores, and the one message between nodes that they add.
namespace th {

struct FenceGroup {
  static constexpr MessageKind kKind{810, Lane::calls};
  using Reply = Fenced;
  GroupId group;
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
