// What changes with time in a ledger that drifts.
#pragma once

#include <span>

#include "random.h"
#include "util.h"

namespace tallybench {

// Rows arrive at a steady rate in *steady time*, which runs fast in the busy hours of the week and slowly in the quiet
// ones. The two times agree at the start of each week. Both functions round down.
int64_t to_steady_us(int64_t time_us);
int64_t from_steady_us(int64_t steady_us);

// Which merchant holds each rank by activity. A heavy one now and then swaps ranks with a light one, so that a quarter
// of the 2,000 heaviest change in a month. This goes on for five years.
class DriftingRanks {
 public:
  // At each row of the ascending `takeovers`, a merchant of the lighter half swaps with the heaviest. A takeover
  // changes nothing before its row.
  DriftingRanks(std::vector<uint32_t> holders, double rows_a_day, std::span<const int64_t> takeovers, uint64_t seed);

  uint32_t holder(uint32_t rank, int64_t number) const {
    const Tenure* tenure = &tenures_[starts_[rank]];
    while (tenure->end_row <= number) ++tenure;
    return tenure->merchant_id;
  }

 private:
  struct Tenure {
    int64_t end_row;
    uint32_t merchant_id;
  };
  std::vector<Tenure> tenures_;   // by rank, and then in order
  std::vector<uint32_t> starts_;  // each rank's place in them
};

}  // namespace tallybench
