#pragma once

#include <wabt/ir.h>

namespace th {

// Makes every NaN that the function computes the positive one without a payload. WebAssembly leaves those bits open,
// and the CPU takes them from whichever operand the compiler has put first. A turn has several compiled copies, and
// earlier rows decide which one runs, so they would otherwise decide what std::signbit() says. It costs two
// instructions for each operation on floats. The module's names are not applied yet.
void compute_one_nan(wabt::Func& function);

}  // namespace th
