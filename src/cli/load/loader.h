#pragma once

#include "cli/load/file_sender.h"
#include "cli/load/match.h"

namespace th::load {

struct Loading {
  ClientOptions client;
  Reading reading;
  Choices choices;
  bool undoes_changes = false;  // A replacement takes the table's own export like any other files. See Refill.
  std::vector<std::string> unordered_folders;  // See check_one_order().
  unsigned jobs = 8;                           // Requests at a time, where their order does not count.
};

// Checks all files, and only then sends their new rows to the table, which may be a stage. If a file is refused,
// nothing has changed. However it ends, it can be run again.
Sent load_files(Client& client, const RemoteTable& table, const Loading& loading, std::span<const std::string> paths);

// The same into a stage, which then takes the table's place. Unless that has happened, nothing has changed.
Sent replace_rows(Client& client, const RemoteTable& table, const Loading& loading, std::span<const std::string> paths);

// The steps of load_files() that follow check_files(). The client and the table outlive it. One thread.
class Loader {
 public:
  Loader(Client& client, const RemoteTable& table, Loading loading)
      : client_(&client), table_(&table), loading_(std::move(loading)) {}

  // Makes the table's records say what a load of these files means to store. If one is refused, nothing has changed.
  Result<std::vector<OpenFile>> open(std::span<const NamedFile> files);
  Sent send(std::span<const OpenFile> files);

 private:
  class Draft;

  Result<const SourceRecords*> read_otherwise();
  Result<> close(std::span<const OpenFile> files, const Totals& totals);

  Client* client_;
  const RemoteTable* table_;
  Loading loading_;
  std::optional<TableStanding> standing_;
  // The sources that no first row finds, as they have other options than this command, an unfinished correction or an
  // earlier schema. A follower meets new files too often to list them for each.
  std::optional<SourceRecords> read_otherwise_;
};

Result<TableStanding> standing_of(Client& client, const RemoteTable& table);

}  // namespace th::load
