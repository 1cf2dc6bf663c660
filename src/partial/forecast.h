#pragma once

#include <optional>

#include "partial/top_k.h"

// What a source tells of a spanning tally unasked, and the forecasts that guide it.
namespace th {

// How many of its best keys a source tells unasked: the most without a forecast, and with one as many as it calls for.
struct Depth {
  std::size_t least = 0;
  std::size_t most = 0;
  std::size_t whole = 0;  // With a forecast, a host that has no more keys than this tells them all.
};

// For a source that stands for `hosts` of a plan's `sources`.
Depth first_depth(std::uint32_t keep, std::uint64_t bytes_per_key, std::uint32_t hosts, std::uint32_t sources,
                  const abi::Budget& budget);

// A forecast's part for one tally. It points into the forecast.
//
// It gives the bar as a share of what the last winners come to, not as a value. Each source takes that share of its own
// sum for those keys, so the thresholds add up to the same part of the bar whatever the window, the filter or the
// sizes of the hosts.
struct Expected {
  // A relay's threshold is this much of the bar above its hosts' ceilings, or every key that they tell would need a
  // hint.
  static constexpr std::uint32_t kRelayPercent = 10;

  // Nothing if the forecast is damaged, has no such tally, or was made for fewer winners.
  static std::optional<Expected> in(std::string_view forecast, std::uint32_t position, const abi::TallyHeader& header);

  // `winners` is a source's sum for the last call's winners.
  Int128 threshold(Int128 winners, std::uint32_t percent) const;

  disclosure::Lead lead;
  abi::TallyView keys;
};

// Makes the next forecast from a call's outcome and the forecast that it had.
class Forecaster {
 public:
  // Both outlive this object.
  Forecaster(std::string_view last, const abi::Budget& budget) : last_(last), budget_(budget) {}

  void add(std::uint32_t position, const Evidence& evidence, const TopK& proof, const TallyRows& winners);
  // Empty if nothing is worth a forecast.
  Bytes encode() const;

 private:
  struct Made {
    disclosure::Lead lead;
    Bytes keys;
  };

  std::string_view last_;
  const abi::Budget& budget_;
  std::vector<Made> made_;
};

}  // namespace th
