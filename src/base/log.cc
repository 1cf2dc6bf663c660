#include "base/log.h"

#include <cstdio>

namespace th::log {
namespace {

struct Output {
  Level least = Level::error;
  std::function<void(Level, std::string_view)> sink = [](Level, std::string_view line) {
    fmt::print(stderr, "{}\n", line);
  };
};

Output& output() {
  static auto* const only = new Output;  // Never destroyed: threads may log during exit.
  return *only;
}

}  // namespace

void set_sink(Level least, std::function<void(Level, std::string_view)> sink) { output() = {least, std::move(sink)}; }

void write(Level level, fmt::string_view format, fmt::format_args args) {
  if (level >= output().least) output().sink(level, fmt::vformat(format, args));
}

}  // namespace th::log
