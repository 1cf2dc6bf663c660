#include "partition/source_traces.h"

#include "base/codec.h"
#include "partition/taken_rows.h"

namespace th {
namespace {

// Each file has a trace in many partitions, so they cannot stay as long as its record. Replicas rest on this.
constexpr Duration kTraceRetention = std::chrono::days(30);

}  // namespace

Result<> leave_trace(WriteMemory& writes, TableId table, const SourceTrace& trace, std::int64_t place) {
  return writes.put(id_of_note("trace", table, trace.key), encode(trace), writes.surely_after(kTraceRetention.count()),
                    place);
}

Result<SourceTraces> find_traces(WriteMemory& writes, const AskTraces& ask) {
  SourceTraces traces;
  for (const std::uint64_t key : ask.keys) {
    if (const std::optional<Bytes> stored = TH_TRY(writes.recall(id_of_note("trace", ask.table, key)))) {
      if (const auto trace = decode<SourceTrace>(*stored); trace && trace->key == key) traces.push_back(*trace);
    } else if (const std::uint64_t generation = TH_TRY(TakenRows::latest_generation(writes, ask.table, key))) {
      traces.push_back({key, generation});
    }
  }
  return traces;
}

}  // namespace th
