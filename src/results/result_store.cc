#include "results/result_store.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/planted.h"
#include "base/stored.h"
#include "replica/cleared_ranges.h"
#include "results/catch_up.h"
#include "results/erasures.h"
#include "results/restore.h"
#include "results/salvage.h"

namespace th {
namespace {

using results::CheckpointMeta;
using results::get_record;
using results::KeyRecord;
using results::LongKeyRecord;
using results::LoosePieces;
using results::Progress;

// They are written with every batch. A group has a few at a time, and one more for each attempt that failed.
constexpr std::size_t kMostLoose = 64;

// Freeing the room of expired results needs some room itself, and may fail. Each try leaves a small file.
constexpr Duration kReclaimRetry = 30s;

std::unexpected<Error> lost(GroupId group, std::string_view what) {
  return fail(Code::corrupt, "results_lost", "the result store of group {} {}", group, what);
}

std::unexpected<Error> no_result() {
  return fail(Code::not_found, "no_result", "no result is stored under this call id");
}

std::uint64_t forwarding_span(const Retention& retention) {
  return static_cast<std::uint64_t>(retention.clock_us / results::kForwardingSpanUs);
}

// What either kind of record says of a key.
struct TakenKey {
  CallOrder call;
  std::optional<Digest> fingerprint;  // Unless the result has it.
};

template <class Record>
Result<CallOrder> call_in(std::string_view bytes) {
  return TH_TRY(decode<Record>(bytes)).call;
}

// `get` reads like KeyValueStore::get().
Result<std::optional<TakenKey>> find_key(const results::Keys& keys, const Digest& key, bool has_long_keys, auto get) {
  if (const auto bytes = TH_TRY(get(keys.key_record(key)))) return TakenKey{TH_TRY(call_in<KeyRecord>(*bytes))};
  if (!has_long_keys) return std::nullopt;
  const auto bytes = TH_TRY(get(keys.long_key_record(key)));
  if (!bytes) return std::nullopt;
  const auto record = TH_TRY(decode<LongKeyRecord>(*bytes));
  return TakenKey{record.call, record.fingerprint};
}

// The answer for a key that has a record which is not forgotten, given the record's result if that is still stored.
Result<PublishOutcome> answer_for(GroupId group, const CallKey& key, const TakenKey& record, CallOrder expired_through,
                                  std::optional<StoredResult> stored) {
  if (record.call <= expired_through) return PublishOutcome(result_gone());
  if (record.fingerprint ? record.fingerprint != key.fingerprint : stored && stored->key != key) {
    return PublishOutcome(fail(Code::key_reused, "key_reused", "this idempotency key was used for another request"));
  }
  if (!stored) return lost(group, "has a key without its result");
  if (stored->erased()) return PublishOutcome(result_gone());
  return PublishOutcome(std::move(stored));
}

// To a caller, a fault of one replica is a reason to try again.
template <class T>
Result<T> for_caller(Result<Result<T>> outcome) {
  if (outcome) return *std::move(outcome);
  return fail(Code::unavailable, "result_store", "{}", outcome.error().detail);
}

}  // namespace

// The effects of consecutive commands, which reach the store in one write. A Result's own error is a local fault.
class ResultStore::Batch {
 public:
  // A batch that fails is followed by a restore, so it may change the store's recent keys as it goes.
  explicit Batch(ResultStore& store) : progress(store.progress_), retention(store.retention_), store_(store) {
    if (!progress.noted_after) progress.noted_after = progress.index;
  }

  Result<Bytes> add(const Command& command) {
    if (command.index <= store_.progress_.index) return skip(command);
    if (command.bytes.empty()) return Bytes();
    ResultCommand decoded = TH_TRY(decode_entry<ResultCommand>(command.bytes));
    progress.index = command.index;
    progress.command_sum = checksum(command.bytes);
    epoch_ = command.epoch;
    if (const auto* const step = std::get_if<RestoreStep>(&decoded)) return take_step(*step);
    if (step_count::is_closed(progress.restored_steps)) return encode(Result<>(group_closed()));
    // They would change the outcomes of the entries that are yet to be replayed.
    const bool disturbs = std::holds_alternative<AgeResults>(decoded) || std::holds_alternative<RaiseFloor>(decoded);
    return progress.replaying && disturbs ? Bytes() : run(std::move(decoded));
  }

