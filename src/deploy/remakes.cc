#include "deploy/remakes.h"

#include "base/limits.h"
#include "base/log.h"
#include "sandbox/native_abi.h"
#include "sandbox/program.h"

namespace th::deploy {
namespace {

constexpr const char* kFolder = "remade";
constexpr std::uint32_t kSealFormat = 1;

std::string name_of(const Digest& listed) { return fmt::format("{}-{}", to_hex(listed), int{TH_NATIVE_FORMAT}); }
std::string path_of(const Digest& listed) { return fmt::format("{}/{}", kFolder, name_of(listed)); }

Blob share(Bytes bytes) { return std::make_shared<const Bytes>(std::move(bytes)); }

Result<Bytes> of_this_release(Result<Bytes> native) {
  if (!native) return native;
  const auto program = Program::load(*native, Tenure::deployed);
  if (program || program.error().reason != kOtherNativeFormat) return native;
  return fail(Code::unavailable, "compile_failed", "this node's tallyhost-compile is of another release");
}

}  // namespace

Remakes::Remakes(Env& env, Bus& bus, Cluster& cluster, Blobs& blobs)
    : env_(env), bus_(bus), cluster_(cluster), blobs_(blobs) {
  bus.serve<Remake>([this](NodeId /*from*/, const Remake& request, Done<Bytes> done) {
    if (request.format != TH_NATIVE_FORMAT)
      return done(fail(Code::unavailable, kOtherNativeFormat, "node {} runs another release", env_.self));
    make(request.native, request.module, [done = std::move(done)](const Result<Blob>& native) mutable {
      if (!native) return done(std::unexpected(native.error()));
      done(**native);
    });
  });
  remove_unlisted();
}

void Remakes::get(const Digest& listed, std::optional<Digest> module, Done<Blob> done) {
  make(listed, module,
       [this, request = Remake{listed, TH_NATIVE_FORMAT, module},
        done = std::move(done)](const Result<Blob>& native) mutable {
         // No peer can compile a module that none has.
         if (native || native.error().reason == "no_artifact") return done(native);
         std::vector<NodeId> peers;
         for (const auto& [node, info] : cluster_.catalog()->nodes) {
           if (node != env_.self && (info.state == NodeState::active || info.state == NodeState::draining)) {
             peers.push_back(node);
           }
         }
         ask(request, std::move(peers), native.error(), std::move(done));
       });
}

void Remakes::make(const Digest& listed, std::optional<Digest> module, Done<Blob> done) {
  if (const auto refusal = refused_.find(listed); refusal != refused_.end()) {
    return done(std::unexpected(refusal->second));
  }
  if (module) named_modules_[listed] = *module;
  waiters_[listed].push_back(std::move(done));
  make_next();
}

void Remakes::make_next() {
  if (making_ || waiters_.empty()) return;
  making_ = true;
  const Digest listed = waiters_.begin()->first;
  offload(
      env_, Pool::request,
      [this, listed] { return of_this_release(read_sealed(env_.disk, path_of(listed), kSealFormat)); },
      [this, listed](Result<Bytes> kept) { kept ? finish(listed, share(*std::move(kept))) : compile(listed); });
}

void Remakes::compile(const Digest& listed) {
  std::map<Digest, Digest> modules = modules_of(*cluster_.catalog());
  modules.insert(named_modules_.begin(), named_modules_.end());
  if (!modules.contains(listed)) {
    return finish(listed, fail(Code::unavailable, "no_artifact", "this node's catalog does not list the service"));
  }
  const auto compiled = [this, listed](Result<Bytes> native) {
    if (native) {
      log::info("compiled a service again, since its native code {} is lost or of another release", to_hex(listed));
      return store(listed, share(*std::move(native)), std::bind_front(&Remakes::finish, this, listed));
    }
    if (native.error().reason == "bad_module") refused_.emplace(listed, native.error());
    finish(listed, std::unexpected(native.error()));
  };
  blobs_.get(modules.at(listed), NodeId(), [this, listed, compiled](const Result<Blob>& wasm) {
    if (!wasm) return finish(listed, wasm);
    offload(
        env_, Pool::storage, [this, wasm = *wasm] { return of_this_release(env_.compiler.compile(*wasm)); }, compiled);
  });
}

void Remakes::finish(const Digest& listed, const Result<Blob>& native) {
  auto waiters = std::move(waiters_.extract(listed).mapped());
  named_modules_.erase(listed);
  making_ = false;
  make_next();
  for (Done<Blob>& waiter : waiters) waiter(native);
}

void Remakes::ask(const Remake& request, std::vector<NodeId> peers, Error cause, Done<Blob> done) {
  if (peers.empty()) {
    return done(fail(Code::unavailable, "not_compiled",
                     "the service's native code is lost or of another release, and no node could compile it again ({})",
                     cause.detail));
  }
  std::swap(peers[env_.loop.random() % peers.size()], peers.back());
  const NodeId peer = peers.back();
  peers.pop_back();
  bus_.ask(peer, request, env_.limits.compile_timeout,
           [this, request, peers = std::move(peers), cause = std::move(cause),
            done = std::move(done)](Result<Bytes> native) mutable {
             if (!native) return ask(request, std::move(peers), std::move(cause), std::move(done));
             store(request.native, share(*std::move(native)), std::move(done));
           });
}

// Failing to keep it costs only time at the next start.
void Remakes::store(const Digest& listed, const Blob& native, Done<Blob> done) {
  const auto write = [this, listed, native]() -> Result<> {
    TH_TRY(env_.disk.make_folder(kFolder));
    return write_sealed(env_.disk, path_of(listed), kSealFormat, *native);
  };
  offload(env_, Pool::storage, write, [native, done = std::move(done)](const Result<>& written) mutable {
    if (!written) log::warn("cannot store a service: {}", written.error().detail);
    done(native);
  });
}

void Remakes::remove_unlisted() {
  std::set<std::string> wanted;
  for (const auto& [native, module] : modules_of(*cluster_.catalog())) wanted.insert(name_of(native));
  for (const std::string& name : env_.disk.list(kFolder).value_or(std::vector<std::string>())) {
    if (!wanted.contains(name)) std::ignore = env_.disk.remove(fmt::format("{}/{}", kFolder, name));
  }
}

}  // namespace th::deploy
