#include "partial/base_partial.h"

#include <algorithm>

#include "partial/merged.h"

namespace th {
namespace {

bool is_local(const abi::TallyView& tally) { return tally.header.ranking == abi::Ranking::local; }

std::uint32_t leaders_of(const abi::TallyView& tally) { return abi::deepen(tally.header.keep, BasePartial::kDepth); }

// Some rows of one tally, then some of another that is laid out alike.
struct Joined {
  const abi::TallyView& first;
  std::span<const std::uint32_t> first_rows;
  const abi::TallyView& second;
  std::span<const std::uint32_t> second_rows;

  std::size_t size() const { return first_rows.size() + second_rows.size(); }
  std::pair<const abi::TallyView&, std::uint32_t> operator[](std::size_t i) const {
    if (i < first_rows.size()) return {first, first_rows[i]};
    return {second, second_rows[i - first_rows.size()]};
  }
};

// The values of one array of both tallies, where neither is wider than eight bytes.
struct Gathered {
  Gathered(const Joined& rows, const abi::Ints& first, const abi::Ints& second)
      : values(std::make_unique_for_overwrite<std::int64_t[]>(rows.size())) {
    take(first, rows.first_rows, values.get());
    take(second, rows.second_rows, values.get() + rows.first_rows.size());
  }

  void take(const abi::Ints& from, std::span<const std::uint32_t> rows, std::int64_t* to) {
    magnitudes.note({from.visit([=](auto value) {
      abi::Magnitudes seen;
      for (std::size_t i = 0; i < rows.size(); ++i) seen.note({to[i] = static_cast<std::int64_t>(value(rows[i]))});
      return seen.lows;
    })});
  }
  auto reader() const {
    return [data = values.get()](std::size_t i) { return data[i]; };
  }

  std::unique_ptr<std::int64_t[]> values;
  abi::Magnitudes magnitudes;
};

void write_keys(TallyWriter& out, const abi::TallyHeader& header, const Joined& rows) {
  const std::size_t columns = rows.first.columns.size();
  if (header.key_kind == abi::KeyKind::integer) {
    const Gathered keys(rows, rows.first.keys, rows.second.keys);
    return out.tally(header, columns, rows.size(), keys.reader(), {}, keys.magnitudes);
  }
  Bytes bytes;
  std::vector<std::int64_t> ends;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const auto [tally, row] = rows[i];
    ends.push_back(std::ssize(bytes.append(tally.bytes_key(row))));
  }
  out.tally(header, columns, rows.size(), [&](std::size_t i) { return ends[i]; }, bytes);
}

void write_column(TallyWriter& out, const Joined& rows, std::size_t at) {
  const abi::ColumnView& first = rows.first.columns[at];
  const abi::ColumnView& second = rows.second.columns[at];
  if (first.header.sparse) {
    return out.sparse_column(first.header.merge, rows.size(), [&](std::size_t i, auto emit) {
      const auto [tally, row] = rows[i];
      const abi::ColumnView& column = tally.columns[at];
      for (auto [entry, end] = column.ends.extent(row); entry < end; ++entry) {
        emit(column.indexes.narrow(entry), column.values.wide(entry));
      }
    });
  }
  if (std::max(first.values.width(), second.values.width()) <= sizeof(std::int64_t)) {
    const Gathered values(rows, first.values, second.values);
    return out.column(first.header.merge, rows.size(), values.reader(), values.magnitudes);
  }
  out.column(first.header.merge, rows.size(), [&](std::size_t i) {
    const auto [tally, row] = rows[i];
    return tally.columns[at].values.wide(row);
  });
}

// Whether enough of the `known` keys beat whatever a key could score that the base has cut off. Such a key scored at
// most `cut` there, or had no rows. `unknown` are the rows of `further` that are not among the base's keys.
bool is_proved(const Joined& known, std::uint32_t keep, Int128 cut, const abi::TallyView& further,
               std::span<const std::uint32_t> unknown) {
  const abi::ColumnView& scores = further.columns[0];
  const Int128 head_start = scores.header.merge == abi::Merge::sum ? std::max<Int128>(cut, 0) : 0;
  Int128 ceiling = cut;
  for (const std::uint32_t row : unknown) ceiling = std::max(ceiling, head_start + scores.values.wide(row).value());
  std::uint64_t above = 0;
  for (std::size_t i = 0; i < known.size(); ++i) {
    const auto [tally, row] = known[i];
    above += tally.columns[0].values.wide(row).value() > ceiling ? 1 : 0;
  }
  return above >= keep;
}

// Only the keys of `further` go through a hash table. False if a local top is not proved.
Result<bool> write_sum(TallyWriter& out, const abi::TallyView& base, const abi::TallyView& further) {
  MergedTally merged(base);
  abi::TallyView layout{.header = base.header};
  for (const abi::ColumnView& column : base.columns) layout.columns.push_back({column.header});
  TH_TRY(merged.locate(layout));
  TH_TRY(merged.absorb(further, TH_TRY(merged.locate(further))));
  static_assert(KeySet::kAbsent == MergedTally::kSkip);
  const TallyRows places = merged.keys().find(base);
  TH_TRY(merged.absorb(base, places));
  Bytes bytes;
  TallyWriter merged_out(1, {&bytes});
  merged.write(merged_out);
  const abi::TallyView touched = TH_TRY(read_tallies(bytes)).front();

  TallyRows untouched(base.size());
  std::size_t count = 0;
  for (std::uint32_t row = 0; row < places.size(); ++row) {
    untouched[count] = row;
    count += places[row] == KeySet::kAbsent ? 1 : 0;
  }
  const TallyRows all = all_rows(touched);
  Joined rows{base, std::span(untouched).first(count), touched, all};

  TallyRows shared;
  if (is_local(base) && base.size() >= leaders_of(base)) {
    std::ranges::copy_if(places, std::back_inserter(shared), [](std::uint32_t at) { return at != KeySet::kAbsent; });
    std::ranges::sort(shared);
    TallyRows unknown;
    std::ranges::set_difference(all, shared, std::back_inserter(unknown));
    rows.second_rows = shared;
    const Int128 cut = base.columns[0].values.wide(base.size() - 1).value();
    if (!is_proved(rows, base.header.keep, cut, touched, unknown)) return false;
  }
  write_keys(out, touched.header, rows);
  for (std::size_t at = 0; at < base.columns.size(); ++at) write_column(out, rows, at);
  return true;
}

}  // namespace

Result<BasePartial> BasePartial::of(Partial& partial) {
  std::shared_ptr<const Tallies> tallies = TH_TRY(partial.freeze());
  if (std::ranges::none_of(tallies->views(), is_local)) return BasePartial(std::move(tallies));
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
    if (!TH_TRY(write_sum(out, base[at], added->views()[at]))) return std::nullopt;
  }
  Partial sum;
  TH_TRY(sum.add(std::move(bytes), budget));
  return sum;
}

}  // namespace th
