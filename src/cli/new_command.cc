#include "cli/commands.h"
#include "cli/develop/toolchain.h"

namespace th {
namespace {

namespace fs = std::filesystem;

Result<> make_service(const fs::path& folder) {
  const fs::path sdk = TH_TRY(develop::sdk_folder());
  if (fs::exists(folder) && (!fs::is_directory(folder) || !fs::is_empty(folder))) {
    return fail(Code::conflict, "exists", "{} exists already", folder.string());
  }
  fs::create_directories(folder);
  fs::copy(fs::canonical(sdk / "template"), folder, fs::copy_options::recursive);
  fmt::print("Made {0}, with a sample table in {1}. Try it:\n  tallyhost test {2} revenue\n",
             (folder / "service.cc").string(), (folder / "tables").string(), folder.string());
  return {};
}

}  // namespace

void add_new_command(CLI::App& app) {
  const auto name = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("new", "Make a folder with a small service and sample rows");
  command.add_option("NAME", *name, "The folder, which also names the service")->required();
  on_run(command, [name] { return make_service(*name); });
}

}  // namespace th
