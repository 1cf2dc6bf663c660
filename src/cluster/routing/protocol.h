#pragma once

#include "catalog/commands.h"
#include "catalog/history.h"
#include "cluster/routing/report.h"
#include "raft/types.h"
#include "wire/bus.h"

namespace th::cluster {

// ---- Forming and joining

struct Candidate {
  Member member;
  NodeProfile profile;
};

// Empty from a node that has no cluster either.
struct Welcome {
  std::optional<Catalog> genesis;
  std::optional<Catalog> latest;
};

// From a node that has no cluster, again and again.
struct Announce {
  static constexpr MessageKind kKind{200, Lane::bulk};
  using Reply = Welcome;
  Candidate candidate;
};

// Asks a seed who has announced itself.
struct Gather {
  static constexpr MessageKind kKind{201, Lane::bulk};
  using Reply = std::vector<Candidate>;
};

// Makes a node refuse every genesis that was on its way to it. One that has a cluster answers with nothing.
struct Claim {
  static constexpr MessageKind kKind{202, Lane::bulk};
  using Reply = std::optional<Candidate>;
  ClusterId attempt;
};

// Taken only under the latest claim, and answered once it is stored.
struct Install {
  static constexpr MessageKind kKind{203, Lane::bulk};
  using Reply = void;
  Catalog genesis;
};

// Has the node announce itself to the sender now. Answered once it has a cluster.
struct Summon {
  static constexpr MessageKind kKind{204, Lane::bulk};
  using Reply = void;
};

// To a seed, from a node that has a cluster and cannot reach the catalog's leader. The reply has the addresses of all
// that have said so lately.
struct Locate {
  static constexpr MessageKind kKind{205, Lane::bulk};
  using Reply = std::map<NodeId, std::string>;
  std::string address;
};

// From a disk that was declared lost, before it joins again. The reply says whether a group has gone on without it.
struct AskIfOusted {
  static constexpr MessageKind kKind{206, Lane::bulk};
  using Reply = bool;
  Incarnation disk;
};

// ---- Copies of the catalog

struct Fetched {
  CatalogUpdate update;
  bool fenced = false;
  LeaderHint hint;
  std::optional<std::int64_t> confirmed_ago_us;  // See CatalogCopy::confirmed().
  Member member;                                 // Whose copy it is.
};

struct FetchCatalog {
  static constexpr MessageKind kKind{210, Lane::calls};
  using Reply = Fetched;
  std::uint64_t version = 0;  // What the asker has.
  bool fence = false;
};

// What the catalog's leader adds to its sweeps.
struct Bulletin {
  LeaderHint leader;
  std::vector<NodeId> slow;
  std::optional<std::int64_t> wall_us;  // What most nodes' clocks had reached, a sweep ago.
  bool wants_samples = false;
  std::map<NodeId, std::vector<GroupId>> to_lead;  // The placement will say so once these nodes have warmed up.
  std::uint64_t round = 0;       // Counts the leader's sweeps. Each has its own fence, begun after the last one ended.
  std::vector<NodeId> missed;    // Those whose beats the last round did not bring.
  std::vector<NodeId> detoured;  // Those whose beats it brought only through a third node.
  std::int64_t took_us = 0;      // The last round. Right clocks may have differed by as much in it.
  Since<2, std::vector<std::uint64_t>> settled_notes;  // The RescueNotes for which the last round found nothing to do.
  Since<2, std::optional<std::int64_t>> agreed_us;     // The likeliest time of day then, unless that is `wall_us`.
  Since<3, bool> clocks_differ;                        // No more than half of the clocks showed that time.

