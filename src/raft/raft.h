#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>

#include "raft/doubt.h"
#include "raft/log.h"
#include "raft/messages.h"

namespace th::raft {

enum class Role : std::uint8_t { follower, pre_candidate, candidate, leader };

// What a leader knows of one other member.
struct Follower {
  Member member;
  LogIndex match;
  LogIndex next;
  LogIndex commit;  // What it has said that it knows to be committed.
  LogIndex told_commit;
  std::uint32_t attempt = 0;
  std::uint32_t quiet_ticks = 0;
  bool probing = false;    // Where the logs part is not known, so no entries are sent.
  bool probe_due = false;  // Send an Append even if it is empty.
  bool spare = false;      // Set by the owner: others make the majority, so no one waits for this one.
  bool held = false;       // For the owner: an Append is under way that a later one must not overtake.
};

// What one save covers.
struct SaveTicket {
  std::uint64_t version = 0;
  std::uint64_t truncations = 0;
  LogIndex last;
};

// A replica's state after `position`, from a peer that was in `term`.
struct SnapshotPoint {
  Term term;
  Position position;
  Configuration configuration;
};

// One replica of one Raft group. It has no clock, disk or network: the owner feeds it messages and verdicts on who is
// alive, stores what is unsaved, and sends what is in the outbox. A message that makes a promise enters the outbox
// only after on_saved().
//
// There are no heartbeats here. The owner says with follow() that a leader is alive, with lose_leader() that it is
// not, with campaign() that it has waited long enough, and with resign() that a leader has lost its majority.
class Raft {
 public:
  // How long the owner should put off the next campaign().
  enum class Pause : std::uint8_t { none, brief, full };

  // `state` and `log` are on disk. `nonce` is new for each Raft.
  Raft(Member self, HardState state, Log log, LogIndex commit, std::uint64_t nonce);

  Member self() const { return self_; }
  Role role() const { return role_; }
  // Whether this replica stood in the present term because the leader asked it to.
  bool was_handed_over() const { return handed_term_ == state_.term; }
  bool leading() const { return role_ == Role::leader; }
  Term term() const { return state_.term; }
  const HardState& state() const { return state_; }
  Member leader() const { return leader_; }  // None unless it is believed to be alive.
  Member last_leader() const { return last_leader_; }
  LogIndex commit() const { return commit_; }
  // Whether a follower had all that its leader had committed, as of the last Append.
  bool keeps_up() const { return appender_.node && commit_ >= leader_commit_; }
  LogIndex durable() const { return durable_; }
  const Membership& members() const { return log_.configuration().members; }
  const Log& log() const { return log_; }
  Log& log() { return log_; }  // For places, eviction and compaction only.
  // Changes whenever the term, the leader, the members or the doubt do.
  std::uint64_t shape() const { return shape_; }
  // Set once the replica knows that it is no member any more, and that the group is whole without it.
  const std::optional<Configuration>& removed_by() const { return removed_by_; }

  void receive(Member from, Term term, const Body& body);
  std::vector<Outgoing>& outbox() { return outbox_; }

  // ---- Leadership
  // Makes the first entry of a new group, the same on every founder.
  void found(const std::vector<Member>& voters);
  void observe(Term term);
  void follow(Member leader, Term term);
  void lose_leader();
  // Does what a replica without a leader can: stands for election, asks its questions, or asks if it is a member.
  void campaign();
  void resign();
  Pause take_pause() { return std::exchange(pause_, Pause::none); }
  // The voters in the order in which they should lead: the catalog's, and then that of the log.
  std::vector<Member> line_of_succession() const;
  // Hands over once `to` has every entry and all are committed. The owner proposes nothing meanwhile.
  void begin_transfer(Member to);
  void cancel_transfer() { successor_ = {}; }
  bool transferring() const { return static_cast<bool>(successor_.node); }

