#include "cli/develop/build_cache.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdlib>
#include <map>

#include "base/hash.h"
#include "base/limits.h"
#include "os/disk/posix_files.h"

namespace th::develop {
namespace {

namespace fs = std::filesystem;

// For each kind: a dozen precompiled headers, or a thousand services.
constexpr std::uint64_t kKeptBytes = 512_MiB;
constexpr std::uint32_t kCacheFormat = 1;

std::optional<fs::path> cache_folder(std::string_view kind) {
  for (const auto& [variable, below] : {std::pair("XDG_CACHE_HOME", "."), std::pair("HOME", ".cache")}) {
    const char* const value = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe): never set here.
    if (value != nullptr && *value == '/') return fs::path(value) / below / "tallyhost" / kind;
  }
  return std::nullopt;
}

// Most file systems do not note a read by themselves.
void note_use(const fs::path& file) {
  const std::array<timespec, 2> read_and_written{{{.tv_nsec = UTIME_NOW}, {.tv_nsec = UTIME_OMIT}}};
  utimensat(AT_FDCWD, file.c_str(), read_and_written.data(), 0);
}

void make_room(const fs::path& folder, std::uint64_t bytes) {
  std::error_code ignored;
  std::multimap<std::time_t, std::pair<fs::path, std::uint64_t>, std::greater<>> latest_first;
  for (const fs::path& file : fs::directory_iterator(folder, ignored)) {
    struct stat status{};
    if (stat(file.c_str(), &status) == 0) latest_first.emplace(status.st_atime, std::pair(file, status.st_size));
  }
  for (const auto& [used, entry] : latest_first) {
    bytes += entry.second;
    if (bytes > kKeptBytes) fs::remove(entry.first, ignored);
  }
}

}  // namespace

BuildKey& BuildKey::add(std::string_view part) {
  digests_ += to_hex(sha256(part));
  return *this;
}

std::string BuildKey::name() const { return to_hex(sha256(digests_)); }

BuildCache::BuildCache(std::string_view kind) : folder_(cache_folder(kind)) {}

std::optional<std::string> BuildCache::recall(const BuildKey& key) const {
  if (!folder_) return std::nullopt;
  PosixFiles files(*folder_);
  Result<Bytes> kept = read_sealed(files, key.name(), kCacheFormat);
  if (!kept) return std::nullopt;
  note_use(*folder_ / key.name());
  return *std::move(kept);
}

void BuildCache::keep(const BuildKey& key, std::string_view result) const {
  if (!folder_) return;
  std::error_code ignored;
  fs::create_directories(*folder_, ignored);
  make_room(*folder_, result.size());
  PosixFiles files(*folder_);
  std::ignore = write_sealed(files, key.name(), kCacheFormat, result);
}

}  // namespace th::develop
