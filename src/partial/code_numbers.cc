#include "partial/code_numbers.h"

#include <ranges>

namespace th {
namespace {

constexpr std::uint32_t kUnknown = UINT32_MAX;
// To clear the numbers of this many codes takes as long as to look up a fifth of a text, which is about the share of
// the texts of a short batch that repeat.
constexpr std::size_t kMostCodesForAnEntry = 64;
// After this many entries the busy codes are known, and later ones only load their numbers.
constexpr std::size_t kPieceEntries = 256;

}  // namespace

void CodeNumbers::number(const CodedTexts& texts, KeySet& keys, std::span<std::uint32_t> numbers) {
  const auto codes =
      texts.codes | std::views::transform([first = texts.first_code](auto code) { return code - first; });
  const bool goes_on = texts.edition != 0 && texts.edition == edition_;
  if (!goes_on) forget();
  edition_ = texts.edition;
  entries_ = (goes_on ? entries_ : 0) + codes.size();
  if (texts.code_count > entries_ * kMostCodesForAnEntry)
    return keys.insert([&](std::size_t entry) { return texts.text_of(texts.codes[entry]); }, numbers);
  by_code_.resize(texts.lasting_codes, kUnknown);
  by_code_.resize(texts.code_count, kUnknown);

  std::uint32_t* const by_code = by_code_.data();
  std::array<std::uint32_t, kPieceEntries> unknown;
  std::array<std::uint32_t, kPieceEntries> new_codes;
  std::array<std::uint32_t, kPieceEntries> new_numbers;
  // Whether a code is new is a coin toss, so nothing branches on it.
  for (std::uint32_t entry = 0; entry < codes.size();) {
    std::size_t count = 0;
    for (const std::size_t end = std::min(entry + kPieceEntries, codes.size()); entry < end; ++entry) {
      unknown[count] = entry;
      numbers[entry] = by_code[codes[entry]];
      count += numbers[entry] == kUnknown ? 1 : 0;
    }
    const auto entries = std::span(unknown).first(std::exchange(count, 0));
    for (const std::uint32_t at : entries) {
      // Until it has its number, a new one has 0.
      const auto is_new = static_cast<std::uint32_t>(by_code[codes[at]] == kUnknown);
      by_code[new_codes[count] = static_cast<std::uint32_t>(codes[at])] = 0;
      count += is_new;
    }
    keys.insert([&](std::size_t at) { return texts.text_of(texts.first_code + new_codes[at]); },
                std::span(new_numbers).first(count));
    for (std::size_t at = 0; at < count; ++at) by_code[new_codes[at]] = new_numbers[at];
    for (const std::uint32_t at : entries) numbers[at] = by_code[codes[at]];
  }
}

}  // namespace th
