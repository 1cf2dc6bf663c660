#pragma once

#include "cli/load/match.h"

namespace th::follow {

// The first rows of a file, which the table has taken under this or another name.
struct Applied {
  std::uint64_t rows = 0;
  std::int64_t written_ns = 0;  // They had all been written by then. Zero if that is not known.

  bool precedes(const load::CheckedFile& file) const {
    return rows == 0 || (written_ns != 0 && written_ns <= file.snapshot().modified_ns());
  }
};

// For each file. It changes no record.
Result<std::vector<Applied>> find_applied(std::span<const load::NamedFile> files);

struct FileRows {
  const load::CheckedFile& file;
  std::uint64_t after = 0;
  std::uint64_t through = 0;
};

// Refuses rows that have yet to be sent if they share a key with the applied rows of a newer file, whose values they
// would undo. Rows without a key in common give the same table in any order.
Result<> check_late_rows(const Schema& schema, FileRows late, FileRows newer);

}  // namespace th::follow
