#pragma once

#include <sys/types.h>

#include <optional>

#include "cli/descriptors.h"

namespace th {

// One run of tallyhost-parquet, which ends with this object at the latest. One thread.
class ParquetTool {
 public:
  ParquetTool() = default;
  ParquetTool(const ParquetTool&) = delete;
  ~ParquetTool();

  Result<> start(std::vector<std::string> arguments, int input, int output);
  // Waits for its end. If it failed, the first call gives what it said.
  std::optional<std::string> finish();

 private:
  pid_t child_ = 0;
  Descriptor errors_;
};

}  // namespace th
