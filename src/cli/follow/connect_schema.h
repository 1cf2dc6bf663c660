#pragma once

#include <deque>
#include <map>

#include "ingest/formats/json_fields.h"
#include "ingest/formats/read_options.h"

namespace th::follow {

// The `schema` that Kafka Connect may send beside a key or a value. Only that says in which unit a number counts time,
// as Debezium chooses it by each column's precision. Safe on any bytes. One thread.
class ConnectSchema {
 public:
  // Takes that of the next message, or the empty text if it has none.
  void reset(std::string_view json);
  // Until the next reset(). For that of a key, or an empty one, which does not show that its row came in an envelope.
  void count_as_of_envelope() { of_envelope_ = true; }

  // Makes a field of the message's row mean for this column what the schema says: a count becomes the text of its time,
  // which lasts until the next reset(). Code::conflict if the options lack the zone of that time.
  Result<> interpret(JsonField& field, const Column& column, const Schema& table, const ReadOptions& options);

 private:
  std::string json_;
  std::map<std::string, std::string, std::less<>> logical_types_;  // By field.
  bool describes_envelope_ = false;
  bool of_envelope_ = false;
  std::deque<std::string> times_;
};

}  // namespace th::follow
