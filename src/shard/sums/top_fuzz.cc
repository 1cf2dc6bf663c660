// Input: lists of watched keys, a record or an extract, a sample, sketches and a focus, separated by "||". Whatever
// they are, nothing may crash or run away.

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "partial/watch_choice.h"
#include "shard/sums/top_test_hosts.h"

namespace th::sums::testing {
namespace {

const Sums kRows{{1, 50}, {2, 30}, {3, 9}, {4, -2}, {1, 7}};

void read_record(const TopLayout& layout, std::string_view record) {
  TopCells cells(layout);
  for (const int sign : {1, -1}) std::ignore = cells.add(record, sign);
  std::ignore = TopExtract::read(layout, record, {0, 2}, [&](std::size_t top, const auto& entries, rows::Run rows) {
    return OpenedKeys(layout.tops()[top]).add(entries, rows, 1, {0, {1}});
  });
}

void weigh_sample(std::string_view bytes, const WatchList& old) {
  SampleSum sum(abi::KeyKind::integer);
  if (!sum.add(abi::decode<KeySample>(bytes).value_or(KeySample()))) return;
  WatchChoice choice(abi::KeyKind::integer, 1, 0);
  choice.weigh(sum.heaviest(64), {.is_certain = bytes.size() % 2 == 0});
  std::ignore = choice.fails(old);
  if (const auto chosen = choice.choose(&old, bytes.size() % 3 == 0))
    TH_CHECK(WatchList::make(chosen->keys, chosen->bucket_bits));
}

// The fields that the input has take the place of a true sketch's, which no fuzzer would guess.
void tamper(Bytes& bytes, std::string_view fields) {
  auto reply = decode<disclosure::Reply>(bytes).value();
  std::vector<disclosure::TopSketch> sketches = *reply.sketches;
  if (sketches.empty()) return;
  disclosure::TopSketch& sketch = sketches.emplace_back(sketches[0]);
  const std::uint64_t edition = sketch.edition;
  abi::Reader(fields).get(sketch);
  if (sketch.edition == 0) sketch.edition = edition;
  if (sketch.edition == 1) sketch.edition = WatchList::edition_of(sketch.keys, std::countr_zero(sketch.buckets.size()));
  reply.sketches.set(disclosure::kSketchLevel, std::move(sketches));
  bytes = encode(reply);
}

}  // namespace
}  // namespace th::sums::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace th;
  using namespace th::sums::testing;
  std::vector<Bytes> parts = absl::StrSplit(Bytes(reinterpret_cast<const char*>(data), size), absl::MaxSplits("||", 4));
  parts.resize(5);
  const TopFunction function{.is_local = size % 2 == 0};
  const auto layout = function.watching({{1, 0}, {2, 0}}, 2);
  read_record(*layout, parts[1]);
  if (const auto lists = sums::read_layouts(parts[0])) {
    for (const auto& each : *lists | std::views::values | std::views::join) read_record(*each, parts[1]);
  }
  weigh_sample(parts[2], layout->tops()[0].list);

  const std::vector<TopHost> hosts{{{{0, kRows}}, layout}, {{{1, {{5, 1}}}}, size % 3 == 0 ? nullptr : layout}};
  const Bytes forecast = with_focus({}, th::abi::decode<disclosure::Focus>(parts[4]).value_or(disclosure::Focus()));
  for (const std::size_t cell : {0, 2}) {
    const TopCall call = call_top(function, hosts, cell, Limits().default_budget, forecast,
                                  [&](Bytes& reply) { tamper(reply, parts[3]); });
    TH_CHECK(call.focuses.size() <= 4 && (!call.partial || read_tallies(*call.partial)));
  }
  return 0;
}
