#pragma once

#include <set>
#include <span>

#include "cli/client.h"
#include "ingest/sources/feed_protocol.h"
#include "ingest/sources/source_protocol.h"
#include "ingest/sources/sources.h"
#include "rows/column/schema.h"

namespace th::load {

// How long a command tries one request. It outlasts the restart of a cluster.
inline constexpr Duration kPatience = 3min;

// Commands that load or follow work at no earlier one.
inline constexpr Level kLevel = kStagingLevel;

// A table as a command found it at its start. No later table of that name takes its requests. Safe from any thread
// that has a client of its own.
class RemoteTable {
 public:
  static Result<RemoteTable> open(Client& client, const std::string& name);
  // For a command that changes rows or sources. It refuses a cluster below kLevel.
  static Result<RemoteTable> open_to_write(Client& client, const std::string& name);
  // From now on schema() is what a replacement with this schema, in JSON, will have. The table itself must then get no
  // rows. An empty text changes nothing.
  Result<> plan_schema(const std::string& text, bool may_forget_deleted);
  const std::string& planned_schema() const { return planned_; }
  // See BeginStage::forgets_deleted.
  bool may_forget_deleted() const { return may_forget_deleted_ && !planned_.empty(); }
  // The stage with this id. It is open to its sources, and is written as that mirror, if one is named.
  RemoteTable stage(TableId id, const std::string& mirror) const;
  // From now on, its requests are those of that mirror's source.
  void write_as(const std::string& mirror) { writer_ = mirror; }
  // What its rows do about those that clients have deleted from the mirror.
  void set_erased_rows(ErasedRows erased) { erased_ = erased; }
  // Takes its present definition. No other thread may use it meanwhile.
  Result<> read_again(Client& client);

  const std::string& name() const { return name_; }
  TableId id() const { return id_; }
  // The id that it had before any replacement.
  TableId first_generation() const { return first_generation_; }
  const Schema& schema() const { return schema_; }
  // What a FeedRequest to this table must name.
  std::uint32_t stored_columns() const { return stored_columns_; }
  Level level() const { return level_; }
  bool may_have_gained_columns() const { return version_ != "1"; }
  // It rises by one with each change of the definition. Zero if the node has not told it.
  std::uint64_t version() const;
  // The source that alone may insert and update. Empty if there is none.
  const std::string& mirror() const { return mirror_; }
  // That of a replacement which is being filled.
  std::optional<TableId> stage_id() const { return stage_id_; }
  // See Catalog::losses(). Nodes refuse this command once that has changed.
  std::uint64_t losses() const { return losses_; }
  // Whether a rescue may have parted its rows from its sources' records.
  bool is_closed() const { return is_closed_; }
  // A rescue may have put a feed's record behind other partitions. After one, its generation goes on from the time of
  // day.
  TakeFeed next_take(const std::string& source, SourceTicket last) const;

  // A POST to a path below the table's.
  HttpRequest post(std::string_view path, const char* content_type, Bytes body) const;

  // These two change what mirror() gives. No other thread may use it meanwhile.
  Result<> set_mirror(Client& client, const std::string& source);
  Result<> end_mirror(Client& client, const std::string& source);
  // Takes the user's word for the records of all its files.
  Result<> reopen(Client& client) const;
  // It needs only the right to write.
  Result<bool> has_rows(Client& client) const;
  // Likewise for a mirror, and otherwise the right to read. It stops counting once it has enough.
  Result<std::uint64_t> count_rows(Client& client, std::uint64_t enough) const;
  // For a mirror: whether a client has deleted a row of it since level 4 began. Without a key, also since its copy.
  Result<bool> has_erased_rows(Client& client) const;
  // See Turn.
  Result<std::uint64_t> draw_turn(Client& client, bool raises) const;

  Result<ChangesOutcome> apply(Client& client, const FeedRequest& request) const;
  // Whether a partition has applied changes beyond the positions in the feed's record. Before level 4 none says so.
  Result<bool> is_ahead_of(Client& client, const SourceRecord& source) const;
  // For a feed that is about to be forgotten. Once this has passed, no partition takes a batch that is still under way.
  // None refuses reads for its half of a transaction or a copy either. The record gets the next ticket.
  Result<> fence_feed(Client& client, SourceRecord& source) const;
  Result<SourceRecords> use(Client& client, const SourceRequest& request) const;
  Result<SourceRecords> find_sources(Client& client, std::span<const std::string> names,
                                     std::span<const std::uint64_t> first_rows = {}) const;
  Result<SourceRecords> all_sources(Client& client) const;
  // Very many are made in parts, in their order.
  Result<> change_sources(Client& client, std::span<const SourceChange> changes) const;
  Result<> advance(Client& client, const SourceRecord& source, std::uint64_t position) const;
  // For rows without a key: a generation above any that a partition can know, though a rescue has put the record back.
  SourceTicket next_ticket(SourceTicket last) const;
  // Fences the source's loads, and marks its record so that no other begins.
  Result<> begin_deletion(Client& client, SourceRecord& source) const;
  // Deletes what a rescue or an unfinished correction may have left of a file's versions that 0.8.0 has replaced.
  Result<> delete_earlier_versions(Client& client, const SourceRecord& source) const;
  // Keeps its rows. A feed is fenced first, and its table is a mirror no longer.
  Result<> forget(Client& client, SourceRecord source);

  // These four scan the table. The first two give a number of rows.
  Result<std::uint64_t> count_rows_of(Client& client, const SourceRecord& source) const;
  Result<std::uint64_t> delete_rows_of(Client& client, const SourceRecord& source) const;
  Result<std::vector<EqualRow>> find_equal_rows(Client& client, const std::set<SoughtRow>& sought) const;
  // See Strays. It gives their positions, and how many of them are sought.
  Result<std::pair<std::set<std::uint64_t>, std::uint64_t>> find_strays(Client& client, Strays strays) const;

 private:
  HttpRequest request(const char* method, std::string_view path) const;
  template <class Answer>
  Result<Answer> ask(Client& client, std::string_view path, Bytes request, Duration patience = kPatience) const;
  Result<std::uint64_t> sweep(Client& client, SweepSource request, std::vector<EqualRow>* equal = nullptr) const;

  std::string name_;
  Schema schema_;
  std::uint32_t stored_columns_ = 0;
  std::string planned_;  // Empty unless `schema_` differs from the table's.
  bool may_forget_deleted_ = false;
  TableId id_;
  TableId first_generation_;
  Level level_ = kFirstLevel;
  std::optional<std::string> version_;
  std::uint64_t losses_ = 0;
  bool is_closed_ = false;
  ErasedRows erased_ = ErasedRows::come_back;
  std::string mirror_;
  std::string writer_;
  std::optional<TableId> stage_id_;
};

// The text of the file that --schema names, or nothing without one.
Result<std::string> read_schema_file(const std::string& path);

}  // namespace th::load
