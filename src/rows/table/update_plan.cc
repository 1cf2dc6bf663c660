#include "rows/table/update_plan.h"

#include "base/check.h"
#include "base/contains.h"
#include "rows/table/overdue.h"

namespace th::rows {
namespace {

constexpr std::uint32_t kNoRow = ~0U;

// The rows of the update that share a primary key.
struct Chain {
  std::optional<Place> stored;
  std::uint32_t first = 0;
  std::uint32_t last = 0;
};

// It works key by key in the order of the stored rows, which reads each page of a block once. That order differs
// between replicas, so nothing in the outcome may depend on it.
class Planner {
 public:
  Planner(const TableVersion& version, Locators& locators, const EncodedRows& rows, const GivenColumns& given,
          std::int64_t today_us, const RowSet& outdated, Fill fill)
      : version_(version),
        locators_(locators),
        shape_(*version.layout->shape),
        rows_(rows),
        given_(given),
        overdue_(shape_, today_us),
        outdated_(outdated),
        fill_(fill),
        next_(rows.rows(), kNoRow),
        chains_by_key_(rows.rows()) {}

  Result<UpdatePlan> run(std::uint64_t most_bytes) && {
    TH_TRY(rows_.for_each_slice(std::bind_front(&Planner::link_slice, this)));
    std::ranges::stable_sort(chains_, {}, &Chain::stored);
    RowBatchBuilder changed(shape_.schema);
    std::vector<Place> replaced;
    for (const Chain& chain : chains_) {
      if (!TH_TRY(follow(chain))) continue;
      changed.append(current_);
      if (changed.size_bytes() > most_bytes) return UpdatePlan{too_large()};
      if (chain.stored) replaced.push_back(*chain.stored);
    }
    if (missing_.empty()) return UpdatePlan{outcome_, std::move(changed).finish(), std::move(replaced)};
    WriteOutcome refusal{.conflicts = static_cast<std::uint32_t>(missing_.size())};
    refusal.conflicting_rows.resize(std::min(missing_.size(), kConflictsListed));
    std::ranges::partial_sort_copy(missing_, refusal.conflicting_rows);
    return UpdatePlan{std::move(refusal)};
  }

 private:
  static std::unexpected<Error> too_large() {
    return fail(Code::too_large, "updated_bytes",
                "the rows that this update changes are too large when whole, so at least one partition stored nothing "
                "of it; send fewer at a time");
  }

  Result<> link_slice(const RowBatch& slice, std::uint32_t first) {
    const std::vector<Match> matches = TH_TRY(find_rows(version_, locators_, slice));
    for (std::uint32_t row = 0; row < matches.size(); ++row) {
      const std::uint32_t index = first + row;
      const auto fresh = static_cast<std::uint32_t>(chains_.size());
      const std::uint32_t chain = chains_by_key_.find_or_add(matches[row].hash, fresh, [&](std::uint32_t earlier) {
        return same_key(shape_, rows_.row(chains_[earlier].first, scratch_), slice.row(row));
      });
      if (chain == fresh) {
        chains_.push_back({matches[row].stored, index, index});
      } else {
        next_[std::exchange(chains_[chain].last, index)] = index;
      }
    }
    return {};
  }

  // Returns whether the key's row changes. If so, `current_` is the new one.
  Result<bool> follow(const Chain& chain) {
    current_.clear();
    if (chain.stored) TH_TRY(read_stored(*chain.stored, rows_.row(chain.first, scratch_)));
    bool changes = false;
    for (std::uint32_t index = chain.first; index != kNoRow; index = next_[index]) {
      const std::span<const Value> row = rows_.row(index, scratch_);
      if (chain.stored && !changes && TH_TRY(starts_anew(*chain.stored, index, row))) current_.clear();
      changes |= current_.empty() ? insert(index, row) : fill_ != Fill::no ? fill(row) : update(index, row);
    }
    return changes;
  }

