#pragma once

#include "shard/sums/cuts.h"
#include "shard/sums/family.h"
#include "shard/sums/index.h"
#include "shard/sums/stretches.h"

namespace th::sums {

// The nodes that a layout should have, in the order of their making: the blocks that stand apart, then each stretch
// after its blocks, from the newest, and the crown. A pure value that points into its arguments.
class Agenda {
 public:
  struct Entry {
    bool takes_coarse() const { return level == Index::Level::stretch || (is_apart && !in_memory); }

    Index::Level level = Index::Level::block;
    std::uint64_t name = 0;
    std::vector<std::uint64_t> members;
    const rows::Block* block = nullptr;
    std::uint64_t stretch = 0;  // The name of a block's, if it is in one.
    bool in_memory = false;     // It is too small or short-lived for a file.
    bool is_apart = false;      // A block that is in no stretch.
    bool is_recent = false;     // A stretch of the newest quarter, in which most windows lie.
    bool is_large = false;      // A stretch for the second time, for its large series.
  };

  // Small blocks, and the `removed` ones, have entries only `with_small`.
  Agenda(const rows::Layout& layout, std::span<const std::shared_ptr<const rows::Block>> removed,
         std::uint32_t block_rows, bool with_small);

  // Puts the stretches before that one after the oldest, if it has that one. The `is_recent` ones may stay in front.
  void resume_at(std::uint64_t stretch, bool keeps_recent_first);
  // After that. A large series takes as long to make as all the usual ones of its stretch, so those come first.
  void add_large();

  static bool is_summed(const rows::Block& block, std::uint32_t block_rows);
  static Entry entry_of(const rows::Block& block, std::uint32_t block_rows, bool is_apart);

  std::span<const Entry> entries() const { return entries_; }
  // False where a top's record would cost more than the rows.
  static bool pays(const Entry& entry, const Recipe& recipe);
  // Up to `most` of the recipes whose series the entry lacks. They ascend by id, as `recipes` do.
  static std::vector<Recipe> lacking(const Index& index, const Entry& entry, std::span<const Recipe> recipes,
                                     std::size_t most);
  // Whether the entry is a block whose stretch has the series of all those. Then only the cuts in it lack any.
  static bool is_covered(const Index& index, const Entry& entry, std::span<const Recipe> lacked);
  // The index without other blocks and other families, unless it has none. Other stretches and crowns still serve
  // until they are replaced, and go only `finally`. A block that `is_coming` stays.
  std::optional<Index> prune(const Index& index, std::span<const Recipe> recipes, const Cuts& cuts,
                             absl::FunctionRef<bool(std::uint64_t)> is_coming, bool finally) const;

 private:
  std::uint64_t add_above(Index::Level level, std::vector<std::uint64_t> members);

  std::vector<Entry> entries_;
};

}  // namespace th::sums
