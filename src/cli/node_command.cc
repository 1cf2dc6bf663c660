#include <algorithm>

#include "cli/commands.h"
#include "os/process/control_group.h"
#include "os/process/limit_table.h"
#include "os/process/run_node.h"

namespace th {
namespace {

struct NodeArguments {
  std::string config_file;
  std::vector<std::pair<std::string, std::string>> settings;
  std::vector<std::string> limits;
  bool show_config = false;
};

Result<NodeConfig> configured_over(const Limits& defaults, const NodeArguments& arguments) {
  NodeConfig config{.limits = defaults};
  if (!arguments.config_file.empty()) TH_TRY(read_config_file(config, arguments.config_file));
  for (const auto& [name, value] : arguments.settings) TH_TRY(configure(config, name, value));
  for (const std::string& limit : arguments.limits) TH_TRY(set_limit(config.limits, limit));
  return config;
}

// Twice, because the memory chooses the defaults that the others override.
Result<NodeConfig> configured(const NodeArguments& arguments) {
  const NodeConfig plain = TH_TRY(configured_over({}, arguments));
  const std::uint64_t memory_bytes = plain.memory_bytes != 0 ? plain.memory_bytes : available_memory_bytes();
  return configured_over(limits_for_memory(memory_bytes), arguments);
}

void add_setting(CLI::App& command, const Setting& setting, NodeArguments& arguments) {
  std::string flag = "--" + std::string(setting.name);
  std::ranges::replace(flag, '_', '-');
  const auto note = [&](const std::string& value) { arguments.settings.emplace_back(setting.name, value); };
  if (setting.kind == Setting::Kind::on_off) {
    command.add_flag_callback(flag, [note] { note("true"); }, std::string(setting.help));
  } else {
    command.add_option_function<std::string>(flag, note, std::string(setting.help));
  }
}

Result<> run(NodeConfig config) {
  Result<> outcome = run_node(std::move(config));
  if (outcome || exit_status_of(outcome.error()) == 1) return outcome;
  fmt::print(stderr, "tallyhost: {}\n", outcome.error().detail);
  throw CLI::RuntimeError(exit_status_of(outcome.error()));
}

}  // namespace

void add_node_command(CLI::App& app) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = *app.add_subcommand("node", "Run one node in the foreground");
  command.add_option("--config", arguments->config_file, "A TOML file of the settings below; flags override it");
  for (const Setting& setting : node_settings()) add_setting(command, setting, *arguments);
  command.add_option("--set", arguments->limits, "Sets a limit, as in result_retention=48h; may be repeated");
  command.add_flag("--show-config", arguments->show_config, "Print every limit as it would apply, and exit");
  on_run(command, [arguments]() -> Result<> {
    NodeConfig config = TH_TRY(configured(*arguments));
    if (!arguments->show_config) return run(std::move(config));
    fmt::print("{}", limits_as_toml(config.limits));
    return {};
  });
}

}  // namespace th
