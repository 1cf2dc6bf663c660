#include "raft/next_members.h"

#include <tuple>

#include "base/contains.h"

namespace th::raft {
namespace {

struct Planner {
  const Membership& present;
  Member leader;
  const std::vector<Member>& wanted;
  absl::FunctionRef<Prospect(Member)> prospect_of;

  bool live(Member member) const { return prospect_of(member).live && !prospect_of(member).gone; }

  // The unwanted voter that is best done without, if any. `zone` is that of the one who would replace it.
  std::optional<Member> spare_voter(std::optional<std::string_view> zone) const {
    std::vector<Member> spares = present.voters;
    std::erase_if(spares, [&](Member voter) { return contains(wanted, voter); });
    if (spares.empty()) return std::nullopt;
    return std::ranges::min(spares, {}, [&](Member voter) {
      const Prospect prospect = prospect_of(voter);
      const auto neighbours =
          std::ranges::count_if(present.voters, [&](Member other) { return prospect_of(other).zone == prospect.zone; });
      return std::tuple(!prospect.gone, zone != prospect.zone, prospect.live, -neighbours, voter == leader);
    });
  }

  NextMembers without(Member voter) const {
    if (voter == leader) return {present, true};
    Membership next{.voters = present.voters};
    std::erase(next.voters, voter);
    return {next.is_quorum([&](Member one) { return live(one); }) ? next : present};
  }

  // A newcomer that has fallen silent gives the seat back to a voter that still works.
  NextMembers end_swap(Swap swap) const {
    if (contains(wanted, swap.leaving) && contains(wanted, swap.coming)) return {{.voters = present.voters}};
    const auto worth = [&](Member voter) { return std::pair(live(voter), contains(wanted, voter)); };
    if (worth(swap.coming) < worth(swap.leaving)) return without(swap.coming);
    // Until the newcomer holds the swap it takes itself for a learner, and could not rescue the group.
    const bool is_awaited = live(swap.coming) && contains(wanted, swap.coming) && swap.coming != leader;
    return is_awaited && !prospect_of(swap.coming).ready ? NextMembers{present} : without(swap.leaving);
  }

  NextMembers change_voters() const {
    if (present.swap) return end_swap(*present.swap);
    NextMembers next{present};
    const bool odd = present.voters.size() % 2 == 1;
    const bool has_all = std::ranges::all_of(wanted, [&](Member one) { return present.has_voter(one); });
    if (present.voters.size() > wanted.size() && (has_all || !odd)) next = without(*spare_voter(std::nullopt));
    if (next.members != present || next.leader_in_way) return next;
    const auto ready = std::ranges::find_if(
        present.learners, [&](Member learner) { return contains(wanted, learner) && prospect_of(learner).ready; });
    if (ready == present.learners.end()) return next;
    next.members.voters.push_back(*ready);
    // An even number of seats gains from one more, and needs no swap.
    if (odd && present.voters.size() >= wanted.size()) {
      next.members.swap = Swap{*spare_voter(prospect_of(*ready).zone), *ready};
    }
    return next;
  }
};

}  // namespace

NextMembers next_members(const Membership& present, Member leader, const std::vector<Member>& wanted,
                         absl::FunctionRef<Prospect(Member)> prospect_of) {
  NextMembers next = Planner{present, leader, wanted, prospect_of}.change_voters();
  Membership& members = next.members;
  members.learners = wanted;
  std::erase_if(members.learners, [&](Member member) { return members.has_voter(member); });
  // Candidates stand in the order of the voters.
  std::ranges::sort(members.voters, {},
                    [&](Member voter) { return std::pair(std::ranges::find(wanted, voter), voter); });
  return next;
}

}  // namespace th::raft
