#pragma once

#include "cluster/routing/protocol.h"
#include "replica/replicas.h"

namespace th::cluster {

// This node's stored copy of the catalog, which it serves to any other. It only moves forward. Loop thread only.
class CatalogCopy {
 public:
  CatalogCopy(Env& env, Bus& bus, Replicas& replicas);
  // Blocks. A damaged copy counts as none.
  Result<> load();

  const std::shared_ptr<const Catalog>& shared() const { return history_.catalog(); }
  // Valid until the copy next changes.
  const Catalog* operator->() const { return shared().get(); }
  const Catalog& operator*() const { return *shared(); }
  bool formed() const { return static_cast<bool>(shared()->cluster); }
  void on_change(Task listener) { listeners_.push_back(std::move(listener)); }

  // The copy holds every change that was committed before this time. Nothing is known of a copy from the disk.
  std::optional<Instant> confirmed() const { return confirmed_; }
  void confirm(Instant time) { confirmed_ = std::max(confirmed_.value_or(time), time); }
  // While this holds, the node confirms no copy as the catalog's leader.
  void refuse_fences_while(Fn<bool()> refuses) { refuses_fences_ = std::move(refuses); }

  void absorb(CatalogUpdate update);
  void absorb(Catalog catalog);
  // What the local replica of the catalog has applied. Null if there is none.
  std::shared_ptr<const Catalog> replicated() const;
  // Takes what the local replica of the catalog has applied, and returns that replica's version.
  std::uint64_t absorb_local();
  // Takes what another node has. `done` runs once that is on disk, or could not be stored.
  void fetch(NodeId from, bool fence, Duration timeout, Done<Fetched> done);
  // The two halves of fetch(), for an asker that sends the request itself.
  FetchCatalog request(bool fence) const;
  Done<Fetched> absorbing(Done<Fetched> done);
  void when_stored(Task done);

 private:
  void serve(FetchCatalog request, Done<Fetched> reply);
  Fetched offer(std::uint64_t version) const;
  void store();

  Env& env_;
  Bus& bus_;
  Replicas& replicas_;
  CatalogHistory history_;
  std::vector<Task> listeners_;
  std::optional<Instant> confirmed_;
  Fn<bool()> refuses_fences_ = [] { return false; };
  bool was_damaged_ = false;
  bool diverged_ = false;  // An update did not apply, so the next fetch asks for everything.

  bool storing_ = false;
  std::uint64_t stored_version_ = 0;
  std::multimap<std::uint64_t, Task> awaiting_store_;
};

// A catalog in a file under "cluster/". Both block. Reading gives nothing for a missing file.
Result<std::optional<Catalog>> read_catalog(FileSystem& disk, const std::string& name);
Result<> write_catalog(FileSystem& disk, const std::string& name, const Catalog& catalog);

// What every part of Cluster works with.
struct Context {
  Env& env;
  Bus& bus;
  Replicas& replicas;
  CatalogCopy& catalog;
};

}  // namespace th::cluster
