#include "rows/index/span_store.h"

#include "base/secret_hash.h"
#include "rows/block/block_cache.h"

namespace th::rows {
namespace {

// The default cache then remembers a million misses, which is a minute of lists or ten seconds of random merchants.
constexpr std::uint64_t kCacheBytesForASlot = 1_KiB;
// Its key and string in a table that is about two thirds full.
constexpr std::uint64_t kEntryBytes = (sizeof(SpanStore::Key) + sizeof(Bytes)) * 3 / 2;

}  // namespace

std::size_t SpanStore::Hash::operator()(const Key& key) const {
  const SpanName& span = key.span;
  const std::uint64_t mixed = secret_seed() + key.family[0] + span.texts_hash + span.dead_hash;
  const std::uint64_t source = mix_key(mixed, static_cast<std::int64_t>(span.source));
  return mix_key(mix_key(source, std::bit_cast<std::int64_t>(span.rows)), span.token);
}

SpanStore::~SpanStore() {
  for (const Shard& shard : shards_) cache_->refund(shard.young.charged_bytes + shard.old.charged_bytes);
}

SpanStore::Found SpanStore::find(const Key& key, absl::FunctionRef<void(std::string_view)> copy) {
  const std::uint64_t hash = Hash()(key);
  Shard& shard = shards_[hash % shards_.size()];
  std::unique_lock lock(shard.mutex);
  if (shard.asked.empty())
    shard.asked.resize(std::bit_ceil(cache_->capacity_bytes() / kCacheBytesForASlot / shards_.size()));
  std::uint16_t& slot = shard.asked[hash / shards_.size() & (shard.asked.size() - 1)];
  // Each of the three misses the CPU's cache.
  prefetch(&slot, sizeof slot);
  shard.old.entries.prefetch(key);
  if (const auto young = shard.young.entries.find(key); young != shard.young.entries.end()) {
    copy(young->second);
    return Found::kept;
  }
  if (auto old = shard.old.entries.extract(key)) {
    copy(old.mapped());
    add(shard, std::move(lock), key, std::move(old.mapped()));
    return Found::kept;
  }
  const auto bits = static_cast<std::uint16_t>(hash >> 48);
  return std::exchange(slot, bits) == bits ? Found::asked_before : Found::never_asked;
}

void SpanStore::keep(const Key& key, std::string_view bytes) {
  Shard& shard = shards_[Hash()(key) % shards_.size()];
  add(shard, std::unique_lock(shard.mutex), key, Bytes(bytes));
}

void SpanStore::forget(const Key& key) {
  Shard& shard = shards_[Hash()(key) % shards_.size()];
  const std::lock_guard lock(shard.mutex);
  for (Generation* generation : {&shard.young, &shard.old}) generation->entries.erase(key);
}

void SpanStore::add(Shard& shard, std::unique_lock<std::mutex> lock, const Key& key, Bytes bytes) {
  Generation& young = shard.young;
  Generation dropped;
  if (young.used_bytes > cache_->capacity_bytes() / cache_one_in_ / 2 / shards_.size())
    dropped = std::exchange(shard.old, std::exchange(young, {}));
  young.used_bytes += kEntryBytes + bytes.size();
  young.entries.insert_or_assign(key, std::move(bytes));
  // A little ahead, so that the cache hears of few additions.
  const std::uint64_t more_bytes =
      young.used_bytes > young.charged_bytes ? young.used_bytes + young.used_bytes / 8 - young.charged_bytes : 0;
  young.charged_bytes += more_bytes;
  if (more_bytes > 0) cache_->charge(more_bytes);
  lock.unlock();
  cache_->refund(dropped.charged_bytes);
}

}  // namespace th::rows
