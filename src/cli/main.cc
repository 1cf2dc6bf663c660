#include <cstdlib>

#include "base/level.h"
#include "base/planted.h"
#include "cli/commands.h"

namespace {

// In the order that --help lists them.
void add_commands(CLI::App& app, char** argv) {
  app.set_version_flag("--version", "tallyhost " + th::this_release().name);
  th::add_new_command(app);
  th::add_build_command(app);
  th::add_test_command(app);
  th::add_deploy_command(app);
  th::add_load_command(app);
  th::add_follow_command(app, argv);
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
  th::add_upgrade_command(app);
  th::add_backup_command(app);
  th::add_archive_command(app);
  th::add_promote_command(app);
  th::add_restore_command(app);
  th::add_certs_command(app);
  th::add_node_command(app);
  th::add_folder_command(app);
}

}  // namespace

int main(int argc, char** argv) {
#ifdef TH_PLANTED
  // Makes real nodes answer from wrong sums, so it is set only to show that a checker notices.
  // See journal/promise-check.md.
  if (std::getenv("TALLYHOST_PLANT_WRONG_SUM") != nullptr) th::planted_fault = th::PlantedFault::wrong_sum;
#endif
  return th::run_program(argc, argv, [argv](CLI::App& app) { add_commands(app, argv); });
}
