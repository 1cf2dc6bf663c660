// tallyhost-compile IN.wasm OUT.so: turns a service into the native code that the sandbox loads.
// Exits with 1 if the module is at fault and with 2 for any other failure, and says why on standard error.

#include <cstdio>
#include <fstream>
#include <iterator>

#include "clang.h"
#include "translate.h"

namespace th {
namespace {

namespace fs = std::filesystem;

Result<> compile(const fs::path& input, const fs::path& output, const fs::path& work) try {
  std::ifstream file(input, std::ios::binary);
  if (!file) return fail(Code::io, "io", "cannot read {}", input.string());
  const Sources sources = TH_TRY(translate(std::string(std::istreambuf_iterator<char>(file), {})));
  fs::remove_all(work);
  fs::create_directory(work);
  fs::rename(TH_TRY(build_library(sources, work)), output);
  return {};
} catch (const std::exception& error) {
  return fail(Code::io, "io", "{}", error.what());
}

}  // namespace
}  // namespace th

int main(int argc, char** argv) {
  if (argc != 3) {
    std::fputs("usage: tallyhost-compile IN.wasm OUT.so\n", stderr);
    return 2;
  }
  const std::string work = std::string(argv[2]) + ".work";
  const th::Result<> outcome = th::compile(argv[1], argv[2], work);
  std::error_code ignored;
  std::filesystem::remove_all(work, ignored);
  if (outcome) return 0;
  std::fprintf(stderr, "%s\n", outcome.error().detail.c_str());
  return outcome.error().code == th::Code::bad_request ? 1 : 2;
}
