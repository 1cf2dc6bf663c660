#include "partial/code_numbers.h"

namespace th {
namespace {

constexpr std::uint32_t kUnknown = UINT32_MAX;
// To clear the numbers of this many codes takes as long as to look up a fifth of a text, which is about the share of
// the texts of a short batch that repeat.
constexpr std::size_t kMostCodesForAnEntry = 64;

}  // namespace

void CodeNumbers::number(const CodedTexts& texts, KeySet& keys, std::span<std::uint32_t> numbers) {
  const std::span<const std::int64_t> codes = texts.codes;
  const bool goes_on = texts.edition != 0 && texts.edition == edition_;
  if (!goes_on) forget();
  edition_ = texts.edition;
  if (!goes_on && texts.code_count > codes.size() * kMostCodesForAnEntry)
    return keys.insert([&](std::size_t entry) { return texts.text_of(codes[entry]); }, numbers);
  by_code_.resize(texts.lasting_codes, kUnknown);
  by_code_.resize(texts.code_count, kUnknown);

  // Whether a code is new is a coin toss, so nothing branches on it. Until it has its number, a new one has 0.
  new_codes_.resize(codes.size());
  std::uint32_t* const by_code = by_code_.data();
  std::uint32_t* const new_codes = new_codes_.data();
  std::size_t count = 0;
  for (const std::int64_t code : codes) {
    const auto is_new = static_cast<std::uint32_t>(by_code[code] == kUnknown);
    by_code[code] += is_new;
    new_codes[count] = static_cast<std::uint32_t>(code);
    count += is_new;
  }
  keys.insert([&](std::size_t at) { return texts.text_of(new_codes[at]); }, numbers.first(count));
  for (std::size_t at = 0; at < count; ++at) by_code[new_codes[at]] = numbers[at];
  std::ranges::transform(codes, numbers.begin(), [by_code](std::int64_t code) { return by_code[code]; });
}

}  // namespace th
