#pragma once

#include "record.h"
#include "writer.h"

namespace tallybench {

struct CallPolicy {
  int64_t deadline_ms = 800;
  int64_t hedge_ms = 0;  // 0: never
  bool retry_refusals = false;
  bool new_keys = false;              // each attempt has its own, so no call is hedged
  std::vector<std::string> tokens;    // of the principals who take turns to call, if not the target's
  std::vector<std::string> services;  // names of the risk service that take turns, if not `risk`
  bool foreign_writes = false;        // another process writes the ledger's later rows
  double foreign_rows_s = 0;          // the rate at which the present is taken to move meanwhile
};

// Makes calls and records what comes back. It belongs to one thread.
class Caller {
 public:
  Caller(const Target& target, const Traffic& traffic, const Progress& progress, const CallPolicy& policy);

  void open(size_t connections) { client_.open(connections); }
  // One call an arrival, whether or not earlier ones were answered. Returns when all have ended.
  void run(Arrivals arrivals, Random random, std::string_view types, int64_t start_us);
  // Keeps so many calls in flight until `end_us`.
  void run_closed(size_t in_flight, Random random, std::string_view types, int64_t end_us);
  // Makes one call and waits for it. With `again`, it reuses the last call's key.
  Record& call(const Call& call, bool again = false);

  int64_t present_us() const;
  Records& records() { return records_; }

 private:
  struct Flight {
    Record* record;
    std::shared_ptr<const Request> request;
    size_t node = Client::kNoNode;
    int outstanding = 0;
    int hedges = 0;
    bool ended = false;
  };
  using FlightPtr = std::shared_ptr<Flight>;

  FlightPtr begin(const Call& call, int64_t scheduled_us);
  std::string headers_of_last_key() const;
  void attempt(const FlightPtr& flight);
  void arm_hedge(const FlightPtr& flight);
  void handle(const FlightPtr& flight, Response response);
  void end(Flight& flight, bool answered, std::string text);
  int64_t age_us(const Flight& flight) const { return now_us() - start_us_ - flight.record->scheduled_us; }

  Client client_;
  const Traffic* traffic_;
  const Progress* progress_;
  CallPolicy policy_;
  uint64_t key_prefix_ = fresh_seed();  // not from the run's seed, which may be repeated
  uint64_t keys_ = 0;
  int64_t created_us_ = now_us();
  int64_t start_us_ = created_us_;
  bool replayed_ = false;  // the latest answer
  std::function<void()> after_end_;
  Records records_;
};

}  // namespace tallybench
