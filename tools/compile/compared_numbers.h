#pragma once

#include <wabt/ir.h>

#include <cstdint>
#include <vector>

namespace th {

// Numbers that pass the tests which a valid module makes on its rows, such as 5411 for `code == 5411`, and 999 and 1001
// for `amount > 1000`. They come from the functions that read rows, and from those that these call.
std::vector<std::int64_t> compared_numbers(const wabt::Module& module);

}  // namespace th
