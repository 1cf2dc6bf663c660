#pragma once

#include "cli/load/named_files.h"

// Where the later row wins, the order of a folder's files decides. A follower goes by their times, and `load` by their
// names. Either may mislead: batch-10 comes before batch-9, and the times of a copied folder mean nothing.
namespace th::load {

// Files of equal times keep their order.
void sort_by_times(std::vector<std::string>& paths);

// Refuses the files that lie in this local folder if the two orders leave other values for some key. They have
// keys, and come in the order of their names. It reads those again whose places differ, and the later ones too if
// that leaves a doubt. With `updates`, a row sets only the columns that it gives.
Result<> check_one_order(const Schema& schema, const std::string& folder, std::span<const NamedFile> files,
                         bool updates);

}  // namespace th::load
