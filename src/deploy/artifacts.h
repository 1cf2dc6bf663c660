#pragma once

#include <deque>
#include <map>
#include <memory>

#include "cluster/cluster.h"
#include "deploy/blobs.h"
#include "deploy/remakes.h"
#include "sandbox/program.h"

namespace th {

// The compiled artifacts of this node, by ServiceVersion::native: stored, fetched from peers and kept loaded while
// the catalog has them live. Loop thread only. A Program stays usable for as long as it is held.
class Artifacts {
 public:
  Artifacts(Env& env, Bus& bus, Cluster& cluster);

  // Null unless it is loaded.
  std::shared_ptr<const Program> find(const Digest& native) const;
  // Why it is not loaded, if loading it has failed.
  std::optional<Error> failure(const Digest& native) const;
  // Loads it from disk, else from `source` or other peers. Concurrent loads share their work. If it is loaded,
  // `done` is called at once.
  void load(const Digest& native, NodeId source, Done<std::shared_ptr<const Program>> done);

  // Is told of a loaded artifact that a deploy is to put in the place of a live one. The deploy waits for `done`, and
  // so does the next that has asked to be told. That one is not told if the first has found that no function `differs`.
  using Prepared = Fn<void(bool differs)>;
  using Successor = Fn<void(const Digest& live, const Digest& next, Prepared done)>;
  void on_successor(Successor prepare) { preparers_.push_back(std::move(prepare)); }

  // The live versions' native code that has failed to load several times, and is still tried.
  std::vector<Digest> unloadable() const;
  // The loaded programs that are not live, and are unloaded once no call can need them.
  std::vector<std::weak_ptr<const Program>> leaving() const;

  deploy::Blobs& blobs() { return blobs_; }
  deploy::Remakes& remakes() { return remakes_; }

 private:
  struct Entry {
    std::shared_ptr<const Program> program;
    std::vector<Done<std::shared_ptr<const Program>>> waiters;  // Some exactly while it is loading.
    Instant last_wanted;
    std::optional<Digest> module;  // Its .wasm, if a deploy has named that.
    bool in_touch = false;         // With the cluster, when the last load began. Otherwise its failure does not count.
    unsigned failures = 0;
    std::optional<Error> failure;           // Of the last load, unless a later one succeeded.
    std::shared_ptr<const bool> preparing;  // Set while a deploy asks, and true until it may go on.
  };

  struct Opening {
    Digest native;
    deploy::Blob code;
    bool remade = false;
  };

  bool is_preparing(const Digest& live, const Digest& next);
  void prepare_from(std::size_t preparer, const Digest& live, const Digest& next, Task done);
  void remake(const Digest& native);
  void open(const Digest& native, const Result<deploy::Blob>& code, bool remade);
  void open_next();
  void finish_load(const Digest& native, const Result<std::shared_ptr<const Program>>& program);
  void load_live();
  std::optional<Error> lack_of_room() const;
  void report_warmth();
  void tidy();

  Env& env_;
  Cluster& cluster_;
  deploy::Blobs blobs_;
  deploy::Remakes remakes_;
  std::map<Digest, Entry> entries_;
  std::deque<Opening> opening_;
  std::vector<Successor> preparers_;
  Timer retry_;
  Timer next_tidy_;
};

}  // namespace th
