#pragma once

#include <wabt/ir.h>

#include <optional>
#include <string>
#include <vector>

#include "sandbox/native_turns.h"

namespace th {

// All that a `row` function does, as a tree of decisions in which no address and no number of a function is left. It
// comes from running the function with its cells unknown: what is constant is computed, every other operation is
// written down, and a branch on an unknown value is followed both ways. For `if (amount > args.least) out.n.add(1)`:
//
//   v0 = cell_i64 0 0;  v1 = i64.load frozen 0;  v2 = i64.gt_s v0 v1;  if v2;  add 0 4294967295 1;  ends;  ends
//
// Two functions with one text, whose `reads` hold the same bytes, emit the same for each row and fail on the same rows.
// How a row fails is left out, since that leaves no partial. See journal/row-digest.md.
struct RowTrace {
  std::string text;
  std::vector<ThRead> reads;  // "frozen k" stands for the bytes of element k.
};

// Nothing if the function does what cannot be followed: it uses an address or repeats a loop by a value that is not
// constant, has too many paths, logs, or has a rare instruction. The module is valid, and its names are not applied.
std::optional<RowTrace> trace_row(const wabt::Module& module, wabt::Index function);

}  // namespace th
