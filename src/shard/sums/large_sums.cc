#include "shard/sums/large_sums.h"

#include "base/ensure.h"
#include "base/planted.h"
#include "partial/cell_loops.h"
#include "partial/column_loops.h"
#include "shard/run/adder.h"
#include "shard/sums/top_cells.h"

namespace th::sums {
namespace {

constexpr std::uint64_t kUnleasedBytes = 1_MiB;
// What most values take.
constexpr std::uint64_t kMeasureBytes = 4;
constexpr std::uint64_t kKeyBytes = 4;

auto damaged() { return fail(Code::corrupt, "undecodable", "a large series of stored sums is damaged"); }

}  // namespace

bool LargeSums::suits(const abi::Stage& stage, const TopLayout* layout) {
  const auto has_dense_sums = [](const abi::TallyLayout& tally) {
    return std::ranges::count(tally.columns, abi::ColumnHeader()) == std::ssize(tally.columns);
  };
  return (layout == nullptr || layout->tops().empty()) && std::ranges::all_of(stage.tallies, has_dense_sums) &&
         !std::ranges::all_of(stage.tallies, &abi::TallyLayout::scalar);
}

LargeSums::LargeSums(const abi::Stage& stage, const abi::Budget& budget) : budget_(budget) {
  tallies_.reserve(stage.tallies.size());
  for (const abi::TallyLayout& layout : stage.tallies) {
    abi::TallyLayout counted = layout;
    if (!layout.scalar) counted.columns.emplace_back();
    tallies_.emplace_back(&layout, FlatTally(counted));
  }
}

Result<> LargeSums::check_size() {
  std::uint64_t size_bytes = 0;
  for (const Tally& tally : tallies_) size_bytes += tally.flat.size_bytes();
  if (size_bytes > budget_.memory_bytes) return fail(Code::budget, "keys", "the tallies are too large for stored sums");
  return size_bytes > kUnleasedBytes ? lease_.grow_to(size_bytes) : Result<>();
}

Result<> LargeSums::add(const Emitted& emitted, int sign) {
  TH_ENSURE(emitted.keys.size() == tallies_.size(), "a function emits to the tallies of its own stage");
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    if (!enter_pairs(tallies_[at].flat, emitted, at)) enter_keys(tallies_[at].flat, emitted.keys[at], emitted.texts);
  }
  TH_TRY(check_size());
  const EmittedValues* measures = emitted.measures.data();
  std::array<std::int64_t, Emitted::kMostRows> negated;
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    Tally& tally = tallies_[at];
    for (std::size_t measure = 0; measure < tally.measures(); ++measure, ++measures) {
      std::span<const std::int64_t> values = measures->values;
      if (sign < 0 && !values.empty()) {
        if (extremes_of(values).lowest == INT64_MIN) return beyond_64_bits();
        values = {negated.begin(), std::ranges::transform(values, negated.begin(), std::negate()).out};
      }
      tally.flat.add(measure, values, measures->entries, {});
    }
    const std::size_t repeated = emitted.repeated.empty() ? 0 : emitted.repeated[at];
    if (!tally.layout->scalar) count_entries(tally.flat, tally.measures(), emitted.keys[at].size(), repeated, sign);
  }
  return {};
}

Result<> LargeSums::add_counted(std::string_view partial, int sign) {
  const std::vector<abi::TallyView> views = TH_TRY(read_tallies(partial));
  TH_ENSURE(views.size() == tallies_.size(), "a partial has the tallies of its stage");
  for (std::size_t at = 0; at < views.size(); ++at) {
    FlatTally& flat = tallies_[at].flat;
    flat.locate(views[at]);
    sign > 0 ? flat.add_located(views[at]) : void(flat.subtract_located(views[at]));
  }
  return check_size();
}

Result<> LargeSums::read_legend(std::string_view bytes) {
  const auto lists = abi::PartialReader::read(bytes);
  if (!lists || lists->size() != kWeights * tallies_.size()) return damaged();
  for (auto list = lists->begin(); Tally & tally : tallies_) {
    for (TallyRows& listed : tally.listed) {
      if (list->header.key_kind != tally.layout->key_kind) return damaged();
      const std::span<const std::uint32_t> numbers = tally.flat.locate(*list++);
      listed.assign(numbers.begin(), numbers.end());
    }
  }
  return check_size();
}

