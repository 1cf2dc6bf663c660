#include "rows/column/column_codec.h"

#include <zstd.h>

#include <numeric>

#include "base/codec.h"
#include "rows/column/kernels.h"
#include "rows/column/numbering.h"
#include "tallyhost/abi/chunk.h"

namespace th::rows {
namespace {

using Numbers = std::vector<std::int64_t>;

constexpr std::size_t kLeastRowsForDictionary = 4096;
constexpr std::size_t kLeastBytesForZstd = 1024;

enum class Encoding : std::uint8_t { frames, dictionary };

bool all_within(const Numbers& values, Range allowed) { return values.empty() || allowed.contains(Range::of(values)); }

// Empty if there are too many distinct values for it to pay.
Bytes as_dictionary(const Numbers& values) {
  Numbering<std::int64_t> distinct;
  distinct.clear(static_cast<std::uint32_t>(values.size() / 4));
  Numbers codes(values.size());
  for (std::size_t row = 0; row < values.size(); ++row) {
    codes[row] = distinct.number_of(values[row]);
    if (distinct.keys().size() * 4 > values.size() * 3) return {};
  }
  Bytes out;
  abi::Writer(out).put(Encoding::dictionary);
  abi::Writer(out).put(distinct.keys().size());
  put_frames(distinct.keys(), out);
  put_frames(codes, out);
  return out;
}

// One value widens the whole frame of nulls around it, so for a sparse column a dictionary is tried at any length.
void put_numbers(const ColumnValues& column, Bytes& out) {
  const Numbers& values = column.numbers;
  const std::size_t start = out.size();
  abi::Writer(out).put(Encoding::frames);
  put_frames(values, out);
  const std::size_t framed_bytes = out.size() - start;
  const bool wide = values.size() >= kLeastRowsForDictionary && framed_bytes >= values.size() * 4;
  const std::size_t present = values.size() - std::ranges::count(column.nulls, 1);
  const bool sparse = present > 0 && framed_bytes > present * 2 * sizeof(std::int64_t);
  if (!wide && !sparse) return;
  const Bytes dictionary = as_dictionary(values);
  if (!dictionary.empty() && dictionary.size() < framed_bytes) out.replace(start, framed_bytes, dictionary);
}

bool get_dictionary(abi::Reader& reader, std::uint32_t rows, OnlyRows only, Numbers& distinct, Numbers& codes) {
  const auto count = reader.get<std::uint32_t>();
  return count <= rows && get_frames(reader, count, distinct) && get_frames(reader, rows, codes, only) &&
         all_within(codes, {0, std::int64_t{count} - 1});
}

bool get_numbers(abi::Reader& reader, std::uint32_t rows, OnlyRows only, Numbers& values) {
  const auto encoding = reader.get<Encoding>();
  if (encoding == Encoding::frames) return get_frames(reader, rows, values, only);
  Numbers distinct;
  if (encoding != Encoding::dictionary || !get_dictionary(reader, rows, only, distinct, values)) return false;
  for (std::int64_t& value : values) value = distinct[value];
  return true;
}

// Text that is stored at its full length is not compressed.
void put_text(const Bytes& text, Bytes& out) {
  Bytes squeezed(text.size() < kLeastBytesForZstd ? 0 : text.size() - 1, '\0');
  const std::size_t size =
      squeezed.empty() ? 0 : ZSTD_compress(squeezed.data(), squeezed.size(), text.data(), text.size(), 1);
  const bool shrank = size != 0 && ZSTD_isError(size) == 0;
  abi::Writer(out).put(shrank ? std::string_view(squeezed).substr(0, size) : std::string_view(text));
}

std::shared_ptr<const Bytes> get_text(abi::Reader& reader, std::size_t size_bytes) {
  const auto stored = reader.get<std::string_view>();
  if (stored.size() == size_bytes) return std::make_shared<Bytes>(stored);
  if (ZSTD_getFrameContentSize(stored.data(), stored.size()) != size_bytes) return nullptr;
  auto text = std::make_shared<Bytes>(size_bytes, '\0');
  return ZSTD_decompress(text->data(), size_bytes, stored.data(), stored.size()) == size_bytes ? text : nullptr;
}

// Stores each string that a row uses once, so a deleted row leaves no trace.
void put_strings(const ColumnValues& column, Bytes& out) {
  Numbering<std::string_view> distinct;
  Numbers new_codes(column.texts.size(), -1);
  Numbers codes = column.numbers;
  for (std::int64_t& code : codes) {
    if (new_codes[code] < 0) new_codes[code] = distinct.number_of(column.texts[code]);
    code = new_codes[code];
  }
  Numbers lengths;
  Bytes text;
  for (const std::string_view one : distinct.keys()) {
    lengths.push_back(std::ssize(one));
    text += one;
  }
  abi::Writer(out).put(lengths.size());
  put_frames(lengths, out);
  put_text(text, out);
  put_frames(codes, out);
}

bool get_texts(abi::Reader& reader, std::uint32_t rows, ColumnValues& column) {
  const auto count = reader.get<std::uint32_t>();
  Numbers lengths;
  if (count > rows || !get_frames(reader, count, lengths) || !all_within(lengths, {0, kMaxCellBytes})) return false;
  std::size_t total_bytes = 0;
  for (const std::int64_t length : lengths) total_bytes += length;
  const auto text = get_text(reader, total_bytes);
  if (!text) return false;
  column.text_owners.push_back(text);
  column.texts.reserve(count);
  const char* next = text->data();
  for (const std::int64_t length : lengths) column.texts.emplace_back(std::exchange(next, next + length), length);
  return true;
}

bool get_strings(abi::Reader& reader, std::uint32_t rows, OnlyRows only, ColumnValues& column) {
  return get_texts(reader, rows, column) && get_frames(reader, rows, column.numbers, only) &&
         all_within(column.numbers, {0, std::ssize(column.texts) - 1});
}

Range allowed_numbers(ColumnType type) {
  if (type == ColumnType::boolean) return {0, 1};
  if (type == ColumnType::int32)
    return {std::numeric_limits<std::int32_t>::min(), std::numeric_limits<std::int32_t>::max()};
  return Range::all();
}

bool get_column(abi::Reader& reader, std::uint32_t rows, OnlyRows only, ColumnType type, ColumnValues& column) {
  if (reader.get<bool>() && !(get_frames(reader, rows, column.nulls, only) && all_within(column.nulls, {0, 1})))
    return false;
  if (type == ColumnType::string) return get_strings(reader, rows, only, column);
  return get_numbers(reader, rows, only, column.numbers) && all_within(column.numbers, allowed_numbers(type));
}

std::unexpected<Error> bad_column() {
  return fail(Code::corrupt, "bad_column", "a column of a block cannot be decoded");
}

// Replaces the page's codes, which are in `storage`.
Packed values_of_codes(const EncodedPage& page, const Packed& codes, Buffer& storage, OnlyRows only) {
  const Packed& distinct = page.dictionary->view().values;
  if (only && distinct.width == sizeof(std::int64_t)) {
    Buffer values(page.rows * sizeof(std::int64_t));
    for (auto* const out = reinterpret_cast<std::int64_t*>(values.data()); const std::uint32_t row : *only)
      out[row] = distinct.as<std::int64_t>()[codes[row]];
    storage = std::move(values);
    return {storage.data(), distinct.base, distinct.width};
  }
  // It is seldom in the CPU's cache, and comes faster in order.
  if (page.rows > page.codes / 8) distinct.prefetch({0, page.codes});
  if (distinct.width != 1 || codes.width != 1 || page.codes > 256) return look_up(distinct, codes, page.rows, storage);
  translate_bytes(std::span(distinct.as<std::uint8_t>(), page.codes).subspan(codes.base),
                  {reinterpret_cast<std::uint8_t*>(storage.data()), page.rows});
  return {storage.data(), distinct.base, 1};
}

// Walks a column, and notes where its parts lie.
class Mapper {
 public:
  Mapper(std::string_view bytes, std::uint32_t rows, std::uint32_t strip_rows)
      : bytes_(bytes), reader_(bytes), rows_(rows), strip_rows_(strip_rows) {}

