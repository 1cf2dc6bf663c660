#pragma once

#include <map>
#include <memory>

#include "base/metrics.h"
#include "cluster/cluster.h"
#include "ingest/bulk_pace.h"
#include "ingest/sources/feeds.h"
#include "ingest/sources/sources.h"
#include "ingest/write/write.h"

namespace th {

// Parses writes off the loop, and has each partition commit its share. Loop thread only.
//
// This node's catalog may be behind. The partitions refuse rows that were read by a table which has changed in a way
// that matters. An answer that no partition has vouched for is given only once the catalog has been confirmed.
class Ingest {
 public:
  Ingest(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, ZoneFinder* find_zone);

  // Gives the totals over the partitions. A conflict is Code::conflict, whose detail names the rows and says what was
  // stored.
  void write(WriteRequest request, Done<WriteOutcome> done);
  // A call has waited so long in some host's queue.
  void note_host_queue(Duration wait) { pace_.note_wait(wait, env_.loop.now()); }
  Sources& sources() { return sources_; }
  Feeds& feeds() { return feeds_; }
  // Inserted or replaced through this node since it started.
  std::uint64_t written_rows() const { return static_cast<std::uint64_t>(written_rows_.Value()); }

 private:
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  // The steps, in order.
  // Counts the job at this size, which is that of its body or of its rows when stored, unless it holds more already.
  Result<> hold(Job& job, std::size_t size_bytes);
  void release(Job& job);
  void look_up(const JobPtr& job);
  // Looks the table up again in a moment, unless the job has waited long enough.
  void await_table_job(const JobPtr& job, Duration patience, Error refusal);
  void check_marks(const JobPtr& job);
  void check_source(const JobPtr& job);
  void parse(const JobPtr& job);
  // Whether the partitions have time for these commands too. With none, whether they have time for any.
  Result<> admit(std::span<const Proposal> proposals) const;
  // Whether writes of its kind, large or small, hold over half of what hold() grants them, or all writes half of
  // the node's connections.
  bool is_crowded(const Job& job) const;
  // Refuses a write for an overdue partition that would take the room which is left to the other partitions.
  Result<> leave_room(const Job& job) const;
  void ask_for_old_claim(const JobPtr& job);
  void claim(const JobPtr& job);
  void recall(const JobPtr& job);
  // Gives the first answer of a keyed write that all its partitions have stored, and otherwise runs `unstored`.
  void unless_stored(const JobPtr& job, Task unstored);
  void delete_beside_stage(const JobPtr& job, AbandonStage abandon);
  void send_shares(const JobPtr& job);
  void commit(const JobPtr& job);
  void conclude(const JobPtr& job, const std::vector<Result<Bytes>>& outcomes);
  void name_rows(const JobPtr& job, const Result<WriteOutcome>& total);
  void finish(const JobPtr& job, Result<WriteOutcome> outcome);

  // For a write that the table takes from nobody, or not from its sender. A repeat still gets its first answer.
  void refuse_sender(const JobPtr& job, Error refusal);
  // For a write that a partition has refused, as it knows of a later catalog.
  void catch_up(const JobPtr& job, Error refusal, bool may_have_stored);
  void note_tables();
  // The dropped table of this one's name under whose id a release before 0.3.0 may have kept a key, or none.
  TableId former_table(const Catalog& catalog, const std::string& name) const;
  // For a body that the table does not take. It may be the repeat of a write that an earlier version or release took.
  void refuse_unless_repeated(const JobPtr& job, Error error);
  // Reads the body again as it was read at the key's first use. False if it was read so already.
  bool read_as_noted(const JobPtr& job, const std::optional<KeyNote>& note);
  void promise(Job& job, std::size_t shares);
  void submit(const JobPtr& job, std::vector<Proposal> proposals, Fn<void(std::vector<Result<Bytes>>)> done);
  void finish_if_current(const JobPtr& job, Result<WriteOutcome> outcome);
  // Refuses the job if its deadline comes before the work is done, and `then` is not run.
  void work_on(const JobPtr& job, Task work, Task then);
  Pool large_pool() const;
  void start_large();

  Env& env_;
  Cluster& cluster_;
  ZoneFinder* find_zone_;
  Sources sources_;
  prometheus::Counter& written_rows_;
  Feeds feeds_{env_, cluster_, written_rows_};
  std::map<TableId, Instant> known_since_;  // By first generation, of the tables made while this node ran.
  std::shared_ptr<const Catalog> noted_;
  Instant started_;
  std::uint64_t held_bytes_ = 0;
  std::uint64_t held_jobs_ = 0;      // Each has a connection.
  std::size_t promised_shares_ = 0;  // Of the writes that have been admitted, and not yet been given to the proposer.
  std::uint64_t large_held_bytes_ = 0;  // The part of held_bytes_ that large bodies have.
  // Room that smaller bodies leave free for the retry of a very large one, which was refused for lack of it.
  struct Reservation {
    std::size_t body_bytes = 0;
    std::size_t wanted_bytes = 0;
    Instant until;
  };
  Reservation reserved_;
  struct LargeWork {
    std::size_t body_bytes;
    Task start;
  };
  std::map<std::uint64_t, LargeWork> large_waiting_;  // In the order of their coming.
  BulkPace pace_{env_.limits.call_wait_target / 4};
  Timer pause_{env_.loop};
  std::uint64_t last_work_ = 0;
  unsigned large_running_ = 0;
};

inline std::unexpected<Error> waited_too_long(Duration wait) {
  return fail(Code::deadline, "waited", "the request may have waited {} ms on this node, so nothing was done",
              wait / 1ms);
}

inline std::unexpected<Error> no_such_table(std::string_view name) {
  return fail(Code::not_found, "unknown_table", "there is no table {}", name);
}

inline std::unexpected<Error> dropped_table(std::string_view name) {
  return fail(Code::not_found, "unknown_table",
              "table {} has been dropped or replaced since its schema was read; start again", name);
}

}  // namespace th
