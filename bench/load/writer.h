#pragma once

#include <map>
#include <set>

#include "client.h"
#include "ledger.h"
#include "schedule.h"

namespace tallybench {

// How far the ledger has been written. The writer's thread advances it, and callers on any thread read it.
struct Progress {
  std::atomic<int64_t> acknowledged;  // every row below is durable, and so are the corrections that came with them
  std::atomic<int64_t> sent;          // no row from here on has left the driver
};

struct WriteLog {
  struct Ack {
    int64_t scheduled_us, latency_us;
  };
  std::vector<Ack> acks;
  std::map<Action, std::vector<Ack>> correction_acks;
  std::map<Action, int64_t> corrected_rows;
  std::map<std::string, int64_t> refusals;
  int64_t abandoned = 0;
};

// The write stream. An arrival sends a body of the ledger's next rows, and others of the corrections that come with
// them. Each is retried until it is acknowledged.
class Writer {
 public:
  struct Options {
    int64_t body_rows;
    int64_t end_row;  // the stream stops here
    int64_t timeout_us;
  };

  Writer(const Target& target, const Ledger& ledger, Progress& progress, Arrivals arrivals, const Options& options);

  // Runs the whole stream on the calling thread.
  WriteLog run(int64_t start_us);
  // Ends the stream early. Any thread may call it.
  void stop() { stopped_ = true; }

 private:
  struct Body {
    std::shared_ptr<const Request> request;
    int64_t first_row;
    int64_t scheduled_us;
    std::vector<Correction> corrections;  // of one action; none in a body of new rows
    int64_t pause_us = 0;
  };
  void await_arrival();
  void send_next_rows(int64_t due_us);
  bool must_wait(const Body& body) const;
  void send(const Body& body, size_t node);
  void acknowledge(const Body& body, const Response& response);
  void retry(Body body, size_t node);
  void handle(const Body& body, size_t node, const Response& response);

  Client client_;
  const Ledger* ledger_;
  Progress* progress_;
  Arrivals arrivals_;
  Options options_;
  int64_t start_us_ = 0;
  std::atomic<bool> stopped_ = false;
  std::multiset<int64_t> unacknowledged_;                  // the first row of each body
  std::multiset<std::pair<int64_t, int64_t>> correcting_;  // each target in those bodies, with its body's first row
  WriteLog log_;
};

}  // namespace tallybench
