#include "shard/tree/recording.h"

#include "base/check.h"
#include "base/ensure.h"
#include "base/limits.h"
#include "partial/column_loops.h"
#include "rows/column/kernels.h"
#include "shard/tree/leading.h"

namespace th::slices {
namespace {

constexpr Int128 kMostMagnitude = Int128{1} << 62;
// A full block's rows take 1.5 MiB in a usual top, and its keys as much again.
constexpr std::uint64_t kUnleasedBytes = 4_MiB;
constexpr std::uint64_t kKeyBytes = 40;

constexpr std::int64_t nothing_in(abi::Merge merge) {
  return merge == abi::Merge::sum ? 0 : merge == abi::Merge::min ? INT64_MAX : INT64_MIN;
}

void with_merge(abi::Merge merge, auto use) {
  merge == abi::Merge::sum   ? use(std::plus())
  : merge == abi::Merge::min ? use(std::ranges::min)
                             : use(std::ranges::max);
}

// Calls `add` with each key and its place, and returns the new end of `present`. Whether a key is new is a coin toss,
// so nothing branches on it.
std::uint32_t* count_entries(std::span<const std::uint32_t> keys, std::uint32_t* __restrict counts,
                             std::uint32_t* present, auto add) {
  constexpr std::uint32_t kBatch = 512;
  for (std::size_t first = 0; first < keys.size(); first += kBatch) {
    const auto size = static_cast<std::uint32_t>(std::min<std::size_t>(keys.size() - first, kBatch));
    std::array<std::uint64_t, rows::mask_words(kBatch)> are_new{};
    for (std::uint32_t begin = 0; begin < size; begin += 64) {
      const std::uint32_t end = std::min(begin + 64, size);
      std::uint64_t bits = 0;
#pragma unroll 4
      for (std::size_t at = first + begin; at < first + end; ++at) {
        const std::uint32_t key = keys[at];
        add(key, at);
        bits = 2 * bits + (counts[key]++ == 0 ? 1 : 0);
      }
      are_new[begin / 64] = __builtin_bitreverse64(bits) >> (begin + 64 - end);
    }
    rows::copy_values({reinterpret_cast<const std::byte*>(&keys[first]), 0, sizeof keys[0]}, {0, size}, are_new.data(),
                      sizeof keys[0], reinterpret_cast<std::byte*>(present));
    present += rows::count_mask(size, are_new.data());
  }
  return present;
}

}  // namespace

template <class T>
std::span<T> Recording::Tape<T>::extend(std::size_t count) {
  if (size + count + rows::kVectorSlackBytes > capacity) {
    constexpr std::size_t kLeastItems = 1 << 17;  // Pages that are never touched cost nothing.
    auto larger = std::make_unique_for_overwrite<T[]>(capacity = std::max(2 * (size + count), kLeastItems));
    std::copy_n(items.get(), size, larger.get());
    items = std::move(larger);
  }
  return {items.get() + std::exchange(size, size + count), count};
}

template <class T>
void Recording::Tape<T>::copy_rows(std::span<const std::uint32_t> rows, std::size_t first) {
  std::ranges::transform(rows, extend(rows.size()).begin(), [all = &by_row[first]](auto row) { return all[row]; });
}

template <class T>
void Recording::Tape<T>::rewind(bool is_by_row) {
  if (is_by_row && !by_row) std::tie(by_row, capacity) = std::pair(std::move(items), 0);
  size = 0;
  ends.assign(1, 0);
}

bool Recording::suits(const Form& form) {
  constexpr std::size_t kMostColumns = 16;
  std::size_t columns = 0;
  for (const abi::TallyLayout& tally : form.tallies) {
    if (std::ranges::any_of(tally.columns, &abi::ColumnHeader::sparse)) return false;
    columns += tally.columns.size();
  }
  return form.abridges_any && columns <= kMostColumns;
}

Recording::Recording(const Form& form, const abi::Budget& budget) : form_(form), budget_(budget) {
  for (const abi::TallyLayout& layout : form.tallies) {
    Tally& tally = tallies_.emplace_back(layout.scalar, KeySet(layout.key_kind));
    for (const abi::ColumnHeader& column :
         std::span(layout.columns).first(layout.columns.size() - (layout.scalar ? 0 : 1)))
      tally.measures.emplace_back(column.merge);
  }
}

Result<> Recording::add(const Emitted& emitted) {
  TH_ENSURE(emitted.keys.size() == tallies_.size(), "a function emits to the tallies of its own stage");
  if (is_by_row_ && !emitted.is_by_row) return fail(Code::failed, "not_by_row", "the rows do not all emit alike");
  const EmittedValues* values = emitted.measures.data();
  std::uint64_t key_bytes = 0;
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    Tally& tally = tallies_[at];
    const std::span<const std::int64_t> keys = emitted.keys[at];
    const std::span<std::uint32_t> numbers = tally.entries.extend(keys.size());
    if (tally.keys.kind() == abi::KeyKind::integer) {
      tally.keys.insert(keys, numbers);
    } else if (const EmittedTexts& texts = emitted.texts; !keys.empty()) {
      const auto text_of = [&](std::int64_t code) { return texts[code]; };
      tally.codes.number({keys, texts.size(), text_of, texts.edition(), texts.lasting_codes()}, tally.keys, numbers);
    }
    const std::uint32_t repeated = emitted.repeated.empty() ? 0 : emitted.repeated[at];
    for (Measure& measure : tally.measures) TH_TRY(record(tally, measure, *values++, numbers, repeated));
    if (repeated != 0) std::shift_left(numbers.begin(), numbers.end(), repeated);
    tally.entries.size -= repeated;
    recorded_bytes_ += numbers.size_bytes();
    key_bytes +=
        tally.keys.size() * (kKeyBytes + tally.measures.size() * sizeof(std::int64_t)) + tally.keys.key_bytes();
  }
  const std::uint64_t size_bytes = (is_by_row_ ? 2 : 1) * recorded_bytes_ + key_bytes;
  if (size_bytes > budget_.memory_bytes) return fail(Code::budget, "memory", "a block emits too much to record");
  return size_bytes > kUnleasedBytes ? lease_.grow_to(size_bytes) : Result<>();
}

