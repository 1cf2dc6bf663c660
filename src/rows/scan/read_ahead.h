#pragma once

#include "rows/column/scan_spec.h"
#include "rows/version/table_version.h"

namespace th::rows {

// Starts the disk on what scans without keys are about to read, and does not wait for it. A scan reads one column of
// one block after another, so it would otherwise wait for a slow disk some tens of times in a row. One thread.
class ReadAhead {
 public:
  // It passes over blocks once it has asked for about 12 MiB of a ledger. Errors are left to the scan.
  void ask(const ScanSpec& spec, const TableVersion& table);

 private:
  std::int64_t rows_left_ = 1 << 20;
};

}  // namespace th::rows
