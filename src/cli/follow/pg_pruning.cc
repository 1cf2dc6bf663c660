#include "cli/follow/pg_pruning.h"

#include "base/hash.h"
#include "cli/follow/pg_catalog.h"

namespace th::follow {

std::unexpected<Error> PgPruningCheck::in_doubt(std::string_view cause) const {
  return broken_off("a partition of {} has been truncated or written anew, and the log cannot tell which ({})",
                    look_.name, cause);
}

Result<> PgPruningCheck::check_log_is_kept() const {
  const std::optional<Lsn> start = TH_TRY(session_.slots.start_of(earlier_.slot));
  if (!start || *start > position_) return in_doubt("its slot is lost, or had to make room for the copy's");
  return {};
}

// They must not make up for rows that have gone. Those that are younger than their partition's link are in the log.
Result<> PgPruningCheck::count_attached_rows() {
  std::vector<std::string> conditions;
  for (const PgLook::Part& part : attached_parts(earlier_.catalog, look_))
    conditions.push_back(fmt::format("tableoid = {} AND age(xmin) >= age('{}'::xid)", part.id, part.link));
  if (conditions.empty()) return {};
  const auto rows =
      session_.connection.run("SELECT count(*) FROM {} WHERE {}", look_.name, fmt::join(conditions, " OR "));
  if (!rows) return rows.error().retryable() ? std::unexpected(rows.error()) : in_doubt(rows.error().detail);
  attached_rows_ = std::stoll(rows->at(0).at(0));
  return {};
}

Result<> PgPruningCheck::compare(PgRowCount copied) const {
  const PgLook now = TH_TRY(TH_TRY(PgCatalog::open(session_.connection, session_.table, earlier_.publication)).look());
  if (checksum(now.publication) != earlier_.catalog.publication_hash) return in_doubt("its publication has changed");
  PgRowCount logged = earlier_.count;
  PgRowCounter counter(look_.table, logged);
  TH_TRY(read_log_again(
      session_.connection, earlier_, position_,
      [&](const pg::Message& message) -> Result<bool> { return counter.take(message) >= copied.through; },
      [this](std::string_view cause) { return in_doubt(cause); }));
  const std::int64_t gone = logged.rows - (copied.rows - attached_rows_);
  if (gone <= 0) return {};
  return broken_off("a partition of {} has been truncated, or emptied while it was detached: {} rows have gone",
                    look_.name, gone);
}

}  // namespace th::follow