  Result<ColumnMap> run(ColumnType type) && {
    if (reader_.get<bool>() && !add_strips(map_.nulls)) return bad_column();
    const Encoding encoding = type == ColumnType::string ? Encoding::dictionary : reader_.get<Encoding>();
    if (encoding != Encoding::frames && !(encoding == Encoding::dictionary && add_dictionary(type)))
      return bad_column();
    if (!add_strips(map_.values) || !reader_.rest().empty()) return bad_column();
    return std::move(map_);
  }

 private:
  std::uint32_t offset() const { return static_cast<std::uint32_t>(bytes_.size() - reader_.rest().size()); }

  bool add_strips(std::vector<Extent>& strips) {
    strips.reserve(rows_ / strip_rows_ + 2);
    std::int64_t base = 0;
    for (std::uint32_t first = 0; first < rows_; first += strip_rows_) {
      strips.push_back({base, offset()});
      if (!skip_frames(reader_, std::min(strip_rows_, rows_ - first), base)) return false;
    }
    strips.push_back({base, offset()});
    return true;
  }

  bool add_dictionary(ColumnType type) {
    map_.dictionary.push_back({.offset = offset()});
    map_.codes = reader_.get<std::uint32_t>();
    std::int64_t base = 0;
    if (map_.codes == 0 || map_.codes > rows_ || !skip_frames(reader_, map_.codes, base)) return false;
    if (type == ColumnType::string) reader_.get<std::string_view>();
    map_.dictionary.push_back({.offset = offset()});
    return reader_.ok();
  }

