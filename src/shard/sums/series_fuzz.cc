// Reads any bytes as an index, and as the pieces of a series whose checksums are right, as a host would.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "base/hash.h"
#include "shard/sums/index.h"

namespace th::sums {
namespace {

const abi::Stage& stage() {
  using enum abi::Merge;
  static const abi::Stage kStage{
      .tallies = {{.name = "all", .scalar = true, .columns = {{min}, {sum, /*sparse=*/true}}},
                  {.name = "texts", .key_kind = abi::KeyKind::bytes, .columns = {{sum}, {max, /*sparse=*/true}}},
                  {.name = "numbers", .columns = {{max}}}}};
  return kStage;
}

Bytes sealed(std::string_view content, std::uint32_t number) {
  const std::uint64_t sum = checksum(content, number);
  return Bytes(reinterpret_cast<const char*>(&sum), sizeof sum).append(content);
}

void use(const Series& series) {
  Cells cells(stage(), [](std::uint32_t /*tally*/) { return false; });
  rows::OpenFiles files;
  SeriesReader reader(cells, files, nullptr);
  SumCells sums;
  Bytes buffer;
  const rows::Run members{series.place.members / 2, series.place.members};
  static const abi::Stage kLarge{.tallies = {{.name = "all", .scalar = true, .columns = {{}}},
                                             {.name = "texts", .key_kind = abi::KeyKind::bytes, .columns = {{}, {}}}}};
  const abi::Budget budget = Limits().default_budget;
  if (LargeSums large(kLarge, budget); reader.add(series, members, large)) std::ignore = large.partial({}, false);
  std::ignore = reader.add(series, members, 1, sums, nullptr);
  const Result<PeakTable> table = reader.peaks(series, buffer);
  PeakCells peaks(cells.peaks(), kNoPeak);
  if (table && table->beats(members.begin, peaks)) table->raise(members, peaks);
  if (const Result<Bytes> partial = cells.partial(sums, peaks, {})) TH_CHECK(read_tallies(*partial));
}

void fuzz(FuzzedDataProvider& input) {
  const auto width = [&] { return static_cast<std::uint8_t>(1 << input.ConsumeIntegralInRange(0, 4)); };
  SeriesPlace place{.members = 2, .sum_width = width(), .peak_width = width()};
  const Bytes legend = input.ConsumeRandomLengthString();
  const Bytes first = sealed(input.ConsumeRandomLengthString(), 1);
  const Bytes last = sealed(input.ConsumeRandomLengthString(), 2);
  const Bytes peaks = sealed(input.ConsumeRandomLengthString(), 0);
  place.legend_sum = checksum(legend);
  place.record_bytes = place.last_offset = first.size();
  place.last_bytes = last.size();
  place.legend_bytes = legend.size();
  place.peaks_bytes = peaks.size();
  auto file = std::make_shared<const SumsFile>(first + last + legend + peaks);
  use({0, file, place});

  const Result<Index> index =
      Index::decode(input.ConsumeRemainingBytesAsString(),
                    [&](std::uint64_t /*number*/, std::uint64_t /*size_bytes*/) { return file; });
  if (!index) return;
  for (const Index::Nodes& nodes : index->levels) {
    for (const auto& [name, node] : nodes) std::ranges::for_each(node->series, use);
  }
}

}  // namespace
}  // namespace th::sums

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  th::sums::fuzz(input);
  return 0;
}
