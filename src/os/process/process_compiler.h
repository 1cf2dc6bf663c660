#pragma once

#include <atomic>
#include <filesystem>

#include "base/limits.h"
#include "env/env.h"

namespace th {

// Runs tallyhost-compile in a child process of limited memory, time and priority. Safe from any thread.
class ProcessCompiler final : public Compiler {
 public:
  // `scratch` is a folder for this object alone, such as one in the data folder. It is emptied now and made on demand.
  ProcessCompiler(const Limits& limits, const std::filesystem::path& scratch,
                  std::filesystem::path tool = installed_tool());

  // The tool beside the running program.
  static std::filesystem::path installed_tool();

  // A module that is invalid or too costly to compile gives Code::bad_request.
  Result<Bytes> compile(std::string_view wasm) override;
  // Makes running and later compiles fail at once. Call it before joining the threads that may be in compile().
  void stop() { stopped_ = true; }
  // Off by default. Eight cores cut the wait to a third, for 40% more CPU and about 120 MiB each, so turn it on from
  // four cores on. See journal/every-feature.md.
  void spread_over(std::size_t cores) { cores_ = cores; }

 private:
  Result<Bytes> compile_in(const std::filesystem::path& folder, std::string_view wasm) const;
  Result<std::string> read_until_exit(int pipe) const;

  const Limits& limits_;
  const std::filesystem::path scratch_;
  const std::filesystem::path tool_;
  std::atomic<std::uint64_t> compiles_{0};
  std::atomic<std::size_t> cores_{1};
  std::atomic<bool> stopped_{false};
};

}  // namespace th
