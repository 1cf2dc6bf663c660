#include "partial/members.h"

#include <algorithm>
#include <ranges>

#include "partial/tallies.h"

namespace th {
namespace {

// A minimum or maximum of nothing is beyond 64 bits.
bool holds_something(const abi::ColumnView& column) {
  if (column.header.sparse) return column.values.size() != 0;
  return std::ranges::any_of(std::views::iota(std::size_t{0}, column.values.size()), [&](std::size_t row) {
    const abi::Wide cell = column.values.wide(row);
    return column.header.merge == abi::Merge::sum ? cell != abi::Wide() : cell.carry == 0;
  });
}

}  // namespace

Result<> Members::note(std::string_view partial) {
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(partial));
  for (std::size_t position = 0; position < tallies.size(); ++position) {
    const abi::TallyView& tally = tallies[position];
    if (tally.columns.empty()) added_to_[{position, 0}] |= tally.size() != 0;
    for (std::size_t column = 0; column < tally.columns.size(); ++column) {
      added_to_[{position, column}] |= holds_something(tally.columns[column]);
    }
  }
  return {};
}

void Members::note(const Members& other) {
  for (const auto& [member, added_to] : other.added_to_) added_to_[member] |= added_to;
}

bool Members::all_added_to() const { return std::ranges::all_of(added_to_ | std::views::values, std::identity()); }

bool Members::covers(const Members& other) const {
  return std::ranges::all_of(other.added_to_, [this](const auto& theirs) {
    const auto ours = added_to_.find(theirs.first);
    return !theirs.second || (ours != added_to_.end() && ours->second);
  });
}

}  // namespace th