  Result<> commit() {
    if (progress.index == store_.progress_.index) return {};
    if (!store_.progress_.index) changes_.push_back({store_.keys_.origin(), encode(results::kFormat)});
    if (retention_changed_) changes_.push_back({store_.keys_.retention(), encode(retention)});
    changes_.push_back({store_.keys_.progress(), encode(progress)});
    return store_.env_.key_values.write(changes_);
  }

  Progress progress;
  Retention retention;
  std::optional<AgeResults> ageing;
  bool erased = false;

 private:
  Result<Bytes> run(ResultCommand decoded) {
    if (auto* const publication = std::get_if<Publish>(&decoded)) {
      publication->result.published = epoch_;
      return encode(TH_TRY(publish(*publication)));
    }
    if (auto* const piece = std::get_if<StorePiece>(&decoded)) {
      TH_TRY(store_piece(std::move(*piece)));
      return Bytes();
    }
    if (auto* const piece = std::get_if<UnlistedPiece>(&decoded)) {
      const CallOrder call = order_of(piece->id);
      if (call > retention.results.passed) put(call, store_.keys_.piece(call, piece->number), std::move(piece->bytes));
      return Bytes();
    }
    if (const auto* const erasure = std::get_if<EraseResult>(&decoded)) return encode(TH_TRY(erase(*erasure)));
    if (const auto* const floor = std::get_if<RaiseFloor>(&decoded)) {
      progress.catalog_floor = std::max(progress.catalog_floor, floor->catalog_version);
      return Bytes();
    }
    ageing = std::get<AgeResults>(decoded);
    retention.age(*ageing, progress.newest);
    retention_changed_ = true;
    std::erase_if(progress.loose, [&](const LoosePieces& pieces) { return pieces.call <= retention.results.passed; });
    return Bytes();
  }

  // The store had this command before the restore, so whoever proposed it is no longer waiting.
  Result<Bytes> skip(const Command& command) const {
    TH_PROBE("results: replay over a store that is ahead");
    if (command.index == store_.progress_.index && checksum(command.bytes) != store_.progress_.command_sum) {
      return lost(store_.group_, "does not match the log");
    }
    return encode(PublishOutcome(fail(Code::unavailable, "replayed", "the command was applied before a restart")));
  }

  Result<> store_piece(StorePiece piece) {
    const CallOrder call = order_of(piece.id);
    if (call <= std::max(retention.results.passed, progress.dropped_through)) return {};
    // A late copy must not bring back a piece of a result that was erased.
    if (call <= progress.newest && TH_TRY(get<StoredResult>(store_.keys_.result(call)))) return {};
    auto loose = std::ranges::lower_bound(progress.loose, call, {}, &LoosePieces::call);
    if (loose == progress.loose.end() || loose->call != call)
      loose = progress.loose.insert(loose, {.call = call, .key = piece.key});
    if (loose->dropped) return {};
    progress.newest = std::max(progress.newest, call);  // So that it ages, though no result may follow.
    loose->count = std::max(loose->count, piece.number + 1);
    put(call, store_.keys_.piece(call, piece.number), std::move(piece.bytes));
    if (progress.loose.size() <= kMostLoose) return {};
    drop(progress.loose.front());
    progress.dropped_through = progress.loose.front().call;
    progress.loose.erase(progress.loose.begin());
    return {};
  }

  LoosePieces* find_loose(CallOrder call) {
    const auto found = std::ranges::find(progress.loose, call, &LoosePieces::call);
    return found == progress.loose.end() ? nullptr : &*found;
  }

  void drop(LoosePieces& loose) {
    if (!std::exchange(loose.dropped, true)) blank_pieces(loose.call, loose.count);
  }

  // Nothing links the attempts of a call without a key. Any earlier one counts, but for one of the same leader beside a
  // small answer, which is most likely another call that still runs.
  Result<bool> may_be_attempt_at(const LoosePieces& loose, CallOrder call, bool small) const {
    if (!loose.key) return loose.call < call && (!small || loose.call.term < call.term);
    const auto record = TH_TRY(find(*loose.key));
    return record && record->call == call;
  }

  // Also has the store's files rewritten without what the call had.
  void blank_pieces(CallOrder call, std::uint32_t count) {
    for (std::uint32_t piece = 0; piece < count; ++piece) put_late(store_.keys_.piece(call, piece), {});
    put_late(store_.keys_.erasures_begin() + store_.keys_.result(call), {});
    erased = true;
  }

