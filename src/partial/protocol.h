#pragma once

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "base/hash.h"
#include "base/level.h"
#include "base/result.h"
#include "tallyhost/abi/messages.h"
#include "tallyhost/abi/partial.h"

// What hosts and a coordinator say about partials. Views point into the message. A tally is named by its position.
namespace th::disclosure {

// What a source (a host, or a relay for several) still holds back of one spanning tally. It has told or hinted at every
// key with a value above `next`. What it tells of a key is its whole share.
// For a local top, a Rest says only that keys of at most `next` may be missing from the source's best.
struct Rest {
  std::uint32_t tally = 0;
  std::uint64_t keys = 0;
  abi::Wide next;  // The highest value among them, if there are any.
  std::uint64_t bytes_per_key = 0;
  bool told_forecast = false;         // It has told those of the forecast's keys that it has,
  std::vector<std::uint32_t> unsure;  // except perhaps the keys at these places in the forecast.
  std::uint32_t hosts = 1;
  // A relay's keys that only some of its hosts have told: a partial with one tally and two columns, the sum so far and
  // the most that the other hosts can add. They replace its earlier hints.
  std::string_view hints;
  bool as_before = false;  // The answer is of named keys alone, and the last Rest stands.

  void add(std::uint64_t more_keys, abi::Int128 ceiling) {
    if (keys == 0 || next.value() < ceiling) next = abi::Wide::of(ceiling);
    keys += std::max<std::uint64_t>(more_keys, 1);
  }
};

// A tally without an abi::Rank that a source's hosts have kept. If it has an ordering, the reply has their nominees.
// Otherwise the reply has none of its rows, but for those that other hosts behind a relay told whole.
struct Withheld {
  std::uint32_t tally = 0;
  std::uint32_t hosts = 1;
  std::uint64_t keys = 0;  // Summed over the hosts.
  std::uint64_t bytes_per_key = 1;
  std::optional<abi::Ordering> ordering;
  std::uint64_t groups = 1;  // Summed over the hosts.
  bool suffices = false;     // What the reply has is all that the hosts add to any winner.
  // If it is to be added up by labels: the hosts' own pieces of that table (labels.h). The reply then has no rows.
  std::vector<Digest> pieces;
  std::uint64_t piece_bytes = 0;
};

// The first at which a reply may have a TopSketch, and a forecast a Focus.
inline constexpr Level kSketchLevel = 3;

// Bounds the keys of a ranked tally that some hosts have from stored sums. They keep nothing, and answer no question.
// Sketches of one edition add up place by place. See docs/internals/formats/partials.md.
struct TopSketch {
  std::uint32_t tally = 0;
  std::uint32_t hosts = 1;
  std::uint64_t edition = 0;  // Of the WatchList.
  // A local top has nothing but this: the most that a key can score which the reply's partial leaves out.
  std::int64_t ceiling = 0;

  Bytes keys;                      // The watched ones, as in Ask::named. Most hosts leave them out.
  std::vector<std::int64_t> sums;  // Of the watched keys, one column after another.
  // For each bucket, the positive scores of the other keys. See cell_loops.h.
  std::uint32_t shift = 0;
  Bytes buckets;
  Bytes opened;            // Under an Opening: a partial with one tally, of all keys in those buckets.
  bool overflows = false;  // A relay's sum has passed 64 bits, so the sketch says nothing.

  bool operator==(const TopSketch&) const = default;
};

// A host's first reply holds every tally. An answer to a question holds those asked about, in that order.
struct Reply {
  std::string_view partial;
  std::vector<Rest> rests;
  std::vector<Withheld> withheld;
  Since<kSketchLevel, std::vector<TopSketch>> sketches;
};

// Asks for more of one tally: some keys by name, and all above a threshold or the best of them if those are too many.
// For a local top, it asks for the source's best again, with no key missing that reaches the threshold.
struct Ask {
  std::uint32_t tally = 0;
  abi::Wide told_above;  // The last Rest::next.
  abi::Wide threshold;
  std::uint64_t most_keys = 0;
  std::string_view named;  // A partial with one tally, of keys alone.
};

// Asks for the keys that hash to one slice, told or not, of those of these tallies that were held back. The answer has
// those tallies and a roll (roll_call.h).
struct Slice {
  // Each slice costs a message to every source.
  static constexpr std::uint32_t kMostSlices = 64;

