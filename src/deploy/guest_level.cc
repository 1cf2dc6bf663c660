#include "deploy/guest_level.h"

#include <fmt/ranges.h>

#include "deploy/artifacts.h"

namespace th::deploy {
namespace {

struct Guests {
  std::uint32_t newest_abi = 0;
  std::uint32_t oldest_sdk_revision = 0;
};

// From the first level. Later ones that are not listed have changed neither.
constexpr std::array<Guests, 3> kGuestsOfLevel{{{4, 0}, {4, 0}, {4, 7}}};
static_assert(kGuestsOfLevel.back().newest_abi == abi::kVersion, "a new guest ABI needs a new level");
static_assert(kGuestsOfLevel.back().oldest_sdk_revision == abi::kSdkRevision, "a new revision needs a new level");

Guests guests_of(Level level) {
  return kGuestsOfLevel.at(std::clamp<std::size_t>(level, kFirstLevel, kGuestsOfLevel.size()) - 1);
}

bool runs(const Program& program, Level level) {
  return !program.needs_rebuild() || program.manifest().sdk_revision >= guests_of(level).oldest_sdk_revision;
}

}  // namespace

Result<> check_guest_abi(std::uint32_t version, Level level) {
  if (version <= guests_of(level).newest_abi) return {};
  return fail(Code::conflict, "upgrade_unfinished",
              "the service was built with a newer SDK than the old release runs; run `tallyhost upgrade finish` first");
}

Result<> check_sdk(const Program& program, Level level, Code refusal) {
  if (runs(program, level)) return {};
  return fail(refusal, "needs_rebuild",
              "the service was built with an earlier SDK, which can give wrong answers; run this release's tallyhost "
              "build on its source, and deploy that");
}

Result<> check_live_services(const Catalog& catalog, const Artifacts& artifacts, Level level) {
  if (guests_of(level).oldest_sdk_revision == guests_of(catalog.level).oldest_sdk_revision) return {};
  std::vector<std::string_view> stopping;
  for (const auto& [name, service] : catalog.services) {
    if (service.versions.empty()) continue;
    const Digest& native = service.versions.back().native;
    const std::shared_ptr<const Program> program = artifacts.find(native);
    if (!program) {
      return fail(artifacts.failure(native) ? Code::conflict : Code::unavailable, "service_not_loaded",
                  "this node has not loaded the service {}, so it cannot tell which SDK built it; try again, or deploy "
                  "the service again or remove it",
                  name);
    }
    if (!runs(*program, level)) stopping.push_back(name);
  }
  if (stopping.empty()) return {};
  return fail(Code::conflict, "needs_rebuild",
              "the services [{}] were built with an earlier SDK, and would stop; build each with this release's "
              "tallyhost build and deploy it, or remove it",
              fmt::join(stopping, ", "));
}

}  // namespace th::deploy
