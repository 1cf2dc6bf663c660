#include "base/path.h"

namespace th {
namespace {

// Takes the first segment, with its slash, off a path.
std::string_view take_segment(std::string_view& path) {
  const std::string_view segment = path.substr(0, path.find('/', 1));
  path.remove_prefix(segment.size());
  return segment;
}

}  // namespace

std::optional<std::vector<std::string_view>> match_path(std::string_view pattern, std::string_view path) {
  if (!path.starts_with('/')) return std::nullopt;
  std::vector<std::string_view> captured;
  while (!pattern.empty()) {
    if (pattern == "/{...}") {
      captured.push_back(path);
      return captured;
    }
    const std::string_view wanted = take_segment(pattern);
    const std::string_view given = take_segment(path);
    if (wanted.starts_with("/{") && given.size() > 1) {
      captured.push_back(given.substr(1));
    } else if (wanted != given) {
      return std::nullopt;
    }
  }
  if (!path.empty()) return std::nullopt;
  return captured;
}

}  // namespace th
