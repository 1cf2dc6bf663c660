// Reads any bytes as a page of a key file, as if their checksum were right.

#include "base/check.h"
#include "rows/index/key_page.h"

namespace th::rows {
namespace {

void fuzz(std::string_view bytes) {
  if (bytes.empty()) return;
  const auto choice = static_cast<std::uint8_t>(bytes[0]);
  const auto type = static_cast<ColumnType>(choice % 7);
  bytes.remove_prefix(1);
  const auto shape = Shapes().get(TableId(1), {.columns = {{ColumnId(1), "key"}, {ColumnId(2), "value", type}},
                                               .partition_by = ColumnId(1),
                                               .primary_key = {ColumnId(1)}});
  const std::vector<std::string> texts{"a", "b", ""};
  const KeyColumn column = KeyColumn::of(*shape, 1, std::span(texts).first(choice / 64));

  KeyPage page;
  std::ranges::copy(bytes, page.room(bytes.size()).begin());
  if (!page.open({&column, 1})) return;
  for (std::int64_t token = 0; token < 4; ++token) {
    const Run places = page.places_of(token, {1, 1000});
    TH_CHECK(places.begin <= places.end && places.end <= page.rows().count);
    if (places.size() == 0) continue;
    const auto view = page.view(0, places);
    for (std::uint32_t place = places.begin; view && place < places.end; ++place) {
      const Value value = (*view)->value_at(place - KeyPage::first_viewed(places), type);
      TH_CHECK(same_value(value, value));
    }
  }
}

}  // namespace
}  // namespace th::rows

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {  // NOLINT(readability-identifier-naming)
  th::rows::fuzz({data, size});
  return 0;
}
