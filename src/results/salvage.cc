#include "results/salvage.h"

#include "base/limits.h"
#include "env/disk_faults.h"
#include "replica/room.h"

namespace th::results {
namespace {

constexpr std::uint64_t kBytesInWrite = 256_KiB;

// Visits all records but the origin and the progress. Returns the progress, if the range is the whole group.
Result<std::optional<Bytes>> read_group(KeyValueStore& store, const Keys& keys,
                                        Fn<Result<>(std::string_view key, std::string_view value)> visit) {
  bool has_origin = false;
  std::optional<Bytes> progress;
  Result<> visited;
  const Result<> read =
      store.scan_set_aside({keys.begin(), keys.end()}, [&](std::string_view key, std::string_view value) {
        if (key == keys.origin()) {
          has_origin = decode<std::uint32_t>(value).value_or(UINT32_MAX) <= kFormat;
        } else if (key == keys.progress()) {
          progress = value;
        } else {
          visited = visit(key, value);
        }
        return visited.has_value();
      });
  TH_TRY(visited);
  if (!read && classify(read.error()) == DiskFault::shortage) return std::unexpected(read.error());
  // Not as an error that may pass: each new attempt would break off the copy from a peer.
  if (!read) return fail(Code::corrupt, "results_lost", "{}", read.error().detail);
  return has_origin ? progress : std::nullopt;
}

Result<> check_room(Env& env, std::uint64_t size_bytes) {
  const KeyValueStore::Size store = env.key_values.size();
  const std::uint64_t free_bytes = TH_TRY(env.disk.free_bytes());
  const std::uint64_t left_bytes = free_bytes - std::min(free_bytes, size_bytes);
  if (replica::room_for_results(env.limits, left_bytes, store.stored_bytes + size_bytes) != replica::Room::no_catch_up)
    return {};
  return fail(Code::disk_full, "disk_full", "there is no room for {} bytes of results that were set aside", size_bytes);
}

}  // namespace

Result<bool> salvage(Env& env, const Keys& keys, LogIndex needed) {
  KeyValueStore& store = env.key_values;
  std::uint64_t left_bytes = 0;
  const auto measure = [&](std::string_view key, std::string_view value) {
    left_bytes += key.size() + value.size();
    return Result<>();
  };
  std::optional<Bytes> progress = TH_TRY(read_group(store, keys, measure));
  if (!progress || TH_TRY(decode<Progress>(*progress)).index < needed) return false;
  TH_TRY(check_room(env, left_bytes));

  // First, so that it is missing if this store is set aside too.
  TH_TRY(store.write({{keys.origin(), encode(kFormat)}}));
  std::vector<KeyValueStore::Change> batch;
  std::uint64_t batch_bytes = 0;
  const auto copy = [&](std::string_view key, std::string_view value) -> Result<> {
    batch.push_back({Bytes(key), Bytes(value)});
    batch_bytes += key.size() + value.size();
    if (batch_bytes < kBytesInWrite) return {};
    TH_TRY(check_room(env, left_bytes));  // Other groups take room meanwhile.
    left_bytes -= std::min(left_bytes, std::exchange(batch_bytes, 0));
    return store.write(std::exchange(batch, {}));
  };
  progress = TH_TRY(read_group(store, keys, copy));
  batch.push_back({keys.progress(), progress});
  TH_TRY(store.write(batch));
  TH_TRY(store.flush());  // What was set aside may be deleted from now on.
  return progress.has_value();
}

}  // namespace th::results
