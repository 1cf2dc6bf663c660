#include "os/process/config.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "os/process/limit_table.h"

namespace th {
namespace {

using Kind = Setting::Kind;
using Text = const std::string&;

Result<std::uint32_t> parse_count(Text text, std::uint32_t most) {
  std::uint32_t count = 0;
  const auto [stop, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error == std::errc() && stop == text.data() + text.size() && count >= 1 && count <= most) return count;
  return fail(Code::bad_request, "config", "'{}' is not a number from 1 to {}", text, most);
}

// The position of `text` among the words.
Result<std::size_t> parse_choice(Text text, std::initializer_list<std::string_view> words) {
  if (const auto* const found = std::ranges::find(words, text); found != words.end()) return found - words.begin();
  return fail(Code::bad_request, "config", "'{}' is not one of: {}", text, fmt::join(words, ", "));
}

Result<std::vector<std::string>> parse_seeds(Text text) {
  std::vector<std::string> seeds = absl::StrSplit(text, ',', absl::SkipEmpty());
  for (Text seed : seeds) TH_TRY(parse_address(seed));
  return seeds;
}

template <class Field, class Value>
Result<> store(Field& field, Result<Value> parsed) {
  field = static_cast<Field>(TH_TRY(std::move(parsed)));
  return {};
}

template <auto kField>
Result<> store_text(NodeConfig& config, Text text) {
  config.*kField = text;
  return {};
}

template <auto kField>
Result<> store_address(NodeConfig& config, Text text) {
  return store(config.*kField, parse_address(text));
}

constexpr std::array<Setting, 18> kSettings{{
    {"id", Kind::value, "This node's number, unique in the cluster",
     [](NodeConfig& config, Text text) { return store(config.id, parse_count(text, 1'000'000)); }},
    {"data_dir", Kind::path, "The data folder, made if it is missing", store_text<&NodeConfig::data_dir>},
    {"listen", Kind::value, "host:port for clients [127.0.0.1:7101]", store_address<&NodeConfig::listen>},
    {"pg_listen", Kind::value, "host:port for PostgreSQL's clients, or off [the same as listen]",
     [](NodeConfig& config, Text text) -> Result<> {
       config.serves_postgres = text != "off";
       config.pg_listen.reset();
       return config.serves_postgres ? store(config.pg_listen, parse_address(text)) : Result<>();
     }},
    {"peer_listen", Kind::value, "host:port for other nodes [127.0.0.1:7201]", store_address<&NodeConfig::peer_listen>},
    {"advertise", Kind::value, "host:port at which other nodes reach this one [as listened on]",
     store_address<&NodeConfig::advertise>},
    {"url", Kind::value, "The URL at which clients reach this node [from the addresses above]",
     [](NodeConfig& config, Text text) -> Result<> {
       TH_TRY(parse_url(text));
       return store_text<&NodeConfig::url>(config, text);
     }},
    {"seeds", Kind::value, "Peer addresses of a few nodes, separated by commas",
     [](NodeConfig& config, Text text) { return store(config.seeds, parse_seeds(text)); }},
    {"standalone", Kind::on_off, "This is the cluster's only node for good, so it serves unasked after a reboot",
     [](NodeConfig& config, Text text) { return store(config.standalone, parse_choice(text, {"false", "true"})); }},
    {"secret_file", Kind::path, "The file with the secret that all nodes share", store_text<&NodeConfig::secret_file>},
    {"tls_dir", Kind::path, "The folder with ca.pem, node.pem and node.key; turns TLS on",
     store_text<&NodeConfig::tls_dir>},
    {"no_tls", Kind::on_off, "Allow plain text off loopback, on a network that you trust",
     [](NodeConfig& config, Text text) { return store(config.no_tls, parse_choice(text, {"false", "true"})); }},
    {"archive_key_file", Kind::path, "The file with the key that encrypts the archive, the same on all nodes",
     store_text<&NodeConfig::archive_key_file>},
    {"zone", Kind::value, "Replicas are spread across zones", store_text<&NodeConfig::zone>},
    {"role", Kind::value, "data, or gateway: coordinates calls and holds no rows [data]",
     [](NodeConfig& config, Text text) { return store(config.role, parse_choice(text, {"data", "gateway"})); }},
    {"cores", Kind::value, "Sizes the thread pools [all that the process may use]",
     [](NodeConfig& config, Text text) { return store(config.cores, parse_count(text, 1024)); }},
    {"memory", Kind::value, "Sizes the caches, as in 4GiB [all that the process may use]",
     [](NodeConfig& config, Text text) { return store(config.memory_bytes, parse_size(text)); }},
    {"log_level", Kind::value, "debug, info, warn or error [info]",
     [](NodeConfig& config, Text text) {
       return store(config.log_level, parse_choice(text, {"debug", "info", "warn", "error"}));
     }},
}};

std::unexpected<Error> refuse(std::string_view detail) { return fail(Code::bad_request, "config", "{}", detail); }

}  // namespace

std::span<const Setting> node_settings() { return kSettings; }

Result<> configure(NodeConfig& config, std::string_view key, const std::string& value) {
  constexpr std::string_view kLimits = "limits.";
  if (key.starts_with(kLimits)) return set_limit(config.limits, key.substr(kLimits.size()), value);
  const auto* const setting = std::ranges::find(kSettings, key, &Setting::name);
  if (setting == kSettings.end()) return fail(Code::bad_request, "config", "there is no setting '{}'", key);
  const Result<> outcome = setting->set(config, value);
  if (!outcome) return fail(Code::bad_request, "config", "{}: {}", key, outcome.error().detail);
  return {};
}

Result<> check_config(const NodeConfig& config) {
  if (!config.id) return refuse("give this node's number with --id");
  if (config.data_dir.empty()) return refuse("give the data folder with --data-dir");
  if (config.secret_file.empty()) return refuse("give the cluster's secret with --secret-file; see: tallyhost certs");
  if (is_wildcard(config.advertise.value_or(config.peer_listen))) {
    return refuse("say with --advertise at which host:port other nodes reach this one");
  }
  if (config.no_tls && !config.tls_dir.empty()) return refuse("--no-tls contradicts --tls-dir");
  const bool local = is_loopback(config.listen) && is_loopback(config.pg_listen.value_or(config.listen)) &&
                     is_loopback(config.peer_listen) &&
                     std::ranges::all_of(config.seeds, [](Text seed) { return is_loopback(*parse_address(seed)); });
  if (!local && config.tls_dir.empty() && !config.no_tls) {
    return refuse("off loopback a node needs TLS: run `tallyhost certs` and give --tls-dir, or else give --no-tls");
  }
  return check_limits(config.limits);
}

std::string limits_as_toml(const Limits& limits) {
  std::string text = "[limits]\n";
  for (const auto& [name, value] : list_limits(limits)) {
    const bool bare =
        value == "true" || value == "false" || value.find_first_not_of("0123456789.") == std::string::npos;
    text += fmt::format("{0} = {1}{2}{1}\n", name, bare ? "" : "\"", value);
  }
  return text;
}

}  // namespace th