  struct Tally {
    std::uint32_t position = 0;
    std::uint32_t spread = 1;  // The keys of one group lie in so many slices, each of which sends on its best.
    std::optional<abi::Ordering> ordering;
  };

  std::vector<Tally> tallies;
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

// Passes a host's keys for which a weighted sum of two columns exceeds a threshold. See sieve.h.
struct Sieve {
  // No excess counts for more. A key with a sum beyond 64 bits has this much, and is then looked up in any case.
  static constexpr std::int64_t kMostExcess = std::int64_t{1} << 62;

  std::uint32_t first = 0;
  std::uint32_t second = 0;
  std::int64_t first_weight = 0;
  std::int64_t second_weight = 0;
  std::int64_t threshold = 0;
  bool passes_negative_second = false;  // With the most excess: a negative denominator turns a ratio's bound around.
};

struct Sieves {
  std::vector<std::pair<std::string_view, Sieve>> by_group;
  Sieve others;
};

// Asks for a tally by the labels in the pieces with these digests, which ascend, and gives some of those pieces. The
// answer has that tally, and one whose keys are the digests that a host lacks. Such a host adds nothing to the first.
struct Relabel {
  std::vector<Digest> digests;
  std::vector<std::string_view> pieces;
};

// Asks for a tally whose keys are the hosts' own pieces with these digests, which ascend.
struct Lend {
  std::vector<Digest> digests;
};

// Asks about one withheld tally. If that has an ordering: for the whole rows of some keys, listed as in Ask::named, or
// for the keys that pass their group's sieve, each with its excess. The answer ends with a roll. A source declines,
// with no bytes at all, if it would be larger than `most_bytes`.
struct Probe {
  using Wanted = std::variant<std::string_view, Sieves, Relabel, Lend>;

  std::uint32_t tally = 0;
  std::uint64_t most_bytes = 0;
  Wanted wanted;
};

using Question = std::variant<std::vector<Ask>, Slice, Probe>;

inline auto bad_question() {
  return fail(Code::internal, "bad_question", "a top-K question does not fit the kept tallies");
}
inline auto bad_answer() {
  return fail(Code::internal, "bad_answer", "a host's answer does not fit the top-K question");
}

// How one spanning tally came out in earlier calls. Nothing in it need be true.
struct Lead {
  static constexpr std::uint32_t kWhole = 1U << 24;

  std::uint32_t tally = 0;
  std::string_view keys;            // As Ask::named. The last call's winners come first.
  std::uint32_t bar_share = 0;      // The last winner's total over the sum of all the winners', out of kWhole.
  std::vector<std::uint32_t> ages;  // How many of the keys, in order, were last near the top 0, 1, 2... calls ago.
  std::uint32_t winners = 0;
  std::uint32_t percent = 0;  // Of the bar, what the hosts' thresholds are to come to. Lower is deeper.
};

// Where the sketches of one tally failed to rule out a winner, so that hosts are to read the rows.
struct Opening {
  std::uint32_t tally = 0;
  std::uint32_t bucket_bits = 0;
  std::vector<std::uint32_t> buckets;  // Of a spanning top.
  std::int64_t floor = 0;              // A local one opens the buckets that reach this.

  bool operator==(const Opening&) const = default;
};

// What a plan that runs again asks of sketches, after those of the last run have proved no top.
struct Focus {
  bool wants_keys = false;  // Every sketch names its watched keys.
  std::vector<Opening> openings;
  bool wants_tallies = false;  // No host sends a sketch.

  bool operator==(const Focus&) const = default;
};

struct Forecast {
  std::vector<Lead> leads;
  Since<kSketchLevel, Focus> focus;
};

}  // namespace th::disclosure
