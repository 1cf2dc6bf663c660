#pragma once

#include <span>

#include "ledger.h"

namespace tallybench {

// A regenerated part of the ledger, by column, cut into spans. Immutable once built.
struct RowIndex {
  struct Span {
    size_t begin = 0;
    size_t end = 0;
    int64_t min_ts = INT64_MAX;
    int64_t max_ts = INT64_MIN;
    uint32_t max_number = 0;
  };

  // Rows [first, end) in spans of neighbours. Late rows get spans of their own, so that the rest cover little time.
  static RowIndex by_time(const Ledger& ledger, int64_t first, int64_t end, size_t threads);
  // Those of rows [first, end) that belong to `accounts` (distinct ranks), with span i for accounts[i].
  static RowIndex by_account(const Ledger& ledger, int64_t first, int64_t end, std::span<const uint32_t> accounts,
                             size_t threads);

  std::vector<Span> spans;
  std::vector<int64_t> ts;
  std::vector<uint32_t> number, account, merchant_id;
  std::vector<int32_t> amount;
  std::vector<uint16_t> risk_score;
  std::vector<uint8_t> kind, country;
};

}  // namespace tallybench
