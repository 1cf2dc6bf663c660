#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "cli/load/turn.h"

namespace th::load {

// As the cluster names them: inserted, duplicates and so on.
using Counts = std::map<std::string, std::uint64_t>;

struct Answer {
  Counts counts;
  std::vector<std::string> tied;  // Some of the rows that have the stored version but other values.
};

// Refuses a success that is not a node's answer, which has this count.
Result<Answer> parse_answer(const HttpResponse& success, const char* main_count);

struct Upload {
  std::string file;  // For messages.
  bool parquet = false;
  HttpRequest request;
  Turn* turn = nullptr;        // If its rows have keys.
  double share = 0;            // Of the whole load.
  Fn<Result<>(Client&)> then;  // If set, it runs on the same thread once the request has succeeded.
};

struct Totals {
  Counts counts;
  std::set<std::string> files_with_skips;
  std::set<std::string> files_with_unstored_rows;  // Stale ones, or those of a repeated request.
  std::vector<std::string> tied;                   // The first few, with their files.
  double share = 0;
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
  // A node's answer to each request has the count `main_count`.
  Uploader(std::vector<Client> clients, const char* main_count);
  ~Uploader() { finish(); }

  // Waits for room. False once a request has failed.
  bool add(Upload upload);
  // For rows that need not be sent.
  void count_duplicates(std::uint64_t rows);
  // Waits for all that were added. Of those that failed, gives the one that was added first.
  std::optional<Failure> finish();
  // Safe from any thread.
  Totals totals() const;

 private:
  void work(Client& client);
  void count(const Upload& upload, const Answer& answer);

  std::vector<Client> clients_;
  const char* main_count_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Upload> waiting_;
  std::uint64_t taken_ = 0;
  bool closed_ = false;
  Totals totals_;
  std::map<std::uint64_t, Failure> failures_;
  std::vector<std::jthread> threads_;
};

}  // namespace th::load
