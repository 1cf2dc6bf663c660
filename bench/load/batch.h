// Some millions of the ledger's rows, regenerated for the oracle.
#pragma once

#include "ledger.h"

namespace tallybench {

constexpr int64_t kNever = INT64_MAX;

// A row with one of its amounts. It came with row `born`, and was replaced with row `died`.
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

// Holds one stretch of rows at a time, and reuses its memory for the next. Any thread may read it between fills.
class Batch {
 public:
  static constexpr int64_t kRows = 1 << 23;

  // It leaves out the versions that had died before row `oldest` was written, and those that come from row `newest` on.
  // `accounts` are the distinct ones that of_account() will be asked about.
  Batch(const Ledger& ledger, int64_t oldest, int64_t newest, std::span<const uint32_t> accounts, size_t threads);

  // Takes rows [first, end), which are at most kRows. It fills only the views that are asked for.
  void fill(int64_t first, int64_t end, bool by_time, bool by_account);
  // Neighbouring rows. Those that are late or replaced have spans of their own, so that the others are often wholly
  // inside a window or outside it.
  const std::vector<Span>& spans() const { return spans_; }
  const std::vector<Version>& of_account(uint32_t account) const { return by_account_[slots_[account]]; }

 private:
  static constexpr int64_t kChunkRows = 1 << 15;
  static constexpr size_t kSpansAChunk = 3;
  static constexpr size_t kShards = 32;  // of the accounts, so that threads can sort rows by account without locks
  static constexpr uint32_t kNoSlot = UINT32_MAX;

  void fill_chunk(size_t chunk, int64_t first, int64_t end, bool by_time, bool by_account);

  const Ledger* ledger_;
  int64_t oldest_;
  size_t threads_;
  std::vector<Replacement> replacements_;  // by target, and then in order
  std::vector<uint32_t> slots_;            // each account's place in `by_account_`
  std::vector<Span> spans_;
  std::vector<std::array<std::vector<Version>, kShards>> listed_;  // by chunk
  std::vector<std::vector<Version>> by_account_;
};

}  // namespace tallybench
