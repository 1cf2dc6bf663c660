#include "shard/sums/passing_blocks.h"

#include "base/check.h"
#include "base/ensure.h"

namespace th::sums {
namespace {

// These take a block some tens of milliseconds.
constexpr std::size_t kMostFamiliesAtOnce = 256;

}  // namespace

Result<bool> PassingBlocks::make_next(const Limits& limits, Above& stretch, std::span<const Recipe> recipes) {
  const std::span<const std::uint64_t> members = stretch.names;
  std::erase_if(nodes_, [&](const auto& each) { return !contains(members, each.first); });
  stretch.passing.clear();
  for (const std::uint64_t name : members) stretch.passing.push_back(&nodes_.try_emplace(name, name).first->second);
  std::vector<Recipe> open;
  std::ranges::copy_if(recipes, std::back_inserter(open),
                       [](const Recipe& each) { return each.family->is_coarse && !each.is_large; });
  for (std::size_t at = 0; at < members.size(); ++at) {
    std::vector<Recipe> lacked;
    // A block on which a family has failed leaves its stretch without usual sums.
    std::erase_if(open, [&](const Recipe& recipe) {
      if (stretch.place_in_replaced(at, recipe.id)) return false;
      const Series* const series = stretch.series_of(at, recipe.id);
      if (series == nullptr && lacked.size() < kMostFamiliesAtOnce) lacked.push_back(recipe);
      return series != nullptr && !series->file;
    });
    if (lacked.empty()) continue;
    TH_PROBE("sums.passing_block_made");
    const rows::Segment* const block = stretch.block_of(at);
    TH_ENSURE(block != nullptr, "a stretch is of its layout's blocks");
    Made made = TH_TRY(make_block(limits, *block->block, *stretch.layout->shape, lacked));
    const auto file = std::make_shared<const SumsFile>(std::move(made.bytes));
    std::vector<Series>& series = nodes_.at(members[at]).series;
    for (const auto& [family, place] : made.places)
      series.push_back(place ? Series{family, file, *place}
                             : Series{family, nullptr, {.is_large = contains(made.large, family)}});
    std::ranges::sort(series, {}, &Series::family);
    return true;
  }
  return false;
}

void PassingBlocks::forget(const Made& made) {
  absl::btree_set<std::uint64_t> families;
  for (const auto& [family, place] : made.places) families.insert(family);
  for (auto& [name, node] : nodes_)
    std::erase_if(node.series, [&](const Series& series) { return families.contains(series.family); });
}

}  // namespace th::sums
