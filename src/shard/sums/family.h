#pragma once

#include <absl/container/inlined_vector.h>

#include "base/contains.h"
#include "base/limits.h"
#include "shard/sums/menu.h"
#include "shard/sums/top_layout.h"

namespace th::sums {

// An item of the menu, ready to be made.
struct Family {
  Menu::Item item;
  std::shared_ptr<const Program> program;
  // Newest first, and empty if the function has no tops. The second is kept until all partitions have the first.
  std::vector<std::shared_ptr<const TopLayout>> layouts;
  bool is_coarse = false;   // See Menu::is_coarse() and Families::hold_coarse().
  bool wants_large = true;  // Whether large series would pay, if it has too many keys for others. See Demand.
};

// Names a family under one layout, which is null without tops.
inline std::uint64_t family_id(const SumsKey& key, const TopLayout* layout, std::uint64_t salt = 0) {
  return checksum({reinterpret_cast<const char*>(&key), sizeof key},
                  salt + (layout != nullptr ? layout->edition() : 0));
}

// The name of its series in the files.
inline std::uint64_t stored_family_id(const MenuItem& item, const TopLayout* layout) {
  return family_id(item.key, layout, *item.salt);
}

using Columns = absl::InlinedVector<ColumnId, 8>;

// Those that the input reads or filters by, unless they are there.
inline void add_columns(const ScanSpec& input, Columns& columns) {
  const auto add = [&](ColumnId id) {
    if (!contains(columns, id)) columns.push_back(id);
  };
  std::ranges::for_each(input.columns, add);
  std::ranges::for_each(input.filters, add, &BoundFilter::column);
}

// A usual function takes a hundredth of this for a block.
inline constexpr Duration kLongestQuickPass = 100ms;

// A family under one layout. A view.
struct Recipe {
  const Job& job() const { return family->item->job; }
  const Digest& function() const { return family->item->key.function; }
  const abi::Stage& stage() const { return family->program->manifest().stages[job().stage]; }
  std::uint64_t edition() const { return layout != nullptr ? layout->edition() : 0; }
  bool is_coarse() const { return family->is_coarse && !is_refined; }
  bool skips_blocks() const { return is_large || is_coarse(); }
  bool makes_large() const { return is_large && family->wants_large; }

  // For a pass over a block of this many rows.
  Allowance allowance(const Limits& limits, std::uint32_t rows) const {
    Allowance whole{.budget = job().budget, .time_left = limits.longest_deadline, .logs = false};
    whole.budget.rows = std::max<std::uint64_t>(whole.budget.rows, rows);
    return is_slow ? whole : whole.cut_to(kLongestQuickPass);
  }

  std::uint64_t id = 0;
  const Family* family = nullptr;
  const TopLayout* layout = nullptr;
  bool is_large = false;    // It is in Index::large.
  bool is_slow = false;     // Its function has taken longer than kLongestQuickPass. Its sums come after all others.
  bool is_refined = false;  // For one block, which gets steps though the family is coarse. See Cuts.
};

}  // namespace th::sums
