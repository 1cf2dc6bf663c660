#include "sim/stage.h"

#include <csignal>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <sstream>

#include "sim/requests.h"

namespace th::sim {
namespace {

Bytes read_beside_program(const std::string& name) {
  const auto folder = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  for (const auto& path : {folder / "sim" / name, folder / "../bin/sim" / name}) {
    std::ostringstream content;
    if (std::ifstream file(path, std::ios::binary); file && content << file.rdbuf()) return content.str();
  }
  log::error("{} is missing", (folder / "sim" / name).string());
  std::_Exit(2);
}

Guest load_guest(const std::string& name) {
  Guest guest{read_beside_program(name + ".wasm"), read_beside_program(name + ".so")};
  auto loaded = Program::load(guest.native);
  if (!loaded) {
    log::error("{} does not load: {}", name, loaded.error().detail);
    std::_Exit(2);
  }
  guest.loaded = *std::move(loaded);
  // The sandbox's ticks are the one way for real time to reach a run. Loading has set them up for this thread.
  sigset_t ticks;
  sigemptyset(&ticks);
  sigaddset(&ticks, SIGVTALRM);
  pthread_sigmask(SIG_BLOCK, &ticks, nullptr);
  return guest;
}

}  // namespace

const std::vector<Guest>& guests() {
  static const auto* const all = new std::vector{load_guest("audit"), load_guest("audit_wide")};
  return *all;
}

Stage::Stage(std::uint64_t seed, Shape shape) : bed(seed, shape) {
  bed.world().set_compiler([](std::string_view wasm) -> Result<Bytes> {
    for (const Guest& guest : guests()) {
      if (wasm.starts_with(guest.wasm)) return guest.native;
    }
    return fail(Code::bad_request, "invalid_module", "the simulator compiles only its own guests");
  });
}

bool Stage::set_up() {
  const Bytes& wasm = guests().front().wasm;
  if (!bed.form() || !insist(create_table()) || !insist(deploy(wasm))) return false;
  deploys.on_acknowledged(deploys.on_sent(to_hex(sha256(wasm))));
  std::vector<std::int64_t> accounts(kAccounts);
  std::iota(accounts.begin(), accounts.end(), 0);
  writers.insert(accounts);
  return finish_writes();
}

bool Stage::insist(const HttpRequest& request) {
  Reply reply;
  for (int attempt = 0; attempt < 10 && is_retryable(reply); ++attempt) {
    if (attempt > 0) bed.world().run_for(500ms);
    reply = bed.fetch(bed.random().pick(bed.nodes()), request);
  }
  if (!reply || reply->status / 100 != 2) {
    bed.verdict().violate("progress", "{} {}: {}", request.method, request.target, describe(reply));
  }
  return bed.verdict().clean();
}

void Stage::redeploy(const Guest& guest, NodeId via, Fn<void(const Reply&)> done) {
  Bytes wasm = guest.wasm + std::to_string(deploys.now());
  const std::size_t number = deploys.on_sent(to_hex(sha256(wasm)));
  bed.send(via, deploy(std::move(wasm)), 30s, [this, number, done = std::move(done)](const Reply& reply) mutable {
    if (reply && reply->status == 200) deploys.on_acknowledged(number);
    done(reply);
  });
}

bool Stage::finish_writes(Duration patience) {
  if (!bed.world().run_until([this] { return writers.pending() == 0 || !bed.verdict().clean(); }, patience)) {
    bed.verdict().violate("progress", "{} writes were never acknowledged ({})", writers.pending(),
                          bed.ailment().value_or("healthy"));
  }
  return bed.verdict().clean();
}

}  // namespace th::sim
