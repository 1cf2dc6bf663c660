#pragma once

#include <memory>

#include "api/api.h"
#include "archive/standby/primary_calls.h"
#include "env/object_store.h"

namespace th {

struct NodeOptions {
  ClusterOptions cluster;
  ApiOptions api;
  std::function<void(NodeReport&)> inspect_machine;  // Adds what only the real Env knows. May be empty.
  StoreOpener open_store;                            // For the archive.
  archive::HeaderFetcher fetch_headers;              // For a standby's calls to its primary. May be empty.
};

// One whole node on an Env. Made and used on the loop thread, and destroyed once the loop and pools have stopped.
class Node {
 public:
  // Blocks while it recovers from the disk.
  static Result<std::unique_ptr<Node>> open(Env& env, NodeOptions options);
  ~Node();

  HttpHandler& http();
  // Hands over leadership and lets running calls finish, then calls `done`.
  void prepare_to_stop(Task done);

  // For tests that steer or inspect a node.
  Replicas& replicas();
  Cluster& cluster();

 private:
  struct Parts;
  explicit Node(std::unique_ptr<Parts> parts);
  std::unique_ptr<Parts> parts_;
};

}  // namespace th
