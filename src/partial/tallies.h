#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "tallyhost/abi/messages.h"
#include "tallyhost/abi/partial.h"
#include "tallyhost/abi/rank.h"

// Reading, ranking and rewriting the tallies of an encoded partial, in place.
namespace th {

using abi::Int128;
using TallyRows = std::vector<std::uint32_t>;

// Half of what a partial may hold, so that a merged one can always be read back.
inline constexpr Int128 kLargestValue = Int128{1} << 109;
// Beyond every value of a partial. As thresholds, they ask for everything and for nothing.
inline constexpr Int128 kBelowAll = -(Int128{1} << 120);
inline constexpr Int128 kAboveAll = Int128{1} << 120;

inline constexpr std::size_t kUsualPartialBytes = 256;

// See abi::Plan::ranks.
inline abi::Rank rank_at(std::span<const abi::Rank> ranks, std::size_t position) {
  return position < ranks.size() ? ranks[position] : abi::Rank();
}

inline Int128 combine(abi::Merge merge, Int128 a, Int128 b) {
  if (merge == abi::Merge::sum) return a + b;
  return merge == abi::Merge::min ? std::min(a, b) : std::max(a, b);
}
inline Int128 rank_of(abi::Merge merge, Int128 cell) { return abi::rank_of(merge, abi::Wide::of(cell)).value(); }
inline bool in_range(Int128 value) { return value >= -kLargestValue && value <= kLargestValue; }
inline auto out_of_range() { return fail(Code::budget, "overflow", "a sum is beyond 2^109"); }

// Whether it is the refusal of a partial for its keys or bytes.
inline bool is_too_large(const Error& error) {
  return error.code == Code::budget && (error.reason == "keys" || error.reason == "partial_bytes");
}

struct AppendTo {
  Bytes* out;
  void operator()(std::string_view bytes) const { out->append(bytes); }
};
using TallyWriter = abi::PartialWriter<AppendTo>;

// The views point into `bytes`.
Result<std::vector<abi::TallyView>> read_tallies(std::string_view bytes);
Result<> read_tallies(std::string_view bytes, std::vector<abi::TallyView>& views);

// The one tally of a list of keys in a message, if it has this kind of key and this many dense columns.
std::optional<abi::TallyView> read_key_list(std::string_view bytes, abi::KeyKind kind, std::size_t columns = 0);

// Such a list, of the keys of these rows.
Bytes key_list_of(const abi::TallyView& tally, std::span<const std::uint32_t> rows);

// A checked partial that owns its bytes. Immutable and safe from any thread.
class Tallies {
 public:
  static Result<std::shared_ptr<const Tallies>> read(Bytes bytes);

  std::span<const abi::TallyView> views() const { return views_; }
  const Bytes& bytes() const { return bytes_; }

 private:
  Bytes bytes_;
  std::vector<abi::TallyView> views_;
};

// What tallies count against a budget. It does not depend on how they are encoded, or on the order of merges.
struct Footprint {
  std::uint64_t keys = 0;
  std::uint64_t bytes = 0;

  static constexpr std::uint64_t kKeyBytes = 8;
  static constexpr std::uint64_t kValueBytes = 16;
  static constexpr std::uint64_t kEntryBytes = 32;

  static Footprint of(std::span<const abi::TallyView> tallies);
  Result<> check(const abi::Budget& budget) const;
};

// The encoded size of its keys and values.
std::uint64_t encoded_bytes(const abi::TallyView& tally);
// How many of the first of these rows take at most `most_bytes`.
std::size_t rows_within(const abi::TallyView& tally, std::span<const std::uint32_t> rows, std::uint64_t most_bytes);
// The encoded size of an average key with its values.
std::uint64_t bytes_per_key(const abi::TallyView& tally);

bool key_less(const abi::TallyView& tally, std::uint32_t a, std::uint32_t b);

// The `count` rows that rank highest by the first column, best first. Ties go to the smaller key.
TallyRows best_rows(const abi::TallyView& tally, std::size_t count);
TallyRows all_rows(const abi::TallyView& tally);
TallyRows first_rows(std::size_t count);
// The `count` rows with the highest values, in no order but that the worst of them comes last.
TallyRows highest(TallyRows rows, std::span<const Int128> values, std::size_t count);

// Starts a tally with the keys that `key` gives for 0 to count - 1.
template <class Key>
void write_byte_keys(TallyWriter& out, const abi::TallyHeader& header, std::size_t columns, std::size_t count,
                     Key key) {
  Bytes bytes;
  std::vector<std::int64_t> ends(count);
  for (std::size_t i = 0; i < count; ++i) ends[i] = std::ssize(bytes.append(key(i)));
  out.tally(header, columns, count, [&](std::size_t i) { return ends[i]; }, bytes);
}

// Starts a tally with the keys of some rows of another.
void write_keys(TallyWriter& out, const abi::TallyHeader& header, std::size_t columns, const abi::TallyView& from,
                std::span<const std::uint32_t> rows);
void write_all(TallyWriter& out, const abi::TallyView& tally);
void write_rows(TallyWriter& out, const abi::TallyView& tally, std::span<const std::uint32_t> rows);

// A partial of the rows that `choose` gives for each tally.
template <class Choose>
Bytes rewrite(std::span<const abi::TallyView> tallies, Choose choose) {
  Bytes bytes;
  if (tallies.empty()) return bytes;
  bytes.reserve(kUsualPartialBytes);
  TallyWriter out(tallies.size(), {&bytes});
  for (const abi::TallyView& tally : tallies) write_rows(out, tally, choose(tally));
  return bytes;
}

}  // namespace th