Result<> LargeSums::add_record(std::string_view bytes, int sign) {
  for (Tally& tally : tallies_) {
    for (std::size_t column = 0; column < tally.columns(); ++column) {
      for (const TallyRows& listed : tally.listed) {
        const std::optional<abi::Ints> values = take_run(bytes, listed.size());
        if (!values) return damaged();
        if (sign < 0 && column < tally.measures() && planted(PlantedFault::wrong_sum)) continue;
        tally.flat.add_stored(column, listed, *values, sign);
      }
    }
  }
  return {};
}

std::uint64_t LargeSums::record_bytes() const {
  std::uint64_t total = 0;
  for (const Tally& tally : tallies_) total += tally.flat.size() * (kMeasureBytes * tally.measures() + 1);
  return total;
}

std::uint64_t LargeSums::legend_bytes() const {
  std::uint64_t total = 0;
  for (const Tally& tally : tallies_) total += tally.flat.size() * kKeyBytes + tally.flat.keys().key_bytes();
  return total;
}

Result<LargeSums::Prefix> LargeSums::prefix() const {
  Prefix prefix;
  for (const Tally& tally : tallies_) {
    for (std::size_t column = 0; column < tally.columns(); ++column) {
      const FlatColumn& cells = tally.flat.cells(column);
      if (cells.has_carries()) return beyond_64_bits();
      prefix.emplace_back(cells.lows().begin(), cells.lows().end());
    }
  }
  return prefix;
}

// Keys ascend, so that a reader meets them in one order in all stretches, and often finds their legends equal.
LargeSums::Listed LargeSums::list_keys(const Tally& tally) {
  if (tally.layout->scalar) return {TallyRows(), TallyRows{0}};
  TallyRows all = first_rows(tally.flat.size());
  tally.flat.keys().sort(all);
  const std::span<const std::int64_t> counts = tally.flat.cells(tally.measures()).lows();
  Listed listed;
  for (const std::uint32_t key : all) listed[counts[key] > INT8_MAX ? 1 : 0].push_back(key);
  return listed;
}

std::vector<Bytes> LargeSums::write(std::span<const Prefix> prefixes) const {
  std::vector<Bytes> pieces(1 + prefixes.size());
  TallyWriter legend(kWeights * tallies_.size(), {pieces.data()});
  std::vector<std::int64_t> values;
  for (std::size_t column = 0; const Tally& tally : tallies_) {
    const Listed lists = list_keys(tally);
    for (const TallyRows& listed : lists) {
      tally.layout->scalar ? legend.tally({}, 0, listed.size(), [](std::size_t /*row*/) { return std::int64_t{0}; }, {})
                           : tally.flat.keys().write(legend, {.key_kind = tally.layout->key_kind}, 0, listed);
    }
    for (const std::size_t end = column + tally.columns(); column < end; ++column) {
      for (std::size_t number = 0; number < prefixes.size(); ++number) {
        const std::span<const std::int64_t> sums = prefixes[number][column];
        for (const TallyRows& listed : lists) {
          values.resize(listed.size());
          std::ranges::transform(listed, values.begin(),
                                 [sums](auto key) { return key < sums.size() ? sums[key] : 0; });
          append_run(values, pieces[1 + number]);
        }
      }
    }
  }
  return pieces;
}

Result<Bytes> LargeSums::partial(std::span<const abi::Rank> ranks, bool counted) const {
  Bytes bytes;
  bytes.reserve(legend_bytes() + 2 * record_bytes());
  TallyWriter out(tallies_.size(), {&bytes});
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    const Tally& tally = tallies_[at];
    const abi::TallyHeader header = header_of(*tally.layout, rank_at(ranks, at));
    if (tally.layout->scalar) {
      tally.flat.write(out, header);
      continue;
    }
    const std::span<const std::int64_t> counts = tally.flat.cells(tally.measures()).lows();
    TH_ENSURE(counts.empty() || extremes_of(counts).lowest >= 0, "no more entries of a key were subtracted than added");
    TallyRows present(counts.size() + 1);
    std::size_t size = 0;
    for (std::uint32_t key = 0; key < counts.size(); ++key) {
      present[size] = key;
      size += counts[key] != 0 ? 1 : 0;
    }
    tally.flat.write(out, header, std::span(present).first(size), counted ? tally.columns() : tally.measures());
  }
  return bytes;
}

}  // namespace th::sums
