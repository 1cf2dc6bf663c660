#pragma once

#include "base/hash.h"
#include "partial/tallies.h"

namespace th {

// Every host puts a key into the same one of 2^bits buckets. One more bit splits each bucket in two.
inline constexpr std::uint32_t kMostBucketBits = 16;
inline std::uint32_t bucket_of(std::int64_t key, std::uint32_t bits) {
  return static_cast<std::uint32_t>(static_cast<std::uint64_t>(key) * 0x9e3779b97f4a7c15 >> 1 >> (63 - bits));
}
// The integer that stands for a byte key in this.
inline std::int64_t id_of(std::string_view key) { return static_cast<std::int64_t>(checksum(key)); }
inline std::int64_t id_of(const abi::TallyView& tally, std::size_t row) {
  return tally.header.key_kind == abi::KeyKind::bytes ? id_of(tally.bytes_key(row)) : tally.keys.narrow(row);
}

// Gives each key of a ranked tally a *slot*: its own if it is watched, and else that of its bucket. With the watched
// keys {7, 9} and four buckets, 9 has slot 1, and 8 one of 2 to 5. Immutable, and safe from any thread.
class WatchList {
 public:
  static constexpr std::uint32_t kMostKeys = 8192;

  // `keys` is an untrusted list as in disclosure::Ask::named.
  static Result<WatchList> make(Bytes keys, std::uint32_t bucket_bits);
  static std::uint64_t edition_of(std::string_view keys, std::uint32_t bucket_bits) {
    return checksum(keys, bucket_bits);
  }

  std::uint64_t edition() const { return edition_; }
  const abi::TallyView& keys() const { return keys_->views()[0]; }
  const Bytes& encoded_keys() const { return keys_->bytes(); }
  std::uint32_t size() const { return size_; }
  std::uint32_t bucket_bits() const { return bucket_bits_; }
  std::uint32_t buckets() const { return 1U << bucket_bits_; }

  void place(std::span<const std::int64_t> keys, std::uint32_t* slots) const;
  void place(std::span<const std::string_view> keys, std::uint32_t* slots) const;

 private:
  // A perfect hash, so that a look-up has no branch: the keys of a group share a *pilot* that sets them apart.
  struct Entry {
    std::int64_t id = 0;
    std::uint32_t slot = UINT32_MAX;
  };

  WatchList() = default;
  bool try_seed(std::span<const std::int64_t> ids);

  std::shared_ptr<const Tallies> keys_;
  std::uint64_t edition_ = 0;
  std::uint32_t size_ = 0;
  std::uint32_t bucket_bits_ = 0;
  std::uint64_t seed_ = 0;
  int group_shift_ = 0;
  int entry_shift_ = 0;
  std::vector<std::uint64_t> pilots_;
  std::vector<Entry> entries_;
};

}  // namespace th
