#include "partial/base_partial.h"

#include <algorithm>
#include <utility>

#include "partial/merged.h"

namespace th {
namespace {

bool is_local(const abi::TallyView& tally) { return tally.header.ranking == abi::Ranking::local; }

std::uint32_t leaders_of(const abi::TallyView& tally) { return abi::deepen(tally.header.keep, BasePartial::kDepth); }

// A base, in which the rows of `patch` take the places of old rows or follow them.
struct Patched {
  const abi::TallyView& base;
  const abi::TallyView& patch;
  TallyRows places;  // By row of the patch.
  std::size_t size = 0;

  // One array of both, at the greater of their widths.
  abi::Ints join(const abi::Ints& old, const abi::Ints& fresh, Bytes& bytes) const {
    const std::uint8_t width = std::max(old.width(), fresh.width());
    const auto put = [&](std::size_t row, abi::Wide value) { std::memcpy(&bytes[row * width], &value, width); };
    bytes.reserve(size * width);
    if (old.width() == width) bytes = old.bytes();
    bytes.resize(size * width);
    for (std::size_t row = 0; old.width() < width && row < old.size(); ++row) put(row, old.wide(row));
    for (std::size_t row = 0; row < places.size(); ++row) put(places[row], fresh.wide(row));
    return {width, bytes};
  }

  // For what varies in length: where each row comes from.
  std::vector<std::pair<const abi::TallyView*, std::uint32_t>> sources() const {
    std::vector<std::pair<const abi::TallyView*, std::uint32_t>> all(size);
    for (std::uint32_t row = 0; row < base.size(); ++row) all[row] = {&base, row};
    for (std::uint32_t row = 0; row < places.size(); ++row) all[places[row]] = {&patch, row};
    return all;
  }

  void write_keys(TallyWriter& out) const {
    Bytes bytes;
    if (patch.header.key_kind == abi::KeyKind::integer) {
      return out.tally(patch.header, patch.columns.size(), size, join(base.keys, patch.keys, bytes), {});
    }
    std::vector<std::int64_t> ends;
    for (const auto& [tally, row] : sources()) ends.push_back(std::ssize(bytes.append(tally->bytes_key(row))));
    out.tally(patch.header, patch.columns.size(), size, [&](std::size_t i) { return ends[i]; }, bytes);
  }

  void write_column(TallyWriter& out, std::size_t at) const {
    const auto [merge, sparse] = patch.columns[at].header;
    Bytes bytes;
    if (!sparse) return out.column(merge, size, join(base.columns[at].values, patch.columns[at].values, bytes));
    out.sparse_column(merge, size, [at, all = sources()](std::size_t i, auto emit) {
      const abi::ColumnView& column = all[i].first->columns[at];
      for (auto [entry, end] = column.ends.extent(all[i].second); entry < end; ++entry) {
        emit(column.indexes.narrow(entry), column.values.wide(entry));
      }
    });
  }
};

// Adds these rows of `tally`, whose keys `merged` has.
Result<> add_matches(MergedTally& merged, const abi::TallyView& tally, const KeySet::Matches& matches) {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  write_rows(out, tally, matches.rows);
  const abi::TallyView chosen = TH_TRY(read_tallies(bytes)).front();
  TH_TRY(merged.expect(chosen));
  return merged.absorb(chosen, matches.numbers);
}

// For a local top that was cut off: writes the base's keys alone. False unless enough of them beat whatever another key
// could score. In the base such a key had no rows, or at most the score of the last leader.
Result<bool> write_leaders(TallyWriter& out, const abi::TallyView& base, const abi::TallyView& further) {
  MergedTally merged(base);
  TH_TRY(merged.add(base, BasePartial::kDepth));
  TH_TRY(merged.expect(further));
  const KeySet::Matches shared = merged.keys().find(further);
  TH_TRY(add_matches(merged, further, shared));
  merged.write(out);

  const Int128 cut = base.columns[0].values.wide(base.size() - 1).value();
  const Int128 head_start = base.columns[0].header.merge == abi::Merge::sum ? std::max<Int128>(cut, 0) : 0;
  Int128 ceiling = cut;
  further.columns[0].values.visit([&](auto score) {
    for (std::uint32_t row = 0; row < further.size(); ++row) {
      const Int128 most = head_start + score(row);
      if (most > ceiling && !std::ranges::binary_search(shared.rows, row)) ceiling = most;
    }
  });
  return std::cmp_greater_equal(std::ranges::count_if(merged.scores(), [&](Int128 score) { return score > ceiling; }),
                                base.header.keep);
}

}  // namespace

// Only the keys of `further` go through a hash table. The base's arrays are copied whole.
Result<> write_sum(TallyWriter& out, const abi::TallyView& base, const abi::TallyView& further) {
  MergedTally merged(base);
  TH_TRY(merged.expect(base));
  TH_TRY(merged.add(further, BasePartial::kFurtherDepth));
  const KeySet::Matches shared = merged.keys().find(base);
  TH_TRY(add_matches(merged, base, shared));
  Bytes bytes;
  TallyWriter merged_out(1, {&bytes});
  merged.write(merged_out);
  const abi::TallyView patch = TH_TRY(read_tallies(bytes)).front();

  Patched sum{base, patch, TallyRows(patch.size(), MergedTally::kSkip), base.size()};
  for (std::size_t i = 0; i < shared.rows.size(); ++i) sum.places[shared.numbers[i]] = shared.rows[i];
  for (std::uint32_t& place : sum.places) {
    if (place == MergedTally::kSkip) place = static_cast<std::uint32_t>(sum.size++);
  }
  sum.write_keys(out);
  for (std::size_t at = 0; at < base.columns.size(); ++at) sum.write_column(out, at);
  return {};
}

Result<BasePartial> BasePartial::of(Partial& partial) {
  const std::shared_ptr<const Tallies> tallies = TH_TRY(partial.freeze());
  // A copy, since a guest's output has room to spare.
  if (std::ranges::none_of(tallies->views(), is_local)) return BasePartial(TH_TRY(Tallies::read(tallies->bytes())));
  return BasePartial(TH_TRY(Tallies::read(rewrite(tallies->views(), [](const abi::TallyView& tally) {
    return is_local(tally) ? best_rows(tally, leaders_of(tally)) : all_rows(tally);
  }))));
}

Result<std::optional<Partial>> BasePartial::plus(Partial further, const abi::Budget& budget) const {
  const std::shared_ptr<const Tallies> added = TH_TRY(further.freeze());
  const std::span<const abi::TallyView> base = tallies_->views();
  if (added->views().size() != base.size()) return std::nullopt;
  Bytes bytes;
  bytes.reserve(tallies_->bytes().size() + added->bytes().size());
  TallyWriter out(base.size(), {&bytes});
  for (std::size_t at = 0; at < base.size(); ++at) {
    if (!is_local(base[at]) || base[at].size() < leaders_of(base[at])) {
      TH_TRY(write_sum(out, base[at], added->views()[at]));
    } else if (!TH_TRY(write_leaders(out, base[at], added->views()[at]))) {
      return std::nullopt;
    }
  }
  Partial sum;
  TH_TRY(sum.add(std::move(bytes), budget));
  return sum;
}

}  // namespace th
