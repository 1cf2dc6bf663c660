#include <toml++/toml.h>

#include <algorithm>

#include "os/disk/local_files.h"
#include "os/process/config.h"

namespace th {
namespace {

// A value as it would be written after a flag.
std::optional<std::string> as_text(const toml::node& node) {
  if (const auto* const text = node.as_string()) return text->get();
  if (const auto* const number = node.as_integer()) return fmt::format("{}", number->get());
  if (const auto* const number = node.as_floating_point()) return fmt::format("{}", number->get());
  if (const auto* const truth = node.as_boolean()) return fmt::format("{}", truth->get());
  if (!node.is_array()) return std::nullopt;
  std::string list;
  for (const toml::node& item : *node.as_array()) {
    if (!item.is_string()) return std::nullopt;
    list += (list.empty() ? "" : ",") + item.as_string()->get();
  }
  return list;
}

Result<> read_value(NodeConfig& config, const std::filesystem::path& folder, const std::string& key,
                    const toml::node& node) {
  std::optional<std::string> text = as_text(node);
  if (!text) return fail(Code::bad_request, "config", "{} has a value of the wrong type", key);
  const auto setting = std::ranges::find(node_settings(), key, &Setting::name);
  if (setting != node_settings().end() && setting->kind == Setting::Kind::path && !text->empty()) text = folder / *text;
  return configure(config, key, *text);
}

Result<> read_table(NodeConfig& config, const std::filesystem::path& path, const std::string& prefix,
                    const toml::table& table) {
  for (const auto& [name, node] : table) {
    const std::string key = prefix + std::string(name.str());
    if (node.is_table()) {
      TH_TRY(read_table(config, path, key + ".", *node.as_table()));
    } else if (const Result<> read = read_value(config, path.parent_path(), key, node); !read) {
      return fail(Code::bad_request, "config", "{}:{}: {}", path.string(), node.source().begin.line,
                  read.error().detail);
    }
  }
  return {};
}

}  // namespace

Result<> read_config_file(NodeConfig& config, const std::filesystem::path& path) {
  const std::string text = TH_TRY(read_local_file(path));
  try {
    return read_table(config, path, "", toml::parse(text));
  } catch (const toml::parse_error& error) {
    return fail(Code::bad_request, "config", "{}:{}: {}", path.string(), error.source().begin.line,
                error.description());
  }
}

}  // namespace th
