#include "cluster/routing/catalog_copy.h"

#include "base/check.h"
#include "base/log.h"
#include "catalog/machine.h"
#include "cluster/routing/detour.h"
#include "env/disk_faults.h"

namespace th::cluster {
namespace {

constexpr Duration kFencePatience = 1s;

}  // namespace

Result<std::optional<Catalog>> read_catalog(FileSystem& disk, const std::string& name) {
  const Result<Bytes> bytes = read_sealed(disk, "cluster/" + name, kCatalogFormat);
  if (!bytes && bytes.error().code == Code::not_found) return std::nullopt;
  return TH_TRY(decode<Catalog>(TH_TRY(bytes)));
}

Result<> write_catalog(FileSystem& disk, const std::string& name, const Catalog& catalog) {
  TH_TRY(disk.make_folder("cluster"));
  return write_sealed(disk, "cluster/" + name, kCatalogFormat, encode(catalog));
}

CatalogCopy::CatalogCopy(Env& env, Bus& bus, Replicas& replicas) : env_(env), bus_(bus), replicas_(replicas) {
  detour::serve<FetchCatalog>(
      bus, [this](NodeId, FetchCatalog request, Done<Fetched> reply) { serve(request, std::move(reply)); });
}

Result<> CatalogCopy::load() {
  auto stored = read_catalog(env_.disk, "catalog");
  if (!stored && stored.error().code == Code::corrupt && !only_unreadable(stored.error())) {
    TH_PROBE("cluster.damaged_copy");
    log::warn("the copy of the catalog is damaged and will be fetched again");
    was_damaged_ = true;
    return {};
  }
  if (std::optional<Catalog> catalog = TH_TRY(std::move(stored))) {
    stored_version_ = catalog->version;
    absorb(*std::move(catalog));
  }
  return {};
}

void CatalogCopy::absorb(Catalog catalog) {
  const Stamp stamp = catalog.stamp();
  absorb({.version = stamp.version, .whole = std::move(catalog), .hash = stamp.hash});
}

void CatalogCopy::absorb(CatalogUpdate update) {
  const std::shared_ptr<const Catalog> before = shared();
  if (before->cluster && update.whole && update.whole->cluster != before->cluster) return;
  diverged_ = !history_.absorb(std::move(update));
  if (shared()->version == before->version) return;
  // A copy of another history may lack a revocation that the last one had.
  if (!shared()->includes(before->stamp())) confirmed_.reset();

  if (!before->cluster) env_.network.set_cluster(shared()->cluster);
  for (const auto& [id, node] : shared()->nodes) {
    const NodeInfo* known = before->find(id);
    if (id != env_.self && (known == nullptr || known->profile.address != node.profile.address)) {
      env_.network.set_address(id, node.profile.address);
    }
  }
  store();
  for (Task& listener : listeners_) listener();
}

std::shared_ptr<const Catalog> CatalogCopy::replicated() const {
  const auto machine = std::static_pointer_cast<CatalogMachine>(replicas_.machine(kCatalogGroup));
  return machine ? machine->catalog() : nullptr;
}

std::uint64_t CatalogCopy::absorb_local() {
  const auto machine = std::static_pointer_cast<CatalogMachine>(replicas_.machine(kCatalogGroup));
  // A new node waits for the genesis, as it may have groups to found.
  if (!machine || (!formed() && !was_damaged_)) return 0;
  CatalogUpdate update = machine->since(diverged_ ? 0 : shared()->version);
  const std::uint64_t version = update.version;
  absorb(std::move(update));
  return version;
}

void CatalogCopy::fetch(NodeId from, bool fence, Duration timeout, Done<Fetched> done) {
  bus_.ask(from, request(fence), timeout, absorbing(std::move(done)));
}

FetchCatalog CatalogCopy::request(bool fence) const { return {diverged_ ? 0 : shared()->version, fence}; }

Done<Fetched> CatalogCopy::absorbing(Done<Fetched> done) {
  return [this, asked = env_.loop.now(), had = shared()->version,
          done = std::move(done)](Result<Fetched> fetched) mutable {
    if (!fetched) return done(std::move(fetched));
    if (replicas_.is_ousted(fetched->member))
      return done(
          fail(Code::unavailable, "no_leader", "node {} runs on a disk that was declared lost", fetched->member.node));
    const Stamp offered = fetched->update.stamp();
    absorb(std::exchange(fetched->update, {}));
    // What a fence lacks of the copy that was here before it, the catalog's group has lost.
    if (!shared()->includes(offered) || (fetched->fenced && offered.version < had)) {
      fetched->fenced = false;
      fetched->confirmed_ago_us.reset();
    }
    if (fetched->confirmed_ago_us) confirm(asked - Duration(*fetched->confirmed_ago_us));
    when_stored([done = std::move(done), fetched = *std::move(fetched)]() mutable { done(std::move(fetched)); });
  };
}

Fetched CatalogCopy::offer(std::uint64_t version) const {
  Fetched fetched{.update = history_.since(version), .member = replicas_.self()};
  if (confirmed_) fetched.confirmed_ago_us = (env_.loop.now() - *confirmed_).count();
  return fetched;
}

void CatalogCopy::serve(FetchCatalog request, Done<Fetched> reply) {
  if (!request.fence) return reply(offer(request.version));
  replicas_.fence({kCatalogGroup}, kFencePatience,
                  [this, request, reply = std::move(reply)](const std::vector<Fenced>& fences) mutable {
                    absorb_local();
                    // Until the group has its genesis, that is all that any node can have.
                    const auto group = replicated();
                    const bool passed = fences[0].passed && formed() && group &&
                                        (group->version == 0 ||
                                         (!diverged_ && group->includes(shared()->stamp()) && !refuses_fences_()));
                    Fetched fetched = offer(request.version);
                    fetched.fenced = passed;
                    fetched.hint = fences[0].hint;
                    if (passed) fetched.confirmed_ago_us = 0;  // The fence began after the asker asked.
                    reply(std::move(fetched));
                  });
}

void CatalogCopy::when_stored(Task done) {
  if (stored_version_ >= shared()->version) return done();
  awaiting_store_.emplace(shared()->version, std::move(done));
  store();
}

void CatalogCopy::store() {
  if (storing_ || stored_version_ >= shared()->version) return;
  storing_ = true;
  // Not Pool::storage, where it could wait for seconds behind a compaction.
  offload(
      env_, Pool::request, [&disk = env_.disk, catalog = shared()] { return write_catalog(disk, "catalog", *catalog); },
      [this, version = shared()->version](const Result<>& written) {
        storing_ = false;
        if (written) {
          stored_version_ = version;
        } else {
          log::warn("cannot store the catalog: {}", written.error().detail);
        }
        if (version < shared()->version) store();
        while (!awaiting_store_.empty() && awaiting_store_.begin()->first <= version) {
          awaiting_store_.extract(awaiting_store_.begin()).mapped()();
        }
      });
}

}  // namespace th::cluster
