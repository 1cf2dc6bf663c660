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

class Cutter {
 public:
  Cutter(ObjectStore& store, std::string folder, GroupId group, std::vector<CheckpointFile> files, Level level,
         Term& newest)
      : store_(&store), folder_(std::move(folder)), keys_(group), files_(std::move(files)), newest_(&newest) {
    step_.starts_anew.set(level, true);
  }

  Result<bool> operator()(StepSink& sink) {
    if (next_ == files_.size()) {
      step_.state = {std::move(retention_), progress_.newest, progress_.keys_written, progress_};
      *newest_ = progress_.newest.term;
      TH_TRY(sink(encode(step_)));
      return false;
    }
    for (auto& [key, value] : TH_TRY(read_dump_file(*store_, keys_, folder_, files_[next_++])))
      TH_TRY(add(std::move(key), std::move(value), sink));
    return true;
  }

 private:
  // A result's pieces follow it. Those of a call that can no longer publish stay behind.
  bool is_stray(std::string_view key) const {
    const auto owns = [&](const LoosePieces& loose) { return key.starts_with(keys_.result(loose.call)); };
    return keys_.is_piece(key) && !key.starts_with(last_result_) && std::ranges::none_of(progress_.loose, owns);
  }

  Result<> add(Bytes key, Bytes value, StepSink& sink) {
    if (key == keys_.retention()) retention_ = TH_TRY(decode<Retention>(value));
    if (key == keys_.progress()) progress_ = TH_TRY(decode<Progress>(value));
    if (!keys_.is_record(key) || is_stray(key)) return {};
    if (keys_.is_key_record(key)) value = TH_TRY(without_epoch<KeyRecord>(value));
    if (keys_.is_result(key)) {
      value = TH_TRY(without_epoch<StoredResult>(value));
      last_result_ = key;
    }
    if (step_bytes_ + value.size() > RestoreStep::kUsualBytes) {
      TH_TRY(sink(encode(std::exchange(step_, {}))));
      step_bytes_ = 0;
    }
    step_bytes_ += key.size() + value.size();
    step_.records.emplace_back(std::move(key), std::move(value));
    return {};
  }

  ObjectStore* store_;
  std::string folder_;
  Keys keys_;
  std::vector<CheckpointFile> files_;
  Term* newest_;
  std::size_t next_ = 0;
  RestoredRecords step_;
  std::uint64_t step_bytes_ = 0;
  Retention retention_;
  Progress progress_;
  Bytes last_result_ = keys_.result({});
};

}  // namespace

Result<StepCutter> open_results(ObjectStore& store, const std::string& folder, GroupId group,
                                const Checkpoint& checkpoint, Level level, Term& newest) {
  std::ignore = TH_TRY(decode_versioned<CheckpointMeta>(checkpoint.meta, folder));
  return StepCutter(Cutter(store, folder, group, checkpoint.files, level, newest));
}

Result<Term> cut_results(ObjectStore& store, const std::string& folder, GroupId group, const Checkpoint& checkpoint,
                         StepSink& sink) {
  Term newest;
  StepCutter cutter = TH_TRY(open_results(store, folder, group, checkpoint, kFirstLevel, newest));
  TH_TRY(cut_all(cutter, sink));
  return newest;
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
