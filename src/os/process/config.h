#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/limits.h"
#include "base/log.h"
#include "catalog/catalog.h"
#include "os/net/address.h"

namespace th {

// All that an operator can say about one node.
struct NodeConfig {
  NodeId id;
  std::filesystem::path data_dir;
  Address listen{"127.0.0.1", 7101};
  // PostgreSQL's clients share that port, unless they get their own or are turned away.
  std::optional<Address> pg_listen;
  bool serves_postgres = true;
  Address peer_listen{"127.0.0.1", 7201};
  std::optional<Address> advertise;
  std::string url;
  std::vector<std::string> seeds;
  // Spares a cluster's only node the operator's word after each reboot. It is off because no node can join such a one.
  // Turn it on if the cluster will never grow: journal/waiting-for-the-operator.md.
  bool standalone = false;
  std::filesystem::path secret_file;
  // Turns TLS on, which encrypts all traffic and lets clients and peers verify a node. It is off because it needs
  // certificates, and a node on loopback needs none. Set it on every other node. At 1,000 calls/s it cost 16-17% more
  // CPU in one run, with the same median latency: journal/transport.md.
  std::filesystem::path tls_dir;
  // Allows plain text off loopback, which saves that CPU and the certificates. It is off because tokens and rows would
  // be readable on the network. Turn it on only where the network encrypts them, or in a test: journal/transport.md.
  bool no_tls = false;
  // Encrypts the archive. It is off because a lost key is a lost archive. Set it where others can read the folder or
  // the bucket: journal/archive.md.
  std::filesystem::path archive_key_file;
  std::string zone;
  // Gateways take the coordination of calls off the hosts. There are none by default, as they are further machines. Add
  // them when hosts are small or many. The gain over hosts that coordinate was not measured; what coordinating costs
  // is in journal/waves.md.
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
