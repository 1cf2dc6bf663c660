#pragma once

#include <filesystem>
#include <map>

#include "base/result.h"

namespace th::develop {

// Finds a name that two files of a service each define in their own way. C++ forbids that, but the linker keeps one of
// the two without a word, and so one route runs the other's code.
class Definitions {
 public:
  // Those within `sdk` and the C++ library are the same for every file.
  explicit Definitions(const std::filesystem::path& sdk) : sdk_(std::filesystem::weakly_canonical(sdk)) {}

  // Takes one source file as LLVM assembly with full debug information. Code::bad_request if it defines a type,
  // function or variable with external linkage that an earlier file has defined at another place.
  Result<> add(std::string_view assembly);

 private:
  std::filesystem::path sdk_;
  std::map<std::string, std::string, std::less<>> places_;  // By mangled name.
};

}  // namespace th::develop
