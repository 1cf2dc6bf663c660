#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace th::query {

// What SQL can read of a connection over PostgreSQL's protocol.
struct Session {
  std::string user;
  std::string database;
  std::int32_t backend_pid = 0;
  std::map<std::string, std::string> settings;  // Those that were set, by names in lower case.

  // Its own value, or else the default. The case of the name does not count.
  std::optional<std::string> setting(std::string_view name) const;
};

// By their names as PostgreSQL spells them.
const std::map<std::string, std::string>& default_settings();

}  // namespace th::query
