#include "cli/follow/kafka_transactions.h"

#include <algorithm>

namespace th::follow {
namespace {

constexpr std::uint64_t kOffsetsAhead = 10'000;  // So that not every commit costs a fetch.

}  // namespace

// Of what was read ahead only the markers count, since compaction may have taken a message since.
Result<bool> Transactions::fill(const Gaps::Gap& gap) {
  KafkaConsumer::Stretch& known = read_ahead_[gap.partition];
  const auto markers =
      std::ranges::lower_bound(known.markers, gap.end) - std::ranges::lower_bound(known.markers, gap.first);
  if (std::cmp_equal(markers, gap.end - gap.first)) return true;
  if (gap.end <= known.end) return TH_TRY(consumer_.unbroken_stretch(gap.partition, gap.first, gap.end)).end == gap.end;
  known = TH_TRY(consumer_.unbroken_stretch(gap.partition, gap.first, gap.end + kOffsetsAhead));
  return known.end >= gap.end;
}

}  // namespace th::follow
