#pragma once

#include "partition/write_memory.h"

// A partition's notes of the files whose rows it has taken. See SourceTrace. Errors are local faults.
namespace th {

// `place` is as in WriteMemory::remember().
Result<> leave_trace(WriteMemory& writes, TableId table, const SourceTrace& trace, std::int64_t place);
Result<SourceTraces> find_traces(WriteMemory& writes, const AskTraces& ask);

}  // namespace th
