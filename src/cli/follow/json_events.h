#pragma once

#include "ingest/formats/json_rows.h"
#include "partition/change_batch.h"

namespace th::follow {

// Reads the messages of a topic: rows as JSON, tombstones, or the envelopes of Debezium. No table can hold a nested
// value, so no row looks like an envelope. Safe on any bytes. One thread.
class JsonEvents {
 public:
  struct Change {
    RowChange::Kind kind = RowChange::Kind::put;
    std::vector<Value> row;
    std::vector<std::uint32_t> kept;
  };

  // `envelopes` is whether the topic has had any. The options outlive it.
  JsonEvents(const Schema& schema, const ReadOptions& options, bool envelopes);

  // Up to two changes, which last until the next call. In a table without a key, the caller numbers the row.
  Result<std::span<Change>> read(std::string_view key, std::optional<std::string_view> value);
  bool has_seen_envelopes() const { return envelopes_; }
  // A hash of all but the values of a message's key. It is 0 unless that has only columns of the primary key, so two
  // keys of one row that have the same spelling are the same bytes.
  std::uint32_t spelling_of(std::string_view key);

 private:
  // The fields of an object, with the buffers that they point into.
  struct Object {
    Result<> parse(std::string_view json, bool alone);
    Result<> parse(const Object& outer, const JsonField& field);
    // Kafka Connect may wrap a key or a value as {"schema": ..., "payload": ...}.
    Result<> parse_unwrapped(std::string_view json);
    const JsonField* find(std::string_view name, JsonField::Kind kind) const;

    JsonFields parser;
    std::string_view text;
    std::vector<JsonField> fields;
  };

  Result<> read_tombstone(std::string_view key);
  Result<> read_envelope(std::string_view operation, std::string_view key);
  Result<> read_row(Object& object);
  Result<> read_key(const Object& object, RowChange::Kind kind);
  Result<> check_identity(std::string_view key);

  const Schema schema_;
  const Schema of_keys_;
  const bool numbered_;
  const ColumnNames names_;
  ReadOptions partial_;
  JsonRows rows_;
  JsonRows patches_;
  JsonRows keys_;
  bool envelopes_;
  Object key_;
  Object value_;
  Object before_;
  Object after_;
  std::vector<Change> changes_;
};

}  // namespace th::follow
