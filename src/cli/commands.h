#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>

#include "base/result.h"

namespace th {

struct WrongUsage : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Runs the command that the arguments name, and returns the program's exit status.
using AddCommands = std::function<void(CLI::App&)>;
int run_program(int argc, char** argv, const AddCommands& add_commands);

// Gives a subcommand its work. An error is printed as one line, and the program exits with status 1, or with 2 for a
// Code::bad_request with the reason "usage".
void on_run(CLI::App& command, std::function<Result<>()> run);

// For an option whose default would act on something else, as when a script gives a variable that is not set.
CLI::Validator not_empty();

struct ClientOptions;
// Adds --dir, --url, --token, --token-file and --ca.
void add_client_options(CLI::App& command, ClientOptions& options);

// Adds the flags that settle how a file is read. `options` lives as long as the command.
void add_read_options(CLI::App& command, std::map<std::string, std::string>& options);

// One file a command, named <name>_command.cc.
void add_cluster_command(CLI::App& app);
void add_init_command(CLI::App& cluster);
void add_status_command(CLI::App& app);
void add_drain_command(CLI::App& app);
void add_declare_lost_command(CLI::App& app);
void add_accept_time_command(CLI::App& app);
void add_upgrade_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_archive_command(CLI::App& app);
void add_promote_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_certs_command(CLI::App& app);
void add_new_command(CLI::App& app);
void add_build_command(CLI::App& app);
void add_test_command(CLI::App& app);
void add_deploy_command(CLI::App& app);
void add_load_command(CLI::App& app);
void add_follow_command(CLI::App& app, char** arguments);
void add_export_command(CLI::App& app);
void add_source_command(CLI::App& app);
void add_table_command(CLI::App& app);
void add_call_command(CLI::App& app);
void add_service_command(CLI::App& app);
void add_principal_command(CLI::App& app);
void add_token_command(CLI::App& app);
void add_node_command(CLI::App& app);
void add_folder_command(CLI::App& app);

}  // namespace th
