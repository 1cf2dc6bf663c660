#pragma once

#include "cli/load/named_files.h"
#include "cli/load/plan.h"

// What a file's content says about a record. Each of these may read the file again.
namespace th::load {

// That from which its rows were read, unpacked.
TextSum text_of(const SourceRecord& record);

Result<Match> match_of(const CheckedFile& file, const SourceRecord& record);

// How many of its first rows have been stored under its name with the same text, by its `earlier` record.
Result<std::uint64_t> rows_known(const NamedFile& named);

// Other options may give a moved file another first row, and its rows other keys. This gives one of `others` that was
// loaded from the bytes with which the file begins.
Result<std::optional<SourceRecord>> find_read_otherwise(const CheckedFile& file, const SourceRecords& others);

// A file beside it that is the one which was loaded under its name, if that has been renamed.
Result<std::optional<std::string>> find_predecessor(const NamedFile& named, const SourceRecord& record);

// A pipe may give the same rows in another order. This gives an earlier one of `all` whose first row it has.
Result<std::optional<SourceRecord>> find_earlier_pipe(const CheckedFile& file, const SourceRecords& all);

// Whether its unpacked text begins with the other's.
Result<bool> has_text_of(const CheckedFile& file, const CheckedFile& other);

}  // namespace th::load
