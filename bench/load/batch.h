// Some millions of the ledger's rows, regenerated for the oracle.
#pragma once

#include "ledger.h"

namespace tallybench {

constexpr int64_t kNever = INT64_MAX;

// A row with one of its amounts. It came with row `born`, and was replaced or deleted with row `died`.
struct Version : Row {
  int64_t born;
  int64_t died = kNever;
};

// Versions by column, with their extremes.
struct Span {
  void clear();
  void add(const Version& version);
  size_t size() const { return ts.size(); }
  [[gnu::always_inline]] Version operator[](size_t i) const {
    return {{ts[i], account[i], merchant_id[i], amount[i], risk_score[i], kind[i], country[i]}, born[i], died[i]};
  }

  int64_t min_ts = INT64_MAX, max_ts = INT64_MIN, last_born = 0, first_died = kNever;
  std::vector<int64_t> ts, born, died;
  std::vector<uint32_t> account, merchant_id;
  std::vector<int32_t> amount;
  std::vector<uint16_t> risk_score;
  std::vector<uint8_t> kind, country;
};

// The versions of some accounts, or of some merchants, by that key.
class KeyedVersions {
 public:
  // `keys` are the distinct ones that of() will be asked about. All keys are below `key_end`.
  KeyedVersions(uint32_t Row::* key, uint32_t key_end, std::span<const uint32_t> keys, size_t chunks);

  bool wants(uint32_t key) const { return !slots_.empty() && slots_[key] != kNoSlot; }
  // One thread at a time offers a chunk's versions.
  void offer(size_t chunk, const Version& version) {
    if (wants(version.*key_)) offered_[chunk].at(slots_[version.*key_] % kShards).push_back(version);
  }
  // Replaces what of() returns by what was offered since the last call.
  void gather(size_t threads);
  const std::vector<Version>& of(uint32_t key) const { return by_key_[slots_[key]]; }

 private:
  static constexpr size_t kShards = 32;  // of the keys, so that threads can sort rows by key without locks
  static constexpr uint32_t kNoSlot = UINT32_MAX;

  uint32_t Row::* key_;
  std::vector<uint32_t> slots_;                                     // each key's place in `by_key_`
  std::vector<std::array<std::vector<Version>, kShards>> offered_;  // by chunk
  std::vector<std::vector<Version>> by_key_;
};

// Holds one stretch of rows at a time, and reuses its memory for the next. Any thread may read it between fills.
class Batch {
 public:
  static constexpr int64_t kRows = 1 << 23;

  // It leaves out the versions that had died before row `oldest` was written, and those that come from row `newest` on.
  // `accounts` and `merchants` are the distinct ones that it will be asked about.
  Batch(const Ledger& ledger, int64_t oldest, int64_t newest, std::span<const uint32_t> accounts,
        std::span<const uint32_t> merchants, size_t threads);

  // Takes rows [first, end), which are at most kRows. Without `by_time`, the spans stay empty.
  void fill(int64_t first, int64_t end, bool by_time);
  // Neighbouring rows. Those that are late or corrected have spans of their own, so that the others are often wholly
  // inside a window or outside it.
  const std::vector<Span>& spans() const { return spans_; }
  const std::vector<Version>& of_account(uint32_t account) const { return accounts_.of(account); }
  const std::vector<Version>& of_merchant(uint32_t merchant_id) const { return merchants_.of(merchant_id); }

 private:
  static constexpr int64_t kChunkRows = 1 << 15;
  static constexpr size_t kSpansAChunk = 3;

  void fill_chunk(size_t chunk, int64_t first, int64_t end, bool by_time);
  // Calls keep(version) for each version that the corrections of row `number` leave, or that died from `oldest_` on.
  template <typename Keep>
  void follow(int64_t number, std::span<const Correction> corrections, const Keep& keep) const;

  const Ledger* ledger_;
  int64_t oldest_;
  size_t threads_;
  std::vector<Correction> corrections_;  // by target, and then in order
  std::vector<Span> spans_;
  KeyedVersions accounts_, merchants_;
};

}  // namespace tallybench
