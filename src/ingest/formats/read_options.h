#pragma once

#include <absl/time/time.h>

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"
#include "partition/source_record.h"
#include "rows/column/schema.h"

namespace th {

enum class Format : std::uint8_t { csv, json };
enum class DateOrder : std::uint8_t { unknown, day_first, month_first, year_first };
// Whether a quote at the start of a field encloses it. If unknown it does, unless it seems to swallow rows.
enum class Quotes : std::uint8_t { unknown, enclose, text };
// What a backslash between tabs is. If unknown it is text, unless the file also has \N for no value.
enum class Backslashes : std::uint8_t { unknown, text, escape };

// What becomes of a line of CSV that has nothing but spaces, if the table could hold it as a row.
enum class SpaceRows : std::uint8_t { reject, skip, keep };
// Unquoted text keeps its spaces, unless the header has one after each delimiter. The others take no account of it.
enum class Spaces : std::uint8_t { keep, trim, untrimmed };

// Where a piece of a file stands in its source.
struct SourcePlace {
  std::uint64_t name_hash = 0;
  SourceTicket ticket;
  std::uint64_t after = 0;  // The rows before it.
};
// As the option `place` takes it.
std::string spell_place(const SourcePlace& place);

// Values for the columns that a file lacks, by name, as folders such as country=DE/ give them. Nothing is null.
using FolderValues = std::map<std::string, std::optional<std::string>>;
// Of the folders in a path. Its last part is the file's name, and does not count.
FolderValues folder_values(std::string_view path);
inline constexpr std::string_view kNullFolder = "__HIVE_DEFAULT_PARTITION__";

// Settles what a file cannot say for itself. With the defaults, whatever could mean two things is refused.
struct ReadOptions {
  char delimiter = 0;     // Zero finds it from the header.
  char decimal_mark = 0;  // Zero takes either, where only one reading is possible.
  DateOrder date_order = DateOrder::unknown;
  std::optional<absl::TimeZone> timezone;  // Of times without an offset.
  std::optional<int> epoch_exponent;       // A number in a timestamp column counts 10^this microseconds.
  bool truncate_nanoseconds = false;
  std::optional<int> century_start;  // The first of the hundred years that two digits can name.
  Quotes quotes = Quotes::unknown;
  std::optional<std::string> null_text;
  Spaces spaces = Spaces::keep;
  SpaceRows space_rows = SpaceRows::reject;
  bool ignore_unknown_columns = false;
  bool partial_rows = false;               // Those of an update, which may leave out any column but the primary key.
  bool keys_suffice = false;               // For a deletion. Only a row that brings no numbers must then be whole.
  const Result<>* sink_verdict = nullptr;  // If the sink makes this an error, the reading ends with it.
  Backslashes backslashes = Backslashes::unknown;
  bool strip_apostrophes = false;
  // For a topic: the version of its table when it began, or zero if that was before release 0.10.0,
  std::uint64_t first_table_version = 0;
  bool iso_times_were_utc = false;  // and whether an earlier release has stored its rows. See ConnectSchema.
  bool keep_near_1970 = false;
  bool keep_totals = false;
  bool keep_headers = false;
  // Only for the repeat of a write that an earlier release took.
  bool twins_are_unknown = false;  // A name that fits several columns counts as that of none.
  bool quoted_names_pad = true;    // A header such as "a", "b" has spaces after its delimiters.
  bool any_year_or_digits = false;
  bool any_title = false;
  FolderValues folders;
  bool keep_null_folders = false;  // `null_text` does not apply to them.
  bool nan_folders = false;        // The text `nan` takes its place there.

  // For a follower, which must read a key as it did for the rows that it has stored.
  bool dates_in_utc = false;                        // `timezone` moves no date's midnight.
  std::shared_ptr<std::atomic<bool>> saw_utc_date;  // If there is one, a date that is read without a zone sets it.
  bool old_feed = false;                            // A release up to 0.7.0 began it, or may have had it since.
  std::string old_version;                          // The column that was its table's version_by then.

  // For a table that numbers its rows.
  std::optional<std::string> source;  // Sets a body apart from an equal one, in the place of its key.
  std::uint64_t source_id = 0;        // As digest_of() takes it.
  std::uint32_t old_columns = 0;      // If not zero, the rows are numbered as an OldRun of this many columns.

  // For a piece of a file, which its sender has read whole.
  bool piece = false;
  std::uint64_t skipped_lines = 0;  // Of the file, left out before the first row. Only errors use it.
  std::optional<SourcePlace> place;
  std::optional<std::uint64_t> sum_of_times;  // As the sender read them, by its own rules for the zone.
};

// Turns off the doubts that releases before 0.3.0 did not have, and reads headers as they did.
void read_as_before(ReadOptions& options);

// Whether the value of a folder stands for none, if its column can do without one.
bool means_null(const std::optional<std::string>& folder_value, const ReadOptions& options);

// Whether its value decides which stored row a change replaces.
bool is_key_or_version(const Schema& schema, const Column& column);

// Whether every row must have the column.
bool is_needed(const Schema& schema, const Column& column, const ReadOptions& options);

// An option as the query of a write and the flags of `load` both name it.
struct ReadOptionName {
  const char* name;
  const char* values;
  const char* help;
};
std::span<const ReadOptionName> read_option_names();

using ZoneFinder = std::optional<absl::TimeZone>(const std::string& name);

// An unknown name or value is Code::bad_request. Without `find_zone`, a time zone must be an offset.
Result<ReadOptions> parse_read_options(const std::map<std::string, std::string>& options,
                                       ZoneFinder* find_zone = nullptr);

// Refuses a body that is said to be in another charset than UTF-8, unless it reads the same in both.
Result<Format> format_of(std::string_view content_type, std::string_view body);

}  // namespace th
