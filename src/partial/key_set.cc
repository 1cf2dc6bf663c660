#include "partial/key_set.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <ranges>

#include "partial/copy_text.h"
#include "partial/quick_hash.h"
#include "tallyhost/detail/key_index.h"

namespace th {

std::vector<std::int64_t> KeySet::integers() const {
  std::vector<std::int64_t> all(integers_.size());
  for (std::size_t number = 0; number < all.size(); ++number) all[number] = integers_.key(number);
  return all;
}

TallyRows KeySet::insert(const abi::TallyView& tally) {
  TallyRows rows(tally.size());
  insert(tally, rows);
  return rows;
}

void KeySet::insert(const abi::TallyView& tally, std::span<std::uint32_t> rows) {
  if (!integer_) return strings_.insert([&](std::size_t row) { return tally.bytes_key(row); }, rows);
  absl::FixedArray<std::int64_t, 512> keys(rows.size());
  tally.keys.visit([count = rows.size(), out = keys.data()](auto key) {
    for (std::size_t i = 0; i < count; ++i) out[i] = static_cast<std::int64_t>(key(i));
  });
  integers_.insert(keys, rows.data());
}

void KeySet::insert(std::span<const std::int64_t> keys, std::span<std::uint32_t> numbers) {
  integers_.insert(keys, numbers.data());
}

KeySet::Matches KeySet::find_among(const abi::TallyView& tally, std::span<const std::uint32_t> rows) const {
  Matches matches;
  if (!integer_) {
    matches = {{rows.begin(), rows.end()}, TallyRows(rows.size())};
    strings_.find([&](std::size_t i) { return tally.bytes_key(rows[i]); }, matches.numbers);
    std::size_t found = 0;
    for (std::size_t i = 0; i < rows.size(); ++i) {
      matches.rows[found] = rows[i];
      matches.numbers[found] = matches.numbers[i];
      found += matches.numbers[i] != TextIndex::kAbsent ? 1 : 0;
    }
    matches.rows.resize(found);
    matches.numbers.resize(found);
    return matches;
  }
  matches.rows.reserve(std::min<std::size_t>(rows.size(), size()));
  matches.numbers.reserve(matches.rows.capacity());
  for (const std::uint32_t row : rows) {
    const auto number = integers_.find(tally.keys.narrow(row));
    if (!number) continue;
    matches.rows.push_back(row);
    matches.numbers.push_back(*number);
  }
  return matches;
}

KeySet::Matches KeySet::find(const abi::TallyView& tally) const {
  if (size() == 0) return {};
  if (tally.size() <= 2 * std::size_t{size()}) return find_among(tally, all_rows(tally));
  const auto rows = static_cast<std::uint32_t>(tally.size());
  // A sieve of bits picks the rows worth looking up, without a branch to mispredict.
  constexpr std::uint64_t kBitsPerKey = 32;
  constexpr std::uint64_t kCheapBits = 32768;
  const std::uint64_t bits =
      std::bit_ceil(std::max(kBitsPerKey * size(), std::min(std::uint64_t{8} * rows + 64, kCheapBits)));
  const auto bit_of = [shift = std::countl_zero(bits) + 1](std::int64_t key) {
    return static_cast<std::uint64_t>(key) * tallyhost::detail::QuickHash::kOdd >> shift;
  };
  std::vector<std::uint64_t> sieve(bits / 64);
  for (std::uint32_t number = 0; number < size(); ++number) {
    const std::uint64_t bit =
        bit_of(integer_ ? integers_.key(number) : static_cast<std::int64_t>(quick_hash(text(number))));
    sieve[bit / 64] |= std::uint64_t{1} << (bit % 64);
  }
  const auto likely = std::make_unique_for_overwrite<std::uint32_t[]>(rows);
  const auto sift = [rows, bit_of, words = sieve.data(), out = likely.get()](auto key) {
    std::size_t count = 0;
    for (std::uint32_t row = 0; row < rows; ++row) {
      const std::uint64_t bit = bit_of(static_cast<std::int64_t>(key(row)));
      out[count] = row;
      count += (words[bit / 64] >> (bit % 64)) & 1;
    }
    return count;
  };
  const std::size_t passed = tally.keys.visit([&, bytes = tally.key_bytes.data()](auto key) {
    if (integer_) return sift(key);
    return sift(
        [=](std::uint32_t row) { return quick_hash({bytes + (row == 0 ? 0 : key(row - 1)), bytes + key(row)}); });
  });
  return find_among(tally, {likely.get(), passed});
}

void KeySet::sort(std::span<std::uint32_t> numbers) const {
  if (numbers.empty()) return;
  // Ids often begin alike. The next eight bytes decide nearly every comparison, without a look at the strings.
  std::string_view common = integer_ ? "" : text(numbers[0]);
  for (std::size_t i = 1; i < numbers.size() && !common.empty(); ++i) {
    common = {common.begin(), std::ranges::mismatch(common, text(numbers[i])).in1};
  }
  const auto word_of = [&](std::uint32_t number) {
    if (integer_) return integers_.key(number);
    std::uint64_t word = 0;
    text(number).copy(reinterpret_cast<char*>(&word), sizeof word, common.size());
    return static_cast<std::int64_t>(std::byteswap(word)) ^ INT64_MIN;
  };
  absl::FixedArray<std::pair<std::int64_t, std::uint32_t>, 32> items(numbers.size());
  std::ranges::transform(numbers, items.begin(),
                         [&](std::uint32_t number) { return std::pair(word_of(number), number); });
  boost::sort::pdqsort_branchless(items.begin(), items.end(), [this](const auto& a, const auto& b) {
    return a.first != b.first ? a.first < b.first : less(a.second, b.second);
  });
  std::ranges::copy(items | std::views::values, numbers.begin());
}

bool KeySet::operator==(const KeySet& other) const {
  if (integer_ != other.integer_ || size() != other.size()) return false;
  return std::ranges::all_of(std::views::iota(0U, size()), [&](std::uint32_t number) {
    return integer_ ? integers_.key(number) == other.integers_.key(number)
                    : strings_.key(number) == other.strings_.key(number);
  });
}

void KeySet::write(TallyWriter& out, const abi::TallyHeader& header, std::size_t columns) const {
  if (integer_) return out.tally(header, columns, size(), [this](std::size_t row) { return integers_.key(row); }, {});
  out.tally(header, columns, size(), [this](std::size_t row) { return strings_.end(row); }, strings_.bytes());
}

void KeySet::write(TallyWriter& out, const abi::TallyHeader& header, std::size_t columns,
                   std::span<const std::uint32_t> numbers) const {
  if (integer_) {
    return out.tally(header, columns, numbers.size(), [&](std::size_t i) { return integers_.key(numbers[i]); }, {});
  }
  absl::FixedArray<std::int64_t, 512> ends(numbers.size());
  std::int64_t end = 0;
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    __builtin_prefetch(text(numbers[i]).data());
    ends[i] = end += std::ssize(text(numbers[i]));
  }
  absl::FixedArray<char, 8192> bytes(end);
  for (char* next = bytes.data(); const std::uint32_t number : numbers) next = copy_text(text(number), next);
  out.tally(
      header, columns, numbers.size(), [&](std::size_t i) { return ends[i]; }, {bytes.data(), bytes.size()},
      abi::Magnitudes{end});
}

KeySet KeySet::subset(std::span<const std::uint32_t> numbers) const {
  KeySet chosen(kind());
  for (const std::uint32_t number : numbers) {
    integer_ ? chosen.integers_.insert(integers_.key(number)) : chosen.strings_.insert(strings_.key(number));
  }
  return chosen;
}

void KeySet::retain(std::span<const std::uint32_t> numbers) {
  if (!integer_) return void(*this = subset(numbers));
  std::vector<std::int64_t> kept(numbers.size());
  std::ranges::transform(numbers, kept.begin(), [this](std::uint32_t number) { return integers_.key(number); });
  integers_.clear();
  integers_.insert(kept, TallyRows(kept.size()).data());
}

Bytes KeySet::encode(std::span<const std::uint32_t> numbers) const {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  write(out, {.key_kind = kind()}, 0, numbers);
  return bytes;
}

}  // namespace th
