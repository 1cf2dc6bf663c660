#include "shard/sums/top_opened.h"

#include "partial/column_loops.h"

namespace th::sums {
namespace {

constexpr std::uint32_t kClosed = UINT32_MAX;

// False if it overflows.
bool add_to(std::int64_t& sum, std::int64_t value, int sign) {
  return !(sign > 0 ? __builtin_add_overflow(sum, value, &sum) : __builtin_sub_overflow(sum, value, &sum));
}

}  // namespace

std::int64_t* OpenedKeys::sums_of(std::uint32_t number) {
  if (sums_.size() <= number * width()) sums_.resize(keys_.size() * width());
  return &sums_[number * width()];
}

// The entries of open buckets are listed without a branch, and their keys are then looked up together.
template <class KeyAt, class ValueAt>
Result<> OpenedKeys::add_integers(rows::Run entries, KeyAt key_at, ValueAt value_at, int sign,
                                  const OpenBuckets& open) {
  constexpr std::uint32_t kBatch = 1024;
  std::array<std::uint32_t, kBatch> chosen;
  std::array<std::int64_t, kBatch> keys;
  std::array<std::uint32_t, kBatch> numbers;
  const std::uint8_t* const is_open = open.by_bucket.data();
  const std::uint32_t bits = open.bits;
  bool fits = true;
  for (; entries.size() > 0; entries.begin = entries.first(kBatch).end) {
    std::size_t count = 0;
    for (auto [entry, end] = entries.first(kBatch); entry < end; ++entry) {
      chosen[count] = entry;
      count += is_open[bucket_of(static_cast<std::int64_t>(key_at(entry)), bits)] != 0 ? 1 : 0;
    }
    if (count == 0) continue;
    for (std::size_t at = 0; at < count; ++at) keys[at] = static_cast<std::int64_t>(key_at(chosen[at]));
    keys_.insert(std::span(keys).first(count), std::span(numbers).first(count));
    sums_.resize(keys_.size() * width());
    for (std::size_t at = 0; at < count; ++at) {
      std::int64_t* const sums = &sums_[numbers[at] * width()];
      for (std::uint32_t measure = 0; measure < top_->measures; ++measure)
        fits &= add_to(sums[measure], value_at(measure, chosen[at]), sign);
      sums[top_->measures] += sign;
    }
  }
  return fits ? Result<>() : beyond_64_bits();
}

Result<> OpenedKeys::add(const Emitted& emitted, int sign, const OpenBuckets& open) {
  std::array<std::uint32_t, Emitted::kMostRows> numbers;
  const std::span<const std::int64_t> keys = emitted.keys[top_->tally];
  const std::size_t repeated = emitted.repeated.empty() ? 0 : emitted.repeated[top_->tally];
  const auto measures = emitted.measures.subspan(top_->first_measure, top_->measures);
  const auto has_one_each = [&](const EmittedValues& each) {
    return each.values.size() == keys.size() && count_up(each.entries);
  };
  if (keys_.kind() == abi::KeyKind::integer && repeated == 0 && std::ranges::all_of(measures, has_one_each)) {
    return add_integers(
        {0, static_cast<std::uint32_t>(keys.size())}, [keys](std::size_t at) { return keys[at]; },
        [measures](std::size_t measure, std::size_t at) { return measures[measure].values[at]; }, sign, open);
  }
  std::size_t entry = 0;
  const auto enter = [&](auto key, std::int64_t id) {
    numbers[entry] = open.has(id) ? keys_.insert(key) : kClosed;
    if (numbers[entry] != kClosed) sums_of(numbers[entry])[top_->measures] += entry < repeated ? 0 : sign;
    ++entry;
  };
  const bool has_pairs = !emitted.pairs.empty() && emitted.pairs[top_->tally].size() != 0;
  if (keys_.kind() == abi::KeyKind::bytes && !has_pairs && open.bits != 0 && open.bits <= top_->list.bucket_bits()) {
    // A string's slot is found sooner than its hash.
    lack_watched();
    place(*top_, emitted, nullptr, numbers);
    const std::uint32_t watched = top_->list.size();
    const std::uint32_t finer = top_->list.bucket_bits() - open.bits;
    for (; entry < keys.size(); ++entry) {
      const std::uint32_t slot = std::exchange(numbers[entry], kClosed);
      if (open.by_bucket[(std::max(slot, watched) - watched) >> finer] == 0 || slot < watched) continue;
      numbers[entry] = keys_.insert(emitted.texts[keys[entry]]);
      sums_of(numbers[entry])[top_->measures] += entry < repeated ? 0 : sign;
    }
  } else if (keys_.kind() == abi::KeyKind::bytes) {
    for_each_text(emitted, top_->tally, [&](std::string_view key) { enter(key, id_of(key)); });
  } else {
    for (const std::int64_t key : keys) enter(key, key);
  }
  bool fits = true;
  for (std::uint32_t measure = 0; measure < top_->measures; ++measure) {
    const EmittedValues& values = emitted.measures[top_->first_measure + measure];
    for (std::size_t at = 0; at < values.values.size(); ++at) {
      const std::uint32_t number = numbers[values.entries[at]];
      if (number != kClosed) fits &= add_to(sums_[number * width() + measure], values.values[at], sign);
    }
  }
  return fits ? Result<>() : beyond_64_bits();
}

Result<> OpenedKeys::add(const abi::TallyView& entries, rows::Run rows, int sign, const OpenBuckets& open) {
  const auto value_at = [&](std::size_t measure, std::size_t row) {
    return entries.columns[measure].values.narrow(row);
  };
  if (keys_.kind() == abi::KeyKind::integer) {
    Result<> added;
    entries.keys.visit([&](auto key_at) { added = add_integers(rows, key_at, value_at, sign, open); });
    return added;
  }
  bool fits = true;
  for (std::uint32_t row = rows.begin; row < rows.end; ++row) {
    const std::string_view key = entries.bytes_key(row);
    if (!open.has(id_of(key))) continue;
    std::int64_t* const sums = sums_of(keys_.insert(key));
    for (std::uint32_t measure = 0; measure < top_->measures; ++measure)
      fits &= add_to(sums[measure], value_at(measure, row), sign);
    sums[top_->measures] += sign;
  }
  return fits ? Result<>() : beyond_64_bits();
}

Result<> OpenedKeys::add_watched(std::span<const TopCells> groups, std::int64_t least, const OpenBuckets* open) {
  const abi::TallyView& watched = top_->list.keys();
  // By slot: the cells in which it has some sum.
  std::vector<const std::int64_t*> holders(watched.size());
  bool has_two = false;
  for (const TopCells& group : groups) {
    for (std::uint32_t measure = 0; measure < top_->measures; ++measure) {
      const std::int64_t* const cells = group.cells().data();
      for (std::uint32_t slot = 0; slot < holders.size(); ++slot) {
        const bool holds = cells[top_->cell_of(measure) + slot] != 0;
        has_two |= holds && holders[slot] != nullptr && holders[slot] != cells;
        holders[slot] = holds ? cells : holders[slot];
      }
    }
  }
  if (has_two) return fail(Code::failed, "function_trapped", "a top has two sums for one key");
  const auto take = [&](std::uint32_t slot, std::uint32_t number) {
    std::int64_t* const sums = sums_of(number);
    for (std::uint32_t measure = 0; measure < top_->measures; ++measure)
      sums[measure] = holders[slot] != nullptr ? holders[slot][top_->cell_of(measure) + slot] : 0;
    if (holders[slot] != nullptr || !counts_watched_) sums[top_->measures] = holders[slot] != nullptr ? 1 : 0;
  };
  const KeySet::Matches met = keys_.size() > 0 ? keys_.find(watched) : KeySet::Matches();
  for (std::size_t at = 0; at < met.rows.size(); ++at) take(met.rows[at], met.numbers[at]);
  for (std::uint32_t slot = 0; slot < holders.size(); ++slot) {
    if (holders[slot] == nullptr || holders[slot][top_->first_cell + slot] < least) continue;
    if (open != nullptr && !open->has(id_of(watched, slot))) continue;
    take(slot, keys_.kind() == abi::KeyKind::bytes ? keys_.insert(watched.bytes_key(slot))
                                                   : keys_.insert(watched.keys.narrow(slot)));
  }
  return {};
}

std::size_t OpenedKeys::positive_keys() const {
  std::size_t count = 0;
  for (std::size_t at = 0; at < sums_.size(); at += width()) count += sums_[at] > 0 ? 1 : 0;
  return count;
}

void OpenedKeys::write(TallyWriter& out, const abi::TallyHeader& header, Which which) const {
  const auto sum = [this](std::uint32_t row, std::uint32_t measure) { return sums_[row * width() + measure]; };
  TallyRows rows = first_rows(keys_.size());
  std::erase_if(rows, [&](std::uint32_t row) { return sum(row, top_->measures) == 0; });
  if (which == Which::best && rows.size() > header.keep) {
    std::ranges::nth_element(rows, rows.begin() + header.keep, [&](std::uint32_t a, std::uint32_t b) {
      return sum(a, 0) != sum(b, 0) ? sum(a, 0) > sum(b, 0) : keys_.less(a, b);
    });
    rows.resize(header.keep);
  }
  keys_.write(out, header, top_->measures, rows);
  for (std::uint32_t measure = 0; measure < top_->measures; ++measure)
    out.column(abi::Merge::sum, rows.size(), [&](std::size_t at) { return sum(rows[at], measure); });
}

}  // namespace th::sums
