#include "results/catch_up.h"

#include <deque>

namespace th::results {
namespace {

// A coordinator numbers the calls of all its groups together, so this is 2.6 s of them at 25,000 a second. It is part
// of the format: replicas must agree on it.
constexpr std::uint64_t kUnsettledSerials = 65536;

class ChangeReader {
 public:
  ChangeReader(const Keys& keys, const Holding& peer, Fn<Result<>(std::string_view, std::string_view)> add)
      : keys_(keys), peer_(peer), add_(std::move(add)) {
    want(keys.retention());
    want(keys.progress());
  }

  std::optional<KeyValueStore::Range> next_range() {
    if (wanted_.empty()) return std::nullopt;
    KeyValueStore::Range range = std::move(wanted_.front());
    wanted_.pop_front();
    return range;
  }

  Result<> take(std::string_view key, std::string_view value) {
    if (key == keys_.retention()) retention_ = TH_TRY(decode<Retention>(value));
    if (key == keys_.progress()) TH_TRY(want_changes(TH_TRY(decode<Progress>(value))));
    if (keys_.is_note(key)) TH_TRY(follow(Keys::noted_key(key)));
    if (keys_.is_result(key)) TH_TRY(add_key_of(TH_TRY(decode<StoredResult>(value))));
    return add_(key, value);
  }

 private:
  void want(std::string_view key) { wanted_.push_back({Bytes(key), Bytes(key) + '\0'}); }

  Result<> want_changes(const Progress& progress) {
    if (!can_extend(peer_, progress, retention_))
      return fail(Code::unavailable, "no_copy", "results have expired since the copy was asked for");
    wanted_.push_back({keys_.note(peer_.newest), keys_.notes_end(progress.newest)});
    wanted_.push_back({keys_.forwarding(0), keys_.forwardings_end()});
    wanted_.push_back({keys_.results_end(settled_through(peer_.newest)), keys_.erasures_begin()});
    return {};
  }

  // The mark of an erasure is each replica's own, and has mostly gone here.
  Result<> follow(std::string_view changed) {
    if (changed.starts_with(keys_.erasures_begin())) return add_(changed, {});
    want(changed);
    return {};
  }

  Result<> add_key_of(const StoredResult& result) {
    if (!result.key) return {};
    return add_(keys_.key_record(result.key->key), encode(KeyRecord{order_of(result.id), result.published}));
  }

  const Keys& keys_;
  const Holding& peer_;
  Fn<Result<>(std::string_view, std::string_view)> add_;
  std::deque<KeyValueStore::Range> wanted_;
  Retention retention_;
};

}  // namespace

CallOrder settled_through(CallOrder newest) {
  return {newest.term, newest.serial - std::min(newest.serial, kUnsettledSerials)};
}

bool can_extend(const Holding& peer, const Progress& progress, const Retention& retention) {
  return peer.written && peer.written <= progress.index &&
         peer.written >= progress.noted_after.value_or(progress.index) &&
         retention.results.passed <= settled_through(peer.newest);
}

Result<> read_changes(KeyValueStore& store, const Keys& keys, const Holding& peer,
                      Fn<Result<>(std::string_view key, std::string_view value)> add) {
  ChangeReader reader(keys, peer, std::move(add));
  Result<> taken;
  TH_TRY(store.scan_ranges([&] { return reader.next_range(); },
                           [&](std::string_view key, std::string_view value) {
                             taken = reader.take(key, value);
                             return taken.has_value();
                           }));
  return taken;
}

}  // namespace th::results