// `keys` are those of the batch's entries, and end the tally's tape.
Result<> Recording::record(Tally& tally, Measure& measure, const EmittedValues& emitted,
                           std::span<const std::uint32_t> keys, std::uint32_t repeated) {
  const auto [values, entries, indexes] = emitted;
  if (!values.empty()) measure.magnitude += magnitude_of(values);
  if (measure.magnitude >= kMostMagnitude)
    return fail(Code::budget, "overflow", "a block's values are too large to record");
  std::ranges::copy(values, measure.values.extend(values.size()).begin());
  recorded_bytes_ += values.size_bytes();
  if (tally.scalar) return {};
  if (measure.is_in_step && (repeated != 0 || values.size() != keys.size() || !count_up(entries))) {
    TH_PROBE("slices.recorded_out_of_step");
    measure.is_in_step = false;
    const std::size_t earlier = tally.entries.size - keys.size();
    std::copy_n(tally.entries.items.get(), earlier, measure.keys.extend(earlier).begin());
  }
  if (measure.is_in_step) return {};
  std::ranges::transform(entries, measure.keys.extend(entries.size()).begin(), [keys](auto at) { return keys[at]; });
  recorded_bytes_ += entries.size() * sizeof keys[0];
  return {};
}

void Recording::end_portion(std::uint32_t rows) {
  portion_rows_.push_back(rows);
  for (Tally& tally : tallies_) {
    tally.entries.ends.push_back(tally.entries.size);
    for (Measure& measure : tally.measures) measure.values.ends.push_back(measure.values.size);
  }
}

bool Recording::has_rows(std::size_t rows) const {
  return std::ranges::all_of(tallies_, [rows](const Tally& tally) {
    const auto has_them = [rows](const Measure& measure) { return measure.is_in_step && measure.values.size == rows; };
    return (tally.scalar || tally.entries.size == rows) && std::ranges::all_of(tally.measures, has_them);
  });
}

