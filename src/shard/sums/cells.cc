#include "shard/sums/cells.h"

#include "base/ensure.h"
#include "shard/run/adder.h"

namespace th::sums {
namespace {

// Rows and legends of one order may come to more cells than one series holds.
constexpr std::size_t kMostCells = 8 * Cells::kMostStored;
constexpr std::size_t kMostKeyBytes = 4_MiB;
constexpr std::size_t kUsualCells = 32;

auto too_large() { return fail(Code::budget, "keys", "the tallies are too large for stored sums"); }
auto bad_legend() { return fail(Code::corrupt, "undecodable", "a legend of stored sums is damaged"); }

Int128 sum_at(const SumCells& sums, std::uint32_t cell) {
  return cell < sums.size() ? static_cast<Int128>(sums[cell]) : 0;
}

abi::Wide value_of(abi::Merge merge, std::uint32_t cell, const SumCells& sums, const PeakCells& peaks) {
  if (merge == abi::Merge::sum) return abi::Wide::of(sum_at(sums, cell));
  const bool is_min = merge == abi::Merge::min;
  if (cell >= peaks.size() || peaks[cell] == kNoPeak) return is_min ? abi::kNoMinimum : abi::kNoMaximum;
  return {static_cast<std::int64_t>(is_min ? ~peaks[cell] : peaks[cell])};
}

abi::Wide no_value(abi::Merge merge) { return value_of(merge, 0, {}, {}); }

template <class Map>
auto cells_of_key(const Map& sparse, std::uint32_t key) {
  return std::ranges::subrange(sparse.lower_bound({key, INT32_MIN}), sparse.upper_bound({key, INT32_MAX}));
}

}  // namespace

void add_to(SumCells& sums, const SumCells& more) {
  if (sums.size() < more.size()) sums.resize(more.size());
  std::ranges::transform(more, sums, sums.begin(), std::plus());
}

void raise_to(PeakCells& peaks, const PeakCells& others) {
  if (peaks.size() < others.size()) peaks.resize(others.size(), kNoPeak);
  std::ranges::transform(others, peaks, peaks.begin(), std::ranges::max);
}

Cells::Cells(const abi::Stage& stage, absl::FunctionRef<bool(std::uint32_t)> is_top) : stage_(stage) {
  tallies_.reserve(stage.tallies.size());
  abi::TallyLayout counted;
  for (std::uint32_t position = 0, measures = 0; const abi::TallyLayout& layout : stage.tallies) {
    if (!is_top(position)) {
      counted.key_kind = layout.key_kind;
      counted.scalar = layout.scalar;
      counted.columns.reserve(layout.columns.size() + 1);
      counted.columns = layout.columns;
      if (!layout.scalar) counted.columns.push_back({abi::Merge::sum});
      Tally& tally = tallies_.emplace_back(&layout, position, measures, FlatTally(counted));
      tally.measures.reserve(counted.columns.size());
      for (const abi::ColumnHeader& header : counted.columns)
        has_peaks_ |= !tally.measures.emplace_back(header).is_sum();
      number_new_cells(tally);
    }
    ++position;
    measures += layout.columns.size();
  }
}

std::uint32_t Cells::sparse_cell(Measure& measure, KeyAndIndex which) {
  const auto [found, is_new] = measure.sparse.try_emplace(which);
  if (is_new) found->second = new_cell(measure);
  return found->second;
}

void Cells::number_new_cells(Tally& tally) {
  for (std::size_t at = 0; at < tally.measures.size(); ++at) {
    Measure& measure = tally.measures[at];
    auto& numbers = measure.by_flat_cell;
    while (!measure.header.sparse && numbers.size() < tally.flat.size()) numbers.push_back(new_cell(measure));
    while (measure.header.sparse && numbers.size() < tally.flat.cells(at).lows().size()) {
      const FlatTally::Cell cell = tally.flat.sparse_cell(at, numbers.size());
      numbers.push_back(sparse_cell(measure, {cell.number, cell.index}));
    }
  }
}

Result<> Cells::add(const Emitted& emitted) {
  TH_ENSURE(emitted.keys.size() == stage_.tallies.size(), "a function emits to the tallies of its own stage");
  for (Tally& tally : tallies_) {
    const std::span<const std::int64_t> keys = emitted.keys[tally.position];
    if (!enter_pairs(tally.flat, emitted, tally.position)) enter_keys(tally.flat, keys, emitted.texts);
    if (tally.flat.size() * tally.measures.size() > kMostCells || tally.flat.keys().key_bytes() > kMostKeyBytes)
      return too_large();
    const std::size_t own = tally.layout->columns.size();
    if (!tally.layout->scalar)
      count_entries(tally.flat, own, keys.size(), emitted.repeated.empty() ? 0 : emitted.repeated[tally.position]);
    for (std::size_t at = 0; at < own; ++at) {
      const EmittedValues& values = emitted.measures[tally.first_measure + at];
      tally.flat.add(at, values.values, values.entries, values.indexes);
    }
    number_new_cells(tally);
    if (size() > kMostCells) return too_large();
  }
  return {};
}

void Cells::drain(int sign, SumCells& sums, PeakCells& peaks) {
  sums.resize(sums_);
  peaks.resize(peaks_, kNoPeak);
  for (Tally& tally : tallies_) {
    for (std::size_t at = 0; at < tally.measures.size(); ++at) {
      const Measure& measure = tally.measures[at];
      const FlatColumn& values = tally.flat.cells(at);
      for (std::size_t flat = 0; flat < values.lows().size(); ++flat) {
        const abi::Wide value = values[flat];
        const std::uint32_t cell = measure.by_flat_cell[flat];
        if (measure.is_sum()) {
          sums[cell] += static_cast<UInt128>(sign < 0 ? -value.value() : value.value());
        } else if (value.carry == 0) {
          peaks[cell] = std::max<Int128>(peaks[cell], measure.header.merge == abi::Merge::min ? ~value.low : value.low);
        }
      }
      tally.flat.clear_values(at);
    }
  }
}

void Cells::list_present_keys(const Tally& tally, const SumCells& sums, TallyRows& keys) {
  keys.clear();
  if (tally.layout->scalar) return keys.push_back(0);
  const auto& counts = tally.measures.back().by_flat_cell;
  keys.reserve(counts.size());
  for (std::uint32_t key = 0; key < counts.size(); ++key) {
    if (sum_at(sums, counts[key]) != 0) keys.push_back(key);
  }
}

const Legend& Cells::write_legend(const SumCells& sums, const PeakCells& peaks, Bytes& out) const {
  Legend& legend = written_;
  legend.sums.clear();
  legend.peaks.clear();
  legend.sums.reserve(sums_);
  legend.peaks.reserve(peaks_);
  abi::Writer writer(out);
  for (const Tally& tally : tallies_) {
    TallyRows& keys = written_keys_;
    list_present_keys(tally, sums, keys);
    const KeySet& names = tally.flat.keys();
    if (!tally.layout->scalar) names.sort(keys);
    writer.varint(keys.size());
    for (const std::uint32_t key : keys) {
      if (!tally.layout->scalar)
        names.kind() == abi::KeyKind::integer ? writer.put(names.integer(key)) : writer.put(names.text(key));
      for (const Measure& measure : tally.measures) {
        std::vector<std::uint32_t>& listed = measure.is_sum() ? legend.sums : legend.peaks;
        if (!measure.header.sparse) {
          listed.push_back(measure.by_flat_cell[key]);
          continue;
        }
        const auto cells = cells_of_key(measure.sparse, key);
        const abi::Merge merge = measure.header.merge;
        const auto has_value = [&](const auto& each) {
          return value_of(merge, each.second, sums, peaks) != no_value(merge);
        };
        writer.varint(std::ranges::count_if(cells, has_value));
        for (std::int64_t last = 0; const auto& each : cells) {
          if (!has_value(each)) continue;
          writer.put(each.first.second - std::exchange(last, each.first.second));
          listed.push_back(each.second);
        }
      }
    }
  }
  return legend;
}

Result<> Cells::read_key(Tally& tally, abi::Reader& in, Legend& legend) {
  std::uint32_t key = 0;
  if (!tally.layout->scalar) {
    key = tally.layout->key_kind == abi::KeyKind::integer ? tally.flat.number_of(in.get<std::int64_t>())
                                                          : tally.flat.number_of(in.get<std::string_view>());
    number_new_cells(tally);
  }
  for (Measure& measure : tally.measures) {
    std::vector<std::uint32_t>& listed = measure.is_sum() ? legend.sums : legend.peaks;
    if (!measure.header.sparse) listed.push_back(measure.by_flat_cell[key]);
    std::uint64_t count = measure.header.sparse ? in.varint() : 0;
    if (count > in.rest().size()) return bad_legend();
    for (std::uint32_t index = 0; count > 0; --count) {
      index += static_cast<std::uint32_t>(in.get<std::int64_t>());
      listed.push_back(sparse_cell(measure, {key, static_cast<std::int32_t>(index)}));
    }
  }
  if (!in.ok() || legend.sums.size() + legend.peaks.size() > kMostStored) return bad_legend();
  if (size() > kMostCells) return too_large();
  return {};
}

Result<Legend> Cells::read_legend(std::string_view bytes) {
  Legend legend;
  legend.sums.reserve(std::max(bytes.size(), kUsualCells));
  if (has_peaks_) legend.peaks.reserve(std::max(bytes.size(), kUsualCells));
  abi::Reader in(bytes);
  for (Tally& tally : tallies_) {
    std::uint64_t keys = in.varint();
    if (keys > kMostStored || (tally.layout->scalar && keys != 1)) return bad_legend();
    for (; keys > 0; --keys) TH_TRY(read_key(tally, in, legend));
  }
  if (!in.ok() || !in.rest().empty()) return bad_legend();
  return legend;
}

void Cells::write_tally(TallyWriter& out, const Tally& tally, const abi::TallyHeader& header, std::size_t columns,
                        const SumCells& sums, const PeakCells& peaks) {
  TallyRows keys;
  list_present_keys(tally, sums, keys);
  if (tally.layout->scalar) {
    out.tally(header, columns, 1, [](std::size_t /*row*/) { return std::int64_t{0}; }, {});
  } else {
    tally.flat.keys().write(out, header, columns, keys);
  }
  for (const Measure& measure : std::span(tally.measures).first(columns)) {
    const abi::Merge merge = measure.header.merge;
    if (!measure.header.sparse) {
      out.column(merge, keys.size(),
                 [&](std::size_t row) { return value_of(merge, measure.by_flat_cell[keys[row]], sums, peaks); });
      continue;
    }
    out.sparse_column(merge, keys.size(), [&](std::size_t row, auto emit) {
      for (const auto& [which, cell] : cells_of_key(measure.sparse, keys[row])) {
        if (const abi::Wide value = value_of(merge, cell, sums, peaks); value != no_value(merge))
          emit(which.second, value);
      }
    });
  }
}

Result<Bytes> Cells::partial(const SumCells& sums, const PeakCells& peaks, std::span<const abi::Rank> ranks,
                             bool counted) const {
  if (!std::ranges::all_of(sums, [](UInt128 sum) { return in_range(static_cast<Int128>(sum)); })) return out_of_range();
  Bytes bytes;
  bytes.reserve(kUsualPartialBytes);
  TallyWriter out(stage_.tallies.size(), {&bytes});
  auto tally = tallies_.begin();
  for (std::uint32_t position = 0; position < stage_.tallies.size(); ++position) {
    const abi::TallyLayout& layout = stage_.tallies[position];
    const abi::TallyHeader header = header_of(layout, rank_at(ranks, position));
    if (tally == tallies_.end() || tally->position != position) {
      FlatTally(layout).write(out, header);
      continue;
    }
    const auto is_count = [&](std::uint32_t cell) { return sum_at(sums, cell) >= 0; };
    TH_ENSURE(layout.scalar || std::ranges::all_of(tally->measures.back().by_flat_cell, is_count),
              "no more entries of a key were subtracted than added");
    write_tally(out, *tally, header, counted ? tally->measures.size() : layout.columns.size(), sums, peaks);
    ++tally;
  }
  return bytes;
}

}  // namespace th::sums
