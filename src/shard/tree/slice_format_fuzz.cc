// Reads any bytes as a file of slices, as if their checksum were right, and uses the slices as a host would. Few random
// bytes are sound slices, so the input is also laid over the content of a sound file.

#include <numeric>

#include "base/check.h"
#include "base/codec.h"
#include "shard/tree/slice_format.h"
#include "shard/tree/total.h"

namespace th::slices {
namespace {

constexpr abi::Budget kBudget{.memory_bytes = 64_MiB, .keys = 4096, .partial_bytes = 1_MiB, .call_bytes = 1_MiB};
constexpr std::array<abi::Rank, 2> kRanks{{{}, {1}}};

Form form_of(std::uint8_t choice) {
  const std::vector<abi::TallyLayout> tallies{
      {.name = "all", .scalar = true, .columns = {{abi::Merge::min}, {abi::Merge::sum, /*sparse=*/true}}},
      {.name = "top",
       .key_kind = choice % 2 == 0 ? abi::KeyKind::integer : abi::KeyKind::bytes,
       .ranking = choice / 2 % 2 == 0 ? abi::Ranking::spanning : abi::Ranking::local,
       .columns = {{abi::Merge::sum}, {abi::Merge::max}}}};
  return {tallies, Form::listed_for(tallies, kRanks, 4)};
}

Bytes sound_content(const Form& form) {
  std::vector<std::int64_t> keys(16);
  std::vector<std::uint16_t> entries(keys.size());
  std::vector<std::uint32_t> bounds(keys.size() + 1);
  std::iota(keys.begin(), keys.end(), 0);
  std::iota(entries.begin(), entries.end(), 0);
  std::iota(bounds.begin(), bounds.end(), 0);
  const std::array<std::int32_t, 1> index{7};
  const std::array<std::span<const std::int64_t>, 2> tally_keys{{{}, keys}};
  const std::array<EmittedValues, 4> values{
      {{keys}, {std::span(keys).last(1), {}, index}, {keys, entries}, {keys, entries}}};
  const EmittedTexts::Dictionary texts{0, bounds.data(), "abcdefghijklmnop"};
  Total total(form, kBudget);
  TH_CHECK(total.add({tally_keys, values, {{&texts, 1}, 16}}));
  total.count_rows(keys.size());
  return encode(Crown{{{1, 2, {{3}}, total.abridged()}, {1, 2, {}, total.unabridged(), {0, 16}}}, {{1, 2, 3}}});
}

void use(std::string_view content, const Form& form) {
  Crown crown = crown_in(content, form);
  std::ranges::move(slices_in(content, form), std::back_inserter(crown.slices));
  Total total(form, kBudget);
  for (const StoredSlice& one : crown.slices) {
    if (!total.add(one.slice)) return;
    std::ignore = Wanted(leaders_of(one.slice, form)).are_in(one.slice);
  }
  total.end_partition(0);
  total.end_partitions();
  const Slice sum = total.abridged();
  std::ignore = judge(sum, form, kRanks, Proof::among_hosts);
  std::ignore = as_partial(sum, form, kRanks, kBudget);
  if (const Result<Bytes> file = file_of(crown, {}, form))
    TH_CHECK(crown_in(*file, {}, form).slices.size() == crown.slices.size());
}

void fuzz(std::string_view bytes) {
  if (bytes.empty()) return;
  const Form form = form_of(static_cast<std::uint8_t>(bytes[0]));
  bytes.remove_prefix(1);
  TH_CHECK(crown_in(bytes, {1}, form).slices.empty());
  use(bytes, form);
  Bytes content = sound_content(form);
  for (std::size_t at = 0; at + 2 < bytes.size(); at += 3) {
    const std::size_t place = static_cast<std::uint8_t>(bytes[at]) * 256U + static_cast<std::uint8_t>(bytes[at + 1]);
    content[place % content.size()] = bytes[at + 2];
  }
  use(content, form);
}

}  // namespace
}  // namespace th::slices

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {  // NOLINT(readability-identifier-naming)
  th::slices::fuzz({data, size});
  return 0;
}
