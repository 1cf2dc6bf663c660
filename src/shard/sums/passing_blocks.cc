#include "shard/sums/passing_blocks.h"

#include "base/check.h"
#include "base/ensure.h"

namespace th::sums {
namespace {

// These take a block some tens of milliseconds.
constexpr std::size_t kMostFamiliesAtOnce = 256;
// More start from each other's sums.
constexpr std::size_t kMostFamiliesWithStoredBases = 32;

// Whether each filter of the first is that of the second, or the same threshold with a stricter value.
bool seems_narrower(const Recipe& first, const Recipe& second) {
  using enum abi::Compare;
  const auto is_within = [](const BoundFilter& some, const BoundFilter& all) {
    if (some.column != all.column || some.compare != all.compare) return false;
    if (all.compare == ge || all.compare == gt) return some.values >= all.values;
    return all.compare == le || all.compare == lt ? some.values <= all.values : some.values == all.values;
  };
  return std::ranges::equal(first.job().inputs[0].filters, second.job().inputs[0].filters, is_within);
}

StoredBases bases_in(const Node& stretch, std::uint32_t member, std::span<const Recipe> lacked,
                     std::span<const Recipe> all) {
  StoredBases bases;
  for (const Recipe& recipe : lacked.size() <= kMostFamiliesWithStoredBases ? lacked : lacked.first(0)) {
    StoredBase widest;
    for (const Recipe& other : all) {
      if (other.function() != recipe.function() || other.edition() != recipe.edition() ||
          !seems_narrower(other, recipe) || (widest.recipe != nullptr && !seems_narrower(*widest.recipe, other)))
        continue;
      if (const Series* const series = stretch.usable(other.id); series != nullptr && !series->place.is_large)
        widest = {&other, series, member};
    }
    if (widest.recipe != nullptr) bases[recipe.id] = widest;
  }
  return bases;
}

}  // namespace

Result<bool> PassingBlocks::make_next(const Limits& limits, Above& stretch, const Node* stored,
                                      std::span<const Recipe> recipes, std::span<const Recipe> all) {
  const std::span<const std::uint64_t> members = stretch.names;
  std::erase_if(nodes_, [&](const auto& each) { return !contains(members, each.first); });
  stretch.passing.clear();
  for (const std::uint64_t name : members) stretch.passing.push_back(&nodes_.try_emplace(name, name).first->second);
  std::vector<Recipe> open;
  std::ranges::copy_if(recipes, std::back_inserter(open),
                       [](const Recipe& each) { return each.is_coarse() && !each.is_large; });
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
    Made made = TH_TRY(make_block(limits, *block->block, *stretch.layout->shape, lacked,
                                  stored != nullptr ? bases_in(*stored, at, lacked, all) : StoredBases()));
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
