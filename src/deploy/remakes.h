#pragma once

#include <map>

#include "deploy/blobs.h"

namespace th::deploy {

// Native code that another release compiled never runs. This makes it, or code that is lost, again from its .wasm, and
// keeps the outcome in the folder remade/ under the name of the listed code, so the catalog and all that refers to a
// version stay as they are. A node that cannot compile, as without the toolchain, asks its peers of the same format.
// Loop thread only.
class Remakes {
 public:
  Remakes(Env& env, Bus& bus, Cluster& cluster, Blobs& blobs);

  // The `module` is needed only for code that the catalog does not list yet.
  void get(const Digest& listed, std::optional<Digest> module, Done<Blob> done);

 private:
  // From disk or this node's compiler. Concurrent calls share their work, and one module is compiled at a time.
  void make(const Digest& listed, std::optional<Digest> module, Done<Blob> done);
  void make_next();
  void compile(const Digest& listed);
  void finish(const Digest& listed, const Result<Blob>& native);
  void ask(const Remake& request, std::vector<NodeId> peers, Error cause, Done<Blob> done);
  void store(const Digest& listed, const Blob& native, Done<Blob> done);
  void remove_unlisted();

  Env& env_;
  Bus& bus_;
  Cluster& cluster_;
  Blobs& blobs_;
  std::map<Digest, std::vector<Done<Blob>>> waiters_;
  std::map<Digest, Digest> named_modules_;  // By some of those.
  bool making_ = false;
  std::map<Digest, Error> refused_;  // Modules that the compiler found at fault, which no retry mends.
};

}  // namespace th::deploy
