#include "partial/focus.h"

#include "base/codec.h"
#include "partial/watch_list.h"

namespace th {

using disclosure::Focus;
using disclosure::Forecast;

Focus focus_of(std::string_view forecast) { return *abi::decode<Forecast>(forecast).value_or(Forecast()).focus; }

Bytes with_focus(std::string_view forecast, const Focus& focus) {
  Forecast decoded = abi::decode<Forecast>(forecast).value_or(Forecast());
  decoded.focus.set(disclosure::kSketchLevel, focus);
  return encode(decoded);
}

Bytes withdrawn(std::string_view forecast) {
  return focus_of(forecast) == Focus() ? Bytes() : with_focus({}, {.wants_tallies = true});
}

const disclosure::Opening* opening_of(const Focus& focus, std::uint32_t tally) {
  const auto found = std::ranges::find(focus.openings, tally, &disclosure::Opening::tally);
  return found == focus.openings.end() ? nullptr : &*found;
}

Result<std::vector<std::uint8_t>> open_buckets(const disclosure::Opening& opening, std::uint32_t bits) {
  if (bits > kMostBucketBits || opening.bucket_bits > bits) return disclosure::bad_question();
  std::vector<std::uint8_t> open(std::size_t{1} << bits);
  const std::uint32_t finer = bits - opening.bucket_bits;
  for (const std::uint32_t bucket : opening.buckets) {
    if (bucket >> opening.bucket_bits != 0) return disclosure::bad_question();
    std::fill_n(&open[bucket << finer], 1U << finer, 1);
  }
  return open;
}

}  // namespace th
