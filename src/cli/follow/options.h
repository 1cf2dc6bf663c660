#pragma once

#include "cli/load/named_files.h"
#include "cli/load/plan.h"

namespace th::follow {

struct Options {
  ClientOptions client;
  std::string table;
  std::string place;    // A URL or a folder.
  std::string rejects;  // A path. Without one, a bad record is an error.
  load::Reading reading;
  bool end = false;
  bool copy_again = false;
  std::string schema;  // A path. That copy gets the schema in it.
  bool forget_deleted = false;
  // For PostgreSQL.
  std::string from;
  std::string publication;
  // For Kafka.
  std::string kafka_config;
  bool keep_rows = false;
  bool skip_lost = false;
  bool full_identity = false;  // Debezium's old rows are whole. No event says so.
  // For a folder.
  load::Choices choices;

  const std::string& from_or_table() const { return from.empty() ? table : from; }
  // The name that --source gives, or else this one.
  std::string source_or(const std::string& name) const {
    return reading.file.read.contains("source") ? reading.file.read.at("source") : name;
  }
};

// Adds `follow`. Both programs have it: `tallyhost` only checks the arguments, and then runs `tallyhost-follow`, so
// that no node loads the libraries of PostgreSQL and Kafka.
void add_command(CLI::App& app, std::function<Result<>(const Options&)> run);

// Each returns once a signal has stopped it, or with an error that waiting cannot mend.
Result<> follow_postgres(const Options& options);
Result<> follow_kafka(const Options& options);
Result<> follow_folder(const Options& options);

}  // namespace th::follow
