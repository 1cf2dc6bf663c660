// tallyhost-follow, which `tallyhost follow` becomes, with the same arguments.

#include "cli/commands.h"
#include "cli/follow/follower.h"

namespace th::follow {
namespace {

Result<> run(const Options& options) {
  const std::string& place = options.place;
  const bool is_postgres = place.starts_with("postgres://") || place.starts_with("postgresql://");
  const bool is_kafka = place.starts_with("kafka://");
  if (!is_postgres && !is_kafka && place.contains("://"))
    return fail(Code::bad_request, "usage", "a source is postgres://..., kafka://... or a local folder");
  if (!is_postgres && (!options.from.empty() || !options.publication.empty()))
    return fail(Code::bad_request, "usage", "--from and --publication are for PostgreSQL");
  if (!is_kafka && (options.keep_rows || options.skip_lost || !options.kafka_config.empty()))
    return fail(Code::bad_request, "usage", "--kafka-config, --keep-rows and --skip-lost are for Kafka");
  stop_on_signals();
  const Result<> outcome = (is_postgres ? follow_postgres : is_kafka ? follow_kafka : follow_folder)(options);
  return !outcome && outcome.error().retryable() && is_stopping() ? Result<>() : outcome;
}

}  // namespace
}  // namespace th::follow

int main(int argc, char** argv) {
  return th::run_program(argc, argv, [](CLI::App& app) { th::follow::add_command(app, th::follow::run); });
}
