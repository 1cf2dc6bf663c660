#pragma once

#include <deque>

#include "sim/ledger.h"
#include "sim/sweep.h"
#include "sim/testbed.h"

namespace th::sim {

// Clients that insert, replace, update and delete rows. Each repeats its write, through random nodes, until it is
// acknowledged.
class Writers {
 public:
  Writers(Testbed& bed, Ledger& ledger, Counts& counts) : bed_(bed), ledger_(ledger), counts_(counts) {}

  // Inserts a row for each of these accounts, in one request. The first try goes through `via`, if given.
  void insert(const std::vector<std::int64_t>& accounts, NodeId via = {});
  // Sends a row once, with this deadline, and calls `then` when that has passed.
  void insert_once(std::int64_t account, Duration deadline, NodeId via, Task then);
  // Each takes rows that no other write is working on, and does nothing if there are none.
  void replace_some();
  void update_some();
  void delete_some();
  // For a table with versions: sends earlier versions of rows again, which must be counted as stale and change nothing.
  void send_stale();
  // Sends a finished write again under its key. It must get the same reply and change nothing.
  void repeat_one();
  // From now on rows have many buckets and equal amounts, which defeats top-K thresholds.
  void flatten() { flat_ = true; }

  std::size_t pending() const { return pending_; }
  void on_acknowledgement(Task listener) { listener_ = std::move(listener); }

 private:
  struct Write {
    std::uint64_t number = 0;
    HttpRequest request;
    std::vector<Ledger::RowId> rows;
    bool keyed = false;
    Duration begun{0};
    Bytes expected;  // The reply, if only one is right.
  };

  Ledger::Version new_version(Ledger::RowId row);
  std::vector<Ledger::RowId> take_idle_rows();
  void begin(HttpRequest request, std::vector<Ledger::RowId> rows, bool keyed, NodeId via = {}, Bytes expected = {});
  void await_deadline(Ledger::RowId row, Duration due, Task then);
  void attempt(Write write, NodeId via);
  void finish(Write write, const HttpResponse& response);

  Testbed& bed_;
  Ledger& ledger_;
  Counts& counts_;
  Task listener_;
  std::uint64_t last_number_ = 0;
  std::size_t pending_ = 0;
  bool flat_ = false;
  std::deque<std::pair<Write, Bytes>> finished_;  // The latest keyed writes, and their replies.
  // Only rows written under a key are changed again: a late copy of a plain insert may bring a deleted row back.
  std::vector<Ledger::RowId> idle_rows_;
};

}  // namespace th::sim
