#include "deploy/deployer.h"

#include <algorithm>

#include "base/limits.h"
#include "base/log.h"
#include "base/metrics.h"
#include "catalog/columns.h"
#include "catalog/commands.h"
#include "deploy/guest_level.h"
#include "deploy/manifest_check.h"
#include "deploy/spread.h"

namespace th {
namespace {

using deploy::Blob;

constexpr std::size_t kMostRunning = 8;
constexpr Duration kRefreshTimeout = 5s;

const ServiceVersion* find_compiled(const Catalog& catalog, const Digest& artifact) {
  const ServiceVersion* latest = nullptr;
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) {
      if (version.artifact == artifact && (latest == nullptr || version.deployed_us > latest->deployed_us))
        latest = &version;
    }
  }
  return latest;
}

// The catalog gives the number. Under a key, it may be an earlier try that made the version.
Result<ServiceVersion> as_listed(const Catalog& catalog, const std::string& name, const std::optional<ChangeKey>& key,
                                 ServiceVersion version) {
  if (const KeyedChange* first = key ? catalog.find(*key) : nullptr) return decode<ServiceVersion>(first->made);
  if (version.native == Digest{}) return key_forgotten();
  if (const auto service = catalog.services.find(name); service != catalog.services.end()) {
    for (const ServiceVersion& listed : service->second.versions) {
      if (listed.native == version.native && listed.deployed_us == version.deployed_us) version.number = listed.number;
    }
  }
  return version;
}

}  // namespace

struct Deployer::Job {
  std::string service;
  std::vector<std::string> grantable_tables;
  std::optional<RestoreVersion> restored;
  ChangeOrigin origin;
  std::uint64_t catalog_version = 0;  // When the job began.
  bool slow = false;
  Since<3, std::uint64_t> checked;  // See ActivateService.
  std::optional<ServiceVersion> rolls_back_to;
  std::vector<NodeId> keepers;  // Those that were asked to store it.
  Done<ServiceVersion> done;
  ServiceVersion version;
  Blob wasm;
  Blob native;
  std::shared_ptr<const Program> program;
  Instant began;
  Instant storing_began;
};

Deployer::Deployer(Env& env, Bus& bus, Cluster& cluster, Artifacts& artifacts)
    : env_(env), bus_(bus), cluster_(cluster), artifacts_(artifacts) {}

// A continuation that ends the job on an error.
template <class T>
Done<T> Deployer::step(JobPtr job, Fn<void(const JobPtr&, T)> next) {
  return [this, job = std::move(job), next = std::move(next)](Result<T> result) mutable {
    if (!result) return finish(job, std::unexpected(std::move(result).error()));
    next(job, *std::move(result));
  };
}

Done<> Deployer::step(JobPtr job, Fn<void(const JobPtr&)> next) {
  return [this, job = std::move(job), next = std::move(next)](Result<> result) mutable {
    if (!result) return finish(job, std::unexpected(std::move(result).error()));
    next(job);
  };
}

Deployer::JobPtr Deployer::admit(Deployment deployment, Done<ServiceVersion> done) {
  if (running_ >= kMostRunning) {
    done(fail(Code::unavailable, "overloaded", "{} deploys are already running on this node", running_));
    return nullptr;
  }
  ++running_;
  return std::make_shared<Job>(Job{.service = std::move(deployment.service),
                                   .grantable_tables = std::move(deployment.grantable_tables),
                                   .restored = std::move(deployment.restored),
                                   .origin = std::move(deployment.origin),
                                   .catalog_version = cluster_.catalog()->version,
                                   .done = std::move(done),
                                   .version = {.deployed_by = std::move(deployment.principal)},
                                   .wasm = std::make_shared<const Bytes>(std::move(deployment.wasm)),
                                   .began = env_.loop.now()});
}

void Deployer::deploy(Deployment deployment, Done<ServiceVersion> done) {
  if (deployment.wasm.size() > env_.limits.wasm_bytes) {
    return done(fail(Code::too_large, "wasm_bytes", "the module has {} bytes, and the limit is {}",
                     deployment.wasm.size(), env_.limits.wasm_bytes));
  }
  const JobPtr job = admit(std::move(deployment), std::move(done));
  if (!job) return;
  offload(
      env_, Pool::request, [wasm = job->wasm] { return sha256(*wasm); },
      [this, job](const Digest& artifact) {
        job->version.artifact = artifact;
        begin(job, [this](const JobPtr& fresh) { reuse_or_compile(fresh); });
      });
}

void Deployer::roll_back(Deployment deployment, std::uint32_t number, Done<ServiceVersion> done) {
  const JobPtr job = admit(std::move(deployment), std::move(done));
  if (!job) return;
  begin(job, [this, number](const JobPtr& fresh) { find_version(fresh, number); });
}

