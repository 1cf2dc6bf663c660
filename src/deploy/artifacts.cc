#include "deploy/artifacts.h"

#include <algorithm>

#include "base/limits.h"
#include "base/log.h"
#include "base/memory_account.h"

namespace th {
namespace {

constexpr Duration kRetryAfter = 1s;
constexpr Duration kTidyInterval = 5s;
// A service that cannot be loaded must not keep a node from becoming ready, and so from serving the others.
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
    if (!request.replaces && !find(request.native)) {
      if (std::optional<Error> lack = lack_of_room()) return done(std::unexpected(*std::move(lack)));
    }
    entries_[request.native].module = request.module;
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
  entry.in_touch = cluster_.holds_lease() && !cluster_.cut_off();
  blobs_.get(native, source,
             [this, native](const Result<deploy::Blob>& code) { code ? open(native, code, false) : remake(native); });
}

void Artifacts::remake(const Digest& native) {
  remakes_.get(native, entries_.at(native).module,
               [this, native](const Result<deploy::Blob>& code) { open(native, code, true); });
}

void Artifacts::open(const Digest& native, const Result<deploy::Blob>& code, bool remade) {
  if (!code) return finish_load(native, std::unexpected(code.error()));
  opening_.push_back({native, *code, remade});
  if (opening_.size() == 1) open_next();
}

// One at a time, since programs that start together may leave each other no memory, and would so at every retry.
void Artifacts::open_next() {
  offload(
      env_, Pool::request,
      [code = opening_.front().code, leaving = leaving()] { return Program::load(*code, Tenure::deployed, leaving); },
      [this](const auto& program) {
        const Opening opened = std::move(opening_.front());
        opening_.pop_front();
        if (!opening_.empty()) open_next();
        const bool outdated = !program && !opened.remade && program.error().reason == kOtherNativeFormat;
        outdated ? remake(opened.native) : finish_load(opened.native, program);
      });
}

bool Artifacts::is_preparing(const Digest& live, const Digest& next) {
  std::shared_ptr<const bool>& preparing = entries_.at(next).preparing;
  if (!preparing && live != next) {
    const auto at_work = std::make_shared<bool>(true);
    preparing = at_work;
    prepare_from(0, live, next, [at_work] { *at_work = false; });
  }
  if (preparing && !*preparing) preparing = nullptr;
  return preparing != nullptr;
}

void Artifacts::prepare_from(std::size_t preparer, const Digest& live, const Digest& next, Task done) {
  if (preparer == preparers_.size()) return done();
  preparers_[preparer](live, next, [this, preparer, live, next, done = std::move(done)](bool differs) mutable {
    differs ? prepare_from(preparer + 1, live, next, std::move(done)) : done();
  });
}

void Artifacts::finish_load(const Digest& native, const Result<std::shared_ptr<const Program>>& program) {
  Entry& entry = entries_.at(native);
  if (program) {
    entry.program = *program;
    entry.failure.reset();
  } else {
    entry.failure = program.error();
    if (entry.in_touch && ++entry.failures <= kFailuresWhileCold)
      log::warn("cannot load a service: {}", program.error().detail);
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

std::vector<std::weak_ptr<const Program>> Artifacts::leaving() const {
  const std::set<Digest> live = live_natives(*cluster_.catalog());
  std::vector<std::weak_ptr<const Program>> programs;
  for (const auto& [native, entry] : entries_) {
    if (entry.program && !live.contains(native)) programs.emplace_back(entry.program);
  }
  return programs;
}

// Room that comes free is for the live services that wait for it, and not for a new one.
std::optional<Error> Artifacts::lack_of_room() const {
  for (const Digest& native : unloadable()) {
    std::optional<Error> cause = failure(native);
    if (cause && (cause->reason == kNoMemory || cause->reason == kServiceMemory)) return cause;
  }
  return std::nullopt;
}

// Other nodes may be able to load what this one cannot, and should then lead. None can if the files are lost.
void Artifacts::report_warmth() {
  bool warm = true;
  bool loading = false;
  for (const Digest& native : live_natives(*cluster_.catalog())) {
    const Entry& entry = entries_[native];
    if (entry.program) continue;
    const bool given_up = entry.failures >= kFailuresWhileCold;
    warm = warm && given_up && entry.failure->reason == "no_artifact";
    loading = loading || !given_up;
  }
  cluster_.set_loading(loading);
  cluster_.set_warm(warm);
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
