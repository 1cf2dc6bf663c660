#include "rows/table/write_plan.h"

#include "base/check.h"
#include "rows/table/overdue.h"

namespace th::rows {
namespace {

// The lists of such a write get their room at once. Pages that stay unused cost nothing, but a list that doubles is
// there twice.
constexpr std::uint32_t kManyRows = 1U << 20U;

// A row of the write, and the stored row with its primary key.
struct Rival {
  Place stored;
  std::uint32_t row = 0;
  bool compared = false;  // Whether the next is known.
  bool equal = false;
  bool newer = false;   // By the table's version_by, for a replace,
  bool ties = false;    // and so is this.
  bool yields = false;  // See Overdue.
};

// It finds the stored rows of all slices first, and then compares in the order of those rows. So it reads each page of
// a block once, in whatever order the write has its rows.
class Planner {
 public:
  Planner(const TableVersion& version, Locators& locators, const EncodedRows& rows, OnConflict on_conflict,
          std::int64_t today_us, const RowSet& outdated)
      : version_(version),
        shape_(*version.layout->shape),
        locators_(locators),
        rows_(rows),
        on_conflict_(on_conflict),
        versioned_(on_conflict == OnConflict::replace && shape_.version),
        overdue_(shape_, today_us),
        outdated_(outdated),
        winners_by_key_(rows.rows()) {}

  Result<WritePlan> run() && {
    TH_TRY(rows_.for_each_slice(std::bind_front(&Planner::find_rivals, this)));
    if (rows_.rows() > kManyRows) plan_.replaced.reserve(rivals_.size());
    TH_TRY(compare_rivals());
    auto next = rivals_.begin();
    for (std::uint32_t index = 0; index < rows_.rows(); ++index)
      add_row(index, next != rivals_.end() && next->row == index ? &*next++ : nullptr);
    WriteOutcome& outcome = plan_.outcome;
    if (outcome.conflicts == 0) return std::move(plan_);
    return WritePlan{{.conflicts = outcome.conflicts, .conflicting_rows = std::move(outcome.conflicting_rows)}};
  }

 private:
  // A place in WritePlan::winners, or nothing while no row of the write has changed the key.
  using Winner = std::optional<std::uint32_t>;

  Result<> find_rivals(const RowBatch& slice, std::uint32_t first) {
    const bool whole = slice.rows() == rows_.rows();
    if (first == 0 && rows_.rows() > kManyRows) rivals_.reserve(rows_.rows());
    if (!whole) TH_PROBE("rows_write_in_slices");
    const std::vector<Match> matches =
        TH_TRY(find_rows(version_, locators_, slice, whole ? Comparing::values : Comparing::keys));
    for (std::uint32_t row = 0; row < matches.size(); ++row) {
      const std::optional<bool> equal = matches[row].equal;
      if (const auto& stored = matches[matches[row].first].stored)
        rivals_.push_back({*stored, first + row, equal.has_value(), equal.value_or(false)});
    }
    return {};
  }

  Result<> compare_rivals() {
    std::ranges::sort(rivals_, {}, &Rival::stored);
    RowReader reader(version_);
    for (Rival& rival : rivals_) {
      const std::span<const Value> row = rows_.row(rival.row, scratch_);
      if (!rival.compared) rival.equal = TH_TRY(reader.equals(rival.stored, row));
      rival.yields = TH_TRY(overdue_.yields(reader, rival.stored, row));
      if (!versioned_ || rival.equal) continue;
      const Value stored_version = TH_TRY(reader.cell(rival.stored, *shape_.version));
      rival.newer = is_newer(row[*shape_.version], stored_version);
      rival.ties = row[*shape_.version] == stored_version;
    }
    std::ranges::sort(rivals_, {}, &Rival::row);
    return {};
  }

  std::span<const Value> row_of(std::uint32_t winner) { return rows_.row(plan_.winners[winner], winner_scratch_); }

  bool is_stale(std::span<const Value> row, const Rival* rival, Winner winner) {
    if (winner) return !is_newer(row[*shape_.version], row_of(*winner)[*shape_.version]);
    return !rival->newer;
  }

  // `rival` is null if the row's key is not stored.
  void add_row(std::uint32_t index, const Rival* rival) {
    const std::span<const Value> row = rows_.row(index, scratch_);
    const std::uint64_t hash = hash_key(shape_, row);
    const Winner winner =
        winners_by_key_.find(hash, [&](std::uint32_t earlier) { return same_key(shape_, row_of(earlier), row); });
    WriteOutcome& outcome = plan_.outcome;
    if (!winner && rival == nullptr && outdated_.contains(index)) {
      ++outcome.stale;
    } else if (!winner && (rival == nullptr || rival->yields)) {
      ++outcome.inserted;
      crown(index, hash, rival, winner);
    } else if (winner ? std::ranges::equal(row_of(*winner), row, same_value) : rival->equal) {
      ++outcome.duplicates;
    } else if (versioned_ && is_stale(row, rival, winner)) {
      ++outcome.stale;
      if (winner ? row[*shape_.version] == row_of(*winner)[*shape_.version] : rival->ties) outcome.add_tie(index);
    } else if (on_conflict_ == OnConflict::replace) {
      ++outcome.replaced;
      crown(index, hash, rival, winner);
    } else if (on_conflict_ == OnConflict::skip) {
      ++outcome.skipped;
    } else if (++outcome.conflicts <= kConflictsListed) {
      outcome.conflicting_rows.push_back(index);
    }
  }

  // Makes this row the one to store for its key.
  void crown(std::uint32_t index, std::uint64_t hash, const Rival* rival, Winner winner) {
    if (winner) return void(plan_.winners[*winner] = index);
    if (rival != nullptr) plan_.replaced.push_back(rival->stored);
    winners_by_key_.add(hash, static_cast<std::uint32_t>(plan_.winners.size()));
    plan_.winners.push_back(index);
  }

  const TableVersion& version_;
  const Shape& shape_;
  Locators& locators_;
  const EncodedRows& rows_;
  const OnConflict on_conflict_;
  const bool versioned_;
  const Overdue overdue_;
  const RowSet& outdated_;
  std::vector<Rival> rivals_;  // In the order of the write.
  WritePlan plan_;
  HashIndex winners_by_key_;
  std::vector<Value> scratch_;
  std::vector<Value> winner_scratch_;
};

}  // namespace

Result<WritePlan> plan_write(const TableVersion& version, Locators& locators, const EncodedRows& rows,
                             OnConflict on_conflict, std::int64_t today_us, const RowSet& outdated) {
  return Planner(version, locators, rows, on_conflict, today_us, outdated).run();
}

}  // namespace th::rows
