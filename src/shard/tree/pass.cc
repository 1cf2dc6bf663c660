#include "shard/tree/pass.h"

#include <deque>

#include "shard/tree/tree_sum.h"

namespace th::slices {
namespace {

using enum Progress::State;

// Long enough to be worth a task, and short beside what a call may wait.
constexpr Duration kTurn = 2ms;
// So that a turn also ends where time stands still.
constexpr Duration kLeastStep = 5us;
// A family's slices of a block take up to 0.1 ms, so this many take a few turns.
constexpr std::size_t kMostOfABlock = 128;

struct Walk {
  Walk(Shelf& shelf, const Moment::Member& member, const Errand& its_errand, Progress& its_progress)
      : errand(its_errand),
        progress(its_progress),
        work(shelf, *errand.program, errand.job, shelf.env.loop.now() + shelf.env.limits.longest_deadline,
             rows::Caching::off),
        tree(work, *errand.family, member.partition, *member.table, errand.wanted) {
    if (errand.wanted.partial().empty()) tree.work_ahead();
  }

  bool lacks(const Outline::Part& block) const {
    return progress.state == going && errand.window.contains(block.orders) &&
           (tree.needs_all_rows(block) || (errand.completes && tree.is_incomplete(block)));
  }

  const Errand& errand;
  Progress& progress;
  Work work;
  TreeSum tree;
  const Outline::Part* next = nullptr;
};

void look_for_incomplete(Walk& walk, const auto& timed, const Duration& left) {
  const std::span parts = walk.tree.parts();
  std::size_t& looked = walk.progress.looked_at;
  if (walk.errand.completes && left <= 0us) return;
  timed([&] {
    for (; walk.errand.completes && looked < parts.size() && walk.next == nullptr;
         looked += walk.next == nullptr ? 1 : 0) {
      const Outline::Part& part = parts[parts.size() - 1 - looked];
      if (walk.errand.window.contains(part.orders) && walk.tree.is_incomplete(part)) walk.next = &part;
    }
  });
  if (walk.next == nullptr) walk.progress.state = done;
}

// Adds up groups and patches blocks, until a block has to be read or no time is left.
void advance(Walk& walk, const Loop& loop, Duration& left) {
  const auto timed = [&](auto step) {
    const Instant began = loop.now();
    step();
    left -= std::max<Duration>(loop.now() - began, kLeastStep);
  };
  walk.next = nullptr;
  if (walk.progress.state == starting && left > 0us) {
    timed([&] { walk.tree.missing_rows(walk.errand.window); });
    walk.progress.state = going;
  }
  while (walk.progress.state == going) {
    const Outline::Part* part = walk.tree.next_missing(walk.errand.window);
    if (part == nullptr) return look_for_incomplete(walk, timed, left);
    walk.progress.reached = part->orders.max;
    if (walk.tree.needs_all_rows(*part)) return void(walk.next = part);
    if (left <= 0us) return;
    timed([&] { walk.progress.state = walk.tree.slice_of(*part) ? going : failed; });
    ++walk.progress.made_slices;
  }
}

void make_block(std::deque<Walk>& walks, Walk& leader) {
  const Outline::Part& block = *leader.next;
  std::vector<Walk*> lacking{&leader};
  std::vector<TreeSum*> trees{&leader.tree};
  for (Walk& walk : walks) {
    if (&walk == &leader || lacking.size() == kMostOfABlock || !walk.lacks(block)) continue;
    lacking.push_back(&walk);
    trees.push_back(&walk.tree);
  }
  const std::vector<Commission> commissions = TreeSum::make_block(block, trees);
  for (std::size_t at = 0; at < lacking.size(); ++at) {
    ++lacking[at]->progress.made_slices;
    if (!commissions[at].made) lacking[at]->progress.state = failed;
  }
}

}  // namespace

std::vector<std::uint64_t> make_pass(Shelf& shelf, const Moment::Member& member,
                                     std::span<const std::shared_ptr<const Errand>> errands,
                                     std::span<Progress> progress, First first) {
  const Loop& loop = shelf.env.loop;
  std::deque<Walk> walks;
  for (std::size_t at = 0; at < errands.size(); ++at) walks.emplace_back(shelf, member, *errands[at], progress[at]);
  std::vector<std::uint64_t> made;
  const Instant end = loop.now() + kTurn;
  for (double rows = 0; rows == 0 || (rows < shelf.sizes.turn && loop.now() < end);) {
    Walk* leader = nullptr;
    Duration left = kTurn;
    for (Walk& walk : walks) {
      advance(walk, loop, left);
      if (walk.next == nullptr) continue;
      const auto newer = leader != nullptr ? walk.next->orders.max <=> leader->next->orders.max : 0 <=> 0;
      if (leader == nullptr || (first == First::newest ? newer > 0 : newer < 0)) leader = &walk;
    }
    if (leader == nullptr) break;
    made.push_back(leader->next->name);
    make_block(walks, *leader);
    shelf.passes.Increment();
    rows += static_cast<double>(leader->next->rows);
  }
  return made;
}

}  // namespace th::slices
