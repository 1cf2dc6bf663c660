#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/result.h"
#include "cli/develop/build_cache.h"

namespace th::develop {

// Runs clang with the SDK's flags. The compiler's messages go to standard error. Safe from any thread, as long as each
// call has an `output` of its own, beside which it puts its temporary files.
class GuestCompiler {
 public:
  using Words = std::vector<std::string>;

  // The `source_flags` are for compile() alone, so they must not change the meaning of the SDK's header.
  static Result<GuestCompiler> open(const std::filesystem::path& sdk, const Words& source_flags,
                                    const std::filesystem::path& scratch);

  // Makes the object file, or recalls it and its warnings if the same text has been compiled before, in whatever
  // folder. Returns its key, unless it depends on more than its text.
  Result<std::optional<BuildKey>> compile(const std::filesystem::path& source,
                                          const std::filesystem::path& output) const;
  // What compile() does first for a source that starts_with_sdk(). It is done only once.
  Result<> precompile_sdk() const;
  // The object of such a source lacks the functions that are the same for every service. This one has them.
  Result<> compile_common_code(const std::filesystem::path& output) const;
  Result<> link(const Words& objects, const std::filesystem::path& output) const;

  struct Outcome {
    std::string output;
    std::string messages;
  };
  // Any other step short of linking.
  Result<Outcome> run(const Words& arguments, const std::filesystem::path& output) const;

  const std::string& version() const { return version_; }

 private:
  GuestCompiler() = default;

  // With a service's `folder`, the key depends neither on where that is nor on where the SDK is.
  std::optional<BuildKey> key_of(const Words& files, const std::filesystem::path& folder) const;
  Result<std::optional<BuildKey>> recall_or_make(const BuildCache& cache, const Words& input,
                                                 const std::filesystem::path& folder,
                                                 const std::filesystem::path& output,
                                                 const std::function<Result<Outcome>()>& make) const;

  // The errors of narrow_longs.h.
  Result<std::string> find_narrow_longs(const std::filesystem::path& source, const Words& header,
                                        const std::filesystem::path& output) const;

  struct Header {
    std::filesystem::path file;
    std::once_flag once;
    Result<std::optional<BuildKey>> made;
  };

  std::unique_ptr<Header> header_ = std::make_unique<Header>();
  std::filesystem::path sdk_;
  std::string program_;
  std::string query_program_;
  std::string version_;
  Words compile_flags_;
  Words source_flags_;
  Words link_flags_;
};

// Whether the SDK's header comes before anything that could change its meaning, so that it can be precompiled.
bool starts_with_sdk(std::string_view source);

// The files that a rule of `clang -M` names after its target.
std::vector<std::string> prerequisites(std::string_view rule);

}  // namespace th::develop
