#include "shard/sums/agenda.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/codec.h"

namespace th::sums {
namespace {

using Level = Index::Level;

// Of Limits::block_rows. To scan a smaller block costs little more than an edge.
constexpr std::uint32_t kSummedFromOneIn = 256;
constexpr std::uint32_t kFiledFromOneIn = 16;
// Adding up this many cells of a top costs about as much as one row.
constexpr std::size_t kCellsForARow = 4;

std::uint64_t name_of(const rows::Segment* block) { return block->block->summary().sum; }

}  // namespace

Agenda::Agenda(const rows::Layout& layout, std::span<const std::shared_ptr<const rows::Block>> removed,
               std::uint32_t block_rows, bool with_small) {
  const Stretches grouped(layout, block_rows / kSummedFromOneIn, block_rows);
  for (const rows::Segment* block : grouped.apart | std::views::reverse) {
    const Entry entry = entry_of(*block->block, block_rows, /*is_apart=*/true);
    if (with_small || !entry.in_memory) entries_.push_back(entry);
  }
  for (const auto& block : removed) {
    if (with_small && is_summed(*block, block_rows))
      entries_.push_back({.name = block->summary().sum, .block = block.get(), .in_memory = true});
  }
  std::vector<std::uint64_t> stretches;
  for (const Stretches::Blocks& blocks : grouped.stretches | std::views::reverse) {
    for (const rows::Segment* block : blocks | std::views::reverse)
      entries_.push_back(entry_of(*block->block, block_rows, /*is_apart=*/false));
    std::vector<std::uint64_t> names(blocks.size());
    std::ranges::transform(blocks, names.begin(), name_of);
    stretches.push_back(add_above(Level::stretch, std::move(names)));
    entries_.back().is_recent = 4 * (stretches.size() - 1) <= grouped.stretches.size();
    for (Entry& block : std::span(entries_).last(blocks.size() + 1).first(blocks.size()))
      block.stretch = stretches.back();
  }
  if (stretches.size() > 1) add_above(Level::crown, {stretches.rbegin(), stretches.rend()});
}

void Agenda::resume_at(std::uint64_t stretch, bool keeps_recent_first) {
  const auto goes_round = [=](const Entry& entry) {
    return entry.level == Level::stretch && !(keeps_recent_first && entry.is_recent);
  };
  const auto blocks_of = [](auto entry) { return entry - std::ssize(entry->members); };
  const auto found = std::ranges::find(entries_, stretch, &Entry::name);
  if (found == entries_.end() || !goes_round(*found)) return;
  std::rotate(blocks_of(std::ranges::find_if(entries_, goes_round)), blocks_of(found),
              std::find_if(entries_.rbegin(), entries_.rend(), goes_round).base());
}

void Agenda::add_large() {
  for (std::size_t at = 0, end = entries_.size(); at < end; ++at) {
    if (entries_[at].level == Level::stretch) entries_.emplace_back(Entry(entries_[at])).is_large = true;
  }
}

bool Agenda::is_summed(const rows::Block& block, std::uint32_t block_rows) {
  return block.summary().rows >= block_rows / kSummedFromOneIn;
}

Agenda::Entry Agenda::entry_of(const rows::Block& block, std::uint32_t block_rows, bool is_apart) {
  return {.name = block.summary().sum,
          .block = &block,
          .in_memory = is_apart && block.summary().rows < block_rows / kFiledFromOneIn,
          .is_apart = is_apart};
}

std::uint64_t Agenda::add_above(Level level, std::vector<std::uint64_t> members) {
  const std::uint64_t name = checksum(encode(members), std::to_underlying(level));
  return entries_.emplace_back(level, name, std::move(members)).name;
}

bool Agenda::pays(const Entry& entry, const Recipe& recipe) {
  return !entry.in_memory || recipe.layout == nullptr ||
         entry.block->summary().rows >= recipe.layout->cells() / kCellsForARow;
}

std::vector<Recipe> Agenda::lacking(const Index& index, const Entry& entry, std::span<const Recipe> recipes,
                                    std::size_t most) {
  const Node* const node = index.find(entry.level, entry.name);
  const std::span<const Series> made = node != nullptr ? node->series : std::span<const Series>();
  std::vector<Recipe> lacked;
  for (auto series = made.begin(); const Recipe& recipe : recipes) {
    if (lacked.size() == most) break;
    if (recipe.skips_blocks() && !entry.takes_coarse()) continue;
    if (entry.is_large ? !recipe.makes_large() : entry.level == Level::stretch && recipe.is_large) continue;
    if (!pays(entry, recipe)) continue;
    while (series != made.end() && series->family < recipe.id) ++series;
    if (series == made.end() || series->family != recipe.id || (series->file && !series->is_usable()))
      lacked.push_back(recipe);
  }
  return lacked;
}

bool Agenda::is_covered(const Index& index, const Entry& entry, std::span<const Recipe> lacked) {
  const Node* const stretch = entry.stretch != 0 ? index.find(Level::stretch, entry.stretch) : nullptr;
  return stretch != nullptr &&
         std::ranges::all_of(lacked, [&](const Recipe& recipe) { return stretch->usable(recipe.id) != nullptr; });
}

std::optional<Index> Agenda::prune(const Index& index, std::span<const Recipe> recipes, const Cuts& cuts,
                                   absl::FunctionRef<bool(std::uint64_t)> is_coming, bool finally) const {
  absl::flat_hash_set<std::uint64_t> names(entries_.size());
  for (const Entry& entry : entries_) names.insert(entry.name);
  const auto is_wanted = [&](std::uint64_t family) {
    return std::ranges::binary_search(recipes, family, {}, &Recipe::id);
  };
  // Once their stretches have them, the blocks of a family that has become coarse do without, unless they are refined.
  std::vector<std::uint64_t> fine;
  for (const Recipe& recipe : recipes) {
    if (!recipe.skips_blocks()) fine.push_back(recipe.id);
  }
  absl::flat_hash_set<std::uint64_t> only_fine;
  for (const Entry& entry : finally&& fine.size() < recipes.size() ? entries() : entries().first(0)) {
    if (!entry.takes_coarse()) only_fine.insert(entry.name);
  }
  std::optional<Index> pruned;
  const auto edit = [&]() -> Index& { return pruned ? *pruned : pruned.emplace(index); };
  for (const Level level : {Level::block, Level::stretch, Level::crown}) {
    for (const auto& [name, node] : index.at(level)) {
      if (!names.contains(name) && (level == Level::block ? !is_coming(name) : finally)) {
        edit().at(level).erase(name);
      } else if (const bool is_fine = only_fine.contains(name);
                 !(is_fine ? std::ranges::includes(fine, node->series, {}, {}, &Series::family)
                           : std::ranges::includes(recipes, node->series, {}, &Recipe::id, &Series::family))) {
        const auto goes = [&, block = name](const Series& series) {
          const auto recipe = std::ranges::lower_bound(recipes, series.family, {}, &Recipe::id);
          if (recipe == recipes.end() || recipe->id != series.family) return true;
          return is_fine && recipe->skips_blocks() && !cuts.is_refined({block, recipe->family->item->key.filters});
        };
        if (std::ranges::none_of(node->series, goes)) continue;
        Node rest = *node;
        std::erase_if(rest.series, goes);
        edit().at(level)[name] = std::make_shared<const Node>(std::move(rest));
      }
    }
  }
  for (const std::uint64_t family : index.complete) {
    if (!is_wanted(family)) edit().complete.erase(family);
  }
  for (const std::uint64_t family : index.large) {
    if (!is_wanted(family)) edit().large.erase(family);
  }
  return pruned;
}

}  // namespace th::sums
