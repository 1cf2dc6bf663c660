#pragma once

#include "base/level.h"
#include "tallyhost/abi/messages.h"

namespace th::deploy {

// The newest guest ABI of each level, from the first. Later levels that are not listed have added none.
inline constexpr std::array kGuestAbiOfLevel{4U};
static_assert(kGuestAbiOfLevel.back() == abi::kVersion, "a new guest ABI needs a new level");

// A service must still run if the old program is put back.
inline Result<> check_guest_abi(std::uint32_t version, Level level) {
  if (version <= kGuestAbiOfLevel.at(std::min<std::size_t>(level, kGuestAbiOfLevel.size()) - 1)) return {};
  return fail(Code::conflict, "upgrade_unfinished",
              "the service was built with a newer SDK than the old release runs; run `tallyhost upgrade finish` first");
}

}  // namespace th::deploy
