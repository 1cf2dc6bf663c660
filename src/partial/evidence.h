#pragma once

#include <optional>
#include <vector>

#include "partial/merged.h"
#include "partial/protocol.h"

namespace th {

// What several sources have told of one spanning tally, and what follows for the total of each key.
//
// A key that a source has neither told nor hinted at is absent there or at most its `next` value, so the source adds at
// most max(0, next): its ceiling. A key is exact once every source has told it, been asked for it by name, or told
// everything. A source that has not told everything is open.
class Evidence {
 public:
  // A source that is asked for its share of some keys may tell this many more.
  static constexpr std::uint64_t kKeysBeyondAShare = 16;

  struct Hint {
    std::uint32_t row;
    Int128 sum;
    Int128 slack;
  };
  struct Source {
    TallyRows told;
    std::vector<Hint> hints;  // Of keys that it has not told.
    std::uint64_t held_keys = 0;
    Int128 next = 0;
    std::uint32_t hosts = 0;
  };
  struct Bounds {
    // By key. For an exact key both are its total.
    std::vector<Int128> upper;
    std::vector<Int128> guess;  // The sum of what was told and hinted.
    TallyRows exact;
    TallyRows inexact;
    Int128 untold = 0;  // The upper bound of a key that nobody has told.
    std::uint64_t open_hosts = 0;
    std::uint64_t held_keys = 0;
  };

  // `known` is empty, collects what the sources tell, and outlives this object.
  Evidence(MergedTally& known, std::size_t sources) : known_(known), sources_(sources) {}

  // A key that a source tells again counts once. A source beyond the first ones is added.
  Result<> learn(std::size_t source, const abi::TallyView& told, const disclosure::Rest& rest);
  // Every open source has told these keys, or does not have them.
  void note_looked_up(const abi::TallyView& names);
  // Call after the first replies, with the keys of the forecast that the sources were given.
  void note_forecast(const abi::TallyView& names);
  Bounds bound() const;

  // Asks a source for its part of `most_keys` keys above `threshold` a host, if it has anything left to tell.
  std::optional<disclosure::Ask> ask(std::size_t source, const Bounds& bounds, Int128 threshold,
                                     std::uint64_t most_keys, std::string_view named) const;

  const MergedTally& known() const { return known_; }
  std::span<const Source> sources() const { return sources_; }
  std::uint32_t hosts() const;
  // As in a Rest, for all the sources together.
  bool told_forecast() const { return told_forecast_; }
  // Of all the sources' tallies, told or not.
  std::uint64_t total_keys() const;
  std::uint64_t bytes_per_key() const { return bytes_per_key_; }
  std::uint64_t size_bytes() const;

 private:
  Result<std::vector<Hint>> read_hints(std::string_view bytes);
  Result<> check_news(const Source& from, const abi::TallyView& told, const TallyRows& rows) const;
  void drop_repeats(Source& from, TallyRows& rows);

  MergedTally& known_;
  std::vector<Source> sources_;
  std::vector<bool> looked_up_;  // By key.
  bool told_forecast_ = true;
  std::uint64_t bytes_per_key_ = 1;
};

}  // namespace th
