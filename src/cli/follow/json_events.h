#pragma once

#include "cli/follow/connect_schema.h"
#include "cli/follow/row_memory.h"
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
    RowChange::Kind kind = RowChange::Kind::put;  // Or an erase, whose row has only its key and maybe its version.
    std::vector<Value> row;
  };
  enum class Shape : std::uint8_t { changes, tombstone, truncation };

  // `envelopes` is whether the topic has had any. The options outlive it.
  JsonEvents(const Schema& schema, const ReadOptions& options, bool full_identity, bool envelopes);

  // Code::bad_request for a bad record, and kChangesLost if the message lacks a value. Any other Code::conflict asks
  // for an option.
  Result<Shape> read(std::string_view key, std::optional<std::string_view> value);
  bool has_seen_envelopes() const { return envelopes_; }

  // All that follows is about the last message, and lasts until the next.
  // Up to two: a move is an erase and a put. In a table without a key, the caller numbers the row.
  std::span<Change> changes() { return changes_; }
  // After an error, makes the changes those that hold all the same: a row has left its old key, which no later message
  // will name. With `removes_row`, the row that could not be read goes too, if its key can be read.
  void salvage(bool removes_row);
  // For an envelope that says where it lies in the log of PostgreSQL.
  std::optional<LoggedEvent> logged_event();
  // Whether the message's key is the primary key of each change.
  bool is_keyed_by_its_row();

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

  enum class Version : std::uint8_t { counts, may_be_a_filler };

  // A column of the primary key that the object or the message's key lacks, or null.
  const Column* missing_from(const Object& object) const;
  const Column* missing_from_key();
  Result<bool> is_envelope() const;
  void leave_out_twins(Object& object);
  Result<> interpret(std::span<JsonField> fields, ConnectSchema& described) const;
  Result<> read_tombstone();
  bool has_column_for_marks() const;
  Result<> read_plain();
  Result<> read_envelope(std::string_view operation);
  Result<> read_before(const JsonField& before, bool is_delete);
  Result<> read_row(Object& object);
  // It fails unless the primary key of that row is sure to be no filler.
  Result<Version> version_of_old_row();
  Result<std::vector<Value>> read_message_key(Version version);
  Result<std::vector<Value>> read_key(JsonRows& reader, const Object& object, ConnectSchema& described,
                                      Version version);

  const Schema schema_;
  const Schema of_keys_;
  const ReadOptions& options_;
  const bool full_identity_;
  const bool numbered_;
  const ColumnNames names_;
  const Schema first_schema_;  // With the names that the columns had when the feed began.
  JsonRows rows_;
  JsonRows old_keys_;
  JsonRows new_keys_;
  JsonRows message_keys_;
  bool envelopes_;
  std::string_view key_text_;
  Object key_;
  Object value_;
  Object before_;
  Object after_;
  Object source_;
  const Object* row_ = nullptr;  // The one of these with the new row.
  std::vector<Change> changes_;
};

}  // namespace th::follow
