#pragma once

#include "catalog/catalog.h"
#include "sandbox/program.h"

// Which modules a cluster runs at each level.
namespace th {
class Artifacts;
}

namespace th::deploy {

// A service must still run if the old program is put back.
Result<> check_guest_abi(std::uint32_t version, Level level);

// Refuses a module of an earlier SDK, which keeps that SDK's wrong answers. It serves for as long as the old program
// may be put back, so that an upgrade stops no service.
Result<> check_sdk(const Program& program, Level level, Code refusal);

// Refuses to go to a level at which a live service would stop, or might.
Result<> check_live_services(const Catalog& catalog, const Artifacts& artifacts, Level level);

}  // namespace th::deploy
