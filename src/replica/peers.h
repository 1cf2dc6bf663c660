#pragma once

#include "replica/nerves.h"
#include "replica/protocol.h"
#include "replica/store.h"

namespace th::replica {

// One other member, and this node's side of the conversation with it.
struct Peer {
  Member member;

  // Liveness. It decides only when to hold an election.
  bool suspected = false;
  Instant heard_at;                 // Not moved while it is suspected.
  Instant echoed_at;                // When its echo last named a newer round.
  std::uint64_t revival_round = 0;  // An echo of this round ends the suspicion; older messages may be stragglers.
  bool unwilling = false;
  bool cold = false;
  bool is_late = false;
  Pace pace;
  Room room = Room::ample;
  Instant late_until;  // It was slow to acknowledge entries, so others get them first.

  // What it claims.
  std::uint64_t run = 0;
  std::uint64_t round = 0;
  std::uint64_t their_version = 0;
  std::vector<Claim> theirs;
  std::vector<Claim> dissent;
  std::uint64_t dissent_shape = 0;  // The shape of the groups when `dissent` was worked out.

  // What this node claims, and the version since which each claim has been in the list.
  std::uint64_t my_version = 0;
  std::vector<Claim> mine;
  std::vector<std::uint64_t> claimed_since;
  Echo echo;

  // The next Batch.
  Bytes items;
  bool due = false;
  bool wants_echo = false;
  bool send_claims = false;
  Instant sent_at;

  bool claims(Claim claim) const { return std::ranges::binary_search(theirs, claim); }
  bool dissents(GroupId group) const { return std::ranges::binary_search(echo.dissent, group, {}, &Claim::group); }
  // Whether it knew no higher term for this claim of ours when it answered `echo.round`.
  bool confirms(Claim claim) const;
};

// Heartbeats between pairs of nodes, in place of heartbeats for each group. Loop thread only.
//
// A node sends each peer the list of (group, term) that it leads there, once for each change. Every later Batch vouches
// for the whole list by its version, and every Batch in return confirms it but for the exceptions that it names. So a
// heartbeat or a fence round has the same small size for one group as for a thousand.
class Peers {
 public:
  Peers(Env& env, Bus& bus, Groups& groups, const Store& store);

  Peer& peer(Member member);
  // Whether a member is not suspected, and not known to be absent from the group, in doubt or in a later term.
  bool follows(Member member, GroupId group);
  // Whether it has been suspected for so long that a leader should stop counting on it.
  bool gone(const Peer& peer) const;
  bool any_gone_or_dissenting() const;
  // Whether this node keeps being stopped, while most of those that it watches are not.
  bool stutters_alone() const { return env_.loop.now() < stutters_until_; }

  // The round that the next Batch will carry. No message has carried it yet.
  std::uint64_t round() const { return round_; }
  // Changes whenever confirms() or a suspicion may have.
  std::uint64_t version() const { return version_; }

  void post(Peer& to, Item item, bool urgent);
  // Appends the item to `items`, with the generations if its receiver needs them.
  void pack(Bytes& items, Item item) const;
  void drop_unsent();
  void ask_for_echo(Peer& peer);
  void set_condition(bool unwilling, bool cold, Room room);

  // Takes all of a Batch but its items.
  void receive(Peer& from, Batch& batch);
  void on_reset(NodeId node);

  // Suspects the silent, and returns when the next may be due. The node itself was not listening for `absence`.
  Instant judge(Duration absence);
  // With `is_thrifty`, peers that take half the pace get no more.
  void beat(bool is_thrifty);
  void refresh_claims();
  void end_turn();

 private:
  bool watched(const Peer& peer) const { return !peer.mine.empty() || (!peer.theirs.empty() && !peer.suspected); }
  bool gets_half(const Peer& peer) const { return is_thrifty_ && peer.pace.takes_half && !peer.suspected; }
  bool most_are_on_time() const;
  void note_silence(NodeId node, Duration silence);
  void start_watching(Peer& peer);
  void mark_due(Peer& peer);
  void suspect(Peer& peer);
  void revive(Peer& peer);
  void take_claims(Peer& peer, std::vector<Claim> claims);
  void take_echo(Peer& peer, Echo echo);
  void follow_claims(const Peer& peer);
  void touch_led_groups(const Peer& peer);
  void drop_leader(const Peer& peer, GroupId group);
  void set_mine(Peer& peer, std::vector<Claim> claims);
  void work_out_dissent(Peer& peer);
  void send(Peer& peer);

  Env& env_;
  Bus& bus_;
  Groups& groups_;
  const Store& store_;
  Nerves nerves_{env_.limits};
  Instant judged_at_;
  Instant stutters_until_ = Instant::min();
  std::uint64_t run_;
  std::uint64_t round_ = 1;
  std::uint64_t version_ = 1;
  std::uint64_t claims_shape_ = 0;
  bool unwilling_ = false;
  bool cold_ = false;
  bool is_thrifty_ = false;
  Room room_ = Room::ample;
  std::map<Member, Peer> peers_;  // Never shrinks, so a Peer may be pointed to.
  std::vector<Peer*> due_;
};

}  // namespace th::replica