void Recording::list_portion(std::span<const std::uint32_t> rows, std::size_t first) {
  TH_CHECK(is_by_row_);
  for (Tally& tally : tallies_) {
    if (!tally.scalar) tally.entries.copy_rows(rows, first);
    for (Measure& measure : tally.measures) measure.values.copy_rows(rows, first);
  }
  end_portion(static_cast<std::uint32_t>(rows.size()));
}

void Recording::forget_portions() {
  portion_rows_.clear();
  recorded_bytes_ = 0;
  for (Tally& tally : tallies_) {
    tally.entries.rewind(is_by_row_);
    for (Measure& measure : tally.measures) {
      measure.values.rewind(is_by_row_);
      measure.keys.size = 0;
      measure.is_in_step = true;
      measure.magnitude = 0;
    }
  }
}

void Recording::make_cells(Tally& tally) {
  const std::size_t keys = tally.scalar ? 1 : tally.keys.size();
  if (tally.present.size() >= keys + rows::kVectorSlackBytes) return;
  tally.counts.resize(keys);
  tally.listed.resize(keys);
  tally.present.resize(keys + rows::kVectorSlackBytes);
  for (Measure& measure : tally.measures) measure.cells.resize(keys, nothing_in(measure.merge));
}

void Recording::add_portion(std::size_t portion) {
  rows_ += portion_rows_[portion];
  for (Tally& tally : tallies_) {
    make_cells(tally);
    std::span<Measure> rest = tally.measures;
    const auto count = [&](auto add_value) {
      if (tally.scalar) return;
      std::uint32_t* const present = tally.present.data();
      tally.present_count =
          count_entries(tally.entries.of(portion), tally.counts.data(), present + tally.present_count, add_value) -
          present;
    };
    if (!tally.scalar && !rest.empty() && rest[0].is_in_step && rest[0].merge == abi::Merge::sum) {
      count([&tally, bar = std::min(tally.bar, kHighestFloor), cells = rest[0].cells.data(),
             values = rest[0].values.of(portion).data()](std::uint32_t key, std::size_t place) {
        const std::int64_t value = values[place];
        const std::int64_t room = bar - cells[key];
        cells[key] += value;
        // One test, since whether a key is above the bar is a coin toss.
        if ((~room & (room - value)) < 0) [[unlikely]]
          tally.risen.push_back(std::uint32_t{key});
      });
      rest = rest.subspan(1);
    } else {
      tally.bar = INT64_MAX;
      count([](std::uint32_t /*key*/, std::size_t /*place*/) {});
    }
    for (Measure& measure : rest) {
      const std::span values = measure.values.of(portion);
      with_merge(measure.merge, [&, cells = measure.cells.data()](auto merged) {
        if (tally.scalar) {
          std::int64_t cell = cells[0];
          for (std::size_t at = 0; at < values.size(); ++at) cell = merged(cell, values[at]);
          return void(cells[0] = cell);
        }
        const std::uint32_t* keys =
            (measure.is_in_step ? tally.entries : measure.keys).items.get() + measure.values.ends[portion];
        for (std::size_t at = 0; at < values.size(); ++at) cells[keys[at]] = merged(cells[keys[at]], values[at]);
      });
    }
  }
}

void Recording::clear_sum() {
  rows_ = 0;
  for (Tally& tally : tallies_) {
    tally.bar = INT64_MAX;
    const std::span present(tally.present.data(), std::exchange(tally.present_count, 0));
    // A vector clears as many cells in the time of one store.
    const bool clears_all = tally.scalar || present.size() > tally.counts.size() / 8;
    const auto clear = [&]<class T>(std::vector<T>& cells, T nothing) {
      if (clears_all) return void(nothing == 0 ? std::ranges::fill(cells, 0) : std::ranges::fill(cells, nothing));
      for (const std::uint32_t key : present) cells[key] = nothing;
    };
    clear(tally.counts, 0U);
    for (Measure& measure : tally.measures) clear(measure.cells, nothing_in(measure.merge));
  }
}

void Recording::enrol(std::string_view partial, Roster& roster) {
  thread_local std::vector<abi::TallyView> views;
  if (partial.empty() || !read_tallies(partial, views)) return;
  roster.resize(tallies_.size());
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    if (views[at].size() == 0 || views[at].size() / 2 > form_.listed[at] || form_.listed[at] == 0) continue;
    std::ranges::copy(tallies_[at].keys.insert(views[at]), std::back_inserter(roster[at]));
  }
}

