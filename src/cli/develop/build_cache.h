#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace th::develop {

// Everything that a build follows from. Builds with equal keys give equal results.
class BuildKey {
 public:
  BuildKey& add(std::string_view part);
  std::string name() const;
  bool operator==(const BuildKey&) const = default;

 private:
  std::string digests_;
};

// Results of the compilers, in a folder of the user's cache that any number of commands may use at once. Nodes never
// read it. What cannot be kept, or is damaged, costs only time.
class BuildCache {
 public:
  explicit BuildCache(std::string_view kind);

  std::optional<std::string> recall(const BuildKey& key) const;
  // Makes room by removing what has been unused for longest.
  void keep(const BuildKey& key, std::string_view result) const;

 private:
  std::optional<std::filesystem::path> folder_;  // A user without a home has none.
};

}  // namespace th::develop
