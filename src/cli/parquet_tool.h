#pragma once

#include <memory>
#include <optional>

#include "cli/descriptors.h"

namespace th {

class ParquetProcess;

// One job of tallyhost-parquet, which ends with this object at the latest. One thread. A process that has done its job
// waits for the next of any thread, until this program ends. tools/parquet/jobs.h describes what it is sent.
class ParquetTool {
 public:
  ParquetTool();
  ~ParquetTool();

  Result<> start(const std::vector<std::string>& arguments, int input, int output);
  // Waits for its end. If it failed, the first call gives what it said.
  std::optional<std::string> finish();

 private:
  std::unique_ptr<ParquetProcess> process_;
};

}  // namespace th
