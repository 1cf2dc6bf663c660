#include "rows/column_codec.h"

#include <zstd.h>

#include "base/codec.h"
#include "rows/numbering.h"
#include "tallyhost/abi/chunk.h"

namespace th::rows {
namespace {

using Numbers = std::vector<std::int64_t>;

constexpr std::size_t kFrameRows = 128;
constexpr unsigned kWidestShiftedBits = 56;  // Any wider, and a value could straddle nine bytes.
constexpr std::size_t kLeastRowsForDictionary = 4096;
constexpr std::size_t kLeastBytesForZstd = 1024;

enum class Encoding : std::uint8_t { frames, dictionary };

std::int64_t wrapping_add(std::int64_t base, std::uint64_t offset) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(base) + offset);
}

// Writes up to 8 bytes past the packed values.
void pack_bits(std::span<const std::int64_t> values, std::int64_t base, unsigned bits, char* out) {
  std::uint64_t pending = 0;
  unsigned pending_bits = 0;
  for (const std::int64_t value : values) {
    pending |= Range{base, value}.spread() << pending_bits;
    pending_bits += bits;
    std::memcpy(out, &pending, sizeof pending);
    out += pending_bits / 8;
    pending = bits == 64 ? 0 : pending >> (pending_bits & ~7U);
    pending_bits %= 8;
  }
}

// The values of one frame. Reads up to 8 bytes past them.
struct Frame {
  const char* packed;
  std::int64_t base;
  unsigned bits;
  std::uint64_t mask = bits == 64 ? ~std::uint64_t{0} : (std::uint64_t{1} << bits) - 1;

  std::int64_t operator[](std::size_t at) const {
    std::uint64_t word = 0;
    std::memcpy(&word, packed + at * bits / 8, sizeof word);
    return wrapping_add(base, (word >> (at * bits % 8)) & mask);
  }

  // Eight values fill whole bytes, so each group of eight has the same shifts.
  void unpack(std::span<std::int64_t> out) const {
    Frame group = *this;
    std::size_t done = 0;
    for (; done + 8 <= out.size(); done += 8, group.packed += bits) {
      for (std::size_t at = 0; at < 8; ++at) out[done + at] = group[at];
    }
    for (std::size_t at = 0; done + at < out.size(); ++at) out[done + at] = group[at];
  }
};

using FrameBytes = std::array<char, (kFrameRows + 1) * sizeof(std::int64_t)>;

void put_frames(std::span<const std::int64_t> values, Bytes& out) {
  abi::Writer writer(out);
  std::int64_t base = 0;
  FrameBytes packed{};
  for (std::size_t start = 0; start < values.size(); start += kFrameRows) {
    const auto frame = values.subspan(start, std::min(kFrameRows, values.size() - start));
    const Range range = Range::of(frame);
    auto bits = static_cast<unsigned>(std::bit_width(range.spread()));
    if (bits > kWidestShiftedBits) bits = 64;
    writer.put(static_cast<std::int64_t>(Range{base, range.min}.spread()));
    writer.put(bits);
    base = range.min;
    pack_bits(frame, base, bits, packed.data());
    out.append(packed.data(), (frame.size() * bits + 7) / 8);
  }
}

bool get_frames(abi::Reader& reader, std::size_t count, Numbers& values, OnlyRows only = std::nullopt) {
  values.resize(only ? only->size() : count);
  std::size_t picked = 0;
  std::int64_t base = 0;
  FrameBytes padded{};
  for (std::size_t start = 0; start < count; start += kFrameRows) {
    const std::size_t size = std::min(kFrameRows, count - start);
    base = wrapping_add(base, static_cast<std::uint64_t>(reader.get<std::int64_t>()));
    const auto bits = reader.get<unsigned>();
    if (bits > kWidestShiftedBits && bits != 64) return false;
    const std::string_view packed = reader.bytes((size * bits + 7) / 8);
    if (!reader.ok()) return false;
    const bool near_end = reader.rest().size() < sizeof(std::uint64_t);
    if (near_end) std::ranges::copy(packed, padded.begin());
    const Frame frame{near_end ? padded.data() : packed.data(), base, bits};
    if (!only) frame.unpack(std::span(values).subspan(start, size));
    for (; only && picked < only->size() && (*only)[picked] < start + size; ++picked)
      values[picked] = frame[(*only)[picked] - start];
  }
  return true;
}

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

bool get_strings(abi::Reader& reader, std::uint32_t rows, OnlyRows only, ColumnValues& column) {
  const auto count = reader.get<std::uint32_t>();
  Numbers lengths;
  if (count > rows || !get_frames(reader, count, lengths) || !all_within(lengths, {0, abi::kMaxStringBytes}))
    return false;
  std::size_t total_bytes = 0;
  for (const std::int64_t length : lengths) total_bytes += length;
  const auto text = get_text(reader, total_bytes);
  if (!text) return false;
  column.text_owners.push_back(text);
  column.texts.reserve(count);
  const char* next = text->data();
  for (const std::int64_t length : lengths) column.texts.emplace_back(std::exchange(next, next + length), length);
  return get_frames(reader, rows, column.numbers, only) && all_within(column.numbers, {0, std::int64_t{count} - 1});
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
