#pragma once

// What nodes say to each other about the menu.

#include "shard/sums/menu_demand.h"

namespace th::sums {

// From each node to the catalog's leader: at once when a key is wanted, and every few seconds.
struct ReportUses {
  static constexpr MessageKind kKind{330, Lane::bulk};
  using Reply = Menu::Edition;  // The first that has taken them into account.
  NodeId sender;
  Menu::Edition edition;  // The sender's.
  Epoch purged;           // Its last purge.
  Epoch since;            // The orders came after this.
  std::vector<Use> uses;
};

// From the catalog's leader to every node.
struct MenuChanged {
  static constexpr MessageKind kKind{331, Lane::bulk};
  Menu::Edition edition;
};

struct MenuContent {
  std::uint64_t number = 0;
  std::vector<std::uint64_t> hashes;  // Menu::hashes().
  std::uint32_t item_count = 0;       // The first so many are of items.
  std::vector<MenuItem> items;        // Those that the receiver lacks, in order, as for the next.
  std::vector<Watched> watched;
};

struct FetchMenu {
  static constexpr MessageKind kKind{332, Lane::bulk};
  using Reply = MenuContent;
  std::vector<std::uint64_t> hashes;  // Of the sender's copy.
};

}  // namespace th::sums
