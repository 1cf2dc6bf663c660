#include "rows/write_plan.h"

#include "base/check.h"

namespace th::rows {
namespace {

// A row of a slice, and the stored row with its primary key.
struct Rival {
  Place stored;
  std::uint32_t row = 0;
  auto operator<=>(const Rival&) const = default;
};

// For each row of the slice, whether it equals the stored row with its primary key.
Result<std::vector<bool>> compare_with_stored(const TableVersion& version, const RowBatch& slice,
                                              std::span<const Match> matches) {
  std::vector<Rival> all;
  std::vector<bool> equal(matches.size());
  for (std::uint32_t row = 0; row < matches.size(); ++row) {
    if (const auto& known = matches[row].equal) {
      equal[row] = *known;
    } else if (const auto& stored = matches[matches[row].first].stored) {
      all.push_back({*stored, row});
    }
  }
  std::ranges::sort(all);
  RowReader reader(version);
  for (const auto& [stored, row] : all) equal[row] = TH_TRY(reader.equals(stored, slice.row(row)));
  return equal;
}

// For the first row of each key that is stored, the stored value of the table's version_by.
Result<std::vector<Value>> read_versions(const TableVersion& version, std::span<const Match> matches) {
  std::vector<Rival> all;
  for (std::uint32_t row = 0; row < matches.size(); ++row) {
    if (const auto& stored = matches[row].stored) all.push_back({*stored, row});
  }
  std::ranges::sort(all);
  RowReader reader(version);
  std::vector<Value> versions(matches.size());
  for (const auto& [stored, row] : all) versions[row] = TH_TRY(reader.cell(stored, *version.layout->shape->version));
  return versions;
}

class Planner {
 public:
  Planner(const TableVersion& version, Locators& locators, const EncodedRows& rows, OnConflict on_conflict)
      : version_(version),
        locators_(locators),
        rows_(rows),
        on_conflict_(on_conflict),
        versioned_(on_conflict == OnConflict::replace && version.layout->shape->version) {}

  Result<WritePlan> run() && {
    TH_TRY(rows_.for_each_slice(std::bind_front(&Planner::add_slice, this)));
    WriteOutcome& outcome = plan_.outcome;
    if (outcome.conflicts == 0) return std::move(plan_);
    return WritePlan{{.conflicts = outcome.conflicts, .conflicting_rows = std::move(outcome.conflicting_rows)}};
  }

 private:
  // A place in WritePlan::winners, or nothing while no row of the write has changed the key.
  using Winner = std::optional<std::uint32_t>;

  Result<> add_slice(const RowBatch& slice, std::uint32_t first) {
    if (first == 0 && slice.rows() < rows_.rows()) {
      TH_PROBE("rows_write_in_slices");
      winners_by_key_.emplace(rows_.rows());
    }
    const std::vector<Match> matches = TH_TRY(find_rows(version_, locators_, slice, Comparing::values));
    const std::vector<bool> as_stored = TH_TRY(compare_with_stored(version_, slice, matches));
    if (versioned_) stored_versions_ = TH_TRY(read_versions(version_, matches));
    std::vector<Winner> winners(matches.size());  // For the slice's first row of each key.
    for (std::uint32_t row = 0; row < matches.size(); ++row) {
      const Match& key = matches[matches[row].first];
      Winner& winner = winners[key.first];
      if (key.first == row && first > 0) winner = find_winner(slice.row(row), key.hash);
      const bool same =
          winner ? std::ranges::equal(row_of(*winner), slice.row(row), same_value) : key.stored && as_stored[row];
      if (versioned_ && !same && is_stale(slice.row(row), key, winner)) {
        ++plan_.outcome.stale;
      } else {
        add_row(first + row, key, same, winner);
      }
    }
    return {};
  }

  Winner find_winner(std::span<const Value> row, std::uint64_t hash) {
    return winners_by_key_.and_then([&](const HashIndex& index) {
      return index.find(hash,
                        [&](std::uint32_t winner) { return same_key(*version_.layout->shape, row_of(winner), row); });
    });
  }

  std::span<const Value> row_of(std::uint32_t winner) { return rows_.row(plan_.winners[winner], scratch_); }

  bool is_stale(std::span<const Value> row, const Match& key, Winner winner) {
    const std::uint32_t at = *version_.layout->shape->version;
    if (winner) return !is_newer(row[at], row_of(*winner)[at]);
    return key.stored && !is_newer(row[at], stored_versions_[key.first]);
  }

  // `same` says whether the row equals the one that has its key so far.
  void add_row(std::uint32_t index, const Match& key, bool same, Winner& winner) {
    WriteOutcome& outcome = plan_.outcome;
    if (!winner && !key.stored) {
      ++outcome.inserted;
      crown(index, key, winner);
    } else if (same) {
      ++outcome.duplicates;
    } else if (on_conflict_ == OnConflict::replace) {
      ++outcome.replaced;
      crown(index, key, winner);
    } else if (on_conflict_ == OnConflict::skip) {
      ++outcome.skipped;
    } else if (++outcome.conflicts <= kConflictsListed) {
      outcome.conflicting_rows.push_back(index);
    }
  }

  // Makes this row the one to store for its key.
  void crown(std::uint32_t index, const Match& key, Winner& winner) {
    if (winner) return void(plan_.winners[*winner] = index);
    if (key.stored) plan_.replaced.push_back(*key.stored);
    winner = static_cast<std::uint32_t>(plan_.winners.size());
    plan_.winners.push_back(index);
    if (winners_by_key_) winners_by_key_->add(key.hash, *winner);
  }

  const TableVersion& version_;
  Locators& locators_;
  const EncodedRows& rows_;
  const OnConflict on_conflict_;
  const bool versioned_;
  std::vector<Value> stored_versions_;  // Of the slice at hand.
  WritePlan plan_;
  std::optional<HashIndex> winners_by_key_;  // Only if there are several slices: find_rows() links the rows of one.
  std::vector<Value> scratch_;
};

}  // namespace

Result<WritePlan> plan_write(const TableVersion& version, Locators& locators, const EncodedRows& rows,
                             OnConflict on_conflict) {
  return Planner(version, locators, rows, on_conflict).run();
}

}  // namespace th::rows