  // The result of another attempt at a call without a key, if there is one that has not expired.
  Result<std::optional<StoredResult>> earlier_attempt(const Forwarding& forwarding) const {
    const std::uint64_t span = forwarding_span(retention);
    auto call = TH_TRY(get<CallOrder>(store_.keys_.forwarding(span, forwarding)));
    if (!call && span > 0) call = TH_TRY(get<CallOrder>(store_.keys_.forwarding(span - 1, forwarding)));
    if (!call || *call <= retention.results.passed) return std::nullopt;
    return get<StoredResult>(store_.keys_.result(*call));
  }

  Result<PublishOutcome> publish(Publish& command) {
    const results::Keys& keys = store_.keys_;
    const CallOrder call = order_of(command.result.id);
    LoosePieces* const loose = find_loose(call);
    const bool known_free =
        command.key && command.key_free_at && store_.recent_keys_.is_still_free(command.key->key, *command.key_free_at);
    if (command.key && !known_free && !planted(PlantedFault::second_result)) {
      const auto record = TH_TRY(find(command.key->key));
      if (record && record->call > retention.tombstones.passed) {
        TH_PROBE("results: a second publication under a key");
        auto first = TH_TRY(get<StoredResult>(keys.result(record->call)));
        if (first && first->erased() && loose != nullptr) drop(*loose);
        return answer_for(store_.group_, *command.key, *record, retention.results.passed, std::move(first));
      }
    }
    if (command.forwarding) {
      if (auto first = TH_TRY(earlier_attempt(*command.forwarding))) {
        TH_PROBE("results: a second publication of a call without a key");
        // No later erasure could tell that these are of the same answer.
        if (loose != nullptr) drop(*loose);
        return first->erased() ? PublishOutcome(result_gone()) : PublishOutcome(std::move(first));
      }
    }
    if (call <= retention.results.passed) {
      return PublishOutcome(fail(Code::unavailable, "stale_call", "the call outlasted the retention of results"));
    }
    // A call whose key is free has stored nothing.
    if (!command.key && call <= progress.newest) {
      if (auto stored = TH_TRY(get<StoredResult>(keys.result(call))))
        return stored->erased() ? PublishOutcome(result_gone()) : PublishOutcome(std::move(stored));
    }
    if (command.catalog_version && *command.catalog_version < progress.catalog_floor) {
      TH_PROBE("results: a publication from below the floor");
      return PublishOutcome(fail(Code::unavailable, kSuperseded, "a service or table changed during the call"));
    }
    if (command.result.pieces && (call <= progress.dropped_through || (loose != nullptr && loose->dropped)))
      return PublishOutcome(fail(Code::unavailable, "pieces_dropped", "an erasure took the unfinished answer"));

    std::erase_if(progress.loose, [&](const LoosePieces& pieces) { return pieces.call == call; });
    if (call <= progress.newest) retention_changed_ |= retention.results.exclude(call);
    progress.newest = std::max(progress.newest, call);
    command.result.key = command.key;
    put(call, keys.result(call), encode(command.result));
    if (command.forwarding) put(keys.forwarding(forwarding_span(retention), *command.forwarding), encode(call));
    if (command.key) {
      put(call, keys.key_record(command.key->key), encode(KeyRecord{call, epoch_}));
      store_.recent_keys_.add(command.key->key, progress.index);
      ++progress.keys_written;
    }
    return PublishOutcome();
  }

  // One that has expired is gone already, but the store's files may still hold it.
  Result<Result<>> erase(const EraseResult& command) {
    const CallOrder call = order_of(command.id);
    const Bytes key = store_.keys_.result(call);
    if (call <= retention.tombstones.passed) return Result<>(no_result());
    std::uint32_t pieces = 0;
    if (call > retention.results.passed) {
      const auto stored = TH_TRY(get<StoredResult>(key));
      if (!stored || stored->principal != command.owner.value_or(stored->principal)) return Result<>(no_result());
      put_late(key, encode(stored->tombstone()));
      pieces = stored->pieces.value_or(Pieces()).count;
    } else if (command.owner) {
      return Result<>();  // Whose it was is not known any more, and a rewrite of files is not for everyone to ask.
    }
    blank_pieces(call, pieces);
    const bool small = call > retention.results.passed && pieces == 0;
    for (LoosePieces& loose : progress.loose) {
      if (TH_TRY(may_be_attempt_at(loose, call, small))) drop(loose);
    }
    return Result<>();
  }

