#include "rows/index/key_page.h"

#include <numeric>

#include "base/codec.h"
#include "rows/block/block_format.h"
#include "rows/column/column_codec.h"

namespace th::rows {
namespace {

enum class Form : std::uint8_t { flat, flat_with_nulls, whole };

std::unexpected<Error> bad_page() { return fail(Code::corrupt, "bad_key_page", "a page cannot be decoded"); }

std::uint32_t most_bits_of(ColumnType type) {
  return type == ColumnType::boolean ? 1 : type == ColumnType::string ? 8 : type == ColumnType::int32 ? 32 : 64;
}

// `first` is a multiple of 8, so it starts a byte.
Packed unpack(Frame frame, std::uint32_t first, std::uint32_t end, std::int64_t base, std::uint8_t width,
              Buffer& storage) {
  frame.packed += std::size_t{first} / 8 * frame.bits;
  frame.count = end - first;
  storage.make_room(std::size_t{frame.count} * width);
  unpack_frames({&frame, 1}, base, width, storage.data());
  return {storage.data(), base, width};
}

Packed unpack_numbers(const Frame& frame, std::uint32_t first, std::uint32_t end, Buffer& storage) {
  if (frame.bits == 0) return {.base = frame.base};
  const auto width = static_cast<std::uint8_t>(std::bit_ceil((frame.bits + 7) / 8));
  return unpack(frame, first, end, width == 8 ? 0 : frame.base, width, storage);
}

}  // namespace

void sorted_tokens(const abi::Values& keys, std::vector<std::int64_t>& tokens) {
  tokens.clear();
  if (const auto* integers = std::get_if<std::vector<std::int64_t>>(&keys)) tokens = *integers;
  if (const auto* texts = std::get_if<std::vector<std::string>>(&keys)) {
    for (const std::string& text : *texts) tokens.push_back(token_of(text));
  }
  std::ranges::sort(tokens);
  tokens.erase(std::ranges::unique(tokens).begin(), tokens.end());
}

bool tokens_tell(const Shape& shape, std::uint32_t key_position) {
  return shape.type(key_position) != ColumnType::string && !shape.schema.columns[key_position].nullable;
}

Bytes begin_key_page(std::span<const std::int64_t> tokens, std::span<const std::int64_t> counts,
                     std::span<const std::int64_t> rows) {
  Bytes page;
  abi::Writer(page).put(tokens.size());
  abi::Writer(page).put(rows.size());
  std::vector<std::int64_t> ends(counts.size());
  std::partial_sum(counts.begin(), counts.end(), ends.begin());
  for (const std::span numbers : {tokens, std::span<const std::int64_t>(ends), rows}) put_frame(numbers, page);
  return page;
}

void add_to_key_page(std::span<const std::int64_t> numbers, std::span<const std::int64_t> nulls, Bytes& page) {
  const bool has_nulls = Range::of(nulls).max > 0;
  abi::Writer(page).put(has_nulls ? Form::flat_with_nulls : Form::flat);
  if (has_nulls) put_frame(nulls, page);
  put_frame(numbers, page);
}

void add_whole_to_key_page(const ColumnValues& column, ColumnType type, Bytes& page) {
  Bytes encoded;
  encode_column(column, type, encoded);
  abi::Writer(page).put(Form::whole);
  abi::Writer(page).put(encoded);
}

KeyColumn KeyColumn::of(const Shape& shape, std::uint32_t position, std::span<const std::string> texts) {
  KeyColumn column{shape.type(position), shape.dictionaries[position].get()};
  if (texts.empty() || column.type != ColumnType::string) return column;
  ColumnValues values{.numbers = std::vector<std::int64_t>(texts.size()), .texts = {texts.begin(), texts.end()}};
  std::iota(values.numbers.begin(), values.numbers.end(), 0);
  const Packed& codes = column.texts.emplace(std::move(values), column.dictionary).view().values;
  for (std::size_t code = 0; code < texts.size(); ++code)
    column.codes.push_back(static_cast<std::uint8_t>(codes[code]));
  return column;
}

std::span<char> KeyPage::room(std::size_t size_bytes) {
  tokens_ = {};
  size_bytes_ = size_bytes;
  bytes_.make_room(size_bytes);
  return {reinterpret_cast<char*>(bytes_.data()), size_bytes};
}

Result<> KeyPage::open(std::span<const KeyColumn> columns) {
  abi::Reader reader({reinterpret_cast<const char*>(bytes_.data()), size_bytes_});
  const auto keys = reader.get<std::uint32_t>();
  const auto places = reader.get<std::uint32_t>();
  bool sound = keys > 0 && keys <= places && places <= kMaxBlockRows && get_frame(reader, keys, tokens_) &&
               get_frame(reader, keys, ends_) && get_frame(reader, places, rows_);
  shared_ = columns;
  columns_.resize(std::max(columns_.size(), columns.size()));
  for (std::size_t at = 0; sound && at < columns.size(); ++at) {
    Column& column = columns_[at];
    const auto form = reader.get<Form>();
    column.decoded.reset();
    column.viewed = {};
    column.nulls = {};
    column.whole = form == Form::whole ? reader.get<std::string_view>() : std::string_view();
    if (!column.whole.empty()) continue;
    sound = (form == Form::flat || (form == Form::flat_with_nulls && get_frame(reader, places, column.nulls))) &&
            get_frame(reader, places, column.values) && column.nulls.bits <= 1 &&
            column.values.bits <= most_bits_of(columns[at].type) &&
            (columns[at].type != ColumnType::string || columns[at].texts);
  }
  if (sound && reader.ok() && reader.rest().empty()) return {};
  tokens_ = {};
  return bad_page();
}

Run KeyPage::places_of(std::int64_t token, Run rows) const {
  const std::uint32_t key = first_reaching(tokens_, {0, tokens_.count}, token);
  if (key == tokens_.count || tokens_[key] != token) return {};
  Run places{0, static_cast<std::uint32_t>(std::clamp<std::int64_t>(ends_[key], 0, rows_.count))};
  if (key > 0) places.begin = static_cast<std::uint32_t>(std::clamp<std::int64_t>(ends_[key - 1], 0, places.end));
  if (places.size() > 0 && rows_[places.begin] < rows.begin) places.begin = first_reaching(rows_, places, rows.begin);
  if (places.size() > 0 && rows_[places.end - 1] >= rows.end) places.end = first_reaching(rows_, places, rows.end);
  return places;
}

Result<const ColumnView*> KeyPage::view(std::size_t index, Run places) {
  const KeyColumn& shared = shared_[index];
  Column& column = columns_[index];
  ColumnView& view = column.view;
  if (column.viewed == places) return &view;
  const std::uint32_t first = first_viewed(places);
  if (!column.whole.empty()) {
    if (!column.decoded)
      column.decoded = TH_TRY(decode_whole(column.whole, rows_.count, shared.type, shared.dictionary));
    view = column.decoded->view();
    for (Packed* part : {&view.values, &view.nulls}) part->data += std::size_t{first} * part->width;
  } else {
    view = shared.texts ? shared.texts->view() : ColumnView();
    view.nulls = unpack_numbers(column.nulls, first, places.end, column.null_storage);
    view.values = shared.texts ? unpack(column.values, first, places.end, 0, 1, column.value_storage)
                               : unpack_numbers(column.values, first, places.end, column.value_storage);
    if (shared.texts)
      translate_bytes(shared.codes, {reinterpret_cast<std::uint8_t*>(column.value_storage.data()), places.end - first});
  }
  column.viewed = places;
  return &view;
}

}  // namespace th::rows
