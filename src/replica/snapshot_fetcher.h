#pragma once

#include "base/metrics.h"
#include "replica/machines.h"
#include "replica/protocol.h"
#include "replica/room.h"

namespace th::replica {

// Copies a peer's checkpoint for each replica that is damaged or that its leader's log no longer reaches. Loop thread
// only.
//
// Files arrive in "incoming/" and are checked. They move to the group's folder before the log names them, and the old
// files go only after that, so a crash at any point leaves one whole checkpoint. Only a partition on a disk that cannot
// hold it twice deletes them first: if it cannot go on from them, or if a majority of voters keep theirs.
//
// A partition without room hears of no deletes. So once it has stood still for a `scrub_interval` it is *overdue*: it
// takes a copy that is no larger than its files or, failing that, gives those up and keeps only the copy's position.
class SnapshotFetcher {
 public:
  SnapshotFetcher(Env& env, Bus& bus, Groups& groups, Store& store, Machines& machines, RoomGauge& gauge);

  void review(Replica& replica);
  void set_room(Room room);
  void tick();
  // For a purge, which cannot wait for the interval.
  void make_overdue(GroupId group);

  bool has_room_for(GroupId group) const { return takes(room_, kind_of(group)); }
  // Whether "incoming/" may hold rows, and how many copies have begun to put some there.
  bool is_receiving() const;
  std::uint64_t copies_begun() const { return copies_begun_; }

 private:
  struct Need {
    Instant try_at;
    unsigned tries = 0;
    std::map<NodeId, unsigned> timeouts;  // By source, so that one that is gone does not slow the others.
    bool fetching = false;
    bool receiving = false;
    bool leader_next = false;
    bool whole_next = false;            // There was no room for what it lacks, and a whole copy may free some.
    std::optional<Instant> overdue_at;  // Unless the replica gets past `applied`.
    LogIndex applied;
  };
  struct Fetch {
    std::shared_ptr<Replica> replica;
    NodeId source;
    OpenSnapshot::Reply snapshot;
    std::uint32_t file = 0;
    std::uint64_t offset = 0;
    std::uint64_t chunk_bytes = 0;  // Of the last one that arrived.
    std::uint64_t most_bytes = UINT64_MAX;
    unsigned failed_reads = 0;  // In a row.
    std::shared_ptr<File> out;
    std::vector<std::shared_ptr<File>> unsynced;  // Small files that are whole.
    Instant started;
    bool extends = false;     // The copy may hold only what the replica lacks.
    bool shrinks = false;     // The copy frees at least as much room as it takes.
    bool gives_up = false;    // The copy's files are left out.
    bool has_folder = false;  // It has set `replica->busy`.
  };
  using FetchPtr = std::shared_ptr<Fetch>;

  bool wants_snapshot(const Replica& replica) const;
  bool may_fetch_results() const;
  bool has_turn(GroupId group) const;
  NodeId choose_source(const Replica& replica, unsigned tries);
  void start(Replica& replica, NodeId source);
  void open(const FetchPtr& fetch);
  // Runs `work` on Pool::storage and then `next`, unless it fails.
  void step(const FetchPtr& fetch, Fn<Result<>()> work, void (SnapshotFetcher::*next)(const FetchPtr&));
  void admit(const FetchPtr& fetch);
  void note_progress(const Replica& replica);
  bool is_overdue(const Replica& replica);
  bool awaits_room(const Replica& replica);
  bool may_delete_files(const Replica& replica) const;
  bool could_make_room(const Fetch& fetch) const;
  void ask_if_kept(const FetchPtr& fetch, const Result<>& refusal);
  void give_way(const FetchPtr& fetch, const Result<>& refusal);
  bool is_kept(const AskIfKept& request) const;
  void make_room(const FetchPtr& fetch, const Result<>& refusal);
  bool may_read_again(Fetch& fetch, const Error& cause) const;
  void next_chunk(const FetchPtr& fetch);
  void sync_together(const FetchPtr& fetch);
  void move_in(const FetchPtr& fetch);
  void install(const FetchPtr& fetch);
  void finish(const FetchPtr& fetch, const Result<>& outcome);
  void remove_staging(GroupId group);

  Env& env_;
  Bus& bus_;
  Groups& groups_;
  Store& store_;
  Machines& machines_;
  RoomGauge& gauge_;
  std::map<GroupId, Need> needs_;
  unsigned fetching_ = 0;
  std::uint64_t copies_begun_ = 0;
  Room room_ = Room::ample;
  GroupId refused_;
  Instant results_resume_at_;
  Duration last_dump_took_{};
  Duration refusal_took_{};  // Of the last copy of results that found no room.
  prometheus::Counter& installed_;
};

}  // namespace th::replica
