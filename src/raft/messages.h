#pragma once

#include <string_view>
#include <variant>

#include "raft/types.h"

namespace th::raft {

// "Would you vote for me in my next term?" It changes no one's term.
struct PreVote {
  Position last;
  std::uint32_t serial = 0;
  bool retort = false;  // Sent in place of a refusal, so it is not answered in kind.
};

struct PreVoteGranted {
  std::uint32_t serial = 0;
};

struct Vote {
  Position last;
};

struct VoteGranted {};

// Says only that the sender's term is higher.
struct NewerTerm {};

struct EntryView {
  Term term;
  bool is_membership = false;
  std::string_view bytes;
};

// Without entries it is a probe, which also carries the commit index.
struct Append {
  Position previous;
  LogIndex commit;
  std::uint32_t attempt = 0;  // Counts the leader's rewinds, so that a burst of refusals causes only one.
  bool oldest = false;        // The leader has nothing earlier: who lacks `previous` needs a snapshot.
  bool awaited = true;        // If not, the receiver may put off its sync and its reply for a heartbeat or two.
  bool take_over = false;     // With these entries the receiver has all, and should act as on a TakeOver.
  std::vector<EntryView> entries;
  std::optional<Reigns> reigns;  // The leader's, until the receiver has acknowledged something.
  std::uint32_t voters = 0;      // How many the leader's group has. Only a learner is told.
};

struct Appended {
  LogIndex match;  // Synced, and the same as the leader's.
  LogIndex commit;
};

struct Refused {
  Position hint;  // The last entry that may still match.
  std::uint32_t attempt = 0;
};

// Asks a caught-up voter to campaign now.
struct TakeOver {};

// From a replica in doubt, or one that reviews its floor or its rescue.
struct Question {
  std::uint64_t nonce = 0;
  // Those whom a rescue would give up. The receiver's owner holds it back unless they are silent there too.
  std::vector<Member> without;
};

struct Answer {
  std::uint64_t nonce = 0;
  Position last;          // Or the floor, if higher.
  Configuration settled;  // Known to be committed.
  Configuration latest;
  bool leading = false;
  bool in_doubt = false;
  Position held;  // The last entry, whatever the floor.
};

// From a replica that has long had no leader: "am I still a member?"
struct Inquiry {};

// A committed configuration that leaves out the receiver, or else the sender, who thereby says whom to ask instead.
// It also shows the sender's history to a fork.
struct Removed {
  Configuration by;
  Position commit;  // The sender's, if it has a log.
  // Set by the owner of a leader whose voters all hold the group. Without it the receiver keeps its copy.
  bool whole = false;
};

using Body = std::variant<PreVote, PreVoteGranted, Vote, VoteGranted, NewerTerm, Append, Appended, Refused, TakeOver,
                          Question, Answer, Inquiry, Removed>;

struct Outgoing {
  Member to;
  Term term;
  Body body;
  bool urgent = true;  // If not, it may wait for other traffic or the next heartbeat.
};

}  // namespace th::raft
