#include "cli/follow/message_rules.h"

#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

using enum Meaning::Step;

Meaning stop_for(std::string cause, std::span<JsonEvents::Change> changes = {}) {
  return {stop, changes, {Code::conflict, kChangesLost, std::move(cause)}};
}

Meaning truncation(const Circumstances& given) {
  if (given.order == Order::none)
    return {reject_and_store, {}, {Code::bad_request, "bad_row", "a table without a key takes no truncation"}};
  if (given.order == Order::versions)
    return stop_for("a truncation has no version. Only a table without a version_by can follow it");
  if (given.lanes > 1) return stop_for("a truncation has no order with the messages of the other partitions");
  if (!given.has_only_this_topic)
    return stop_for("a truncation would erase rows that --keep-rows has kept. If it may, give --copy-again once");
  return {empty_the_table};
}

Meaning lacks_version(JsonEvents::Shape shape, std::span<JsonEvents::Change> changes) {
  if (shape != JsonEvents::Shape::tombstone) {
    return stop_for(
        "a delete has no version, and in a table with a version_by every change needs one. Give the source's table "
        "REPLICA IDENTITY FULL and this command --replica-identity=full, or remove the version_by");
  }
  return {pass_if_absent,
          changes,
          {Code::conflict, kChangesLost,
           "a message without a value has no version, and the table has its row. If that is to go, delete it and run "
           "this command again. Send each delete with its version, and keep a compacted topic's min.compaction.lag.ms "
           "above any lag, or else remove the version_by"}};
}

// Each message is read as a text of its own.
Error without_line(Error error) {
  std::string& cause = error.detail;
  if (cause.starts_with("line 1, ") || cause.starts_with("line 1: ")) cause.erase(0, cause.find(' ', 5) + 1);
  return error;
}

}  // namespace

Result<Meaning> meaning_of(JsonEvents& events, const Schema& schema, const Circumstances& given, std::string_view key,
                           std::optional<std::string_view> value) {
  // It adds nothing to that delete. If both are repeats, the row may have been made again.
  if (!value && given.follows_its_delete) return Meaning();
  const Result<JsonEvents::Shape> shape = events.read(key, value);
  if (shape == JsonEvents::Shape::truncation) return truncation(given);
  Meaning meaning;
  if (!shape) {
    const bool is_bad = shape.error().code != Code::conflict;
    // Retention has taken the delete before this tombstone, and so the table never had its row.
    if (is_bad && !value && given.opens_its_partition && given.has_only_this_topic) return Meaning();
    if (!is_bad && shape.error().reason != kChangesLost) return std::unexpected(shape.error());
    meaning = {is_bad ? reject_and_store : stop, {}, without_line(shape.error())};
    events.salvage(/*removes_row=*/given.order == Order::offsets);
  }
  meaning.changes = events.changes();
  const auto is_unversioned = [&](const JsonEvents::Change& change) {
    return change.row.at(position_of(schema, schema.version_by)) == Value();
  };
  if (given.order == Order::versions && std::ranges::any_of(meaning.changes, is_unversioned))
    return lacks_version(shape.value_or(JsonEvents::Shape::changes), meaning.changes);
  if (given.is_compacted && meaning.step == store && !events.is_keyed_by_its_row()) {
    return stop_for(
        "the topic is compacted, and the message's key is not the table's primary key, so compaction can drop the "
        "changes of other rows. Make the two equal, as with Debezium's message.key.columns, or end the compaction",
        meaning.changes);
  }
  return meaning;
}

}  // namespace th::follow
