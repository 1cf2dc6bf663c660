#include "shard/sums/top_opened.h"

#include <ranges>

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

std::span<const std::uint32_t> OpenedKeys::slots() {
  const auto numbers = std::views::iota(static_cast<std::uint32_t>(slots_.size()), keys_.size());
  if (numbers.empty()) return slots_;
  slots_.resize(keys_.size());
  const auto place_by = [&](auto key_of) {
    const auto keys = numbers | std::views::transform(std::bind_front(key_of, &keys_));
    top_->list.place(std::vector(keys.begin(), keys.end()), &slots_[numbers[0]]);
  };
  keys_.kind() == abi::KeyKind::integer ? place_by(&KeySet::integer) : place_by(&KeySet::text);
  return slots_;
}

void OpenedKeys::retain(const OpenBuckets& open) {
  TallyRows numbers;
  std::vector<std::int64_t> sums;
  for (std::uint32_t number = 0; number < keys_.size() && !open.by_bucket.empty(); ++number) {
    if (!has_rows(number)) continue;
    if (!open.has(keys_.kind() == abi::KeyKind::integer ? keys_.integer(number) : id_of(keys_.text(number)))) continue;
    numbers.push_back(number);
    sums.insert(sums.end(), sums_of(number), sums_of(number) + width());
  }
  keys_ = keys_.subset(numbers);
  sums_ = std::move(sums);
  slots_ = {};
}

std::uint64_t OpenedKeys::size_bytes() const {
  constexpr std::uint64_t kIndexBytes = 40;  // For each key.
  return keys_.size() * kIndexBytes + keys_.key_bytes() + sums_.capacity() * sizeof sums_[0];
}

}  // namespace th::sums
