#pragma once

// The values in the rows of a join trial. A function may join only the rows that pass some test, such as
// `code == 5411` or `opened >= args.since`, so they are taken from its code and from its arguments.

#include "call/made_up_rows.h"

namespace th {

// One list for each set of rows to try, and the first holds only small numbers. A function may fail on some values, as
// on negative ones, and then the other sets still show its join. `args` are a plan's, as the C++ SDK encodes them.
std::vector<std::vector<Constant>> trial_values(const Program& program, const abi::Stage& stage, std::string_view args);

}  // namespace th
