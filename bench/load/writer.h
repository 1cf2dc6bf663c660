#pragma once

#include <map>
#include <set>

#include "client.h"
#include "ledger.h"
#include "schedule.h"

namespace tallybench {

// How far the ledger has been written. The writer's thread advances it, and callers on any thread read it.
struct Progress {
  std::atomic<uint32_t> acknowledged;  // every row below is durable
  std::atomic<uint32_t> sent;          // no row from here on has left the driver
};

struct WriteLog {
  struct Ack {
    int64_t scheduled_us, latency_us;
  };
  std::vector<Ack> acks;
  std::map<std::string, int64_t> refusals;
  int64_t abandoned = 0;
};

// The write stream: one body of the ledger's next rows an arrival, each retried until it is acknowledged.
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

 private:
  struct Body {
    std::shared_ptr<const Request> request;
    uint32_t first_row;
    int64_t scheduled_us;
    int64_t pause_us = 0;
  };
  void await_arrival();
  void send(const Body& body, size_t node);
  void handle(Body body, size_t node, const Response& response);

  Client client_;
  const Ledger* ledger_;
  Progress* progress_;
  Arrivals arrivals_;
  Options options_;
  int64_t start_us_ = 0;
  std::set<uint32_t> unacknowledged_;  // first rows
  WriteLog log_;
};

}  // namespace tallybench