  // Whether two times from the last round differ by more than those of right clocks can.
  bool tells_apart(std::int64_t one_us, std::int64_t other_us) const {
    constexpr Duration kTolerance = 50ms;  // NTP does better.
    return std::abs(one_us - other_us) > took_us + kTolerance.count();
  }
};

// The nodes as a declaration of loss found them. A rescued catalog soon names other disks.
struct Census {
  std::vector<NodeId> named;  // By the operator's command.
  std::vector<NodeId> keepers;
  bool keepers_move = false;
  std::vector<Member> disks;  // Of all current nodes.
  std::vector<NodeId> dismissed;
  bool operator==(const Census&) const = default;
};

// What a declaration means for the tokens, should the catalog's group go on because of it. See RescueMemory.
struct RescueTerms {
  Census census;
  std::optional<EndTokens> ending;  // None if the operator keeps them.
  bool operator==(const RescueTerms&) const = default;
};

struct RescueNote {
  std::uint64_t id = 0;  // Drawn anew at each change. Zero in an empty note.
  RescueTerms terms;
  bool was_in_doubt = false;  // See Beat::doubts_catalog.
  bool operator==(const RescueNote&) const = default;
};

struct News {
  Stamp stamp;  // Of the sender's catalog.
  std::optional<Bulletin> bulletin;
  std::vector<Member> lost;     // Declared, though perhaps not yet in the catalog.
  Since<2, RescueTerms> terms;  // Of that declaration.
};

struct PartitionSample {
  std::uint64_t runs = 0;  // This and the next two are of level 2, and stay zero.
  std::uint64_t rows = 0;
  std::uint64_t run_us = 0;
  std::uint64_t stored_rows = 0;
  std::uint64_t stored_bytes = 0;
};

// What a node holds.
struct HostSample {
  std::int64_t span_us = 0;  // This and the next three are of level 2, and stay zero.
  std::uint32_t cores = 0;
  std::int64_t loop_us = 0;
  std::int64_t scan_us = 0;
  std::map<PartitionId, PartitionSample> led;
  std::vector<PartitionId> cold;  // Its replicas, led or followed, whose caches have yet to be filled.
};

// One node's answer to a sweep.
struct Beat {
  Member member;
  std::uint64_t version = 0;
  std::int64_t wall_us = 0;
  std::int64_t lag_us = 0;           // Of its loop and its log.
  std::vector<GroupId> settled;      // Moving groups that it leads, and that have arrived.
  std::uint32_t slack_percent = 0;   // Of its time, what is free for copying replicas.
  bool warming = false;              // For Bulletin::to_lead.
  std::optional<HostSample> sample;  // If wanted.
  std::int64_t trip_us = 0;          // Its share of the round trip, filled in by the asker.
  Stock stock;
  std::uint64_t hash = 0;                         // With `version`, the stamp of its catalog.
  bool follows = false;                           // That includes the news, and names this process's disk and address.
  std::map<GroupId, std::vector<NodeId>> voters;  // Of the other moving groups that it leads.
  NodeRoom room = NodeRoom::ample;
  std::int64_t token_lease_us = 0;  // Its own limit.
  bool looping = false;             // See Restarts.
  std::vector<Member> forgotten;    // For News::lost: the members of its groups that its catalog has no record of.
  Since<2, bool> doubts_catalog;  // For News::lost: until then, its replica of the catalog might have been an old copy.
  Since<2, RescueNote> rescue;
  // How far `wall_us` is from the last time on which most clocks agreed, carried on by its monotonic clock. It is zero,
  // and so takes no room, for a clock that has kept to that.
  Since<2, std::int64_t> clock_error_us;
  Since<4, bool> doubted_groups;  // For News::lost: when it first heard that, some replica here was in doubt.
  static constexpr std::int64_t kNoTimeHeard = 1;  // As an error, it beats that of a clock which is known to be off.
};

struct Swept {
  std::vector<Beat> beats;  // The answerer's own comes first.
  std::int64_t held_us = 0;
};

struct Sweep {
  static constexpr MessageKind kKind{211, Lane::calls};
  using Reply = Swept;
  News news;
  std::vector<NodeId> onward;
};

// ---- Leaders

// Answered with Leaders where the receiver knows a later term, and for a moment with each election that it wins.
struct WhoLeads {
  static constexpr MessageKind kKind{220, Lane::calls};
  std::vector<std::pair<GroupId, Term>> known;
};

struct Leaders {
  static constexpr MessageKind kKind{221, Lane::calls};
  std::vector<std::pair<GroupId, LeaderHint>> hints;
};

// From the preferred leader of these groups.
struct Reclaim {
  static constexpr MessageKind kKind{222, Lane::calls};
  std::vector<GroupId> groups;
  bool newly_started = false;  // Then only a leader that is as new hands over.
};

// See StateMachine::heat().
using Heats = std::map<GroupId, Bytes>;

// From a node that is about to lead these groups.
struct AskHeat {
  static constexpr MessageKind kKind{223, Lane::calls};
  using Reply = Heats;
  std::vector<GroupId> groups;
};

// How a host is placed to lead more. See Lender.
struct Room {
  std::int64_t wait_us = 0;  // Of its cheap orders.
  double busy = 0;           // A share of its time,
  double for_one_more = 0;   // and what an ordinary partition would add to that.
  std::int64_t places = 0;   // For further partitions, whatever they cost.
  bool has_calls = false;
  std::vector<GroupId> unfit;  // Of those that it was asked about: it is behind in them, or cold.
};

// From level 3 on.
struct AskRoom {
  static constexpr MessageKind kKind{224, Lane::consensus};
  using Reply = Room;
  std::vector<GroupId> groups;
};

// ---- Proposals

// A reading of the monotonic clock of one run of a node.
struct HostTime {
  std::uint64_t run = 0;  // Random.
  std::int64_t us = 0;
};

struct Propose {
  static constexpr MessageKind kKind{230, Lane::bulk};
  struct Entry {
    std::uint64_t id = 0;
    GroupId group;
    std::string_view command;
    bool from_reserve = false;
    std::int64_t deadline_us = 0;  // On the receiver's clock.
  };
  std::vector<Entry> entries;
  std::vector<std::uint64_t> overdue;  // Sent earlier. The receiver fails those that it is not working on.
  std::uint64_t run = 0;               // Of the receiver, whose clock the deadlines are on.
  // If set, it came along with a wave. The entries may wait for the receiver's next heartbeat, and their outcomes this
  // long for its next replies.
  Since<3, std::uint32_t> ride_us;
};

struct Proposed {
  static constexpr MessageKind kKind{231, Lane::bulk};
  struct Entry {
    std::uint64_t id = 0;
    Result<Bytes> outcome;
    LeaderHint hint;
  };
  std::vector<Entry> entries;
  HostTime now;
};

// Answered with a Proposed, for the sake of its time.
struct AskTime {
  static constexpr MessageKind kKind{232, Lane::bulk};
};

// To a partition's followers, from level 4 on. See DeletionRoom.
struct AskSpareBytes {
  static constexpr MessageKind kKind{233, Lane::calls};
  using Reply = std::uint64_t;  // Of the disk, beyond its reserve.
};

// ---- Reports

// How one replica is.
struct ReplicaReport {
  LeaderHint hint;  // Empty unless it leads.
  Membership members;
  LogIndex committed;
  std::vector<NodeId> behind;  // See GroupStatus, as for the next six.
  std::vector<NodeId> awaited;
  std::vector<NodeId> undeclared;
  bool damaged = false;
  bool set_aside = false;
  bool awaits_seeds = false;
  bool awaits_word = false;
  bool current = false;  // It has caught up, or had a moment ago.
  bool stalled = false;
  std::uint64_t rows = 0;  // See GroupReport, as for the rest.
  std::uint64_t size_bytes = 0;
  bool counted = false;
  std::uint64_t run_us = 0;
};

struct Inspection {
  NodeReport node;
  Incarnation incarnation;
  std::map<GroupId, ReplicaReport> groups;
};

struct Inspect {
  static constexpr MessageKind kKind{240, Lane::calls};
  using Reply = Inspection;
};

// On the lane that load does not hold up.
struct Ping {
  static constexpr MessageKind kKind{241, Lane::consensus};
  using Reply = void;
};

}  // namespace th::cluster