  // ---- Doubt
  // The disk has turned out to be an old one. Takes back every message that has not left.
  void begin_doubt();
  void set_roster(Roster roster);
  // Without a leader, asks these whether it was removed. Every member that it remembers may be gone.
  void ask_if_removed(const std::vector<Member>& others);
  const Roster& roster() const { return roster_; }
  std::vector<Member> awaited() const;
  bool awaits_word() const { return doubt_ && doubt_->awaits_word(roster_); }
  // The disks that one command has yet to name together, if the group can go on only without them.
  std::set<Member> undeclared() const;
  // The lost voters that this leader has gone on without. The owner must never listen to them again.
  std::vector<Member> take_ousted() { return std::exchange(ousted_, {}); }
  // Whether no log can hold both this committed entry, at which `settled` is in force, and those committed here.
  bool contradicts(Position position, const Configuration& settled) const;

  // ---- On a leader
  LogIndex propose(Bytes command);
  // Lets a majority of followers commit what this leader has yet to sync. Only for an owner that stores nothing that it
  // has applied but through the same log, since its state would else be ahead of that log after a crash.
  void allow_commit_before_own_sync() { commits_before_own_sync_ = true; }
  // How far the owner may apply.
  LogIndex applicable() const { return commits_before_own_sync_ ? commit_ : std::min(commit_, durable_); }
  // A read that starts now must wait for this entry.
  LogIndex read_index() const { return std::max(commit_, term_start_); }
  // A leader's first entry of its term, which comes after all that earlier leaders have committed.
  LogIndex term_start() const { return term_start_; }
  bool may_change_members() const { return leading() && commit_ >= std::max(term_start_, log_.configuration().index); }
  // Takes one step of next_members().
  void change_members(Membership members);

  std::span<Follower> followers() { return followers_; }
  Follower* follower(Member member);
  bool has_append_for(const Follower& follower) const;
  // The next message for a follower. Its views point into the log, and are empty for evicted entries.
  // In place of a committed entry over `most_entry_bytes`, it has the follower fetch a snapshot.
  Append next_append(Follower& follower, std::uint64_t max_bytes, std::uint64_t most_entry_bytes = UINT64_MAX);
  // Call it every heartbeat while not settled(): it probes the followers that have been left waiting.
  void tick();
  bool settled() const;
  // Stops counting a follower as spare, and asks it for what it has not acknowledged yet.
  void hurry(Follower& follower);
  // Forgets how far a follower had come.
  void forget(Member member);

  // ---- Storage
  bool has_unsaved() const { return saving_version_ != version_; }
  bool awaits_sync() const { return saved_version_ != version_; }
  // Whether a message or a commit would be held up by putting off the next sync.
  bool sync_awaited() const;
  bool state_unsaved() const { return state_version_ > saving_version_; }
  LogIndex first_unsaved() const { return saving_.next(); }
  // The owner has written the state and the entries from first_unsaved(), in that order.
  SaveTicket begin_save();
  void on_saved(const SaveTicket& ticket);

  // A follower that the leader's log cannot reach needs a snapshot that goes at least this far.
  LogIndex snapshot_needed() const {
    return snapshot_needed_ > commit_ && !state_.set_aside ? snapshot_needed_ : LogIndex();
  }
  // Nothing may be unsaved. Returns whether the log was emptied; the owner stores that with the next save.
  bool install(const SnapshotPoint& point);

 private:
  // The lost may have led in terms that no survivor has seen, and those are part of call ids and of routers' hints.
  static constexpr std::uint64_t kTermsSkippedByRescue = 1000;

  struct Held {
    std::uint64_t version;
    Outgoing message;
  };

  void send(Member to, Body body, bool urgent = true);
  void send_after_sync(Member to, Body body);
  void change_state();
  void set_leader(Member leader);
  void append(Entry entry);
  Answer describe(std::uint64_t nonce) const;
  const Configuration& settled_configuration() const;

