#pragma once

#include <map>
#include <memory>
#include <set>

#include "cluster/cluster.h"
#include "deploy/blob_files.h"
#include "deploy/protocol.h"

namespace th::deploy {

using Blob = std::shared_ptr<const Bytes>;

// The nodes that must hold every blob that the catalog lists: the catalog's own replicas.
const std::vector<NodeId>& keepers(const Catalog& catalog);
// The module of each native code that the catalog lists.
std::map<Digest, Digest> modules_of(const Catalog& catalog);

// This node's blobs. It fetches them from peers and serves them. A keeper fetches each as soon as the catalog lists it,
// and the node is not ready before, as the operator may then take the next keeper's disk away. It keeps looking for
// those that it lacks. Once a minute it deletes those that no version lists. Loop thread only.
class Blobs {
 public:
  Blobs(Env& env, Bus& bus, Cluster& cluster);

  // From memory or disk, else from `source`, the keepers or other peers, in which case it is also stored.
  // The bytes always match the hash. Concurrent gets share their work.
  void get(const Digest& hash, NodeId source, Done<Blob> done);
  // Stores the blob in the background, and serves it from memory meanwhile.
  void add(const Digest& hash, const Blob& blob);

 private:
  // Asks one peer after another, and does not wait long for a silent one before it asks the next as well.
  struct Search {
    explicit Search(Loop& loop) : next_ask(loop) {}
    std::vector<NodeId> unasked;  // The next is last.
    unsigned unanswered = 0;
    Timer next_ask;
    std::vector<Done<Blob>> waiters;
  };

  enum class Shelved : std::uint8_t { unknown, held, missing };

  void get_local(const Digest& hash, Done<Blob> done);
  std::vector<NodeId> peers_to_ask(NodeId source);
  void ask_next(const Digest& hash);
  void on_answer(const Digest& hash, const std::weak_ptr<Search>& search, Result<Blob> blob);
  void finish(const Digest& hash, const Result<Blob>& blob);
  void keep(const Keep& request, Done<Keep::Reply> done);

  bool is_keeper() const;
  void stock();
  void look_for(const Digest& hash);
  void end_look(const Digest& hash, Shelved state);
  void restock();
  void report_stocked();
  Stock take_stock() const;

  void sweep();
  void reconcile(const std::vector<BlobFiles::Listed>& stored);
  void remove_expired();

  Env& env_;
  Bus& bus_;
  Cluster& cluster_;
  BlobFiles files_;
  std::map<Digest, Blob> recent_;
  Timer forget_recent_;
  std::map<Digest, std::shared_ptr<Search>> searches_;
  std::map<Digest, Shelved> shelf_;  // On a keeper or a draining node, all that the catalog lists.
  std::set<Digest> looking_;         // Being read, fetched or written.
  Digest last_read_{};
  Timer next_restock_;
  std::map<Digest, Instant> unlisted_since_;
  Timer next_sweep_;
};

}  // namespace th::deploy
