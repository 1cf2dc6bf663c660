#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/limits.h"
#include "base/log.h"
#include "catalog/catalog.h"
#include "os/address.h"

namespace th {

// All that an operator can say about one node.
struct NodeConfig {
  NodeId id;
  std::filesystem::path data_dir;
  Address listen{"127.0.0.1", 7101};
  Address peer_listen{"127.0.0.1", 7201};
  std::optional<Address> advertise;
  std::string url;
  std::vector<std::string> seeds;
  std::filesystem::path secret_file;
  std::filesystem::path tls_dir;
  bool no_tls = false;
  std::string zone;
  NodeRole role = NodeRole::data;
  unsigned cores = 0;              // Zero for all that the process may use.
  std::uint64_t memory_bytes = 0;  // Likewise. It also chooses the defaults of `limits`.
  log::Level log_level = log::Level::info;
  Limits limits;
};

// A key of the config file. With dashes for underscores it is also a flag.
struct Setting {
  enum class Kind : std::uint8_t { value, path, on_off };

  std::string_view name;
  Kind kind;
  std::string_view help;
  Result<> (*set)(NodeConfig& config, const std::string& value);
};

std::span<const Setting> node_settings();

// `key` is the name of a setting, or "limits." and the name of a limit.
Result<> configure(NodeConfig& config, std::string_view key, const std::string& value);
// Relative paths in the file start from its folder.
Result<> read_config_file(NodeConfig& config, const std::filesystem::path& path);
// Refuses a configuration that is incomplete, or that would send plain text off this machine unasked.
Result<> check_config(const NodeConfig& config);

// The [limits] table of a config file.
std::string limits_as_toml(const Limits& limits);

}  // namespace th
