#include "partial/difference.h"

#include <algorithm>

#include "base/check.h"
#include "partial/merged.h"

namespace th {
namespace {

Result<MergedTallies> merge_all(std::span<const Bytes> partials) {
  constexpr abi::Budget kNoCaps{.keys = UINT64_MAX, .partial_bytes = UINT64_MAX};
  MergedTallies merged(abi::kKeepAll);
  for (const Bytes& partial : partials) TH_TRY(merged.add(TH_TRY(read_tallies(partial)), kNoCaps));
  return merged;
}

TallyRows by_key(const MergedTally& tally, TallyRows rows) {
  std::ranges::sort(rows, [&](std::uint32_t a, std::uint32_t b) { return tally.keys().less(a, b); });
  return rows;
}

// A tally without keys may leave out its ranking, so it has no bytes here.
Bytes bytes_of(const MergedTally& tally, const TallyRows& rows) {
  Bytes bytes;
  if (rows.empty()) return bytes;
  TallyWriter out(1, {&bytes});
  tally.write(out, rows);
  return bytes;
}

// A top that only the reducer can rank may have been cut by each instance, so fewer instances leave fewer keys.
bool has_enough_of(const MergedTally& plain, const MergedTally& other) {
  const TallyRows rows = by_key(other, other.all_rows());
  if (rows.size() < std::min(plain.keys().size(), plain.header().keep)) return false;
  const Bytes keys = other.keys().encode(rows);
  const auto names = read_key_list(keys, plain.keys().kind());
  return names && bytes_of(plain, by_key(plain, plain.keys().find(*names).numbers)) == bytes_of(other, rows);
}

bool agree(const MergedTally& plain, const MergedTally& other, Compared compared) {
  // Keys are numbered as they first appear, so the same rows mostly give the same order, however they were cut.
  if (plain == other) return true;
  TH_PROBE("difference.keys_sorted");
  const abi::TallyHeader header = plain.header();
  if (header.ranking == abi::Ranking::none && header.keep != abi::kKeepAll) return has_enough_of(plain, other);
  const auto relevant = [&](const MergedTally& tally) {
    const bool whole = header.ranking == abi::Ranking::spanning && compared == Compared::all_keys;
    return bytes_of(tally, by_key(tally, whole ? tally.all_rows() : tally.leaders()));
  };
  return relevant(plain) == relevant(other);
}

}  // namespace

Result<std::optional<std::string>> find_difference(std::span<const Bytes> plain, std::span<const Bytes> other,
                                                   Compared compared) {
  MergedTallies first = TH_TRY(merge_all(plain));
  MergedTallies second = TH_TRY(merge_all(other));
  const std::span<const MergedTally> ours = first.tallies();
  const std::span<const MergedTally> theirs = second.tallies();
  for (std::size_t at = 0; at < std::max(ours.size(), theirs.size()); ++at) {
    const MergedTally& either = at < ours.size() ? ours[at] : theirs[at];
    const bool in_both = at < std::min(ours.size(), theirs.size());
    if (in_both ? !agree(ours[at], theirs[at], compared) : either.keys().size() != 0) {
      return std::string(either.header().name);
    }
  }
  return std::nullopt;
}

}  // namespace th
