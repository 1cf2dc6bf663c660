#include "results/restore.h"

#include "base/stored.h"

namespace th::results {

Result<Term> cut_results(FileSystem& disk, const std::string& folder, GroupId group, const Checkpoint& checkpoint,
                         StepSink& sink) {
  std::ignore = TH_TRY(decode_versioned<CheckpointMeta>(checkpoint.meta, folder));
  const Keys keys(group);
  RestoredRecords step;
  std::uint64_t step_bytes = 0;
  Retention retention;
  Progress progress;
  Bytes last_result = keys.result({});
  for (const CheckpointFile& file : checkpoint.files) {
    for (auto& [key, value] : TH_TRY(read_dump_file(disk, keys, folder, file))) {
      if (key == keys.retention()) retention = TH_TRY(decode<Retention>(value));
      if (key == keys.progress()) progress = TH_TRY(decode<Progress>(value));
      if (!keys.is_record(key)) continue;
      if (step_bytes + value.size() > RestoreStep::kUsualBytes) {
        TH_TRY(sink(encode(std::exchange(step, {}))));
        step_bytes = 0;
      }
      step_bytes += key.size() + value.size();
      // A result's pieces follow it. Those of a call that never published stay behind.
      const bool is_piece = key.starts_with(keys.results_begin()) && key.size() > last_result.size();
      if (is_piece && !key.starts_with(last_result)) continue;
      if (key.starts_with(keys.results_begin()) && !is_piece) last_result = key;
      step.records.emplace_back(std::move(key), std::move(value));
    }
  }
  step.ending = {std::move(retention), progress.newest, progress.keys_written};
  TH_TRY(sink(encode(step)));
  return progress.newest.term;
}

}  // namespace th::results
