#include "shard/tree/tree_sum.h"

#include <ranges>

#include "base/check.h"
#include "base/planted.h"
#include "shard/tree/ladder.h"
#include "shard/tree/whole_sum.h"

namespace th::slices {
namespace {

// Reading one row takes a read for each column, which costs as much as tallying this share of a full block.
constexpr double kShareOfADeadRow = 1.0 / 256;
// The same for reading its record from the disk.
constexpr double kShareOfARecord = 1.0 / 16;
// It also costs as much as adding and cutting this much of a slice.
constexpr double kBytesOfADeadRow = 8_KiB;
// At most. The newest blocks are parts of their own, and would take as much memory as all the others.
constexpr double kGrainOverABulkyAtom = 12;

// A ladder is made again once this many rows of its block have died, and is not used with four times as many.
constexpr double kDeadRowsOfAStaleLadder = 3;
// The edges that these leave take about as long to tally as to find and open. A top's steps are far larger.
constexpr std::uint32_t kStepsOfALadder = 64;
constexpr std::uint32_t kStepsOfATop = 32;

double changed_rows(const Shared& kept, const Outline::Part& part) {
  return static_cast<double>(std::abs(std::ssize(*kept->dead) - std::ssize(*part.dead)));
}

bool is_within(double most_changed_rows, const Shared& kept, const Outline::Part& part) {
  return kept &&
         (kept->stamp == part.stamp || (kept->dead && part.dead && changed_rows(kept, part) < most_changed_rows));
}

}  // namespace

TreeSum::TreeSum(Work& work, Family& family, PartitionId partition, const rows::TableVersion& table,
                 const Wanted& wanted)
    : work_(work),
      shelf_(work.shelf()),
      family_(family),
      partition_(partition),
      table_(table),
      wanted_(wanted),
      outline_(shelf_.outlines.of(partition, table.layout, shelf_.sizes)) {}

SliceStore::Key TreeSum::key_of(const Part& part, rows::Run leaf) const {
  return SliceStore::Key::in_tree(family_.id(), partition_, part.name, leaf.size() < part.rows ? leaf : rows::Run());
}

// A bulky slice is about as large whatever its rows. So only atoms have one, and not the smallest.
Outline::Cover TreeSum::cover_of(Range window) const {
  Outline::Cover cover = outline_->cover(window, grain_rows_);
  if (!family_.grain().is_bulky()) return cover;
  for (auto rest = std::exchange(cover.inside, {}); !rest.empty();) {
    const Part* part = rest.back();
    rest.pop_back();
    if (part->is_atom(grain_rows_)) {
      const bool is_small = static_cast<double>(part->rows) < grain_rows_ / kGrainOverABulkyAtom;
      is_small ? cover.cut.push_back(part) : cover.inside.push_back(part);
    } else {
      for (const std::uint32_t child : part->children) rest.push_back(&parts()[child]);
    }
  }
  std::ranges::sort(cover.inside, std::greater(), [](const Part* part) { return std::pair(part->orders.max, part); });
  return cover;
}

bool TreeSum::serves(const Shared& kept, const Part& part) const {
  if (kept && kept->is_coarse && is_ahead_ && grain_rows_ == 0) return false;
  return kept && (kept->stamp == part.stamp || planted(PlantedFault::stale_slice)) && wanted_.are_in(kept->slice);
}

// The groups of the finest trees are added up again instead, which keeps all their slices fit for the disk.
bool TreeSum::can_patch(const Shared& kept, const Part& part) const {
  return kept && kept->dead && part.dead && (part.is_block() || grain_rows_ > 0) && wanted_.are_in(kept->slice) &&
         changed_rows(kept, part) * kShareOfADeadRow < 1;
}

bool TreeSum::is_at_hand(const Part& part) const {
  const Shared kept = find(part);
  return serves(kept, part) || can_patch(kept, part);
}

bool TreeSum::has_any_within(const Part& group) const {
  return std::ranges::any_of(group.children, [this](std::uint32_t child) {
    return is_at_hand(parts()[child]) || has_any_within(parts()[child]);
  });
}

bool TreeSum::needs_all_rows(const Part& part) const {
  return part.level <= (grain_rows_ > 0 ? 1 : 0) && !is_in_a_made_atom(part) && !is_at_hand(part) &&
         !has_any_within(part);
}

// Of this grain or an earlier one. Its own slice can wait for an order, whom it costs about what an edge did.
bool TreeSum::is_in_a_made_atom(const Part& part) const {
  const Part* above = part.parent && grain_rows_ > 0 ? &parts()[*part.parent] : nullptr;
  return above != nullptr && above->is_atom(std::max(shelf_.sizes.atom, grain_rows_)) &&
         (is_at_hand(*above) || is_in_a_made_atom(*above));
}

const TreeSum::Part& TreeSum::atom_around(const Part& part, Range window) const {
  if (!part.parent) return part;
  const Part& above = parts()[*part.parent];
  return above.is_atom(grain_rows_) && window.contains(above.orders) ? atom_around(above, window) : part;
}

bool TreeSum::is_incomplete(const Part& part) const {
  if (outline_->leaf_rows(part) == 0 || grain_rows_ > 0) return false;
  using enum SliceFiles::Stored;
  const SliceFiles::Stored stored = shelf_.files.stored(family_, partition_, part);
  if (stored == with_leaves)
    return family_.wants_leaves() && shelf_.files.has_lost_a_leaf(family_, partition_, *outline_, part);
  const Shared kept = shelf_.store.find(key_of(part), SliceStore::Use::in_passing);
  if (!kept) return stored == not_this;
  return !kept->has_leaves && family_.wants_leaves() && outline_->leaf_rows(part) < part.rows;
}

bool TreeSum::load() {
  return family_.load_once(partition_, shelf_.env.loop.now(),
                           [this] { shelf_.files.load(family_, partition_, *outline_); });
}

double TreeSum::missing_rows(Range window) {
  const Outline::Cover cover = cover_of(window);
  absl::InlinedVector<SliceStore::Key, 24> keys;
  for (const Part* part : cover.inside) keys.push_back(key_of(*part));
  shelf_.store.prefetch(keys);
  const auto count = [&] {
    double rows = 0;
    for (const Part* part : cover.inside) {
      const double missing = rows <= shelf_.sizes.turn ? missing_rows(*part) : 0;
      rows += missing > 0 && is_in_a_made_atom(*part) ? 0 : missing;
    }
    return rows;
  };
  const double rows = count();
  // Edges need the leaves too, so a family that repeats loads its file before anything is found missing.
  return (rows > shelf_.sizes.turn || ((rows > 0 || family_.repeats()) && !family_.has_loaded(partition_))) && load()
             ? count()
             : rows;
}

double TreeSum::coming_rows(Range window) const {
  const Range being_built = family_.being_built();
  if (!being_built.overlaps(window)) return 0;
  double rows = 0;
  for (const Part* block : cover_of(window).cut) {
    if (block->is_sliced && being_built.contains(block->orders) &&
        !shelf_.store.find(key_of(*block), SliceStore::Use::in_passing) &&
        !shelf_.files.has(family_, partition_, *block))
      rows += static_cast<double>(block->rows) * length(block->orders & window) / length(block->orders);
  }
  return rows;
}

// It stops counting beyond a turn.
double TreeSum::missing_rows(const Part& part) const {
  const Shared kept = shelf_.store.find(key_of(part), use_of(part));
  if (serves(kept, part)) return 0;
  const auto all_rows = static_cast<double>(part.rows);
  if (can_patch(kept, part))
    return std::min(all_rows, shelf_.sizes.block) * changed_rows(kept, part) * kShareOfADeadRow;
  if (part.is_block()) return all_rows * (!kept && shelf_.files.has(family_, partition_, part) ? kShareOfARecord : 1);
  double rows = 0;
  for (const std::uint32_t child : part.children)
    rows += rows <= shelf_.sizes.turn ? missing_rows(outline_->parts()[child]) : 0;
  return rows;
}

const TreeSum::Part* TreeSum::next_missing(Range window) {
  for (const Part* part : cover_of(window).inside) {
    if (const Part* missing = next_missing(*part)) return missing;
  }
  return nullptr;
}

const TreeSum::Part* TreeSum::next_missing(const Part& part) const {
  // A coarse family is seldom asked, so it takes in its dead rows only when it is.
  if (grain_rows_ > 0 ? is_at_hand(part) : serves(find(part), part)) return nullptr;
  if (part.level == 1 && needs_all_rows(part)) return &part;
  for (const std::uint32_t child : part.children | std::views::reverse) {
    if (const Part* missing = next_missing(outline_->parts()[child])) return missing;
  }
  return &part;
}

Result<> TreeSum::will_add(Range window, Using slices) const {
  const auto lacks = [this](const SliceStore::Key& key) {
    return !shelf_.store.find(key, SliceStore::Use::in_passing);
  };
  for (const Part* block : outline_->cover(window).cut) {
    if (outline_->leaf_rows(*block) == 0) continue;
    const rows::Run run = TH_TRY(rows::BlockReader(*table_.layout->segments[block->segment].block).will_cut(window));
    if (slices != Using::all || grain_rows_ > 0 || (takes_ladders_ && !lacks(ladder_key(*block)))) continue;
    const auto leaves = outline_->leaves(*block);
    const auto* leaf =
        std::ranges::find_if(leaves, [run](rows::Run one) { return (one & run).size() > one.size() / 2; });
    if (leaf != leaves.end() && lacks(key_of(*block, *leaf))) shelf_.files.will_load(family_, partition_, *block);
  }
  return {};
}

Result<> TreeSum::add(Range window, Using slices, Terms& terms) {
  const Outline::Cover cover = cover_of(window);
  for (const Part* part : cover.inside)
    TH_TRY(slices == Using::whole_ones ? add_whole(*part, terms) : add_part(*part, terms));
  // So many of all rows would be subtracted that they would often hold an extreme.
  if (grain_rows_ > 0 && cover.inside.empty() && family_.form().has_extremes) subtracts_ = false;
  for (const Part* atom : cover.cut)
    TH_TRY(atom->is_block() && grain_rows_ == 0 ? add_edge(*atom, window, slices, terms)
                                                : add_cut_atom(*atom, window, slices, terms));
  if (table_.memory_order.overlaps(window)) {
    terms.added.push_back({&family_.input(), &table_, Reading::OfMemory{window}});
    terms.unsliced_rows += table_.memory_rows;
  }
  return {};
}

Result<> TreeSum::add_whole(const Part& part, Terms& terms) {
  if (Shared kept = find(part); serves(kept, part) && !kept->slice.abridged()) {
    terms.slices.push_back(std::move(kept));
    return {};
  }
  if (part.is_block()) add_rows(part, {0, static_cast<std::uint32_t>(part.rows)}, terms);
  for (const std::uint32_t child : part.children) TH_TRY(add_whole(outline_->parts()[child], terms));
  return {};
}

Result<> TreeSum::add_part(const Part& part, Terms& terms) {
  const Shared old = find(part);
  const rows::Run all{0, static_cast<std::uint32_t>(part.rows)};
  if (subtracts_ && !serves(old, part) && can_patch(old, part) &&
      changed_rows(old, part) * kBytesOfADeadRow < static_cast<double>(old->slice.tallies.size())) {
    terms.append(changes_since(old, part, all));
  } else {
    terms.slices.push_back(TH_TRY(slice_of(key_of(part), old, part, all)));
  }
  return {};
}

// The rows inside the window, or its slice less those outside if they are fewer.
Result<> TreeSum::add_cut_atom(const Part& atom, Range window, Using slices, Terms& terms) {
  Terms inside;
  Terms outside;
  for (const Part* block : outline_->blocks_of(atom)) {
    const rows::Run run = TH_TRY(rows_within(*block, window));
    add_rows(*block, run, inside);
    add_rows(*block, {0, run.begin}, outside);
    add_rows(*block, {run.end, static_cast<std::uint32_t>(block->rows)}, outside);
  }
  if (!subtracts_ || slices == Using::whole_ones || inside.unsliced_rows <= outside.unsliced_rows || !is_at_hand(atom))
    return terms.append(std::move(inside)), Result<>();
  TH_PROBE("slices.atom_subtracted");
  std::swap(outside.added, outside.removed);
  terms.append(std::move(outside));
  return add_part(atom, terms);
}

Result<rows::Run> TreeSum::rows_within(const Part& block, Range window) const {
  if (!window.overlaps(block.orders)) return rows::Run();
  const rows::Caching caching = outline_->leaf_rows(block) == 0 ? rows::Caching::on : work_.caching();
  return rows::BlockReader(*table_.layout->segments[block.segment].block, caching).rows_within(window);
}

// A missing leaf costs more than reading its rows, so it is made once its block has been cut twice.
Result<> TreeSum::add_edge(const Part& block, Range window, Using slices, Terms& terms) {
  const rows::Segment& segment = table_.layout->segments[block.segment];
  const std::uint32_t leaf_rows = outline_->leaf_rows(block);
  const bool is_small = leaf_rows == 0;
  const rows::Run run = TH_TRY(rows_within(block, window));
  if (slices != Using::all || is_small || run.size() == 0) return add_rows(block, run, terms), Result<>();
  if (takes_ladders_ && add_by_ladder(block, run, terms)) return {};

  absl::InlinedVector<SliceStore::Key, 8> keys;
  for (const rows::Run leaf : outline_->leaves(block)) {
    if ((leaf & run).size() > 0) keys.push_back(key_of(block, leaf));
  }
  shelf_.store.prefetch(keys);
  const bool makes = shelf_.sightings.seen_before({family_.id(), block.name});
  for (std::uint32_t begin = run.begin / leaf_rows * leaf_rows; begin < run.end; begin += leaf_rows) {
    const rows::Run leaf = rows::Run{begin, segment.rows}.first(leaf_rows);
    const rows::Run inside{std::max(leaf.begin, run.begin), std::min(leaf.end, run.end)};
    const SliceStore::Key key = key_of(block, leaf);
    const bool is_whole = inside.size() == leaf.size();
    const Shared old = is_whole || (subtracts_ && inside.size() > leaf.size() / 2) ? find(block, leaf) : nullptr;
    if (!old && !(is_whole && makes)) {
      add_rows(block, inside, terms);
      continue;
    }
    terms.slices.push_back(TH_TRY(slice_of(key, old, block, leaf)));
    add_beside(block, leaf, inside, terms);
  }
  return {};
}

// What leads from the slice of some rows to that of a run which overlaps them.
void TreeSum::add_beside(const Part& block, rows::Run sliced, rows::Run run, Terms& terms) const {
  const rows::Run both = sliced & run;
  add_rows(block, {run.begin, both.begin}, terms);
  add_rows(block, {both.end, run.end}, terms);
  for (const rows::Run outside : {rows::Run{sliced.begin, both.begin}, rows::Run{both.end, sliced.end}}) {
    if (outside.size() == 0) continue;
    TH_PROBE("slices.edge_subtracted");
    terms.removed.push_back(reading_of(block, outside));
    terms.unsliced_rows += outside.size();
  }
}

SliceStore::Key TreeSum::ladder_key(const Part& block) const {
  return {SliceStore::Kind::ladder, family_.id(), partition_.value, block.name};
}

bool TreeSum::add_by_ladder(const Part& block, rows::Run run, Terms& terms) {
  const Shared kept = shelf_.store.find(ladder_key(block), use_);
  lacks_ladders_ |= !is_within(kDeadRowsOfAStaleLadder, kept, block);
  if (!is_within(subtracts_ ? 4 * kDeadRowsOfAStaleLadder : 0, kept, block) || !kept->other) return false;
  const auto& ladder = kept->as<Ladder>();
  const rows::Run steps = subtracts_ ? ladder.steps_near(run) : ladder.steps_within(run);
  if ((steps & run).size() == 0) return add_rows(block, run, terms), true;
  TH_PROBE("slices.by_ladder");
  const auto slice = std::make_shared<const Kept>(ladder.slice_of(steps, family_.form()), kept->stamp, kept->dead);
  if (!wanted_.are_in(slice->slice)) return add_rows(block, run, terms), true;
  kept->stamp == block.stamp ? terms.slices.push_back(slice) : terms.append(changes_since(slice, block, steps));
  add_beside(block, steps, run, terms);
  return true;
}

// A block that can have none gets an empty entry, so that it is not tried at each cut.
Result<> TreeSum::make_ladders(Range window) {
  for (const Part* block : outline_->cover(window).cut) {
    const SliceStore::Key key = ladder_key(*block);
    if (outline_->leaf_rows(*block) == 0 || !is_at_hand(*block) ||
        is_within(kDeadRowsOfAStaleLadder, shelf_.store.find(key, use_), *block))
      continue;
    TH_PROBE("slices.ladder_made");
    const auto size = static_cast<std::uint32_t>(block->rows);
    const std::uint32_t step_rows =
        std::bit_ceil(size / (family_.form().abridges_any ? kStepsOfATop : kStepsOfALadder));
    const auto read = [&](rows::Run run, EmitSink& sink) {
      return work_.run(std::array{reading_of(*block, run)}, sink);
    };
    const Shared of_block = TH_TRY(slice_of(*block));
    auto ladder = Ladder::make(family_.form(), work_.budget(), of_block->slice, size, step_rows, read);
    if (!ladder && ladder.error().retryable()) return std::unexpected(std::move(ladder).error());
    shelf_.store.put(key, {.stamp = block->stamp, .dead = block->dead, .other = std::move(ladder).value_or(nullptr)},
                     size, use_);
  }
  return {};
}

Shared TreeSum::find(const Part& part, rows::Run leaf) const {
  const SliceStore::Key key = key_of(part, leaf);
  const std::uint32_t leaf_rows = outline_->leaf_rows(part);
  if (Shared kept = shelf_.store.find(key, use_of(part)); kept || leaf_rows == 0) return kept;
  const auto number = key.kind == SliceStore::Kind::leaf ? std::optional(leaf.begin / leaf_rows) : std::nullopt;
  return shelf_.files.load(family_, partition_, part, number) ? shelf_.store.find(key, use_of(part)) : nullptr;
}

SliceStore::Use TreeSum::use_of(const Part& part) const {
  return is_ahead_ && outline_->leaf_rows(part) != 0 && part.stamp == 0 ? SliceStore::Use::in_passing : use_;
}

Reading TreeSum::reading_of(const Part& block, rows::Run run) const {
  TH_CHECK(block.is_block() && run.end <= block.rows);
  return {&family_.input(), &table_, Reading::OfBlock{table_.layout->segments[block.segment], run}};
}

void TreeSum::add_rows(const Part& block, rows::Run run, Terms& terms) const {
  if (run.size() == 0) return;
  terms.unsliced_rows += run.size();
  auto* last = terms.added.empty() ? nullptr : std::get_if<Reading::OfBlock>(&terms.added.back().source);
  if (last != nullptr && last->run.end == run.begin &&
      last->segment.block == table_.layout->segments[block.segment].block) {
    last->run.end = run.end;
  } else {
    terms.added.push_back(reading_of(block, run));
  }
}

Result<Shared> TreeSum::slice_of(const Part& part) {
  return slice_of(key_of(part), find(part), part, {0, static_cast<std::uint32_t>(part.rows)});
}

Result<Shared> TreeSum::slice_of(const SliceStore::Key& key, const Shared& old, const Part& part, rows::Run run) {
  if (serves(old, part)) return old;
  const bool packs = family_.grain().is_bulky() && WholeSum::suits(family_.form());
  if (Shared packed = packs ? TH_TRY(packed_slice_of(old, part)) : nullptr) return packed;
  const bool is_leaf = key.kind == SliceStore::Kind::leaf;
  const std::uint64_t rows = is_leaf ? run.size() : part.rows;
  if (can_patch(old, part)) {
    const Terms terms = changes_since(old, part, run);
    if (terms.added.empty() && terms.removed.empty() && is_leaf) return old;
    TH_PROBE("slices.patched");
    if (!part.is_block()) TH_PROBE("slices.group_patched");
    Total patched(family_.form(), work_.budget());
    if (TH_TRY(work_.add_up(terms, patched))) return keep(key, part, rows, patched);
  }
  if (part.is_block() && !is_leaf) {
    if (!old && !is_ahead_ && family_.repeats() && grain_rows_ == 0 &&
        static_cast<double>(rows) > shelf_.sizes.block / 2)
      shelf_.has_new_block = partition_;
    return make_part(part, std::array{this})[0].made;
  }
  Total total(family_.form(), work_.budget());
  if (is_leaf) {
    TH_TRY(work_.read(std::array{reading_of(part, run)}, total));
  } else if (part.is_atom(grain_rows_) && !has_any_within(part)) {
    TH_PROBE("slices.atom_read");
    Terms terms;
    for (const Part* block : outline_->blocks_of(part))
      add_rows(*block, {0, static_cast<std::uint32_t>(block->rows)}, terms);
    if (!family_.repeats() && wanted_.partial().empty()) total.settle_for_leaders();
    std::ignore = TH_TRY(work_.add_up(terms, total));
  } else {
    for (const std::uint32_t child : part.children | std::views::reverse) {
      const Shared kept = TH_TRY(slice_of(parts()[child]));
      TH_TRY(total.add(kept->slice));
      if (part.is_atom(grain_rows_)) shelf_.store.drop(key_of(parts()[child]));
    }
  }
  return keep(key, part, rows, total);
}

std::vector<Commission> TreeSum::make_part(const Part& part, std::span<TreeSum* const> trees) {
  std::vector<Commission> commissions;
  for (TreeSum* tree : trees) commissions.push_back({tree->work_, tree->family_, tree->wanted_, tree->use_of(part)});
  slices::make_part(trees[0]->partition_, trees[0]->table_, *trees[0]->outline_, part, commissions);
  return commissions;
}

// Null if it takes a Total.
Result<Shared> TreeSum::packed_slice_of(const Shared& old, const Part& part) {
  Terms terms;
  if (can_patch(old, part)) {
    terms = changes_since(old, part, {0, static_cast<std::uint32_t>(part.rows)});
  } else {
    TH_TRY(add_within(part, terms));
  }
  WholeSum sum(work_, family_.form());
  if (!TH_TRY(sum.add_up(terms))) return nullptr;
  Kept kept{sum.packed(), part.stamp, part.dead};
  family_.note_slice(partition_, kept.slice);
  return shelf_.store.put(key_of(part), std::move(kept), static_cast<double>(part.rows), use_);
}

// It takes the slices of a finer grain out of the store.
Result<> TreeSum::add_within(const Part& part, Terms& terms) {
  if (part.is_block()) add_rows(part, {0, static_cast<std::uint32_t>(part.rows)}, terms);
  for (const std::uint32_t child : part.children) {
    TH_TRY(is_at_hand(parts()[child]) ? add_part(parts()[child], terms) : add_within(parts()[child], terms));
    shelf_.store.drop(key_of(parts()[child]));
  }
  return {};
}

// The slice may be of a later version than this one, and then lacks rows.
Terms TreeSum::changes_since(const Shared& old, const Part& part, rows::Run run) const {
  const auto only_in = [&](const DeadList& these, const DeadList& others) {
    std::vector<std::uint32_t> rows;
    std::ranges::set_difference(*these, *others, std::back_inserter(rows));
    std::vector<Reading> readings;
    for (std::uint32_t row : rows) {
      if (row < run.begin || row >= run.end) continue;
      const Part* holder = &part;
      while (!holder->is_block()) {
        const std::uint32_t* child = holder->children.data();
        for (; row >= parts()[*child].rows; ++child) row -= parts()[*child].rows;
        holder = &parts()[*child];
      }
      rows::Segment all_alive = table_.layout->segments[holder->segment];
      all_alive.dead = nullptr;
      readings.push_back({&family_.input(), &table_, Reading::OfBlock{std::move(all_alive), {row, row + 1}}});
    }
    return readings;
  };
  return {{old}, only_in(old->dead, part.dead), only_in(part.dead, old->dead)};
}

Shared TreeSum::keep(const SliceStore::Key& key, const Part& part, std::uint64_t rows, Total& total) {
  TH_CHECK(total.rows() <= rows);
  const Shared old = shelf_.store.find(key, use_of(part));
  Kept kept{work_.cut(total, family_, partition_, rows, wanted_, old.get()), part.stamp, part.dead};
  kept.has_leaves = old && old->has_leaves;
  kept.is_coarse = !part.is_block() && (grain_rows_ > 0 || (old && old->is_coarse && !is_ahead_));
  return shelf_.store.put(key, std::move(kept), static_cast<double>(rows), use_of(part));
}

}  // namespace th::slices
