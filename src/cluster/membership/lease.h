#pragma once

#include <deque>

#include "catalog/commands.h"
#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// From the last word of a declaration until the group that it has rescued commits an entry.
inline constexpr Duration kLongestRescue = 10s;

// Bounds how long a node that has missed a revocation honours the token. A node trusts the principals in its copy of
// the catalog for the term that the copy itself names, or its own Limits::token_lease if that is less, after the copy
// was last confirmed. So a revocation holds everywhere once every
// node has heard of it, or once it is older than the lease.
//
// Sweeps confirm the copy at no further cost. A node that hears none asks the catalog's leader, or takes over what is
// left of another node's lease with that node's copy. Only the rates of the clocks matter. Loop thread only.
class Lease {
 public:
  // `address` is the one that this process advertises.
  Lease(Context context, std::string address);

  // A node that is dead, removed, replaced or not yet a member holds none, since revocations do not wait for it.
  bool held() const;
  // Whether the copy was confirmed within the term.
  bool recent() const;
  // The catalog's group goes on before it can record the declaration that rescues it, and that may end tokens. No copy
  // is trusted meanwhile.
  bool awaits_declaration() const;
  void hear(const News& news);
  // Takes the newest copy that any node has, and says whether half of the nodes answered on their known disks.
  void consult(Fn<void(bool)> done);
  // For one request on a node that can hold no lease: takes the copy of a node that holds one now, if it finds any.
  void stand_in(Fn<void(bool)> done);

  // How long a copy that lacks this version, which this node has, may still be trusted somewhere.
  Duration left_before(std::uint64_t version) const;
  // The nodes that may hold a lease now.
  std::vector<NodeId> holders() const;
  // The ids under which an earlier process may hold one. No message reaches it, so it can only be waited out.
  std::vector<NodeId> lately_replaced() const;
  // Whether the copy names this process's disk and address.
  bool on_record() const;
  // For the catalog's leader: keeps the term at the least of the nodes' limits, and forgets what no lease outlasts.
  void govern(Govern& govern, const std::vector<Beat>& beats) const;

 private:
  struct Answered {
    Term term;
    std::uint64_t round = 0;
    Instant at;
  };

  // A declaration that was heard without a lease, and so may be what gives the catalog a leader.
  struct Rescue {
    std::vector<Member> recorded;  // Catalog::lost before it.
    Instant until = Instant::min();
  };

  Duration term() const;
  std::vector<NodeId> lenders() const;
  // Fetches from the nodes, and says whether `needed` of the answers count, as soon as that is known.
  void poll(const std::vector<NodeId>& nodes, std::size_t needed, Fn<bool(NodeId, const Fetched&)> counts,
            Fn<void(bool)> done);
  Duration longest() const;
  void note_version();
  void borrow();

  Context context_;
  std::string address_;
  std::optional<Answered> answered_;                    // The latest sweep of the catalog's leader.
  std::deque<std::pair<std::uint64_t, Instant>> seen_;  // When the copy reached each of its recent versions.
  Rescue rescue_;
  Timer timer_;
};

}  // namespace th::cluster
