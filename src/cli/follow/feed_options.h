#pragma once

#include "cli/follow/options.h"
#include "ingest/formats/cells.h"

// A feed's record keeps the options that decide what a value means. Were a key read in two ways, an update would add a
// second row, and a delete would miss.
namespace th::follow {

// Those entries of a record that commands have given.
load::Query kept_options(load::Query recorded);

// Whether release 0.7.0, which kept no options, has stored rows of the feed that has these in force.
bool is_of_old_feed(const load::Query& recorded);
// The options of a record whose feed has stored rows.
load::Query options_in_force(const Schema& schema, const SourceRecord& record);

// This entry says that a feed without a zone has stored no bare date yet. It names the generation of the follower that
// would take it out first, so it ends when one of an earlier release takes over.
inline constexpr const char* kNoDates = "no_dates";
// Whether the feed with these options in force may have stored a bare date as its midnight in UTC, for want of a zone.
bool may_have_utc_dates(const Schema& schema, const load::Query& recorded);
// Makes a new feed go on with that.
void keep_utc_dates(load::Query& recorded);

// What the record of a feed is to keep. `before` is nothing if no stored row has come from the feed.
// It refuses options that could read a stored key or version otherwise, and demands those that no record has kept.
// A mirror must equal a new copy, so its stored dates may not move either. Any other table keeps its dates in UTC.
Result<load::Query> options_to_record(const Schema& schema, const load::Query& given,
                                      const std::optional<load::Query>& before, bool is_mirror = false);

// Entries of a topic's record from release 0.10.0 on. See ReadOptions::first_table_version.
inline constexpr const char* kFirstTableVersion = "first_table_version";
inline constexpr const char* kIsoTimes = "iso_times";

Result<ReadOptions> options_to_read_with(const load::Query& given, const load::Query& recorded);

// A feed has no end at which its numbers could be judged together, as a file's are. So a text like 1.234 is
// Code::conflict, and so is a decimal comma.
Result<> check_marks(const DecimalMarks& marks, const Schema& schema, const ReadOptions& options);

}  // namespace th::follow
