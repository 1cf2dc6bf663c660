#pragma once

#include <functional>
#include <map>
#include <set>

#include "partition/deleted_versions.h"
#include "partition/holds.h"
#include "partition/old_claims.h"
#include "partition/source_table.h"
#include "partition/touched_map.h"
#include "partition/write_memory.h"

namespace th {

// How far a restore from a backup has come.
struct Restored {
  std::uint64_t steps = 0;
  Bytes partial_block;
  std::int64_t place_offset = 0;  // A write's place is this plus its entry's index, and so above all restored ones.
  bool replaying = false;  // Until the last step, only the old cluster's entries move the clock of the write ids.

  std::int64_t place_of(LogIndex index) const { return place_offset + static_cast<std::int64_t>(index.value); }
};

// Why a partition that lacks a table can neither read nor write its rows. Nodes ask only for tables that every
// partition has had, so one that has not dropped the table has gone on from an older replica, and is about to be told
// of it again.
std::unexpected<Error> missing_table(const std::set<TableId>& dropped, TableId table);

// The replicated state of a partition, and what each command does to it. One thread at a time.
struct Contents {
  struct UserTable {
    std::uint64_t version = 0;
    rows::Table rows;
    std::uint64_t floor = 0;  // See RaiseTableFloor.
    // These are null until they are used, as most never are.
    std::unique_ptr<OldClaims> old_claims;
    std::unique_ptr<SourceTable> sources;
    // Since a follower last emptied it, a write that no source's record tells of has added a row.
    Since<2, bool> has_plain_rows;
    Since<3, TableId> first_generation;  // None unless a swap has given it its name. See DropTable.
    Since<2, Emptied> emptied;

    template <class Command>
    DeletedVersions::Scope scope_of(const Command& command) const {
      DeletedVersions::Scope scope{*command.first_generation, emptied->truncation};
      if constexpr (requires { command.is_staged; }) scope.is_staged = *command.is_staged;
      return scope;
    }
    template <class Self, class Visit>
    void for_each_table(this Self& self, Visit& visit) {
      visit(self.rows);
      if (self.old_claims) visit(self.old_claims->table());
      if (self.sources) visit(self.sources->table());
    }
    void end_watch() { emptied.set(2, &Emptied::watching_feed, 0); }
  };

  // Returns the encoded outcome. An error is a local fault.
  Result<Bytes> apply(const PartitionCommand& command, LogIndex index);
  // The same for a command of another cluster's log, which also applies while the partition is closed.
  Result<Bytes> replay(const PartitionCommand& command, LogIndex index);
  Result<WriteOutcome> put_table(const PutTable& put);
  Result<> age(const AgeWrites& step);

  OldClaims& old_claims_of(UserTable& table) const;
  SourceTable& sources_of(UserTable& table) const;

  // Those of users, and those that go with them.
  template <class Visit>
  void for_each_erasable_table(Visit visit) {
    for (auto& [id, table] : tables.touch_all()) table.for_each_table(visit);
  }
  // Those, and then those of the write memory and of the deleted versions.
  template <class Visit>
  void for_each_table(Visit visit) {
    for_each_erasable_table(std::ref(visit));
    for_each_own_table(visit);
  }
  template <class Visit>
  void for_each_table(Visit visit) const {
    for (const auto& [id, table] : tables.all()) table.for_each_table(visit);
    for_each_own_table(visit);
  }
  // The same, without those of users that cannot have changed since the last version.
  template <class Visit>
  void for_each_touched_table(Visit visit) {
    for (const TableId id : tables.touched()) {
      if (UserTable* const table = tables.find(id)) table->for_each_table(visit);
    }
    for_each_own_table(visit);
  }
  template <class Self, class Visit>
  void for_each_own_table(this Self& self, Visit& visit) {
    visit(self.writes.keyed());
    visit(self.writes.unkeyed());
    visit(self.deleted.table());
  }

  std::shared_ptr<const rows::BlockHome> home;
  std::shared_ptr<rows::Shapes> shapes;
  TouchedMap<TableId, UserTable> tables;
  std::set<TableId> dropped;
  WriteMemory writes;
  DeletedVersions deleted;
  Restored restored;
  Holds holds;
};

}  // namespace th
