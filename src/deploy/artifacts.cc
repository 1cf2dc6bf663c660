#include "deploy/artifacts.h"

#include <algorithm>

#include "base/limits.h"
#include "base/log.h"

namespace th {
namespace {

constexpr Duration kRetryAfter = 1s;
constexpr Duration kTidyInterval = 5s;
// A service that no node can load must not keep every node from leading, and so stop writes and other services.
constexpr unsigned kFailuresWhileCold = 3;

std::set<Digest> live_natives(const Catalog& catalog) {
  std::set<Digest> live;
  for (const auto& [name, service] : catalog.services) {
    if (!service.versions.empty()) live.insert(service.versions.back().native);
  }
  return live;
}

}  // namespace

Artifacts::Artifacts(Env& env, Bus& bus, Cluster& cluster)
    : env_(env),
      cluster_(cluster),
      blobs_(env, bus, cluster),
      remakes_(env, bus, cluster, blobs_),
      retry_(env.loop),
      next_tidy_(env.loop) {
  bus.serve<deploy::Warm>([this](NodeId /*from*/, const deploy::Warm& request, Done<deploy::Warm::Reply> done) {
    load(request.native, request.source, [this, request, done = std::move(done)](const auto& program) mutable {
      if (!program) return done(std::unexpected(program.error()));
      done(deploy::Warm::Reply{request.replaces && is_preparing(*request.replaces, request.native)});
    });
  });
  cluster.on_catalog([this] { load_live(); });
  load_live();
  tidy();
}

std::shared_ptr<const Program> Artifacts::find(const Digest& native) const {
  const auto found = entries_.find(native);
  return found == entries_.end() ? nullptr : found->second.program;
}

std::optional<Error> Artifacts::failure(const Digest& native) const {
  const auto found = entries_.find(native);
  return found == entries_.end() ? std::nullopt : found->second.failure;
}

void Artifacts::load(const Digest& native, NodeId source, Done<std::shared_ptr<const Program>> done) {
  Entry& entry = entries_[native];
  entry.last_wanted = env_.loop.now();
  if (entry.program) return done(entry.program);
  entry.waiters.push_back(std::move(done));
  if (entry.waiters.size() > 1) return;
  blobs_.get(native, source, [this, native](const Result<deploy::Blob>& code) { open(native, code, false); });
}

void Artifacts::open(const Digest& native, const Result<deploy::Blob>& code, bool remade) {
  if (!code) return finish_load(native, std::unexpected(code.error()));
  offload(
      env_, Pool::request, [code = *code] { return Program::load(*code, Tenure::deployed); },
      [this, native, remade](const auto& program) {
        if (program || remade || program.error().reason != kOtherNativeFormat) return finish_load(native, program);
        remakes_.get(native, [this, native](const Result<deploy::Blob>& again) { open(native, again, true); });
      });
}

bool Artifacts::is_preparing(const Digest& live, const Digest& next) {
  std::shared_ptr<const bool>& preparing = entries_.at(next).preparing;
  if (!preparing && prepare_ && live != next) {
    const auto at_work = std::make_shared<bool>(true);
    preparing = at_work;
    prepare_(live, next, [at_work] { *at_work = false; });
  }
  if (preparing && !*preparing) preparing = nullptr;
  return preparing != nullptr;
}

void Artifacts::finish_load(const Digest& native, const Result<std::shared_ptr<const Program>>& program) {
  Entry& entry = entries_.at(native);
  if (program) {
    entry.program = *program;
    entry.failure.reset();
  } else {
    entry.failure = program.error();
    if (++entry.failures <= kFailuresWhileCold) log::warn("cannot load a service: {}", program.error().detail);
    if (!retry_.pending()) retry_.start(kRetryAfter, [this] { load_live(); });
  }
  report_warmth();
  for (auto& waiter : std::exchange(entry.waiters, {})) waiter(program);
}

void Artifacts::load_live() {
  for (const Digest& native : live_natives(*cluster_.catalog())) {
    if (entries_[native].waiters.empty()) load(native, NodeId(), [](const auto& /*program*/) {});
  }
  report_warmth();
}

std::vector<Digest> Artifacts::unloadable() const {
  std::vector<Digest> natives;
  for (const Digest& native : live_natives(*cluster_.catalog())) {
    const auto found = entries_.find(native);
    if (found != entries_.end() && !found->second.program && found->second.failures >= kFailuresWhileCold)
      natives.push_back(native);
  }
  return natives;
}

void Artifacts::report_warmth() {
  cluster_.set_warm(std::ranges::all_of(live_natives(*cluster_.catalog()), [this](const Digest& native) {
    const auto found = entries_.find(native);
    return found != entries_.end() && (found->second.program || found->second.failures >= kFailuresWhileCold);
  }));
}

// Unloads what no call can still need, and frees idle instances. Both unmap memory, so they happen on a pool.
void Artifacts::tidy() {
  const Instant now = env_.loop.now();
  for (const Digest& native : live_natives(*cluster_.catalog())) entries_[native].last_wanted = now;
  std::vector<std::shared_ptr<const Program>> programs;
  for (const auto& [native, entry] : entries_) {
    if (entry.program) programs.push_back(entry.program);
  }
  std::erase_if(entries_, [&](const auto& named) {
    return named.second.waiters.empty() &&
           now - named.second.last_wanted > env_.limits.longest_deadline + kTidyInterval;
  });
  offload(
      env_, Pool::storage,
      [programs = std::move(programs)] {
        for (const auto& program : programs) program->trim();
      },
      [this] { next_tidy_.start(kTidyInterval, [this] { tidy(); }); });
}

}  // namespace th