  Result<> read_stored(Place place, std::span<const Value> key) {
    for (std::uint32_t position = 0; position < shape_.columns(); ++position) {
      const bool known = contains(shape_.primary_key, position);
      current_.push_back(known ? key[position] : TH_TRY(reader_.cell(place, position)));
    }
    return {};
  }

  // An overdue row's other values are kept, unless that would make the update stale.
  Result<bool> starts_anew(Place stored, std::uint32_t index, std::span<const Value> row) {
    if (!TH_TRY(overdue_.yields(reader_, stored, row)) || !is_whole(index, row)) return false;
    return shape_.version && !is_newer(row[*shape_.version], current_[*shape_.version]);
  }

  bool is_whole(std::uint32_t index, std::span<const Value> row) const {
    for (std::uint32_t position = 0; position < row.size(); ++position) {
      // A column of the key that does not count as given finds a row, but makes none.
      if ((row[position] == Value() || !given_.has(index, position)) && !shape_.schema.columns[position].nullable)
        return false;
    }
    return true;
  }

  bool insert(std::uint32_t index, std::span<const Value> row) {
    if (outdated_.contains(index)) {
      ++outcome_.stale;
      return false;
    }
    if (!is_whole(index, row) || (fill_ != Fill::no && shape_.version && row[*shape_.version] == Value())) {
      missing_.push_back(index);
      return false;
    }
    current_.assign(row.begin(), row.end());
    ++outcome_.inserted;
    return true;
  }

  bool update(std::uint32_t index, std::span<const Value> row) {
    merged_ = current_;
    for (std::uint32_t position = 0; position < row.size(); ++position) {
      if (row[position] != Value() || (shape_.schema.columns[position].nullable && given_.has(index, position)))
        merged_[position] = row[position];
    }
    if (std::ranges::equal(merged_, current_, same_value)) {
      ++outcome_.duplicates;
      return false;
    }
    if (shape_.version && !is_newer(merged_[*shape_.version], current_[*shape_.version])) {
      ++outcome_.stale;
      if (merged_[*shape_.version] == current_[*shape_.version]) outcome_.add_tie(index);
      return false;
    }
    current_.swap(merged_);
    ++outcome_.updated;
    return true;
  }

  bool fill(std::span<const Value> row) {
    if (fill_ == Fill::unless_older && shape_.version && row[*shape_.version] != Value() &&
        is_newer(current_[*shape_.version], row[*shape_.version])) {
      ++outcome_.stale;
      return false;
    }
    bool changes = false;
    bool differs = false;
    for (std::uint32_t position = 0; position < row.size(); ++position) {
      if (row[position] == Value() || position == shape_.version) continue;
      if (current_[position] == Value()) {
        current_[position] = row[position];
        changes = true;
      }
      differs = differs || !same_value(current_[position], row[position]);
    }
    ++(changes ? outcome_.updated : differs ? outcome_.skipped : outcome_.duplicates);
    return changes;
  }

  const TableVersion& version_;
  Locators& locators_;
  const Shape& shape_;
  const EncodedRows& rows_;
  const GivenColumns& given_;
  const Overdue overdue_;
  const RowSet& outdated_;
  const Fill fill_;
  RowReader reader_{version_};
  std::vector<Chain> chains_;
  std::vector<std::uint32_t> next_;  // For each row, the next with its key.
  HashIndex chains_by_key_;
  WriteOutcome outcome_;
  std::vector<std::uint32_t> missing_;  // Rows that found nothing to update, and lack a column for an insert.
  std::vector<Value> current_;          // The row of the key at hand, or empty. It points into `reader_` and `rows_`.
  std::vector<Value> merged_;
  std::vector<Value> scratch_;
};

}  // namespace

Result<UpdatePlan> plan_update(const TableVersion& version, Locators& locators, const EncodedRows& rows,
                               const GivenColumns& given, std::uint64_t most_bytes, std::int64_t today_us,
                               const RowSet& outdated, Fill fill) {
  TH_CHECK(given.fits(rows.rows()));
  return Planner(version, locators, rows, given, today_us, outdated, fill).run(most_bytes);
}

}  // namespace th::rows
