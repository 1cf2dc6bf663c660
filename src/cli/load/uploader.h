#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "cli/client.h"

namespace th::load {

// As the cluster names them: inserted, duplicates and so on.
using Counts = std::map<std::string, std::uint64_t>;

// Refuses a success that is not a node's answer to an insert.
Result<Counts> parse_counts(const HttpResponse& success);

struct Upload {
  std::string file;  // For messages.
  bool parquet = false;
  HttpRequest request;
  double share = 0;  // Of the whole load.
  // If the body was sent before: how many of its rows were skipped, which it now replaces. Only they are counted.
  std::optional<std::uint64_t> skipped_before;
  bool only_look = false;  // It stores nothing, and is not counted.
};

struct Totals {
  Counts counts;
  double share = 0;
  std::uint64_t seen_stored = 0;  // The rows that looks have counted as stored.
};

struct Failure {
  std::string file;
  bool parquet = false;
  Error error;
  bool overtaken = false;  // A later request was sent too.
};

// Sends requests from one thread for each client, retrying, and stops at the first that fails. At most one waits.
class Uploader {
 public:
  // `table_id` came with the schema by which the rows were read. No other table of that name takes them.
  Uploader(std::vector<Client> clients, std::optional<std::string_view> table_id);
  ~Uploader() { finish(); }

  // Waits for room. False once a request has failed.
  bool add(Upload upload);
  // Waits for all that were added, and lets more follow. False once a request has failed.
  bool settle();
  // After settle() has given false: takes the failure back if it has one of these reasons, so that more can follow.
  std::optional<Error> forgive(std::initializer_list<std::string_view> reasons);
  // Waits for all that were added. Of those that failed, gives the one that was added first.
  std::optional<Failure> finish();
  // Safe from any thread.
  Totals totals() const;

 private:
  void work(Client& client);

  std::vector<Client> clients_;
  const std::optional<std::string> table_id_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Upload> waiting_;
  std::uint64_t taken_ = 0;
  std::uint64_t stored_ = 0;
  std::uint64_t forgiven_ = 0;
  bool closed_ = false;
  Totals totals_;
  std::map<std::uint64_t, Failure> failures_;
  std::vector<std::jthread> threads_;
};

}  // namespace th::load
