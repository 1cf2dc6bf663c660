#include <unistd.h>

#include "cli/commands.h"
#include "cli/follow/options.h"

namespace th {

void follow::add_command(CLI::App& app, std::function<Result<>(const Options&)> run) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("follow", "Keep a table current from PostgreSQL, Kafka or a folder");
  command.add_option("TABLE", options->table, "A table that exists")->required();
  command.add_option("SOURCE", options->place, "postgres://USER@HOST/DATABASE, kafka://BROKER,.../TOPIC, or a folder")
      ->required()
      ->check(not_empty());
  command
      .add_option("--rejects", options->rejects,
                  "Append bad records to this file and go on; by default one stops the command")
      ->type_name("FILE");
  command.add_flag("--end", options->end,
                   "Follow it no more: forget its position, let others write, and drop its slot in PostgreSQL");
  command.add_flag("--copy-again", options->copy_again, "Copy the source beside TABLE, and then replace all its rows")
      ->excludes("--end");
  command.add_option("--schema", options->schema, "With --copy-again: the table gets this schema in the same step")
      ->type_name("FILE")
      ->check(not_empty())
      ->needs("--copy-again");
  command
      .add_flag("--forget-deleted", options->forget_deleted,
                "Accept that another partition_by forgets deleted versions")
      ->needs("--schema");
  command.add_option("--from", options->from, "The table there, if it has another name")
      ->type_name("[SCHEMA.]NAME")
      ->group("PostgreSQL");
  command
      .add_option("--publication", options->publication, "One that has the table; by default the command makes its own")
      ->group("PostgreSQL");
  command
      .add_option("--kafka-config", options->kafka_config,
                  "librdkafka's settings, as for TLS and SASL: NAME=VALUE on each line")
      ->type_name("FILE")
      ->group("Kafka");
  command.add_flag("--keep-rows", options->keep_rows, "Let TABLE become the topic's mirror with the rows that it has")
      ->group("Kafka");
  command
      .add_flag("--skip-lost", options->skip_lost,
                "Go on without changes that are lost or lack a value, until the table has caught up")
      ->group("Kafka");
  command
      .add_option_function<std::string>(
          "--replica-identity", [options](const std::string& word) { options->full_identity = word == "full"; },
          "Whether Debezium's `before` is the whole old row, or only its key, which is the default")
      ->check(CLI::IsMember({"full", "key"}))
      ->group("Kafka");
  options->choices.add_flags(command);
  options->reading.file.add_flags(command);
  add_client_options(command, options->client);
  on_run(command, [options, run = std::move(run)] { return run(*options); });
}

void add_follow_command(CLI::App& app, char** arguments) {
  follow::add_command(app, [arguments](const follow::Options& /*options*/) -> Result<> {
    std::error_code ignored;
    const auto program = std::filesystem::read_symlink("/proc/self/exe", ignored).replace_filename("tallyhost-follow");
    execv(program.c_str(), arguments);
    return system_failure("run", program, errno);
  });
}

}  // namespace th