  std::string_view bytes_;
  abi::Reader reader_;
  std::uint32_t rows_;
  std::uint32_t strip_rows_;
  ColumnMap map_;
};

}  // namespace

void encode_column(const ColumnValues& column, ColumnType type, Bytes& out) {
  const bool has_nulls = Range::of(column.nulls).max > 0;
  abi::Writer(out).put(has_nulls);
  if (has_nulls) put_frames(column.nulls, out);
  if (type == ColumnType::string) {
    put_strings(column, out);
  } else {
    put_numbers(column, out);
  }
}

Result<ColumnValues> decode_column(std::string_view bytes, std::uint32_t rows, ColumnType type, OnlyRows only) {
  abi::Reader reader(bytes);
  ColumnValues column;
  if (get_column(reader, rows, only, type, column) && reader.ok() && reader.rest().empty()) return column;
  return bad_column();
}

Result<ColumnMap> map_column(std::string_view bytes, std::uint32_t rows, ColumnType type, std::uint32_t strip_rows) {
  return Mapper(bytes, rows, strip_rows).run(type);
}

Result<ColumnValues> decode_texts(std::string_view bytes, std::uint32_t codes) {
  abi::Reader reader(bytes);
  ColumnValues column;
  if (!get_texts(reader, codes, column) || column.texts.size() != codes) return bad_column();
  return column;
}

Result<OwnedColumn> decode_dictionary(std::string_view bytes, std::uint32_t codes, ColumnType type,
                                      SharedDictionary* shared) {
  abi::Reader reader(bytes);
  if (type != ColumnType::string) {
    if (reader.get<std::uint32_t>() != codes) return bad_column();
    return decode_page({.rows = codes, .values = {reader.rest()}}, type);
  }
  ColumnValues column = TH_TRY(decode_texts(bytes, codes));
  column.numbers.resize(codes);
  std::iota(column.numbers.begin(), column.numbers.end(), 0);
  return OwnedColumn(std::move(column), shared);
}

Result<OwnedColumn> decode_page(const EncodedPage& page, ColumnType type, OnlyRows only) {
  Buffer values;
  Buffer nulls;
  const Range allowed = page.dictionary ? Range{0, page.codes - 1} : allowed_numbers(type);
  const auto stored = unpack_narrow(page.values, page.rows, allowed, values);
  const auto flags = page.nulls.bytes.empty() ? Packed() : unpack_narrow(page.nulls, page.rows, {0, 1}, nulls);
  if (!stored || !flags) return bad_column();
  ColumnView view = page.dictionary ? page.dictionary->view() : ColumnView();
  const bool translates = page.dictionary && (!view.own_codes || view.lexicon != nullptr);
  view.values = translates ? values_of_codes(page, *stored, values, only) : *stored;
  view.nulls = *flags;
  return OwnedColumn(view, std::move(values), std::move(nulls), view.own_codes ? page.dictionary : nullptr);
}

Result<ColumnValues> decode_rows(const EncodedPage& page, ColumnType type, std::span<const std::uint32_t> rows) {
  ColumnValues column;
  const auto get = [&](const Frames& frames, Range allowed, Numbers& into) {
    abi::Reader reader(frames.bytes);
    return get_frames(reader, page.rows, into, rows, frames.base) && all_within(into, allowed);
  };
  if (!page.nulls.bytes.empty() && !get(page.nulls, {0, 1}, column.nulls)) return bad_column();
  if (!get(page.values, page.dictionary ? Range{0, page.codes - 1} : allowed_numbers(type), column.numbers))
    return bad_column();
  if (!page.dictionary) return column;
  const ColumnView& distinct = page.dictionary->view();
  if (type != ColumnType::string) {
    for (std::int64_t& code : column.numbers) code = distinct.values[code];
    return column;
  }
  Numbering<std::int64_t> used;
  for (std::int64_t& code : column.numbers) code = used.number_of(code);
  for (const std::int64_t code : used.keys()) column.texts.push_back(distinct.text_at(code));
  column.text_owners = {page.dictionary};
  return column;
}

Result<OwnedColumn> decode_whole(std::string_view bytes, std::uint32_t rows, ColumnType type,
                                 SharedDictionary* shared) {
  const ColumnMap map = TH_TRY(map_column(bytes, rows, type, rows));
  EncodedPage page{.rows = rows, .values = {bytes_of(map.values, 0, bytes)}, .codes = map.codes};
  if (!map.nulls.empty()) page.nulls = {bytes_of(map.nulls, 0, bytes)};
  if (map.codes > 0) {
    page.dictionary = std::make_shared<OwnedColumn>(
        TH_TRY(decode_dictionary(bytes_of(map.dictionary, 0, bytes), map.codes, type, shared)));
  }
  return decode_page(page, type);
}

Result<CodedTokens> decode_tokens(std::string_view bytes, std::uint32_t rows, ColumnType type) {
  CodedTokens coded;
  abi::Reader reader(bytes);
  if (type != ColumnType::string && !reader.get<bool>() && reader.get<Encoding>() == Encoding::dictionary) {
    if (get_dictionary(reader, rows, std::nullopt, coded.tokens, coded.codes) && reader.rest().empty()) return coded;
    return bad_column();
  }
  ColumnValues column = TH_TRY(decode_column(bytes, rows, type));
  if (type == ColumnType::string) {
    for (const std::string_view text : column.texts) coded.tokens.push_back(token_of(text));
  } else {
    Numbering<std::int64_t> distinct;
    distinct.clear(rows / 8);
    for (std::int64_t& number : column.numbers) number = distinct.number_of(number);
    coded.tokens.assign(distinct.keys().begin(), distinct.keys().end());
  }
  coded.codes = std::move(column.numbers);
  return coded;
}

}  // namespace th::rows