  // forks.cc
  bool contradicts(Position position) const;
  bool contradicts(const Reigns& reigns, LogIndex through) const;
  bool contradicts(const Append& request) const;
  void set_aside();
  bool can_go_on(const Membership& group) const;
  bool outnumbers(std::size_t voters) const;
  bool prevails_over(Member other, std::size_t its_voters) const;
  static bool suggests_rescue(Term term, Term other);
  bool went_back(Member other, Term term) const;
  void show_history(Member other);
  bool rebuffs(Member leader, Term term, const Append& request) const;
  void on_other_history(Member from, Term term, const Removed& notice);

  // election.cc
  bool may_vote_for(Position last) const;
  bool yields_to(Member rival, Position last) const;
  bool stranded() const;
  std::optional<std::set<Member>> losses(const std::vector<Member>& gone) const;
  bool is_one_loss(const std::set<Member>& disks) const;
  bool count(std::vector<Member>& votes, Member from) const;
  void stand_for_better_log(Term term, Position rival);
  void seek_pre_votes();
  void seek_votes();
  void take_office();
  void inquire(const Configuration& among);
  Question question() const;
  void ask_questions();
  void try_to_end_doubt();
  void open_doubt();
  void end_review();
  void tell_if_removed(Member sender);
  void on(Member from, Term term, const PreVote& request);
  void on(Member from, Term term, const Question& question);
  void on(Member from, Term term, const Answer& answer);
  void on(Member from, Term term, const Inquiry& inquiry);
  void on(Member from, Term term, const Removed& removed);
  void on(Member from, Term term, const PreVoteGranted& grant);
  void on(Member from, const Vote& request);
  void on(Member from, const VoteGranted& grant);
  void on(Member from, const TakeOver& request);

  // replication.cc
  void match_followers_to_members();
  LogIndex sendable(const Follower& follower) const;
  LogIndex quorum_match(LogIndex own);
  void advance_commit();
  void try_to_hand_over();
  void take_entries(const Append& request);
  void acknowledge();
  void on(Member from, const Append& request);
  void on(Member from, const Appended& reply);
  void on(Member from, const Refused& reply);

  Member self_;
  HardState state_;
  Log log_;
  LogIndex commit_;
  Role role_ = Role::follower;
  Term handed_term_;
  Member leader_;
  Member last_leader_;
  std::uint64_t shape_ = 1;
  std::vector<Outgoing> outbox_;

  // Each change of the state or the log makes a new version.
  std::uint64_t version_ = 0;
  std::uint64_t state_version_ = 0;
  std::uint64_t saving_version_ = 0;
  std::uint64_t saved_version_ = 0;
  std::uint64_t truncations_ = 0;
  LogIndex saving_;
  LogIndex durable_;
  std::vector<Held> held_;

  // As a follower, in this term.
  Member appender_;
  LogIndex verified_;  // The log is the same as the leader's up to here.
  bool owes_ack_ = false;
  bool ack_awaited_ = false;
  LogIndex leader_commit_;
  LogIndex snapshot_needed_;

  // Without a leader.
  std::vector<Member> pre_votes_;
  std::vector<Member> votes_;
  bool standing_ = false;  // In this term. Late votes still count while it seeks pre-votes for the next.
  std::uint32_t pre_vote_serial_;
  std::uint32_t tries_ = 0;
  bool has_yielded_ = false;
  Pause pause_ = Pause::none;
  std::uint64_t nonce_;
  std::optional<Doubt> doubt_;  // Also without `in_doubt`, during a review of the floor or of a stranded group.
  Roster roster_;
  bool may_rescue_ = false;  // A review found no voter with a longer log, on any node.
  LogIndex inquired_;        // The configuration whose members were last asked.
  std::optional<Configuration> removed_by_;

  // As a leader.
  std::vector<Follower> followers_;
  LogIndex term_start_;
  LogIndex acknowledged_;  // By enough followers to make a majority with the leader.
  bool commits_before_own_sync_ = false;
  Member successor_;
  bool successor_told_ = false;
  bool led_alone_ = false;  // It has been elected as the only voter, and has made no other since.
  std::vector<Member> ousted_;
};

}  // namespace th::raft
