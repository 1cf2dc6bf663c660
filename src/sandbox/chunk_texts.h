#pragma once

#include <vector>

#include "sandbox/columns.h"

namespace th {

// The strings of a run's current chunks.
//
// A compiled loop reads codes of 16 bits. In place of wider ones it gets *stand-ins*: row r has the code 2r, whose
// bounds are copies of its true ones. Emitted keys get their true codes back before any sink sees them.
struct ChunkTexts {
  static constexpr std::uint32_t kFirstStandIn = 1U << 31;

  std::vector<EmittedTexts::Dictionary> dictionaries;
  std::vector<std::uint32_t> true_codes;  // Of every other code from kFirstStandIn on.
};

}  // namespace th
