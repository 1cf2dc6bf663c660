#pragma once

#include "record.h"
#include "writer.h"

namespace tallybench {

// {"p50_ms", "p99_ms", "p999_ms", "max_ms"}, all 0 for no samples.
Json percentiles(std::vector<int64_t> samples_us);
// {"overall", "classes", "timeline"} of the timed calls. A call belongs to the second for which it was scheduled.
Json summarise_calls(const Records& records, int64_t length_us, int64_t deadline_ms);
void add_writes(Json& report, const WriteLog& log, int64_t body_rows, int64_t length_us);
// Divides the processor time of each role by the calls that were answered on time.
void add_cpu_a_call(Json& report);
void add_check(Json& report, const Json& check);

void print_timeline(const Json& report);
void print_run(const Json& report);
void print_check(const Json& check);

}  // namespace tallybench
