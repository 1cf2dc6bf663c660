#pragma once

#include "rows/index/key_file.h"

namespace th::rows {

// Makes the key file of these blocks, at least one, with the columns at `positions`, which ascend. It reads those
// columns whole, so it belongs on Pool::spare. A failure leaves no file. Columns of texts that would make the file
// far larger than its blocks are left out.
Result<std::shared_ptr<const KeyFile>> make_key_file(const std::shared_ptr<const BlockHome>& home,
                                                     const std::shared_ptr<const Shape>& shape,
                                                     std::uint32_t key_position,
                                                     std::span<const std::shared_ptr<const Block>> blocks,
                                                     std::vector<std::uint32_t> positions);

}  // namespace th::rows
