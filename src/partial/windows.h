#pragma once

#include "partial/partial.h"

namespace th {

// The caps on a host's own partials, if the plan has orderings or references. Such tallies never leave it whole, so
// only the cap on memory bounds them.
abi::Budget budget_on_host(abi::Budget budget);

// Joins the partials of some windows by key, as abi::Plan::windows describes. The first may itself be the join of
// several, `in_first`, which gives the same tallies as joining all at once.
Result<std::shared_ptr<const Tallies>> side_by_side(std::span<const std::shared_ptr<const Tallies>> windows,
                                                    const abi::Budget& budget, std::size_t in_first = 1);

// Discloses a host's partials of one order, as Partial::disclose() left them at kUndisclosed. There is one for each of
// the plan's windows, or just one, which may be their join.
Result<Disclosure> disclose_together(std::span<const Disclosure> windows, Declared declared, std::uint32_t sources,
                                     const abi::Budget& budget, std::string_view forecast = {});

}  // namespace th
