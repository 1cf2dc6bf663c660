#include "cli/commands.h"
#include "cli/develop/toolchain.h"

namespace th {
namespace {

namespace fs = std::filesystem;

struct BuildOptions {
  std::string folder = ".";
  std::string output;
};

Result<> build(const BuildOptions& options) {
  fs::path output = options.output;
  if (output.empty() && fs::is_directory(options.folder)) {
    output = (fs::path(options.folder) / (develop::service_name(options.folder) + ".wasm")).lexically_normal();
  }
  TH_TRY(develop::build_service(options.folder, output));
  fmt::print("Built {} ({} KiB)\n", output.string(), fs::file_size(output) / 1_KiB);
  return {};
}

}  // namespace

void add_build_command(CLI::App& app) {
  const auto options = std::make_shared<BuildOptions>();
  CLI::App& command = *app.add_subcommand("build", "Compile a service's folder into one .wasm file");
  command.add_option("DIR", options->folder, "Holds the service's .cc files")->capture_default_str();
  command.add_option("-o,--output", options->output, "Default: DIR/<name of DIR>.wasm");
  on_run(command, [options] { return build(*options); });
}

}  // namespace th
