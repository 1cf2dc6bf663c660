#include <cstdlib>

#include "base/planted.h"
#include "cli/arguments.h"
#include "cli/commands.h"

namespace {

int run(int argc, char** argv) {
  CLI::App app("Runs functions beside partitioned, replicated rows, and publishes one answer a call.", "tallyhost");
  app.set_version_flag("--version", "tallyhost " TH_VERSION);
  app.failure_message([](const CLI::App* /*app*/, const CLI::Error& error) {
    return fmt::format("tallyhost: {} (see --help)\n", error.what());
  });
  app.require_subcommand(0, 1);

  // Commands, in the order that --help lists them.
  th::add_new_command(app);
  th::add_build_command(app);
  th::add_test_command(app);
  th::add_deploy_command(app);
  th::add_load_command(app);
  th::add_export_command(app);
  th::add_source_command(app);
  th::add_table_command(app);
  th::add_call_command(app);
  th::add_service_command(app);
  th::add_principal_command(app);
  th::add_token_command(app);
  th::add_cluster_command(app);
  th::add_status_command(app);
  th::add_drain_command(app);
  th::add_declare_lost_command(app);
  th::add_accept_time_command(app);
  th::add_backup_command(app);
  th::add_archive_command(app);
  th::add_restore_command(app);
  th::add_certs_command(app);
  th::add_node_command(app);
  th::add_folder_command(app);

  try {
    th::parse_arguments(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (!app.get_subcommands().empty()) return 0;
  fmt::print(stderr, "{}", app.help());
  return 2;
}

}  // namespace

int main(int argc, char** argv) {
#ifdef TH_PLANTED
  // Makes real nodes answer from stale slices, so it is set only to show that a checker notices.
  // See journal/promise-check.md.
  if (std::getenv("TALLYHOST_PLANT_STALE_SLICE") != nullptr) th::planted_fault = th::PlantedFault::stale_slice;
#endif
  try {
    const int status = run(argc, argv);
    if (std::fflush(stdout) != 0) throw std::system_error(errno, std::generic_category(), "cannot write the output");
    return status;
  } catch (const std::exception& error) {
    std::fflush(stdout);
    std::fprintf(stderr, "tallyhost: %s\n", error.what());
    return dynamic_cast<const th::WrongUsage*>(&error) != nullptr ? 2 : 1;
  }
}