// A repeat under a key skips the checks, which might fail by now. The catalog gives it the first outcome.
void Deployer::begin(const JobPtr& job, Fn<void(const JobPtr&)> next) {
  cluster_.refresh(kRefreshTimeout, step(job, [this, next = std::move(next)](const JobPtr& fresh) mutable {
                     const std::optional<ChangeKey>& key = fresh->origin.key;
                     key&& cluster_.catalog()->find(*key) != nullptr ? switch_catalog(fresh) : next(fresh);
                   }));
}

void Deployer::find_version(const JobPtr& job, std::uint32_t number) {
  const Result<const ServiceVersion*> earlier = cluster_.catalog()->find(job->service, number);
  if (!earlier) return finish(job, std::unexpected(earlier.error()));
  job->rolls_back_to = **earlier;
  job->version.artifact = (*earlier)->artifact;
  artifacts_.blobs().get(job->version.artifact, NodeId(), step<Blob>(job, [this](const JobPtr& found, Blob wasm) {
                           found->wasm = std::move(wasm);
                           reuse_or_compile(found);
                         }));
}

// Native code that is lost, or that another release made, is compiled anew by any node that can.
void Deployer::reuse_or_compile(const JobPtr& job) {
  const ServiceVersion* compiled = find_compiled(*cluster_.catalog(), job->version.artifact);
  if (compiled == nullptr) return compile(job);
  artifacts_.blobs().get(compiled->native, NodeId(),
                         [this, job, listed = compiled->native](const Result<Blob>& native) {
                           reuse(job, native, [this, job, listed] {
                             artifacts_.remakes().get(listed, std::nullopt, [this, job](const Result<Blob>& remade) {
                               reuse(job, remade, [this, job] { compile(job); });
                             });
                           });
                         });
}

void Deployer::reuse(const JobPtr& job, const Result<Blob>& native, Task otherwise) {
  if (!native) return otherwise();
  load(job, *native, [this, job, otherwise = std::move(otherwise)](const Result<>& loaded) mutable {
    loaded ? store(job) : otherwise();
  });
}

void Deployer::compile(const JobPtr& job) {
  compiling_.push_back(job);
  if (compiling_.size() == 1) compile_next();
}

void Deployer::compile_next() {
  const JobPtr job = compiling_.front();
  const Blob known = last_compiled_.first == job->version.artifact ? last_compiled_.second : nullptr;
  const auto work = [this, wasm = job->wasm, known]() -> Result<Blob> {
    if (known) return known;
    Bytes native = TH_TRY(env_.compiler.compile(*wasm));
    if (wasm->size() + native.size() + 1_KiB > env_.limits.message_bytes) {
      return fail(Code::too_large, "native_bytes", "the module compiles to {} bytes, too many to send", native.size());
    }
    return std::make_shared<const Bytes>(std::move(native));
  };
  offload(env_, Pool::storage, work, [this, job](const Result<Blob>& native) {
    if (native) last_compiled_ = {job->version.artifact, *native};
    compiling_.pop_front();
    if (!compiling_.empty()) compile_next();
    if (!native) return finish(job, std::unexpected(native.error()));
    load(job, *native, step(job, [this](const JobPtr& loaded) { store(loaded); }));
  });
}

// `status` asks for such a service to be deployed again, so that must not be refused for want of room.
bool Deployer::needs_rebuild(const std::string& name) const {
  const auto& services = cluster_.catalog()->services;
  const auto service = services.find(name);
  if (service == services.end() || service->second.versions.empty()) return false;
  const auto program = artifacts_.find(service->second.versions.back().native);
  return program != nullptr && program->needs_rebuild();
}

void Deployer::load(const JobPtr& job, Blob native, Done<> done) {
  job->native = std::move(native);
  const bool is_owed = job->restored || job->rolls_back_to || needs_rebuild(job->service);
  const Tenure tenure = is_owed ? Tenure::deployed : Tenure::offered;
  offload(
      env_, Pool::storage,
      [native = job->native, tenure, leaving = artifacts_.leaving()] {
        return std::pair(sha256(*native), Program::load(*native, tenure, leaving));
      },
      [job, done = std::move(done)](const auto& loaded) mutable {
        const auto& [hash, program] = loaded;
        if (!program) return done(std::unexpected(program.error()));
        job->version.native = hash;
        job->program = *program;
        done({});
      });
}

// A restore brings back a service of an earlier SDK too, with its grants and history, though it answers no call.
Result<> Deployer::check_guest(const Job& job) const {
  TH_TRY(deploy::check_guest_abi(job.program->manifest().abi_version, env_.level));
  return job.restored ? Result<>() : deploy::check_sdk(*job.program, env_.level, Code::bad_request);
}

