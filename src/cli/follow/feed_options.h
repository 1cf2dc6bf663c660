#pragma once

#include "cli/follow/options.h"
#include "ingest/formats/cells.h"

// A feed's record keeps the options that decide what a value means. Were a key read in two ways, an update would add a
// second row, and a delete would miss.
namespace th::follow {

// Those entries of a record that commands have given.
load::Query kept_options(load::Query recorded);

// What the mark of an ended feed keeps of its record's options.
load::Query options_of_mark(const Schema& schema, const load::Query& recorded, bool has_rows);
// Whether a release that kept no options has stored rows of the feed with this record or mark.
bool is_of_old_feed(const load::Query& recorded);
// Lets a new record read times as the old feed of that record or mark did.
void inherit_old_version(load::Query& recorded, const load::Query& old);

// Until an upgrade is finished, a release that ignores the options may take a feed over. So the record has the
// generation of the last follower that heeded them, and under any other the feed counts as an old one. That moves no
// stored key, as until then a key that an old feed reads otherwise is refused with needs_finish().
inline constexpr const char* kHeededBy = "heeded";
bool is_heeded_by(const load::Query& recorded, std::uint64_t generation);
// The options of a feed that has stored rows, and whose record has this generation.
load::Query options_in_force(const Schema& schema, load::Query recorded, std::uint64_t generation);
inline constexpr const char* kNeedsFinish = "upgrade_unfinished";
std::unexpected<Error> needs_finish(const Column& column);
// Such a release would move the dates of stored keys and versions into a zone that has been added since.
Result<> check_added_zone(const Schema& schema, const ReadOptions& options);

// An entry of a record without a zone, whose table had keys that may be midnights in one. See ZoneDoubt.
inline constexpr const char* kUnknownZone = "unknown_zone";
// An entry with the mark_of_rescues() after which the feed's rows were stored, unless that is zero.
inline constexpr const char* kRescues = "rescues";

// What the record of a feed is to keep. `before` is nothing if no stored row has come from the feed.
// It refuses options that could read a stored key or version otherwise.
Result<load::Query> options_to_record(const Schema& schema, const load::Query& given,
                                      const std::optional<load::Query>& before);

Result<ReadOptions> options_to_read_with(const load::Query& given, const load::Query& recorded);

// A feed has no end at which its numbers could be judged together, as a file's are. So a text like 1.234 is
// Code::conflict, unless the feed is an old one and has always read that with a decimal point. So is a decimal comma.
Result<> check_marks(const DecimalMarks& marks, const Schema& schema, const ReadOptions& options);

// A date in a key or a version needs the zone in which the stored ones were read, and no record may have kept that.
class ZoneDoubt {
 public:
  explicit ZoneDoubt(const ReadOptions& options);
  // Code::conflict if the text is such a date.
  Result<> check(const Schema& schema, const Column& column, std::string_view text) const;

 private:
  ReadOptions in_utc_;
  ReadOptions elsewhere_;
};

}  // namespace th::follow
