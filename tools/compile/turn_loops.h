#pragma once

#include <wabt/ir.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace th {

// A C function that was made from one of the module's, whose name it bears in a trap.
struct NamedSymbol {
  std::string symbol;
  wabt::Index function = 0;
};

struct TurnLoops {
  std::string source;  // Defines tallyhost_loops.
  std::vector<NamedSymbol> symbols;
};

// A loop for each function of the table that calls each_row() or each_key(), with barred copies of all that those can
// reach. `source` is the module as wasm2c has written it.
Result<TurnLoops> write_turn_loops(const wabt::Module& module, std::string_view source);

// These two come before the module's names are applied. The first has all that a turn can reach compute_one_nan().
Result<> settle_nans(wabt::Module& module);
// Defines tallyhost_traces.
Result<std::string> write_row_traces(const wabt::Module& module);

}  // namespace th
