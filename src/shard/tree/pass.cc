#include "shard/tree/pass.h"

#include "base/check.h"
#include "shard/tree/tree_sum.h"

namespace th::slices {
namespace {

using enum Progress::State;

// Long enough to be worth a task, and short beside what a call may wait.
constexpr Duration kTurn = 2ms;
// So that a turn also ends where time stands still.
constexpr Duration kLeastStep = 5us;
// Cutting a slice takes some 50 µs, so this many take a few turns.
constexpr std::size_t kMostOfABlock = 128;

struct Walk {
  Walk(Shelf& shelf, const Moment::Member& member, const Errand& its_errand, Progress& its_progress,
       rows::PassingPages& pages)
      : errand(its_errand),
        progress(its_progress),
        work(shelf, *errand.program, errand.job, shelf.env.loop.now() + shelf.env.limits.longest_deadline, &pages),
        tree(work, *errand.family, member.partition, *member.table, errand.wanted) {
    const Family::Axis* axis = errand.family->axis();
    const rows::Shape& shape = *member.table->layout->shape;
    if (axis == nullptr || axis->filter.compare == abi::Compare::eq || axis->position >= shape.columns()) return;
    passing = rows::Predicate(shape, axis->position, axis->filter.compare, axis->filter.values).bounds();
    const Column& column = shape.schema.columns[axis->position];
    is_rung = !passing.empty();
    splits_all_rows = is_rung && !column.nullable && column.type != ColumnType::float64;
    if (is_rung) ladder = {axis->wider->id(), axis->position + 1, axis->filter.compare};
  }

  const Errand& errand;
  Progress& progress;
  Work work;
  TreeSum tree;
  const Outline::Part* next = nullptr;
  // Families of one ladder differ only in a threshold, so each passes all the rows of a stricter one.
  std::tuple<std::uint64_t, std::uint32_t, abi::Compare> ladder{errand.family->id(), 0, abi::Compare::eq};
  Range passing;
  bool is_rung = false;
  bool splits_all_rows = false;  // Each passes either its threshold or the opposite.
  bool tops_ladder = false;
};

// Passes just the values that this bound does not.
BoundFilter opposite_of(BoundFilter bound) {
  using enum abi::Compare;
  bound.compare = bound.compare == lt ? ge : bound.compare == le ? gt : bound.compare == gt ? le : lt;
  return bound;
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
    if (part == nullptr) return void(walk.progress.state = done);
    walk.progress.reached = part->orders.max;
    if (walk.tree.needs_all_rows(*part)) return void(walk.next = part);
    if (left <= 0us) return;
    timed([&] { walk.progress.state = walk.tree.slice_of(*part) ? going : failed; });
    ++walk.progress.made_slices;
  }
}

// From the strictest to the laxest.
Result<Shared> climb(std::span<Walk* const> ladder, const Outline::Part& block) {
  std::vector<TreeSum*> trees{&ladder[0]->tree};
  std::vector<const ScanSpec*> further{&ladder[0]->errand.family->input()};
  std::deque<ScanSpec> bands;
  for (std::size_t at = 1; at < ladder.size(); ++at) {
    const Family& family = *ladder[at]->errand.family;
    const Family& stricter = *ladder[at - 1]->errand.family;
    trees.push_back(&ladder[at]->tree);
    if (&family != &stricter) {
      TH_PROBE("slices.made_from_a_stricter");
      bands.emplace_back(family.input()).filters.push_back(opposite_of(stricter.axis()->filter));
    }
    further.push_back(&family != &stricter ? &bands.back() : nullptr);
  }
  for (Walk* walk : ladder) ++walk->progress.made_slices;
  return TreeSum::make_block(block, trees, further);
}

void make_block(std::deque<Walk>& walks, const Walk& leader) {
  const Outline::Part& block = *leader.next;
  std::vector<Walk*> lacking;
  for (Walk& walk : walks) {
    if (walk.progress.state == going && walk.errand.window.contains(block.orders) && walk.tree.needs_all_rows(block))
      lacking.push_back(&walk);
  }
  // The family without a threshold is the top of a ladder, if no row lacks a number there.
  for (Walk* walk : lacking) {
    if (walk->is_rung || walk->tops_ladder) continue;
    const auto below = std::ranges::find_if(lacking, [&](const Walk* other) {
      return other->splits_all_rows && std::get<0>(other->ladder) == walk->errand.family->id();
    });
    walk->tops_ladder = below != lacking.end();
    if (walk->tops_ladder) walk->ladder = (*below)->ladder;
  }
  std::ranges::stable_sort(lacking, {}, [&](const Walk* walk) {
    return std::tuple(walk->ladder != leader.ladder, walk->ladder, walk->tops_ladder, walk->passing.spread());
  });
  lacking.resize(std::min(lacking.size(), kMostOfABlock));
  if (lacking.size() > 1) TH_PROBE("slices.block_shared");
  for (auto begin = lacking.begin(), end = begin; begin != lacking.end(); begin = end) {
    end = std::find_if(begin, lacking.end(), [&](const Walk* walk) { return walk->ladder != (*begin)->ladder; });
    if (climb({begin, end}, block)) continue;
    for (Walk* walk : std::span(begin, end)) {
      if (walk->tree.needs_all_rows(block)) walk->progress.state = failed;
    }
  }
}

}  // namespace

void make_pass(Shelf& shelf, const Moment::Member& member, std::span<const std::shared_ptr<const Errand>> errands,
               std::span<Progress> progress, bool lead) {
  const Loop& loop = shelf.env.loop;
  rows::PassingPages pages(rows::PassingPages::Holding::until_cleared);
  std::deque<Walk> walks;
  for (std::size_t at = 0; at < errands.size(); ++at)
    walks.emplace_back(shelf, member, *errands[at], progress[at], pages);
  const Instant end = loop.now() + kTurn;
  for (double rows = 0; rows == 0 || (rows < shelf.sizes.turn && loop.now() < end); pages.clear()) {
    const Walk* leader = nullptr;
    Duration left = kTurn;
    for (Walk& walk : walks) {
      advance(walk, loop, left);
      if (walk.next != nullptr && (leader == nullptr || (!lead && walk.next->orders.max > leader->next->orders.max)))
        leader = &walk;
    }
    if (leader == nullptr) return;
    make_block(walks, *leader);
    rows += static_cast<double>(leader->next->rows);
  }
}

}  // namespace th::slices
