#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "base/write_budget.h"
#include "cluster/routing/catalog_copy.h"
#include "cluster/routing/detour.h"

namespace th {

class Router;

struct Proposal {
  GroupId group;
  Bytes command;
  bool from_reserve = false;  // As in Replicas::propose().
};

// Gets commands committed wherever their groups' leaders are, in one message a host. It resends across changes of
// leader, so a command must be harmless to repeat. Loop thread only.
//
// A host that is merely slow is not sent a command twice: it is asked whether it still has it.
//
// No command enters a log after its timeout, however long it lay in a socket or on a paused node. The clocks need not
// agree for that: each answer shows the host's clock, and a command carries its deadline on that clock. Say an answer
// shows 500 s and comes 30 s before the deadline. The host's clock had then reached at least 500 s, so the host is told
// to refuse the command after 530 s. If that was too strict, the refusal brings a newer reading for the next attempt.
class Proposer {
 public:
  Proposer(cluster::Context context, Router& router);

  // Gives each command's outcome, in order, or a retryable error for those not known to be applied in time. Never calls
  // `done` from inside submit().
  void submit(std::vector<Proposal> proposals, Duration timeout, Fn<void(std::vector<Result<Bytes>>)> done);
  // The same for a deadline that a client knows of, which a pause of the process just here must not put off.
  // Once `given_up` is set, nothing more is sent, and what has been sent soon lapses.
  // `gives_way` is asked while an overdue command finds no leader, and true ends the submission. It is told until when
  // what has been sent can still enter a log.
  void submit(std::vector<Proposal> proposals, Instant deadline, Fn<void(std::vector<Result<Bytes>>)> done,
              std::shared_ptr<const std::atomic<bool>> given_up = {}, Fn<bool(Instant lapse)> gives_way = {});

  // A wave is leaving for most hosts, and the next should follow within `gap`. Until then, small writes to partitions
  // travel with the waves and their replies, and so cost the hosts no messages of their own.
  void follow_waves(Duration gap);

  // Commands without an outcome yet, and the groups that they are for.
  std::size_t open_commands() const { return items_.size(); }
  std::size_t busy_groups() const { return open_by_group_.size(); }
  bool is_busy(GroupId group) const { return open_by_group_.contains(group); }
  // The commands of the submissions that have not ended, whether or not they have an outcome.
  std::size_t commands_of_open_batches() const { return commands_of_open_batches_; }
  // Whether one of the group's open commands has waited for longer than its patience.
  bool is_overdue(GroupId group) const { return overdue_by_group_.contains(group); }

 private:
  struct Batch {
    std::vector<Result<Bytes>> outcomes;
    std::size_t open = 0;
    Instant submitted;
    Instant deadline;
    Duration patience;  // With a host, before it is suspected.
    Fn<void(std::vector<Result<Bytes>>)> done;
    std::shared_ptr<const std::atomic<bool>> given_up;
    Fn<bool(Instant lapse)> gives_way;
    Instant last_lapse{};  // Of all its attempts.
    Duration ride{};       // How long its first attempts may wait for a wave.

    bool is_over(Instant now) const { return now >= deadline || (given_up && *given_up); }
  };

  enum class Stage : std::uint8_t { queued, sent, resting };

  struct Item {
    Proposal proposal;
    std::shared_ptr<Batch> batch;
    std::size_t slot = 0;
    Stage stage = Stage::queued;
    Instant due;  // When to try again if resting, and else when to suspect the host.
    Way way;      // Of the last attempt, as is the term.
    Term term;
    unsigned failures = 0;
    unsigned lapses = 0;      // Attempts that reached their host too late.
    bool overloaded = false;  // The last refusal was for that.
    bool overdue = false;
    bool was_sent = false;
  };
  using Items = std::map<std::uint64_t, Item>;  // By attempt.

  struct Reading {
    cluster::HostTime shown;
    Instant received;

    // What the host's clock shows at least when this node's shows `instant`.
    std::int64_t at(Instant instant) const;
  };

  static Instant lapse_of(const Item& item, Instant now);
  bool finds_no_leader(const Item& item) const;
  void schedule_flush();
  void flush();
  void send(Way way, Duration ride, cluster::Propose message);
  void ask_time(Way way);
  void leave_host(Item& item);
  void requeue(Items::iterator position);
  void rest(Item& item);
  void finish(Items::iterator position, Result<Bytes> outcome);
  void on_outcomes(Way from, cluster::Proposed proposed);
  void on_router_change();
  void on_reset(NodeId host);
  void tick();

  cluster::Context context_;
  Router& router_;
  Items items_;
  std::map<GroupId, std::uint32_t> open_by_group_;
  std::map<GroupId, std::uint32_t> overdue_by_group_;
  std::size_t commands_of_open_batches_ = 0;
  std::uint64_t last_attempt_;
  std::uint64_t held_bytes_ = 0;
  std::vector<std::uint64_t> queued_;
  std::map<NodeId, std::uint64_t> unanswered_bytes_;
  std::map<NodeId, Reading> readings_;
  std::map<Way, Instant> time_asked_;
  bool flush_scheduled_ = false;
  Duration wave_gap_{};
  Instant waves_until_ = Instant::min();
  WriteBudget budget_;
  Timer pace_timer_;
  Timer tick_timer_;
};

}  // namespace th
