#include "cli/follow/feed_options.h"

#include <absl/strings/numbers.h>

#include "base/contains.h"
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
// Release 0.8.0 wrote these two. The first is the generation of the last follower that heeded the options, while 0.7.0
// could still take the feed over. The second says that stored keys may have been read in a zone that is not known.
constexpr const char* kHeededBy = "heeded";
constexpr const char* kUnknownZone = "unknown_zone";

constexpr std::array kKept{"timezone", "epoch", "date_order", "century_start", "decimal_mark"};

// Whether the change can give a text another value. Most new options only settle what has been refused until then.
bool can_move(const Column& column, std::string_view option, bool is_new, std::string_view value) {
  if (option != "decimal_mark") return !is_new && column.type == ColumnType::timestamp;
  if (is_new) return takes_doubtful_numbers(column) && (value == "comma" || value == ",");
  return column.type != ColumnType::timestamp && column.type != ColumnType::string;
}

bool has_times(const Schema& schema) {
  return std::ranges::any_of(schema.columns, [](const Column& column) { return column.type == ColumnType::timestamp; });
}

// Only the user knows how the stored rows of such a feed were read.
Result<> check_stated(const Schema& schema, const load::Query& given, const load::Query& before) {
  const bool lacks_zone =
      (before.empty() || before.contains(kUnknownZone)) && !given.contains("timezone") && has_times(schema);
  const bool lacks_mark =
      before.empty() && !given.contains("decimal_mark") && std::ranges::any_of(schema.columns, takes_doubtful_numbers);
  if (!lacks_zone && !lacks_mark) return {};
  return fail(Code::conflict, "unstated_options",
              "an earlier release has stored rows of this source, and has not kept how it read them. Give all options "
              "that it had once more. If it had no {0}, give {0}={1}",
              lacks_zone ? "--timezone" : "--decimal-mark", lacks_zone ? "UTC" : "point");
}

}  // namespace

load::Query kept_options(load::Query recorded) {
  load::Query kept;
  for (const char* option : kKept) kept.insert(recorded.extract(option));
  return kept;
}

bool is_of_old_feed(const load::Query& recorded) {
  return !recorded.contains(kBegun) || recorded.at(kBegun).starts_with(kUnrecorded);
}

load::Query options_in_force(const Schema& schema, const SourceRecord& record) {
  load::Query recorded = record.options;
  if (recorded.contains(kNoDates) && recorded.at(kNoDates) != std::to_string(record.ticket.generation))
    recorded.erase(kNoDates);
  const auto heeded = recorded.extract(kHeededBy);
  if (heeded.empty() || heeded.mapped() == std::to_string(record.ticket.generation)) return recorded;
  recorded[kBegun] = recorded[kBegun].ends_with(kWithoutZone) ? kUnrecordedWithoutZone : kUnrecorded;
  if (schema.version_by) recorded[kOldVersion] = schema.find(schema.version_by)->name;
  return recorded;
}

bool may_have_utc_dates(const Schema& schema, const load::Query& recorded) {
  return recorded.contains(kBegun) && recorded.at(kBegun).ends_with(kWithoutZone) && !recorded.contains(kNoDates) &&
         has_times(schema);
}

void keep_utc_dates(load::Query& recorded) {
  recorded[kBegun] = kWithoutZone;
  recorded.erase(kNoDates);
}

Result<load::Query> options_to_record(const Schema& schema, const load::Query& given,
                                      const std::optional<load::Query>& before, bool is_mirror) {
  if (before) TH_TRY(check_stated(schema, given, *before));
  load::Query recorded = before.value_or(load::Query{{kBegun, given.contains("timezone") ? kWithZone : kWithoutZone}});
  recorded.try_emplace(kBegun, given.contains("timezone") ? kUnrecorded : kUnrecordedWithoutZone);
  if (before && before->empty() && schema.version_by) recorded[kOldVersion] = schema.find(schema.version_by)->name;
  if (given.contains("timezone") && recorded.erase(kUnknownZone) > 0) {
    recorded[kBegun] = is_of_old_feed(recorded) ? kUnrecorded : kWithZone;
    recorded["timezone"] = given.at("timezone");
  }
  if (!before && !given.contains("timezone")) recorded[kNoDates] = "";
  if (is_mirror && given.contains("timezone") && !contains(recorded, *given.find("timezone")) &&
      parse_offset(given.at("timezone")) != 0 && may_have_utc_dates(schema, recorded)) {
    return fail(Code::conflict, "other_options",
                "{} moves the midnight of a bare date, and the table may have some that were read in UTC. To move them "
                "too, give --copy-again once. To keep a topic's rows, and its dates in UTC, run this command with "
                "--end, and then with --keep-rows",
                load::spell_options({{"timezone", given.at("timezone")}}));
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
                  "option out, or start anew: in a mirror with --copy-again, and otherwise in an empty table",
                  load::spell_options({{option, value}}), column.name,
                  earlier.empty() ? "without it" : "with " + load::spell_options({{option, earlier}}));
    }
  }
  if (given.contains("timezone") && recorded.erase(kNoDates) > 0) recorded[kBegun] = kWithZone;
  return recorded;
}

Result<ReadOptions> options_to_read_with(const load::Query& given, const load::Query& recorded) {
  load::Query all = kept_options(recorded);
  all.insert(given.begin(), given.end());
  ReadOptions options = TH_TRY(parse_read_options(all, find_system_zone));
  options.dates_in_utc = recorded.at(kBegun).ends_with(kWithoutZone);
  options.old_feed = is_of_old_feed(recorded);
  options.iso_times_were_utc = !recorded.contains(kIsoTimes);
  if (recorded.contains(kFirstTableVersion))
    std::ignore = absl::SimpleAtoi(recorded.at(kFirstTableVersion), &options.first_table_version);
  if (recorded.contains(kOldVersion)) options.old_version = recorded.at(kOldVersion);
  return options;
}

Result<> check_marks(const DecimalMarks& marks, const Schema& schema, const ReadOptions& options) {
  if (!marks.first_doubt && !marks.saw_comma) {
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

}  // namespace th::follow