// As append_leading() for all keys of the sum. A narrow band moves few of them, so it looks at the others only if too
// few are above the bar.
std::int64_t Recording::append_leaders(Tally& tally, std::uint32_t count, TallyRows& keys) {
  const std::span<const std::int64_t> scores = tally.measures[0].cells;
  std::erase_if(tally.risen, [&](std::uint32_t key) {
    return scores[key] <= tally.bar || std::exchange(tally.listed[key], 1) != 0;
  });
  for (const std::uint32_t key : tally.risen) tally.listed[key] = 0;
  const bool are_enough = tally.risen.size() >= count - count / 8;
  const auto looked_at = are_enough ? std::span(tally.risen) : std::span(tally.present).first(tally.present_count);
  const std::int64_t floor = std::max(append_leading(looked_at, scores, count, keys), are_enough ? tally.bar : 0);
  tally.bar = floor < kHighestFloor ? floor : INT64_MAX;
  tally.risen = keys;
  return floor;
}

// Returns the floor.
std::int64_t Recording::choose_keys(std::size_t at, const Roster& roster, Cut how, TallyRows& keys) {
  Tally& tally = tallies_[at];
  const std::span present(tally.present.data(), tally.present_count);
  const std::uint32_t listed = how.listed(form_, at);
  if (listed != 0 && present.size() > std::max<std::size_t>(listed + listed / 4, how.whole_keys)) {
    TH_PROBE("slices.abridged");
    const std::int64_t floor = append_leaders(tally, listed, keys);
    for (const std::uint32_t key : keys) tally.listed[key] = 1;
    for (const std::uint32_t key : roster.empty() ? std::span<const std::uint32_t>() : roster[at]) {
      if (std::exchange(tally.listed[key], 1) == 0) keys.push_back(key);
    }
    for (const std::uint32_t key : keys) tally.listed[key] = 0;
    if (floor < kHighestFloor) return floor;
  }
  keys.assign(present.begin(), present.end());
  return 0;
}

Slice Recording::cut(const Roster& roster, Cut how) {
  thread_local Bytes bytes;
  thread_local TallyRows keys;
  bytes.clear();
  Slice slice{.rows = rows_};
  TallyWriter out(tallies_.size(), {&bytes});
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    Tally& tally = tallies_[at];
    make_cells(tally);
    keys.clear();
    const std::int64_t floor = choose_keys(at, roster, how, keys);
    const abi::TallyHeader header{.key_kind = tally.keys.kind(), .keep = 0};
    const std::size_t columns = form_.tallies[at].columns.size() + (floor != 0 ? 1 : 0);
    const auto zero = [](std::size_t /*row*/) { return std::int64_t{0}; };
    if (tally.scalar) keys.assign(1, 0);
    tally.scalar ? out.tally(header, columns, 1, zero, {}) : tally.keys.write(out, header, columns, keys);
    for (const Measure& measure : tally.measures) {
      const auto cell = [cells = measure.cells.data(), rows = keys.data()](std::size_t row) {
        return cells[rows[row]];
      };
      const auto extreme = [&](std::size_t row) {
        const abi::Wide none = measure.merge == abi::Merge::min ? abi::kNoMinimum : abi::kNoMaximum;
        return cell(row) == nothing_in(measure.merge) ? none : abi::Wide{cell(row)};
      };
      measure.merge == abi::Merge::sum ? out.column(measure.merge, keys.size(), cell)
                                       : out.column(measure.merge, keys.size(), extreme);
    }
    const auto count = [counts = tally.counts.data(), rows = keys.data()](std::size_t row) {
      return std::int64_t{counts[rows[row]]};
    };
    if (!tally.scalar) out.column(abi::Merge::sum, keys.size(), count);
    if (floor == 0) continue;
    out.column(abi::Merge::sum, keys.size(), zero, abi::Magnitudes());
    slice.floors.resize(tallies_.size());
    slice.floors[at] = floor;
  }
  slice.tallies = bytes;
  return slice;
}

}  // namespace th::slices