  Result<Bytes> take_step(const RestoreStep& step) {
    std::vector<ResultCommand> commands;
    Result<> cleared;
    const auto take = [&](results::RestoredRecords body) -> Result<> {
      std::vector<ResultCommand> decoded;
      for (const Bytes& bytes : body.commands) decoded.push_back(TH_TRY(decode_entry<ResultCommand>(bytes)));
      if (*body.starts_anew) cleared = forget_records();
      TH_TRY(restore(std::move(body)));
      commands = std::move(decoded);
      return {};
    };
    Bytes outcome = apply_step<results::RestoredRecords>(step, progress.restored_steps, take);
    TH_TRY(cleared);
    progress.noted_after = progress.index;
    store_.recent_keys_ = results::RecentKeys(progress.index);
    for (ResultCommand& command : commands) {
      // It counts the entries of another log.
      if (auto* const publication = std::get_if<Publish>(&command)) publication->key_free_at.reset();
      if (!std::holds_alternative<RestoreStep>(command)) std::ignore = TH_TRY(run(std::move(command)));
    }
    return outcome;
  }

  // They may have been erased or lost in the primary. After a crash, this step is applied again.
  Result<> forget_records() {
    std::erase_if(changes_, [this](const auto& change) { return store_.keys_.is_record(change.key); });
    positions_.clear();
    indexed_ = 0;
    for (const Bytes& prefix : store_.keys_.record_prefixes()) {
      Bytes end = prefix;
      ++end.back();
      TH_TRY(replica::clear_range(store_.env_.key_values, prefix, end));
    }
    return {};
  }

  Result<> restore(results::RestoredRecords restored) {
    for (const auto& [key, value] : restored.records) {
      if (!store_.keys_.is_record(key)) return fail(Code::bad_request, "bad_step", "a record is of another group");
    }
    for (auto& [key, value] : restored.records) {
      store_.has_long_keys_ |= store_.keys_.is_long_key_record(key);
      put(std::move(key), std::move(value));
    }
    if (restored.state) adopt(*std::move(restored.state));
    if (!restored.is_last) return {};
    for (LoosePieces& loose : std::exchange(progress.loose, {})) drop(loose);
    progress.catalog_floor = 0;
    progress.replaying = false;
    return {};
  }

  void adopt(results::RestoredRecords::State state) {
    retention = std::move(state.retention);
    retention_changed_ = true;
    progress.newest = state.newest;
    progress.keys_written = state.keys_written;
    if (!state.to_replay_from) return;
    progress.replaying = true;
    progress.catalog_floor = state.to_replay_from->catalog_floor;
    progress.loose = std::move(state.to_replay_from->loose);
    progress.dropped_through = state.to_replay_from->dropped_through;
  }

  Result<std::optional<Bytes>> get_bytes(const Bytes& key) const {
    for (; indexed_ < changes_.size(); ++indexed_) positions_[changes_[indexed_].key] = indexed_;
    const auto pending = positions_.find(key);
    return pending == positions_.end() ? store_.env_.key_values.get(key) : changes_[pending->second].value;
  }

  template <class Record>
  Result<std::optional<Record>> get(const Bytes& key) const {
    const std::optional<Bytes> bytes = TH_TRY(get_bytes(key));
    if (!bytes) return std::nullopt;
    return TH_TRY(decode<Record>(*bytes));
  }

  Result<std::optional<TakenKey>> find(const Digest& key) const {
    return find_key(store_.keys_, key, store_.has_long_keys_, [this](const Bytes& name) { return get_bytes(name); });
  }

  void put(Bytes key, Bytes value) { changes_.push_back({std::move(key), std::move(value)}); }

  void put(CallOrder call, Bytes key, Bytes value) {
    if (call <= results::settled_through(progress.newest)) return put_late(std::move(key), std::move(value));
    put(std::move(key), std::move(value));
  }

  // Once the newest call has expired, a peer that lacks this entry needs a whole copy anyway.
  void put_late(Bytes key, Bytes value) {
    if (progress.newest > retention.results.passed) put(store_.keys_.note(progress.newest, key), {});
    put(std::move(key), std::move(value));
  }

