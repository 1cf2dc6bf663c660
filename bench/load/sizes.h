#pragma once

#include <map>

#include "commands.h"

namespace tallybench {

// The benchmark's ledgers by name, each with its shape and its number of rows.
inline const std::map<std::string, State>& named_sizes() {
  constexpr int64_t kMonthRows = 3'300'000'000;
  constexpr int64_t kYearRows = kRowsAnHour * 24 * 365;
  // 2026-01-30T13:37:00Z. A ledger that starts here ends on no round time, and even a month of it holds February.
  constexpr int64_t kOriginUs = 1'769'780'220 * kSecondUs;
  // One host of 300. The accounts of every 300th rank from 66 on have a 300th of all activity between them.
  static const LedgerShape share{.slice = 300, .first_rank = 66, .rank_stride = 300, .origin_us = kOriginUs};
  // The partition of 1,200 that holds the busiest account. It gets 11 times the mean, a 109th of all rows.
  static const LedgerShape hot{.slice = 109, .first_rank = 0, .rank_stride = 1200, .origin_us = kOriginUs};
  // Three hosts of 300, and six. The six hold the busiest account.
  static const LedgerShape three{.slice = 100, .first_rank = 24, .rank_stride = 100, .origin_us = kOriginUs};
  static const LedgerShape rack{.slice = 50, .first_rank = 0, .rank_stride = 50, .origin_us = kOriginUs};
  static const std::map<std::string, State> sizes = {
      {"hour", {.rows = kRowsAnHour}},
      {"day", {.rows = 24 * kRowsAnHour}},
      {"full", {.rows = 400'000'000}},
      {"month", {.ledger = {.origin_us = kOriginUs}, .rows = kMonthRows}},
      {"year", {.ledger = {.origin_us = kOriginUs}, .rows = kYearRows}},
      {"share", {.ledger = share, .rows = kYearRows / share.slice}},
      {"hot-share", {.ledger = hot, .rows = (kYearRows / hot.slice) + 1}},
      {"three-shares", {.ledger = three, .rows = kYearRows / three.slice}},
      {"true-host", {.ledger = three, .rows = kYearRows / three.slice}},
      {"rack", {.ledger = rack, .rows = kMonthRows / rack.slice}},
  };
  return sizes;
}

}  // namespace tallybench
