#include "shard/tree/pass.h"

#include <deque>

#include "shard/tree/tree_sum.h"

namespace th::slices {
namespace {

using enum Progress::State;

// Long enough to be worth a task, and short beside what a call may wait.
constexpr Duration kTurn = 2ms;
// To add up a group or two. With less, a crowd makes slices faster than it adds them up, and they overfill the store.
constexpr Duration kTurnOfAnErrand = 50us;
// So that a turn also ends where time stands still.
constexpr Duration kLeastStep = 5us;
// Fewer coarse families than this read their rows one by one, in pieces that stay in the CPU's cache.
constexpr std::size_t kLeastToShare = 3;
// So many together read most of a block.
constexpr int kFamiliesOfAllColumns = 8;

struct Walk {
  Walk(Shelf& shelf, const Moment::Member& member, const Errand& its_errand, Progress& its_progress)
      : errand(its_errand),
        progress(its_progress),
        work(shelf, *errand.program, errand.job, shelf.env.loop.now() + shelf.env.limits.longest_deadline,
             errand.family->repeats() ? rows::Caching::off : errand.caching),
        tree(work, *errand.family, member.partition, *member.table, errand.wanted) {
    if (errand.wanted.partial().empty()) tree.work_ahead();
  }

  bool lacks(const Outline::Part& part) const {
    return progress.state == going && errand.window.contains(part.orders) && !errand.family->grain().is_bulky() &&
           (tree.needs_all_rows(part) || (errand.completes && tree.is_incomplete(part)));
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
  if (walk.errand.family->is_flat_throughout()) walk.progress.state = done;
  if (walk.progress.state == starting && left > 0us) {
    timed([&] { walk.tree.missing_rows(walk.errand.window); });
    walk.progress.state = going;
  }
  const std::span parts = walk.tree.parts();
  // Most of a thousand errands stand where they did.
  if (const auto [place, name, window] = walk.progress.stop;
      walk.progress.state == going && window.contains(walk.errand.window) && place < parts.size() &&
      parts[place].name == name && walk.tree.needs_all_rows(parts[place]))
    return void(walk.next = &parts[place]);
  while (walk.progress.state == going) {
    const Outline::Part* part = walk.tree.next_missing(walk.errand.window);
    if (part == nullptr) return look_for_incomplete(walk, timed, left);
    walk.progress.reached = part->orders.max;
    walk.progress.stop = {part - parts.data(), part->name, walk.errand.window};
    if (walk.tree.needs_all_rows(*part)) return void(walk.next = part);
    if (left <= 0us) return;
    timed([&] { walk.progress.state = walk.tree.slice_of(*part) ? going : failed; });
    ++walk.progress.made_slices;
  }
}

void make_together(const Outline::Part& part, std::span<Walk* const> walks) {
  if (walks.empty()) return;
  std::vector<TreeSum*> trees;
  for (Walk* walk : walks) trees.push_back(&walk->tree);
  const std::vector<Commission> commissions = TreeSum::make_part(part, trees);
  for (std::size_t at = 0; at < walks.size(); ++at) {
    ++walks[at]->progress.made_slices;
    if (!commissions[at].made) walks[at]->progress.state = failed;
  }
}

// The leader's next part, for all who lack it. Coarse families take a group of blocks at a time. Returns its rows.
std::uint64_t make_next(std::deque<Walk>& walks, Walk& leader, std::vector<std::uint64_t>& made_blocks) {
  const std::span parts = leader.tree.parts();
  const Outline::Part& next = *leader.next;
  const auto lacking = [&](const Outline::Part& part) {
    std::vector<Walk*> some;
    for (Walk& walk : walks) {
      if ((&walk == &leader && &part == &next) || walk.lacks(part)) some.push_back(&walk);
    }
    return some;
  };
  const auto make_block = [&](const Outline::Part& block) {
    const std::vector<Walk*> some = lacking(block);
    if (!some.empty()) made_blocks.push_back(block.name);
    make_together(block, some);
  };
  const Outline::Part& group = next.is_block() && next.parent ? parts[*next.parent] : next;
  const std::vector<Walk*> coarse = group.is_block() ? std::vector<Walk*>() : lacking(group);
  if (coarse.size() >= kLeastToShare && !leader.errand.family->grain().is_bulky()) {
    make_together(group, coarse);
    for (const std::uint32_t child : group.children) make_block(parts[child]);
    return group.rows;
  }
  if (next.is_block()) return make_block(next), next.rows;
  const Outline::Part& atom = leader.tree.atom_around(next, leader.errand.window);
  ++leader.progress.made_slices;
  if (!leader.tree.slice_of(atom)) leader.progress.state = failed;
  return atom.rows;
}

// The disk then reads the block before the next one, while the core works on that.
void read_ahead(const Walk& leader, const rows::TableVersion& table, int families) {
  if (leader.next->segment == 0 || families < kFamiliesOfAllColumns) return;
  const Outline::Part& before = leader.tree.parts()[leader.next->segment - 1];
  if (leader.lacks(before)) table.layout->segments[before.segment].block->read_ahead();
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
    Duration left = std::max<Duration>(kTurn, kTurnOfAnErrand * std::ssize(walks));
    absl::flat_hash_map<const Outline::Part*, int> claims;
    std::pair<int, std::int64_t> best_claim;
    for (Walk& walk : walks) {
      advance(walk, loop, left);
      if (walk.next == nullptr) continue;
      const std::int64_t order = walk.next->orders.max;
      const auto claim = first == First::newest ? std::pair(0, order) : std::pair(++claims[walk.next], ~order);
      if (leader == nullptr || claim > best_claim) std::tie(leader, best_claim) = std::pair(&walk, claim);
    }
    if (leader == nullptr) break;
    if (leader->next->is_block()) read_ahead(*leader, *member.table, claims[leader->next]);
    rows += static_cast<double>(make_next(walks, *leader, made));
    shelf.passes.Increment();
  }
  return made;
}

}  // namespace th::slices
