#include "cli/follow/pg_census.h"

namespace th::follow {
namespace {

void grow(std::int64_t& rows, const PgCensus::Growth& growth) { rows = (growth.empties ? 0 : rows) + growth.rows; }

}  // namespace

Result<> PgCensus::look(const PgCatalog& catalog, PgConnection& connection, const PgFingerprint::Doubts& doubts) {
  if (count_ ? count_->doubts != doubts : doubts.any() || !proof_.rows) {
    Count count{TH_TRY(catalog.count_rows(connection)), catalog.snapshot, catalog.written, doubts};
    for (const Growth& growth : unseen_)
      if (!count.snapshot.sees(growth.transaction)) grow(count.rows, growth);
    count_ = std::move(count);
  }
  seen_ = catalog.snapshot;
  std::erase_if(unseen_, [this](const Growth& growth) { return seen_.sees(growth.transaction); });
  return {};
}

void PgCensus::note_commit(Lsn commit, const Growth& growth) {
  if (commit < proof_.counted_to || (!growth.empties && growth.rows == 0)) return;
  proof_.counted_to = commit + 1;
  if (growth.empties) proof_.rows = 0;
  if (proof_.rows) grow(*proof_.rows, growth);
  if (count_ && !count_->snapshot.sees(growth.transaction)) grow(count_->rows, growth);
  if (!seen_.sees(growth.transaction)) unseen_.push_back(growth);
}

Result<bool> PgCensus::settle(Lsn lsn, const PgTable& table) {
  if (!count_) return true;
  if (lsn < count_->end) return false;
  const PgFingerprint::Doubts doubts = count_->doubts;
  // A gain and a loss could cancel out.
  if (doubts.gains > 0 && (doubts.losses > 0 || proof_.rows != count_->rows))
    return broken_off("a table that may have had rows has been attached to {}", table.name);
  if (doubts.any() && proof_.rows != count_->rows) return truncated(table);
  proof_.rows = count_->rows;
  proof_.counted_to = std::max(proof_.counted_to, lsn);
  if (proof_.fingerprint) proof_.fingerprint->doubts = {};
  count_.reset();
  return true;
}

}  // namespace th::follow
