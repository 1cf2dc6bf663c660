#include "cli/follow/feed_options.h"

#include "ingest/formats/timestamps.h"
#include "sandbox/time_zones.h"

namespace th::follow {
namespace {

// Every record has this entry, but those of releases that kept no options.
constexpr const char* kBegun = "begun";
constexpr const char* kWithZone = "with-zone";
constexpr const char* kWithoutZone = "without-zone";
constexpr const char* kUnrecorded = "unrecorded";
constexpr const char* kUnrecordedWithoutZone = "unrecorded-without-zone";
// For such a feed, the table's version_by when the options were first kept.
constexpr const char* kOldVersion = "old_version";

constexpr std::array kKept{"timezone", "epoch", "date_order", "century_start", "decimal_mark"};

// Whether the change can give a text another value. Most new options only settle what has been refused until then.
bool can_move(const Column& column, std::string_view option, bool is_new, std::string_view value) {
  if (option != "decimal_mark") return !is_new && column.type == ColumnType::timestamp;
  if (is_new) return takes_doubtful_numbers(column) && (value == "comma" || value == ",");
  return column.type != ColumnType::timestamp && column.type != ColumnType::string;
}

}  // namespace

load::Query kept_options(load::Query recorded) {
  load::Query kept;
  for (const char* option : kKept) kept.insert(recorded.extract(option));
  return kept;
}

bool is_of_old_feed(const load::Query& recorded) {
  return recorded.contains(kBegun) && recorded.at(kBegun).starts_with(kUnrecorded);
}

void inherit_old_version(load::Query& recorded, const load::Query& old) {
  recorded.erase(kOldVersion);
  if (const auto entry = old.find(kOldVersion); entry != old.end()) recorded.insert(*entry);
}

bool is_heeded_by(const load::Query& recorded, std::uint64_t generation) {
  return recorded.contains(kHeededBy) && recorded.at(kHeededBy) == std::to_string(generation);
}

load::Query options_in_force(const Schema& schema, load::Query recorded, std::uint64_t generation) {
  if (!recorded.contains(kHeededBy) || is_heeded_by(recorded, generation)) return recorded;
  recorded[kBegun] = recorded[kBegun].ends_with(kWithoutZone) ? kUnrecordedWithoutZone : kUnrecorded;
  if (schema.version_by) recorded[kOldVersion] = schema.find(schema.version_by)->name;
  return recorded;
}

std::unexpected<Error> needs_finish(const Column& column) {
  return fail(Code::conflict, kNeedsFinish,
              "release 0.7.0 would read the column {} otherwise, so after going back to it, changes would miss their "
              "rows. Run `tallyhost upgrade finish`, and then this command again",
              column.name);
}

Result<> check_added_zone(const Schema& schema, const ReadOptions& options) {
  if (!options.may_go_back || !options.dates_in_utc || !options.timezone || options.timezone->name() == "UTC")
    return {};
  for (const Column& column : schema.columns)
    if (column.type == ColumnType::timestamp && is_key_or_version(schema, column)) return needs_finish(column);
  return {};
}

load::Query options_of_mark(const Schema& schema, const load::Query& recorded, bool has_rows) {
  load::Query kept = kept_options(recorded);
  const bool is_unrecorded = recorded.empty() && has_rows;
  if (is_unrecorded || is_of_old_feed(recorded)) kept[kBegun] = kUnrecorded;
  inherit_old_version(kept, recorded);
  if (is_unrecorded && schema.version_by) kept[kOldVersion] = schema.find(schema.version_by)->name;
  return kept;
}

Result<load::Query> options_to_record(const Schema& schema, const load::Query& given,
                                      const std::optional<load::Query>& before) {
  load::Query recorded = before.value_or(load::Query{{kBegun, given.contains("timezone") ? kWithZone : kWithoutZone}});
  recorded.try_emplace(kBegun, given.contains("timezone") ? kUnrecorded : kUnrecordedWithoutZone);
  if (before && before->empty() && schema.version_by) recorded[kOldVersion] = schema.find(schema.version_by)->name;
  if (given.contains("timezone") && recorded.erase(kUnknownZone) > 0) {
    recorded[kBegun] = is_of_old_feed(recorded) ? kUnrecorded : kWithZone;
    recorded["timezone"] = given.at("timezone");
  }
  for (const char* option : kKept) {
    if (!given.contains(option)) continue;
    const std::string& value = given.at(option);
    const std::string earlier = std::exchange(recorded[option], value);
    if (!before || before->empty() || earlier == value) continue;
    // A zone leaves the dates alone only if the feed is known to have begun without one.
    const bool is_new =
        earlier.empty() && (option != std::string_view("timezone") || recorded[kBegun].ends_with(kWithoutZone));
    for (const Column& column : schema.columns) {
      if (!is_key_or_version(schema, column) || !can_move(column, option, is_new, value)) continue;
      return fail(Code::conflict, "other_options",
                  "{} could give the column {} other values than the stored rows have, which were read {}. Leave the "
                  "option out, or start anew: from PostgreSQL with --copy-again, and from Kafka in an empty table",
                  load::spell_options({{option, value}}), column.name,
                  earlier.empty() ? "without it" : "with " + load::spell_options({{option, earlier}}));
    }
  }
  return recorded;
}

Result<ReadOptions> options_to_read_with(const load::Query& given, const load::Query& recorded) {
  load::Query all = kept_options(recorded);
  all.insert(given.begin(), given.end());
  ReadOptions options = TH_TRY(parse_read_options(all, find_system_zone));
  options.dates_in_utc = recorded.at(kBegun).ends_with(kWithoutZone);
  options.old_feed = is_of_old_feed(recorded);
  options.may_go_back = recorded.contains(kHeededBy);
  options.unknown_zone = recorded.contains(kUnknownZone);
  if (recorded.contains(kOldVersion)) options.old_version = recorded.at(kOldVersion);
  return options;
}

Result<> check_marks(const DecimalMarks& marks, const Schema& schema, const ReadOptions& options) {
  if (!marks.first_doubt && !marks.saw_comma && !options.old_feed) {
    return fail(
        Code::conflict, "unknown_decimal_mark",
        "in a text like 1.234, the point may separate thousands. Give --decimal-mark=point or --decimal-mark=comma");
  }
  if (!marks.saw_comma || options.decimal_mark != 0 || std::ranges::none_of(schema.columns, takes_doubtful_numbers))
    return {};
  return fail(
      Code::conflict, "unknown_decimal_mark",
      "a text has a decimal comma, so the point in one like 1.234 may separate thousands. Give --decimal-mark=comma, "
      "or --decimal-mark=point if this is a bad record");
}

ZoneDoubt::ZoneDoubt(const ReadOptions& options) : in_utc_(options), elsewhere_(options) {
  elsewhere_.timezone = absl::FixedTimeZone(3600);
  elsewhere_.dates_in_utc = false;
}

Result<> ZoneDoubt::check(const Schema& schema, const Column& column, std::string_view text) const {
  if (!in_utc_.unknown_zone || column.type != ColumnType::timestamp || !is_key_or_version(schema, column)) return {};
  const Result<std::int64_t> time_us = parse_timestamp(text, in_utc_);
  if (!time_us || parse_timestamp(text, elsewhere_).value_or(*time_us) == *time_us) return {};
  return fail(Code::conflict, "unknown_zone",
              "the column {} has a date, and its stored values may be midnights in another zone than UTC. Give the "
              "--timezone with which they were read, or --timezone=UTC",
              column.name);
}

}  // namespace th::follow
