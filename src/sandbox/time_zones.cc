#include "sandbox/time_zones.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>

namespace th {

// Abseil would open any path, and remembers every name that it is asked for.
std::optional<absl::TimeZone> find_system_zone(const std::string& name) {
  const auto plain = [](char c) { return absl::ascii_isalnum(c) || std::string_view("/_+-").contains(c); };
  if (!std::ranges::all_of(name, plain) || name.empty() || name.starts_with('/') || name.contains("//"))
    return std::nullopt;
  // Beside the zones lie this machine's own settings, such as `localtime`, and a placeholder for an unknown zone.
  if (!name.contains('/') && (!absl::ascii_isupper(name[0]) || name == "Factory")) return std::nullopt;
  std::error_code ignored;
  absl::TimeZone zone;
  if (!std::filesystem::is_regular_file("/usr/share/zoneinfo/" + name, ignored) || !absl::LoadTimeZone(name, &zone))
    return std::nullopt;
  return zone;
}

}  // namespace th
