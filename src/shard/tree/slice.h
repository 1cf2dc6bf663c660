#pragma once

#include "partial/key_set.h"
#include "partial/partial.h"

namespace th::slices {

// How the slices of a stage are laid out. Immutable.
struct Form {
  Form(std::span<const abi::TallyLayout> stage_tallies, std::vector<std::uint32_t> listed_keys);

  // How many keys a slice lists of each tally, if ranks like these are asked for. Zero means all.
  static std::vector<std::uint32_t> listed_for(std::span<const abi::TallyLayout> tallies,
                                               std::span<const abi::Rank> ranks, std::uint32_t least);

  bool abridges(std::size_t tally, abi::Ranking ranking) const {
    return listed[tally] != 0 && tallies[tally].ranking == ranking;
  }

  std::vector<abi::TallyLayout> tallies;  // Each that has keys ends in a further column, which counts their entries.
  std::vector<std::uint32_t> listed;
  bool abridges_any = false;
  bool abridges_local = false;
  bool has_extremes = false;
};

// A tally whose floor would be higher lists all its keys, so that a thousand floors still add up in 64 bits.
inline constexpr std::int64_t kHighestFloor = std::int64_t{1} << 52;

// How many keys a slice lists of a top.
struct Cut {
  std::uint32_t listed(const Form& form, std::size_t tally) const { return form.listed[tally] / (is_brief ? 2 : 1); }

  std::size_t whole_keys = 0;  // One that is whole, and has at most these, stays so.
  bool is_brief = false;       // Leaves, and the slices of families that lack room, list half as many.
  std::string_view forecast;   // Its keys are listed too.
};

// What a `row` function made of some rows, in a form that adds up and subtracts (docs/formats/slices.md).
//
// A top may be *abridged*: it lists only its leading keys, and no other has a score above its *floor*. In a sum of such
// slices, a key's *doubt* is the sum of the floors of those that do not list it, and it is exact if that is 0. Let one
// slice have {A: 90, B: 50} and the floor 7, and another {A: 80, C: 60} and the floor 5. In their sum A is 170, B at
// most 55, C at most 67, and any other key at most 12.
struct Slice {
  std::int64_t floor(std::size_t tally) const { return floors.empty() ? 0 : floors[tally]; }
  bool abridged() const { return !floors.empty(); }

  Bytes tallies;
  std::vector<std::int64_t> floors;  // By tally, and 0 for one that lists every key. Empty if all do.
  std::uint64_t rows = 0;            // That passed the filters.
};

// Fails unless the slice has this form. The views point into it.
Result<> read_slice(const Slice& slice, const Form& form, std::vector<abi::TallyView>& views);

// Reads a slice's tally that has keys.
class Listing {
 public:
  Listing(const abi::TallyView& tally, std::int64_t floor)
      : floor_(floor),
        scores_(tally.columns.front().values),
        counts_(tally.columns[tally.columns.size() - (floor != 0 ? 2 : 1)].values),
        doubts_(floor != 0 ? &tally.columns.back().values : nullptr) {}

  Int128 score(std::size_t row) const { return scores_.wide(row).value(); }
  // Exact if the key is. Otherwise it is at most the truth, but in the sum of a window, which may have spilt the rows
  // that it took out. An exact key without entries is known to be absent.
  std::int64_t count(std::size_t row) const { return counts_.narrow(row); }
  std::int64_t doubt(std::size_t row) const { return doubts_ != nullptr ? doubts_->narrow(row) : 0; }
  Int128 upper(std::size_t row) const { return score(row) + doubt(row); }
  // Of an abridged tally: the highest upper() of a key that is not exact, or its floor.
  Int128 ceiling() const;

 private:
  std::int64_t floor_;
  const abi::Ints& scores_;
  const abi::Ints& counts_;
  const abi::Ints* doubts_;
};

// What a host's tops have to show by themselves. Where whole tallies are quick to make, a local top is left to the
// coordinator, whose bar is far higher than one host's.
enum class Proof : std::uint8_t { alone, among_hosts, spanning_only };

struct Verdict {
  enum class Kind : std::uint8_t {
    clear,      // The winners are exact, and far enough above all keys that are not.
    contended,  // That may hold once the contenders are exact.
    flat,       // Only whole tallies can tell.
  };

  Kind kind = Kind::clear;
  Bytes contenders;  // A partial with those keys.
};

Verdict judge(const Slice& slice, const Form& form, std::span<const abi::Rank> ranks, Proof proof);
// Whether the leaders of its tops, which were cut from whole tallies, stand out as they do under Zipf's law.
bool is_steep(const Slice& slice, const Form& form);

// The exact keys of a slice as a stage's partial, and what that leaves out. The caller adds Abridgement::whole.
Result<std::pair<Partial, Abridgement>> as_partial(const Slice& slice, const Form& form,
                                                   std::span<const abi::Rank> ranks, const abi::Budget& budget,
                                                   bool counted = false);

// A partial with the best quarter of the keys of each abridged tally.
Bytes leaders_of(const Slice& slice, const Form& form);
// One with the keys that a coordinator's forecast names.
Bytes keys_of_forecast(std::string_view forecast, const Form& form);

// Keys that slices have to list exactly. Immutable.
class Wanted {
 public:
  Wanted() = default;
  // Those of a partial with the slices' tallies, or of none.
  explicit Wanted(Bytes partial);

  const Bytes& partial() const { return partial_; }
  bool are_in(const Slice& slice) const;

 private:
  Bytes partial_;
  std::vector<KeySet> keys_;
};

}  // namespace th::slices