  ResultStore& store_;
  Epoch epoch_;  // Of the present entry.
  std::vector<KeyValueStore::Change> changes_;
  // Of the first `indexed_` changes. Most batches read nothing.
  mutable absl::flat_hash_map<Bytes, std::size_t> positions_;
  mutable std::size_t indexed_ = 0;
  bool retention_changed_ = false;
};

ResultStore::ResultStore(Env& env, GroupId group, std::string folder, std::shared_ptr<Host> host)
    : env_(env),
      group_(group),
      keys_(group),
      folder_(std::move(folder)),
      host_(std::move(host)),
      dump_number_(env.loop.random()) {}

template <class T>
Result<T> ResultStore::reported(Result<T> outcome) const {
  if (!outcome && outcome.error().code == Code::corrupt) host_->report_damage(outcome.error());
  return outcome;
}

ResultStore::View ResultStore::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

void ResultStore::show(View view) {
  const std::lock_guard lock(mutex_);
  // A leader keeps its term while it replays its log after a fault, and its calls go by this floor meanwhile.
  view.catalog_floor = std::max(view.catalog_floor, view_.catalog_floor);
  view_ = view;
}

void ResultStore::show_state() {
  show({.restore_count = restore_count_,
        .written = progress_.index,
        .has_long_keys = has_long_keys_,
        .needs_ageing = sweep_.done < progress_.newest,
        .expired = retention_.results.passed,
        .forgotten = retention_.tombstones.passed,
        .catalog_floor = progress_.replaying ? 0 : progress_.catalog_floor});
}

bool ResultStore::needs_ageing() const { return view().needs_ageing; }

std::uint64_t ResultStore::catalog_floor() const { return view().catalog_floor; }

// Asked after a read, this shows that what the read missed was not there.
Result<> ResultStore::check_present(LogIndex written) const {
  const std::uint64_t removals = env_.key_values.removals();
  if (!written || present_at_ == removals) return {};
  if (!TH_TRY(env_.key_values.get(keys_.origin())))
    return fail(Code::corrupt, kSetAside, "the result store of group {} has vanished", group_);
  present_at_ = removals;
  return {};
}

// The view to judge reads by, if the store has been whole since `before`.
Result<ResultStore::View> ResultStore::confirm(const View& before) const {
  const Result<> present = check_present(before.written);
  const View after = view();
  if (after.restore_count == 0 || after.restore_count != before.restore_count) {
    return fail(Code::unavailable, "restoring", "result group {} is being restored on this node", group_);
  }
  TH_TRY(present);
  return after;
}

void ResultStore::report_if_lost() const { std::ignore = reported(confirm(view())); }

PublishOutcome ResultStore::find(const CallKey& key, LogIndex* free_at) const {
  const View before = view();
  if (free_at != nullptr) *free_at = before.written;
  return for_caller(reported(look_up(key, before)));
}

Result<StoredResult> ResultStore::read(const CallId& id, std::optional<std::uint32_t> piece) const {
  StoredResult result = TH_TRY(read_even_if_erased(id, piece));
  if (result.erased()) return result_gone();
  return result;
}

Result<StoredResult> ResultStore::read_even_if_erased(const CallId& id, std::optional<std::uint32_t> piece) const {
  return for_caller(reported(look_up(order_of(id), piece)));
}

Result<results::DumpPage> ResultStore::read_page(std::string_view from, Epoch through) const {
  const View before = view();
  results::DumpPage page = TH_TRY(reported(results::read_dump_page(env_, keys_, from, through)));
  std::ignore = TH_TRY(reported(confirm(before)));
  return page;
}

Result<PublishOutcome> ResultStore::look_up(const CallKey& key, const View& before) const {
  const auto get = [this](const Bytes& name) { return env_.key_values.get(name); };
  const auto record = TH_TRY(find_key(keys_, key.key, before.has_long_keys, get));
  std::optional<StoredResult> stored;
  if (record) stored = TH_TRY(get_record<StoredResult>(env_.key_values, keys_.result(record->call)));
  const View now = TH_TRY(confirm(before));
  if (!record || record->call <= now.forgotten) return PublishOutcome();
  return answer_for(group_, key, *record, now.expired, std::move(stored));
}

Result<Result<StoredResult>> ResultStore::look_up(CallOrder call, std::optional<std::uint32_t> piece) const {
  const View before = view();
  auto stored = TH_TRY(get_record<StoredResult>(env_.key_values, keys_.result(call)));
  std::optional<Bytes> body;
  if (piece) body = TH_TRY(env_.key_values.get(keys_.piece(call, *piece)));
  const View now = TH_TRY(confirm(before));
  if (call > now.forgotten && call <= now.expired) {
    return Result<StoredResult>(fail(Code::expired, "result_expired", "results of calls this old have expired"));
  }
  if (!stored || call <= now.forgotten) return Result<StoredResult>(no_result());
  if (piece && stored->pieces && *piece < stored->pieces->count) {
    if (!body) return lost(group_, "has a result without one of its pieces");
    if (body->empty()) return Result<StoredResult>(stored->tombstone());  // It was erased between the two reads.
    stored->response.body = *std::move(body);
  }
  return Result<StoredResult>(*std::move(stored));
}

Result<> ResultStore::restore(const Checkpoint& checkpoint) {
  show({});
  progress_ = {};
  retention_ = {};
  sweep_ = {};
  present_at_ = UINT64_MAX;
  TH_TRY(load(checkpoint));
  recent_keys_ = results::RecentKeys(progress_.index);
  has_long_keys_ = progress_.index && may_hold_keys(keys_.long_key_records_begin(), keys_.key_records_end());
  // The last run may have ended before their room was freed.
  if (retention_.results.passed != CallOrder()) TH_TRY(erase_expired());
  applied_ = checkpoint.index;
  ++restore_count_;
  show_state();
  // A checkpoint that leans on the store frees the files, and spares the next start from loading them again.
  if (!checkpoint.files.empty()) host_->request_checkpoint();
  return {};
}

Result<> ResultStore::load(const Checkpoint& checkpoint) {
  const auto meta =
      checkpoint.meta.empty() ? CheckpointMeta() : TH_TRY(decode_versioned<CheckpointMeta>(checkpoint.meta, folder_));
  // A failure of this read shows again below, or is mended by clear().
  const auto format = get_record<std::uint32_t>(env_.key_values, keys_.origin());
  if (format && *format) TH_TRY(check_format(**format, results::kFormat, "the result store"));
  if (!meta.written) return clear();
  if (meta.extends || checkpoint.files.empty())
    TH_TRY(salvage_if_absent(meta.extends ? meta.extends->written : meta.written));
  if (meta.extends) {
    TH_TRY(extend(meta, *meta.extends, checkpoint.files));
  } else if (!checkpoint.files.empty()) {
    TH_TRY(clear());
    TH_TRY(results::load_dump(env_, keys_, folder_, checkpoint.files));
  }
  progress_ = TH_TRY(get_record<Progress>(env_.key_values, keys_.progress())).value_or(Progress());
  retention_ = TH_TRY(get_record<Retention>(env_.key_values, keys_.retention())).value_or(Retention());
  if (progress_.index < meta.written) return lost(group_, "is missing or older than its checkpoint");
  if (meta.extends) TH_TRY(erase_old_forwardings());
  return check_present(progress_.index);
}

Result<> ResultStore::salvage_if_absent(LogIndex needed) {
  if (TH_TRY(env_.key_values.get(keys_.progress())) && TH_TRY(env_.key_values.get(keys_.origin()))) return {};
  TH_TRY(clear());
  if (!TH_TRY(results::salvage(env_, keys_, needed))) return lost(group_, "is missing or older than its checkpoint");
  log::info("the results of group {} were whole in the store that was set aside, and are back", group_);
  return {};
}

// The replica that made the files needs none of them, nor does one that loaded them before it restarted.
Result<> ResultStore::extend(const CheckpointMeta& meta, const results::Holding& from,
                             const std::vector<CheckpointFile>& files) {
  const auto own = TH_TRY(get_record<Progress>(env_.key_values, keys_.progress()));
  if (!own || own->index < from.written) return lost(group_, "is older than the copy that was to extend it");
  if (own->index >= meta.written) return {};
  TH_PROBE("results: a copy of only what was lacking");
  // The files have all of these. What the store has beyond its checkpoint may never have been compared with a log.
  TH_TRY(env_.key_values.erase_range(keys_.results_end(results::settled_through(from.newest)), keys_.erasures_begin()));
  return results::load_dump(env_, keys_, folder_, files, own);
}

bool ResultStore::may_hold_keys(std::string_view from, std::string_view to) const {
  bool found = false;
  const Result<> scanned = env_.key_values.scan(from, to, [&](auto /*key*/, auto /*value*/) {
    found = true;
    return false;
  });
  return found || !scanned;
}

Result<> ResultStore::clear() {
  if (!may_hold_keys(keys_.begin(), keys_.end())) return {};
  // They may hold a result that was erased elsewhere, or will be.
  TH_TRY(replica::clear_range(env_.key_values, keys_.begin(), keys_.end()));
  if (!TH_TRY(disk_is_short())) return {};
  // What replaces them may need their room.
  TH_TRY(env_.key_values.flush());
  return env_.key_values.reclaim(keys_.begin(), keys_.end());
}

Result<bool> ResultStore::disk_is_short() const {
  return TH_TRY(env_.disk.free_bytes()) / 2 < env_.limits.disk_reserve_bytes;
}

bool ResultStore::keeps_more_than(std::uint64_t size_bytes) const {
  if (!disk_is_short().value_or(false)) return false;
  std::uint64_t seen_bytes = 0;
  std::ignore = reported(env_.key_values.scan(keys_.begin(), keys_.end(), [&](auto key, auto value) {
    seen_bytes += key.size() + value.size();
    return seen_bytes <= size_bytes;
  }));
  return seen_bytes > size_bytes;
}

Result<> ResultStore::discard() {
  show({});
  TH_TRY(clear());
  // The range is marked, so what a failure leaves in the files goes with the next purge or cut of the log.
  if (!disk_is_short().value_or(true)) std::ignore = replica::forget_cleared_ranges(env_.key_values);
  return {};
}

Result<std::vector<Bytes>> ResultStore::apply(std::span<const Command> commands) {
  return reported(apply_batch(commands));
}

Result<std::vector<Bytes>> ResultStore::apply_batch(std::span<const Command> commands) {
  Batch batch(*this);
  std::vector<Bytes> outcomes;
  outcomes.reserve(commands.size());
  for (const Command& command : commands) outcomes.push_back(TH_TRY(batch.add(command)));
  TH_TRY(check_present(progress_.index));
  TH_TRY(batch.commit());
  if (batch.erased) host_->request_checkpoint();

  const CallOrder was_expired = retention_.results.passed;
  const std::uint64_t former_span = forwarding_span(retention_);
  progress_ = batch.progress;
  retention_ = std::move(batch.retention);
  if (!commands.empty()) applied_ = commands.back().index;
  show_state();  // Before the results go, so that a reader who misses one knows why.
  if (retention_.results.passed != was_expired) {
    TH_PROBE("results: expired");
    TH_TRY(erase_expired());
  } else if (batch.ageing && was_expired != CallOrder() &&
             retention_.clock_us - erased_at_us_ > kReclaimRetry.count()) {
    erased_at_us_ = retention_.clock_us;
    if (TH_TRY(disk_is_short())) TH_TRY(erase_expired());
  }
  if (forwarding_span(retention_) > former_span) TH_TRY(erase_old_forwardings());
  if (batch.ageing) TH_TRY(sweep(*batch.ageing));
  return outcomes;
}

Result<> ResultStore::erase_old_forwardings() {
  const std::uint64_t span = forwarding_span(retention_);
  return span > 1 ? env_.key_values.erase_range(keys_.forwarding(0), keys_.forwarding(span - 1)) : Result<>();
}

Result<> ResultStore::erase_expired() {
  erased_at_us_ = retention_.clock_us;
  if (const Bytes end = keys_.notes_end(retention_.results.passed); may_hold_keys(keys_.note({}), end))
    TH_TRY(env_.key_values.erase_range(keys_.note({}), end));
  TH_TRY(env_.key_values.erase_range(keys_.results_begin(), keys_.results_end(retention_.results.passed)));
  // No new results would push the expired ones out, so a checkpoint frees their room.
  if (TH_TRY(disk_is_short())) host_->request_checkpoint();
  return {};
}

Fn<Result<bool>()> ResultStore::shed() {
  return [this]() -> Result<bool> {
    TH_TRY(reported(results::finish_erasures(env_.key_values)));
    return true;
  };
}

Result<> ResultStore::sweep(const AgeResults& pace) {
  const CallOrder forgotten = retention_.tombstones.passed;
  if (sweep_.done == forgotten) return {};
  if (sweep_.next.empty()) sweep_ = {keys_.key_records_begin(), forgotten, sweep_.done};

  // Four passes in a retention, so that about a quarter more tombstones are stored than are needed.
  const double share = 4.0 * static_cast<double>(pace.elapsed_us) /
                       static_cast<double>(std::max<std::int64_t>(pace.tombstone_retention_us, 1));
  auto left = static_cast<int>(std::clamp(share * static_cast<double>(progress_.keys_written), 256.0, 50'000.0));
  std::vector<KeyValueStore::Change> erasures;
  const Bytes from = std::exchange(sweep_.next, {});
  TH_TRY(env_.key_values.scan(from, keys_.key_records_end(), [&](std::string_view key, std::string_view value) {
    if (left-- == 0) {
      sweep_.next = key;
      return false;
    }
    const Result<CallOrder> call = keys_.is_key_record(key) ? call_in<KeyRecord>(value) : call_in<LongKeyRecord>(value);
    if (call && *call <= forgotten) erasures.push_back({Bytes(key), std::nullopt});
    return true;
  }));
  if (sweep_.next.empty()) {
    sweep_.done = sweep_.target;
    has_long_keys_ = has_long_keys_ && may_hold_keys(keys_.long_key_records_begin(), keys_.key_records_end());
  }
  progress_.keys_written -= std::min<std::uint64_t>(progress_.keys_written, erasures.size());
  show_state();
  return erasures.empty() ? Result<>() : env_.key_values.write(erasures);
}

Bytes ResultStore::holding(const Checkpoint& latest) const {
  const auto meta = decode<CheckpointMeta>(latest.meta);
  if (!meta || !meta->written || !meta->newest) return {};
  return encode(results::Holding{meta->written, *meta->newest});
}

Fn<Result<Checkpoint>()> ResultStore::freeze(Purpose purpose) { return freeze(purpose, std::nullopt); }

Fn<Result<Checkpoint>()> ResultStore::freeze_for(std::string_view holding) {
  const auto peer = abi::decode<results::Holding>(holding);
  return freeze(Purpose::transfer, peer && results::can_extend(*peer, progress_, retention_) ? peer : std::nullopt);
}

// Nothing needs pinning: the store passes over the entries that it has, and a dump says how far it goes.
Fn<Result<Checkpoint>()> ResultStore::freeze(Purpose purpose, std::optional<results::Holding> peer) {
  const CheckpointMeta meta{.written = progress_.index, .newest = progress_.newest, .extends = peer};
  Checkpoint checkpoint{.index = applied_, .meta = encode(meta)};
  if (!progress_.index) return [checkpoint] { return checkpoint; };
  return [this, frozen = Frozen{purpose, checkpoint, progress_.index, ++dump_number_, retention_.results.passed,
                                peer}] { return reported(save(frozen)); };
}

Result<Checkpoint> ResultStore::save(Frozen frozen) const {
  if (frozen.purpose == Purpose::restart) TH_TRY(env_.key_values.flush());
  if (frozen.purpose == Purpose::transfer) {
    const std::string stem = fmt::format("{:016x}", frozen.dump_number);
    Checkpoint dump = TH_TRY(results::write_dump(env_, keys_, folder_, stem, frozen.peer));
    frozen.checkpoint.index = std::max(frozen.checkpoint.index, dump.index);
    frozen.checkpoint.files = std::move(dump.files);
    if (frozen.peer) {
      // A store that has reached `written` loads no file, so that must cover all they hold, here and at the peer.
      auto meta = TH_TRY(decode<CheckpointMeta>(frozen.checkpoint.meta));
      meta.written = std::max(meta.written, dump.index);
      frozen.checkpoint.meta = encode(meta);
      TH_TRY(env_.key_values.flush());
    }
  } else if (frozen.expired != CallOrder()) {
    TH_TRY(env_.key_values.reclaim(keys_.results_begin(), keys_.results_end(frozen.expired)));
  }
  TH_TRY(check_present(frozen.written));
  return std::move(frozen.checkpoint);
}

}  // namespace th
