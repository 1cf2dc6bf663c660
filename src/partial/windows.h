#pragma once

#include "partial/partial.h"

namespace th {

// Discloses a host's partials of one order, as Partial::disclose() left them at kUndisclosed. There is one for each of
// the plan's windows, or just one. Several are first joined by key, as abi::Plan::windows describes.
Result<Disclosure> disclose_together(std::span<const Disclosure> windows, Declared declared, std::uint32_t sources,
                                     const abi::Budget& budget, std::string_view forecast = {});

}  // namespace th
