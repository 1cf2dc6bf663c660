#pragma once

#include "cli/follow/pg_columns.h"
#include "cli/follow/pg_row_count.h"

// What a follower of PostgreSQL does about what it sees. These functions are pure. Each gives one of three verdicts:
//
//   success      the log has all that happened to the followed values, so the follower goes on;
//   kNeedsCopy   it may not, and the source has all that the table should keep, so the follower copies it anew;
//   kSourceGap   a copy could erase what only the table still has, so the follower stops and names the way on.
namespace th::follow {

inline constexpr const char* kNeedsCopy = "needs_copy";
inline constexpr const char* kSourceGap = "source_gap";

template <class... Arguments>
std::unexpected<Error> needs_copy(fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  return fail(Code::conflict, kNeedsCopy, why, std::forward<Arguments>(arguments)...);
}

inline constexpr std::string_view kMayHoldMore =
    ", so the table may hold what its source has lost. To replace its rows with a new copy, give --copy-again once. To "
    "keep them and follow no more, give --end";

template <class... Arguments>
std::unexpected<Error> broken_off(fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  return fail(Code::conflict, kSourceGap, "{}{}", fmt::format(why, std::forward<Arguments>(arguments)...),
              kMayHoldMore);
}

inline std::unexpected<Error> gone_back() { return broken_off("PostgreSQL has gone back to an earlier state"); }

inline std::unexpected<Error> partition_gone(const PgLook& now) {
  return broken_off("a partition of {} has been dropped or detached", now.name);
}

// A look in a size that does not depend on the number of partitions. DDL changes rows without a word in the log, but
// not without changing this.
struct PgCatalogHash {
  static PgCatalogHash of(const PgLook& look, const Schema& schema, const PgColumns& columns);

  std::uint32_t table = 0;
  PgNumbers numbers;
  std::uint64_t columns_hash = 0;
  std::uint32_t key = 0;
  std::uint64_t publication_hash = 0;
  std::uint32_t parts = 0;
  std::uint32_t last_part = 0;  // The greatest id.
  std::uint64_t ids_hash = 0;   // Of the parts, like the next two.
  std::uint64_t links_hash = 0;
  std::uint64_t files_hash = 0;
};

// The part of judge_look() that leaves the partitions aside.
Result<> judge_columns(const PgCatalogHash& last, const PgLook& now, const Schema& schema);
// Of all changes since `before`, only a new partition lets it go on, if that was never attached and has its first file.
Result<> judge_look(const PgCatalogHash& before, const PgLook& now, const Schema& schema);

// The log has no truncation of a partition, and in the catalog that looks like VACUUM FULL. So if a partition has
// another file than it had, has been attached again or has gone, only a count can show that a copy erases no history.
bool may_be_pruned(const PgCatalogHash& before, const PgLook& now);
// Then nothing tells which of the others are new.
bool has_lost_partition(const PgCatalogHash& before, const PgLook& now);
// It changes whenever a partition comes or goes.
std::uint64_t hash_of_links(const PgLook& look);
// Those that have come since `before`.
std::vector<PgLook::Part> new_parts(const PgCatalogHash& before, const PgLook& now);

// The rows of a source at the moment of a copy.
struct PgRowSums {
  PgKeySum logged;               // By the earlier copy and the log since.
  PgKeySum copied;               // By the new one, less those that new partitions have brought.
  std::int64_t lacked_rows = 0;  // Of those that the log has put into new partitions.
};
// For a copy of which may_be_pruned() holds. It gives success or kSourceGap. Rows may have reached a partition while it
// was detached, and would make up for the number of truncated ones, so then the keys must be the same too. So they must
// if a partition has gone.
Result<> judge_rows(const PgCatalogHash& before, const PgLook& now, const PgRowSums& sums);

// The log has a change that this transaction made in this partition. The look sees the transaction.
Result<> judge_partition(const PgLook& now, std::uint32_t partition, std::uint32_t transaction);

// A change lacks a value of this column. The look sees its transaction.
Result<> judge_lack(const PgLook& now, std::string_view column);

// What a server has of the log that the table needs.
struct PgLogRange {
  std::optional<Lsn> start;  // Of the slot, unless that is lost.
  Lsn end = 0;
  bool has_restarted = false;  // Since it last proved to have all that the table has. A restore is a restart.
};
// The table stands at `position`, and has seen the log up to `known_end`. After a restart, success still needs the
// proof of pg_history.h.
Result<> judge_log(const PgLogRange& log, Lsn position, Lsn known_end);

// Each try of a copy reads the whole source and uses up a table id. So beyond a burst, they keep a distance.
struct PgCopyBudget {
  static constexpr Duration kDistance = 30s;
  static constexpr int kBurst = 60;

  // Takes one try, and gives the time that it must wait.
  Duration take(std::int64_t now_us);

  std::int64_t spent_to_us = 0;
};

}  // namespace th::follow
