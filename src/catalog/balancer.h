#pragma once

#include <set>
#include <span>

#include "catalog/catalog.h"

namespace th {

// Spreads a run of groups over a set of nodes, changing as little as it can. In order of importance: no zone holds
// more of a group than it must, counts are even, each node has few peers, and bytes are even.
//
// A *giant* is a group with over a third of a mean node's bytes. It would only make the next node heavy, and is the
// dearest to copy, so it stays. It counts as so many mean groups, and its neighbours leave.
class Balancer {
 public:
  // Edits `groups` in place. Each is to have `width` replicas, or one on every holder. `size_bytes` may be empty.
  // A holder without room for groups of this `kind` keeps its own, and gets more only if no other can.
  Balancer(const Catalog& catalog, const std::vector<NodeId>& holders, std::span<std::vector<NodeId>> groups,
           GroupKind kind, std::size_t width, std::span<const std::uint64_t> size_bytes);

  void balance_replicas();
  // Puts one of these nodes first in each group that has one.
  void prefer_leaders(const std::vector<NodeId>& leaders);
  // Reorders each group, so that these nodes come first equally often and others only where they must.
  void balance_leaders(const std::vector<NodeId>& leaders);

 private:
  struct Holder {
    NodeId id;
    std::size_t zone = 0;
    bool full = false;
    std::set<std::size_t> groups;
    std::size_t count = 0;                // Of those, with each giant as several.
    std::map<NodeId, std::size_t> peers;  // How many groups it shares with each.
    std::uint64_t size_bytes = 0;
  };
  using Led = std::map<NodeId, std::set<std::size_t>>;

  std::uint64_t size_of(std::size_t group) const { return group < size_bytes_.size() ? size_bytes_[group] : 0; }
  std::size_t count_of(std::size_t group) const;
  // Whether `to` may join the group, in place of `from` if there is one.
  bool fits(std::size_t group, const Holder& to, NodeId from = {}) const;
  std::size_t new_peers(std::size_t group, const Holder& to, NodeId from = {}) const;
  // How many of the group's members would still be peers of `from` if it left.
  std::size_t kept_peers(std::size_t group, const Holder& from) const;
  void add(std::size_t group, Holder& to);
  void remove(std::size_t group, Holder& from);
  void move(std::size_t group, Holder& from, Holder& to);

  void fill(std::size_t group);
  void even_counts();
  bool take_one(Holder& to, const std::vector<Holder*>& fullest_first);
  bool swap_for_size();
  void make_leader(Led& led, std::size_t group, NodeId leader);
  bool pass_leadership_on(Led& led, NodeId from);

  std::span<std::vector<NodeId>> groups_;
  std::span<const std::uint64_t> size_bytes_;
  std::size_t width_;
  std::size_t most_in_zone_;
  std::uint64_t mean_group_bytes_ = 0;
  std::uint64_t giant_bytes_ = 0;
  std::map<NodeId, Holder> holders_;
};

}  // namespace th
