#include "partial/subtraction.h"

#include <algorithm>

#include "partial/key_set.h"

namespace th {
namespace {

// What one measure of a key says of the rows that remain. A later value outweighs an earlier one.
enum class Remains : std::uint8_t { perhaps_none, some, unknown_value };

Remains judge(abi::Merge merge, abi::Wide all, abi::Wide removed) {
  if (all != removed) return Remains::some;
  const bool has_value = all != (merge == abi::Merge::min ? abi::kNoMinimum : abi::kNoMaximum);
  return merge != abi::Merge::sum && has_value ? Remains::unknown_value : Remains::perhaps_none;
}

Remains judge(const abi::ColumnView& base, std::uint32_t row, const abi::ColumnView& removed,
              std::uint32_t removed_row) {
  const abi::Merge merge = base.header.merge;
  if (!base.header.sparse) return judge(merge, base.values.wide(row), removed.values.wide(removed_row));
  auto [at, end] = base.ends.extent(row);
  Remains remains = Remains::perhaps_none;
  const auto pass_unremoved = [&](std::int64_t before_index) {
    for (; at < end && base.indexes.narrow(at) < before_index; ++at) {
      if (base.values.wide(at) != abi::Wide{}) remains = std::max(remains, Remains::some);
    }
  };
  for (auto [next, last] = removed.ends.extent(removed_row); next < last; ++next) {
    const std::int64_t index = removed.indexes.narrow(next);
    pass_unremoved(index);
    const bool held = at < end && base.indexes.narrow(at) == index;
    if (!held && merge != abi::Merge::sum) return Remains::unknown_value;
    remains = std::max(remains, judge(merge, held ? base.values.wide(at++) : abi::Wide{}, removed.values.wide(next)));
  }
  pass_unremoved(INT64_MAX);
  return remains;
}

}  // namespace

bool can_subtract(const abi::TallyView& base, bool abridged, const abi::TallyView& removed,
                  const abi::TallyView& blank) {
  KeySet keys(removed.header.key_kind);
  keys.insert(removed);
  if (keys.size() != removed.size() || blank.header.key_kind != keys.kind()) return false;
  const KeySet::Matches listed = keys.find(base);
  // A key's minimum can rise when a row goes, above any bound that was noted for it.
  if (listed.rows.size() < removed.size() && (!abridged || base.columns[0].header.merge == abi::Merge::min)) {
    return false;
  }
  const TallyRows lasting = keys.find(blank).numbers;
  for (std::size_t i = 0; i < listed.rows.size(); ++i) {
    Remains remains = std::ranges::count(lasting, listed.numbers[i]) > 0 ? Remains::some : Remains::perhaps_none;
    for (std::size_t column = 0; column < base.columns.size(); ++column) {
      remains =
          std::max(remains, judge(base.columns[column], listed.rows[i], removed.columns[column], listed.numbers[i]));
    }
    if (remains == Remains::unknown_value || (remains == Remains::perhaps_none && !abridged)) return false;
  }
  return true;
}

TallyRows rows_with_values(const abi::TallyView& tally) {
  const auto has_value = [&](const abi::ColumnView& column, std::uint32_t row) {
    if (column.header.sparse) return column.ends.extent(row).first < column.ends.extent(row).second;
    const abi::Merge merge = column.header.merge;
    const abi::Wide nothing = merge == abi::Merge::min ? abi::kNoMinimum : abi::kNoMaximum;
    return column.values.wide(row) != (merge == abi::Merge::sum ? abi::Wide{} : nothing);
  };
  TallyRows rows = all_rows(tally);
  std::erase_if(rows, [&](std::uint32_t row) {
    return std::ranges::none_of(tally.columns, [&](const abi::ColumnView& column) { return has_value(column, row); });
  });
  return rows;
}

void write_with_sums_negated(TallyWriter& out, const abi::TallyView& tally) {
  out.tally(tally.header, tally.columns.size(), tally.size(), tally.keys, tally.key_bytes);
  for (const abi::ColumnView& column : tally.columns) {
    const abi::Merge merge = column.header.merge;
    const auto value = [&](std::size_t at) {
      const abi::Wide held = column.values.wide(at);
      return merge == abi::Merge::sum ? abi::Wide::of(-held.value()) : held;
    };
    if (!column.header.sparse) {
      out.column(merge, tally.size(), value);
      continue;
    }
    out.sparse_column(merge, tally.size(), [&](std::size_t row, auto emit) {
      for (auto [at, end] = column.ends.extent(row); at < end; ++at) emit(column.indexes.narrow(at), value(at));
    });
  }
}

}  // namespace th
