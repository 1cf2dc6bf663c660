#include "results/restore.h"

#include "base/stored.h"

namespace th::results {
namespace {

// The old cluster's epochs may be ahead of the new one's, whose backups would then leave the record out.
template <class Record>
Result<Bytes> without_epoch(std::string_view value) {
  Record record = TH_TRY(decode<Record>(value));
  record.published = {};
  return encode(record);
}

}  // namespace

Result<Term> cut_results(ObjectStore& store, const std::string& folder, GroupId group, const Checkpoint& checkpoint,
                         StepSink& sink) {
  std::ignore = TH_TRY(decode_versioned<CheckpointMeta>(checkpoint.meta, folder));
  const Keys keys(group);
  RestoredRecords step;
  std::uint64_t step_bytes = 0;
  Retention retention;
  Progress progress;
  Bytes last_result = keys.result({});
  // A result's pieces follow it. Those of a call that can no longer publish stay behind.
  const auto is_stray = [&](std::string_view key) {
    const auto owns = [&](const LoosePieces& loose) { return key.starts_with(keys.result(loose.call)); };
    return keys.is_piece(key) && !key.starts_with(last_result) && std::ranges::none_of(progress.loose, owns);
  };
  for (const CheckpointFile& file : checkpoint.files) {
    for (auto& [key, value] : TH_TRY(read_dump_file(store, keys, folder, file))) {
      if (key == keys.retention()) retention = TH_TRY(decode<Retention>(value));
      if (key == keys.progress()) progress = TH_TRY(decode<Progress>(value));
      if (!keys.is_record(key) || is_stray(key)) continue;
      if (keys.is_key_record(key)) value = TH_TRY(without_epoch<KeyRecord>(value));
      if (keys.is_result(key)) {
        value = TH_TRY(without_epoch<StoredResult>(value));
        last_result = key;
      }
      if (step_bytes + value.size() > RestoreStep::kUsualBytes) {
        TH_TRY(sink(encode(std::exchange(step, {}))));
        step_bytes = 0;
      }
      step_bytes += key.size() + value.size();
      step.records.emplace_back(std::move(key), std::move(value));
    }
  }
  step.state = {std::move(retention), progress.newest, progress.keys_written, progress};
  TH_TRY(sink(encode(step)));
  return progress.newest.term;
}

Result<Term> cut_commands(std::vector<Bytes> commands, StepSink& sink) {
  Term newest;
  for (const Bytes& bytes : commands) {
    const ResultCommand command = TH_TRY(decode_entry<ResultCommand>(bytes));
    if (const auto* publish = std::get_if<Publish>(&command)) newest = std::max(newest, publish->result.id.term);
    if (const auto* piece = std::get_if<StorePiece>(&command)) newest = std::max(newest, piece->id.term);
  }
  TH_TRY(sink(encode(RestoredRecords{.commands = std::move(commands)})));
  return newest;
}

Result<> cut_ending(StepSink& sink) { return sink(encode(RestoredRecords{.is_last = true})); }

}  // namespace th::results
