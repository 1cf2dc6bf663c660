#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"
#include "cli/develop/guest_compiler.h"

namespace th::develop {

// sdk/ beside the folder of the running program, in a checkout's build folder and in the bundle alike.
Result<std::filesystem::path> sdk_folder();

// A service is named after its folder.
std::string service_name(const std::filesystem::path& folder);

// Compiles the .cc and .cpp files of `folder`, several at once. The compiler's messages go to standard error.
Result<> build_service(const std::filesystem::path& folder, const std::filesystem::path& output);
Result<> build_service(const std::filesystem::path& folder, const std::filesystem::path& output,
                       const GuestCompiler& compiler, const std::filesystem::path& scratch);

// A new folder for temporary files, which the caller removes.
Result<std::filesystem::path> make_scratch_folder();

std::size_t compilers_at_once();

}  // namespace th::develop
