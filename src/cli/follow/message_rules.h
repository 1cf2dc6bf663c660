#pragma once

#include "cli/follow/json_events.h"
#include "cli/follow/topic_rules.h"

namespace th::follow {

// What the meaning of a message depends on, beside its bytes.
struct Circumstances {
  Order order = Order::offsets;
  std::size_t lanes = 1;
  bool is_compacted = false;
  bool has_only_this_topic = false;  // No row of the table has come from elsewhere.
  bool follows_its_delete = false;   // The last message of its partition was a delete under the same key.
  bool opens_its_partition = false;  // The table has had no message of its partition.
};

struct Meaning {
  enum class Step : std::uint8_t {
    store,             // The changes, if there are any.
    pass_if_absent,    // The one change is an erase without a version. It is `fault` unless no such row is stored.
    empty_the_table,   // For a truncation.
    reject_and_store,  // A bad record, of which the changes hold all the same.
    stop,              // If the user goes on all the same, the changes hold.
  };

  Step step = Step::store;
  std::span<JsonEvents::Change> changes;  // They last until the next message is read.
  Error fault;
};

// It fails if the message can be read only with another option. `events` is for this schema.
Result<Meaning> meaning_of(JsonEvents& events, const Schema& schema, const Circumstances& given, std::string_view key,
                           std::optional<std::string_view> value);

}  // namespace th::follow
