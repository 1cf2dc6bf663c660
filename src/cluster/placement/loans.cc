#include "cluster/placement/loans.h"

#include <algorithm>

#include "base/contains.h"

namespace th::cluster {
namespace {

// Of a taker's time. Equal hosts differ by a tenth, so in an overload all are above the first.
constexpr double kBusiestBefore = 0.8;
constexpr double kBusiestAfter = 0.95;
// Of what a partition costs its preferred leader, who has its pages and its recent rows.
constexpr double kPriceAway = 1.5;
constexpr int kTimesTheTakersWait = 3;
// Of the giver's work, beyond its excess, so that its queue drains. Less than half of this is not worth cold caches.
constexpr double kStep = 1.0 / 6;

bool may_take(const Room& room, GroupId group) { return room.places > 0 && !contains(room.unfit, group); }

}  // namespace

std::map<GroupId, NodeId> choose_loans(Need need, const std::vector<Led>& led, std::map<NodeId, Room> rooms) {
  std::erase_if(rooms, [need](const auto& each) {
    return each.second.busy > kBusiestBefore || Duration(each.second.wait_us) > need.wait / kTimesTheTakersWait;
  });
  double all = 0;
  for (const Led& one : led) all += one.weight;

  std::map<GroupId, NodeId> loans;
  double lent = 0;
  while (lent < (need.excess + kStep) * all) {
    std::optional<std::tuple<bool, double, const Led*, NodeId>> best;
    for (const Led& one : led) {
      for (const NodeId follower : one.followers) {
        const auto room = rooms.find(follower);
        if (loans.contains(one.group) || room == rooms.end() || !may_take(room->second, one.group)) continue;
        const bool is_home = follower == one.home;
        const double busy = room->second.busy + (is_home ? 1 : kPriceAway) * one.weight * room->second.for_one_more;
        const std::tuple choice(!is_home || busy > kBusiestAfterARecall, busy, &one, follower);
        if (busy <= std::min(kBusiestAfter, need.busiest_taker) && (!best || choice < *best)) best = choice;
      }
    }
    if (!best) break;
    const auto [is_away, busy, one, taker] = *best;
    loans[one->group] = taker;
    rooms[taker].busy = busy;
    --rooms[taker].places;
    lent += one->weight;
  }
  if (2 * lent < kStep * all) loans.clear();
  return loans;
}

}  // namespace th::cluster