void Deployer::store(const JobPtr& job) {
  if (const Result<> runs = check_guest(*job); !runs) return finish(job, std::unexpected(runs.error()));
  const Catalog& catalog = *cluster_.catalog();
  // A new schema may have changed what its names mean since the rollback began.
  if (auto& earlier = job->rolls_back_to) {
    const Result<const ServiceVersion*> listed = catalog.find(job->service, earlier->number);
    if (listed && VersionMark::of(**listed) == VersionMark::of(*earlier)) earlier = **listed;
  }
  auto tables = job->restored ? job->restored->version.tables
                              : deploy::check_manifest(job->program->manifest(), catalog, job->grantable_tables,
                                                       env_.limits.budget_ceiling,
                                                       job->rolls_back_to ? &*job->rolls_back_to : nullptr);
  if (!tables) return finish(job, std::unexpected(std::move(tables).error()));
  job->version.tables = *std::move(tables);
  if (!job->restored) note_seen_tables(catalog, job->version);
  if (job->rolls_back_to) job->version.seen_tables = job->rolls_back_to->seen_tables;
  job->checked.set(catalog.level, columns_mark(catalog, job->version.tables));
  job->storing_began = env_.loop.now();
  artifacts_.blobs().add(job->version.native, job->native);
  job->keepers = deploy::keepers(catalog);
  deploy::keep_on_majority(bus_, job->keepers, {job->wasm, job->native},
                           step(job, [this](const JobPtr& stored) { warm(stored); }));
}

void Deployer::warm(const JobPtr& job) {
  std::vector<NodeId> nodes;
  for (const auto& [node, info] : cluster_.catalog()->nodes) {
    if (info.state == NodeState::active || info.state == NodeState::draining) nodes.push_back(node);
  }
  const std::size_t asked = nodes.size();
  const auto service = cluster_.catalog()->services.find(job->service);
  const bool replaces = service != cluster_.catalog()->services.end() && !service->second.versions.empty();
  const auto live = replaces ? std::optional(service->second.versions.back().native) : std::nullopt;
  deploy::warm_nodes(env_, bus_, std::move(nodes),
                     {.native = job->version.native, .replaces = live, .module = job->version.artifact},
                     env_.loop.now() - job->origin.arrived.value_or(job->began),
                     [this, job, asked](const Result<std::size_t>& warmed) {
                       // A restore brings the rows back even so.
                       if (!warmed && !job->restored) return finish(job, std::unexpected(warmed.error()));
                       log::info("deploy of {}: compiled in {} ms, then stored and warm on {} of {} nodes in {} ms",
                                 job->service, (job->storing_began - job->began) / 1ms, warmed.value_or(0), asked,
                                 (env_.loop.now() - job->storing_began) / 1ms);
                       activate(job);
                     });
}

void Deployer::activate(const JobPtr& job) {
  // An upgrade may have been finished meanwhile.
  if (const Result<> runs = check_guest(*job); !runs) return finish(job, std::unexpected(runs.error()));
  if (env_.loop.now() - job->storing_began > env_.limits.unlisted_artifact_life / 2) {
    return finish(job, fail(Code::unavailable, "stalled", "the deploy stalled for so long that its files may be gone"));
  }
  if (job->restored) {
    job->restored->version.artifact = job->version.artifact;
    job->restored->version.native = job->version.native;
    job->restored->stored_on = job->keepers;
    return cluster_.change(*job->restored, step<Unheard>(job, [this](const JobPtr& kept, const Unheard& /*unheard*/) {
      finish(kept, kept->version);
    }));
  }
  if (env_.loop.now() - job->began < env_.limits.catalog_change_deadline / 2) return switch_catalog(job);
  const Instant now = env_.loop.now();
  if (now - job->origin.arrived.value_or(job->began) >
      env_.limits.compile_timeout + env_.limits.catalog_change_deadline) {
    return finish(job, fail(Code::unavailable, "stalled", "the deploy took too long, and was not made"));
  }
  // Compiling may take longer than any deadline. Such a deploy starts a new one, unless that would undo a later change.
  job->origin.arrived = now;
  job->slow = true;
  switch_catalog(job);
}

void Deployer::switch_catalog(const JobPtr& job) {
  job->version.deployed_us = env_.loop.wall_us();
  const ActivateService activate{.name = job->service,
                                 .version = job->version,
                                 .unchanged_since = job->slow ? std::optional(job->catalog_version) : std::nullopt,
                                 .stored_on = job->keepers,
                                 .rolls_back_to = job->rolls_back_to,
                                 .only_a_repeat = job->program == nullptr,
                                 .checked = job->checked};
  cluster_.change(
      activate,
      step<Unheard>(job,
                    [this](const JobPtr& live, const Unheard& /*unheard*/) {
                      finish(live, as_listed(*cluster_.catalog(), live->service, live->origin.key, live->version));
                    }),
      job->origin);
}

void Deployer::finish(const JobPtr& job, Result<ServiceVersion> outcome) {
  --running_;
  env_.metrics
      .counter("deploys_total", "Deploys and rollbacks that this node ran.",
               {{"outcome", outcome ? "live" : "refused"}})
      .Increment();
  job->done(std::move(outcome));
}

}  // namespace th
