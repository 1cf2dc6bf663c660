#pragma once

#include "cli/follow/connect_schema.h"
#include "cli/follow/feed_options.h"
#include "cli/follow/options.h"
#include "ingest/formats/json_rows.h"
#include "partition/change_batch.h"

namespace th::follow {

// Reads the messages of a topic: rows as JSON, tombstones, or the envelopes of Debezium. Safe on any bytes. One thread.
//
// An envelope's `before` has all columns, but those outside the source's replica identity hold their defaults or zeros,
// and nothing in the envelope tells those from data. So without the user's word for the full identity, only the columns
// of the message's key count.
class JsonEvents {
 public:
  struct Change {
    RowChange::Kind kind = RowChange::Kind::put;
    std::vector<Value> row;
    std::vector<std::uint32_t> kept;
  };

  // `envelopes` is whether the topic has had any. The options outlive it.
  JsonEvents(const Schema& schema, const ReadOptions& options, ReplicaIdentity identity, bool envelopes);

  // Up to two changes, which last until the next call. In a table without a key, the caller numbers the row.
  // Code::conflict if the message can be read only on the user's word, and Code::bad_request for a bad record.
  Result<std::span<Change>> read(std::string_view key, std::optional<std::string_view> value);
  // After a bad record, what holds of it all the same: a row has left its old key, which no later message will name.
  std::span<Change> salvage();
  // That of the last message's new row as a text, if it can be read, as it often can in a bad record.
  std::optional<std::string> primary_key();
  // That row with only its primary key and version, or no values if they cannot be read. They last until the next call.
  std::vector<Value> key_and_version();
  bool has_seen_envelopes() const { return envelopes_; }
  // Whether a delete of the last message's row would leave no version behind.
  bool deletes_drop_versions() const { return (envelopes_ || has_mark_) && identity_ != ReplicaIdentity::full; }
  // A hash of all but the values of a message's key. It is 0 unless that has only columns of the primary key, so two
  // keys of one row that have the same spelling are the same bytes.
  std::uint32_t spelling_of(std::string_view key);
  // A column of the primary key that the message's key lacks, or null.
  const Column* missing_from(std::string_view key);

 private:
  // The fields of an object, with the buffers that they point into.
  struct Object {
    Result<> parse(std::string_view json, bool alone);
    Result<> parse(const Object& outer, const JsonField& field);
    // Kafka Connect may wrap a key or a value as {"schema": ..., "payload": ...}.
    Result<> parse_unwrapped(std::string_view json);
    const JsonField* find(std::string_view name, JsonField::Kind kind) const;

    JsonFields parser;
    ConnectSchema schema;  // Of the wrapper, if there was one.
    std::string_view text;
    std::vector<JsonField> fields;
  };

  const Column* missing_from(const Object& object) const;
  Result<bool> is_envelope() const;
  Result<> interpret(std::span<JsonField> fields, ConnectSchema& described) const;
  Result<> read_tombstone(std::string_view key);
  Result<> read_plain(std::string_view key);
  Result<> read_envelope(std::string_view operation, std::string_view key);
  Result<> read_before(const JsonField& before, std::string_view key, RowChange::Kind kind);
  Result<> read_row(Object& object);
  Result<> check_old_feeds_delete();
  enum class Version : std::uint8_t { counts, may_be_a_filler };
  // It fails unless the primary key of that row is sure to be no filler.
  Result<Version> version_of_old_row(std::string_view key);
  Result<std::vector<Value>> read_key(JsonRows& reader, const Object& object, ConnectSchema& described,
                                      Version version);

  const Schema schema_;
  const Schema of_keys_;
  const ReplicaIdentity identity_;
  const bool numbered_;
  const ColumnNames names_;
  const ZoneDoubt zone_doubt_;
  ReadOptions partial_;
  JsonRows rows_;
  JsonRows patches_;
  JsonRows keys_;
  JsonRows new_keys_;
  bool envelopes_;
  bool has_mark_ = false;  // The last message says by `__deleted` whether it is a delete.
  Object key_;
  Object value_;
  Object before_;
  Object after_;
  const Object* row_ = nullptr;  // The one of these with the new row.
  std::vector<Change> changes_;
};

}  // namespace th::follow
