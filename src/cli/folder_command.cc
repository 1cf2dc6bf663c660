#include "cli/commands.h"
#include "os/process/data_folder.h"

namespace th {
namespace {

struct Arguments {
  std::string folder;
  bool original_is_gone = false;
};

Result<> vouch(const Arguments& arguments) {
  TH_TRY(vouch_for_data_folder(arguments.folder));
  fmt::print("The node on {} goes on from this folder.\n", arguments.folder);
  return {};
}

Result<> release(const Arguments& arguments) {
  TH_TRY(release_data_folder(arguments.folder));
  fmt::print("No node starts on {} any more. Move or copy it, and there run: tallyhost folder adopt FOLDER\n",
             arguments.folder);
  return {};
}

Result<> adopt(const Arguments& arguments) {
  TH_TRY(adopt_data_folder(arguments.folder, arguments.original_is_gone ? Original::gone : Original::released));
  fmt::print("{} now belongs to the machine that next starts its node.\n", arguments.folder);
  if (arguments.original_is_gone)
    fmt::print("If all folders of a cluster are adopted like this, its archive waits for `tallyhost archive start`.\n");
  return {};
}

}  // namespace

void add_folder_command(CLI::App& app) {
  CLI::App& folder = *app.add_subcommand("folder", "Vouch for a node's data folder, or move it")->require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* help, Result<> (*run)(const Arguments&)) -> CLI::App& {
    CLI::App& command = *folder.add_subcommand(name, help);
    command.add_option("folder", arguments->folder, "The node's data_dir")->required()->check(not_empty());
    on_run(command, [arguments, run] { return run(*arguments); });
    return command;
  };
  add("vouch", "Say that the folder is its node's latest, and no old copy", vouch);
  add("release", "Keep any node from starting on the folder, before it is moved", release);
  add("adopt", "Let a node start on a folder that was moved here", adopt)
      .add_flag("--original-is-gone", arguments->original_is_gone,
                "It was not released, but no node will ever run on the original again");
}

}  // namespace th
