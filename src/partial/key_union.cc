#include "partial/key_union.h"

#include <array>
#include <bit>

#include "base/secret_hash.h"

namespace th {

KeyUnion::KeyUnion(std::span<const abi::TallyView> tallies) {
  if (tallies.front().header.key_kind == abi::KeyKind::bytes) {
    number_texts(tallies);
    return;
  }
  for (const abi::TallyView& tally : tallies) numbers_.push_back(integers_.insert(tally));
}

void KeyUnion::number_texts(std::span<const abi::TallyView> tallies) {
  constexpr std::size_t kBatchKeys = 64;
  std::size_t most_keys = 0;
  for (const abi::TallyView& tally : tallies) most_keys += tally.size();
  texts_.reserve(most_keys);
  // The bits of `mask` in a slot are its key's number plus one, and the others are from its hash.
  std::vector<std::uint32_t> slots(std::bit_ceil(most_keys + most_keys / 2 + 2));
  const auto mask = static_cast<std::uint32_t>(slots.size() - 1);
  const auto number_of = [&](std::string_view text, std::uint64_t hash) {
    const std::uint32_t tag = static_cast<std::uint32_t>(hash >> 32) & ~mask;
    for (;; ++hash) {
      std::uint32_t& slot = slots[hash & mask];
      if (slot == 0) {
        texts_.push_back(text);
        text_bytes_ += text.size();
        slot = tag | static_cast<std::uint32_t>(texts_.size());
      } else if ((slot & ~mask) != tag || texts_[(slot & mask) - 1] != text) {
        continue;
      }
      return (slot & mask) - 1;
    }
  };
  std::array<std::string_view, kBatchKeys> texts;
  std::array<std::uint64_t, kBatchKeys> hashes;
  for (const abi::TallyView& tally : tallies) {
    TallyRows& numbers = numbers_.emplace_back(tally.size());
    const char* begin = tally.key_bytes.data();
    for (std::size_t first = 0; first < numbers.size(); first += kBatchKeys) {
      const std::size_t count = std::min(kBatchKeys, numbers.size() - first);
      for (std::size_t i = 0; i < count; ++i) {
        const char* const end = tally.key_bytes.data() + tally.keys.narrow(first + i);
        texts[i] = {std::exchange(begin, end), end};
        hashes[i] = static_cast<std::uint64_t>(secret_token(texts[i]));
        __builtin_prefetch(&slots[hashes[i] & mask]);
      }
      for (std::size_t i = 0; i < count; ++i) numbers[first + i] = number_of(texts[i], hashes[i]);
    }
  }
}

TallyRows KeyUnion::rows_in(std::size_t tally) const {
  TallyRows rows(size(), kAbsent);
  for (std::uint32_t row = 0; const std::uint32_t number : numbers_[tally]) rows[number] = row++;
  return rows;
}

void KeyUnion::write(TallyWriter& out, const abi::TallyHeader& header, std::size_t columns) const {
  if (header.key_kind == abi::KeyKind::integer) return integers_.write(out, header, columns);
  std::vector<std::int64_t> ends(texts_.size());
  std::int64_t size_bytes = 0;
  for (std::size_t i = 0; i < ends.size(); ++i) ends[i] = size_bytes += std::ssize(texts_[i]);
  Bytes bytes;
  bytes.reserve(static_cast<std::size_t>(size_bytes));
  // Most follow each other where they are.
  std::string_view run;
  for (const std::string_view text : texts_) {
    if (text.data() != run.data() + run.size()) bytes.append(std::exchange(run, text.substr(0, 0)));
    run = {run.data(), run.size() + text.size()};
  }
  out.tally(
      header, columns, ends.size(), [&](std::size_t i) { return ends[i]; }, bytes.append(run),
      abi::Magnitudes{size_bytes});
}

}  // namespace th
