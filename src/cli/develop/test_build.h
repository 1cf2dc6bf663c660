#pragma once

#include <filesystem>
#include <memory>

#include "sandbox/program.h"

namespace th::develop {

// Builds and compiles a service so that it shows its partials. The results stay in the user's cache folder, so
// trying another request or other rows on the same source does not wait for the compilers.
Result<std::shared_ptr<const Program>> build_for_test(const std::filesystem::path& folder);

}  // namespace th::develop
