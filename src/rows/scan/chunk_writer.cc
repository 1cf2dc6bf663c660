#include "rows/scan/chunk_writer.h"

#include "partial/lexicon.h"
#include "rows/column/kernels.h"
#include "rows/column/narrowing.h"

namespace th::rows {
namespace {

constexpr std::size_t kAlignment = abi::kChunkAlignment;
constexpr std::size_t kArrayOverheadBytes = kAlignment + kVectorSlackBytes;
constexpr std::size_t kMostBufferBytes = 1_GiB;
// With fewer rows selected, copying them one by one beats compressing vectors (edge_bench).
constexpr std::uint32_t kSparseOneIn = 6;
// Wide codes follow their LentTexts in the room for strings.
constexpr std::uint32_t kWideCodesAt = kAlignment;
constexpr std::size_t kWideCodeBytes = 4;
constexpr std::size_t kMostLentColumns = 256;  // The codes of all then fit 30 bits.
static_assert(sizeof(LentTexts) <= kWideCodesAt);

constexpr std::size_t aligned(std::size_t size_bytes) {
  return (size_bytes + kAlignment - 1) / kAlignment * kAlignment;
}

// The bounds come first, then the strings.
constexpr std::size_t bounds_bytes(std::size_t codes) { return aligned((codes + 1) * sizeof(std::uint32_t)); }

// Enough for a SharedDictionary, and for the longest string.
constexpr std::size_t kLeastTextRoomBytes =
    bounds_bytes(SharedDictionary::kMaxCodes) + std::max(SharedDictionary::kMaxBytes, abi::kMaxStringBytes);

std::uint8_t width_of(ColumnType type) {
  switch (type) {
    case ColumnType::boolean:
      return 1;
    case ColumnType::string:
      return 2;
    case ColumnType::int32:
      return 4;
    default:
      return 8;
  }
}

template <class T>
T* array_at(std::span<std::byte> buffer, std::uint32_t offset) {
  return reinterpret_cast<T*>(buffer.data() + offset);
}

// The rows lie anywhere. So each step from a row to its string is taken for all of them, and their misses overlap.
void find_texts(const RowList& list, std::span<const RowList::Entry> entries, std::size_t column,
                std::span<std::uint32_t> codes, std::span<std::string_view> texts) {
  for (std::size_t at = 0; const RowList::Entry entry : entries)
    codes[at++] = static_cast<std::uint32_t>(list.view(entry, column).values[entry.row]);
  for (std::size_t at = 0; at < entries.size(); ++at) {
    const ColumnView& view = list.view(entries[at], column);
    texts[at] = {view.text + view.bounds[codes[at]], view.text + view.bounds[codes[at] + 1]};
  }
}

}  // namespace

std::uint32_t ChunkWriter::Output::first_value() const { return lent.are_wide() ? texts + kWideCodesAt : values; }

ChunkWriter::ChunkWriter(const Shape& shape, std::span<const std::uint32_t> positions, const ScanSpec& input) {
  outputs_.reserve(positions.size());
  for (const std::uint32_t position : positions) {
    const Column& column = shape.schema.columns[position];
    const ColumnType type = type_for(input, column);
    const Column* const narrowed = is_narrowed(column, type) ? &column : nullptr;
    outputs_.push_back({type, width_of(type), column.nullable, shape.dictionaries[position].get(), narrowed});
  }
}

void ChunkWriter::lay_out(std::size_t buffer_bytes) {
  const std::size_t header_bytes = aligned(outputs_.size() * sizeof(abi::ChunkColumn));
  std::size_t fixed_bytes = header_bytes;
  std::size_t row_bytes = 0;
  std::size_t text_columns = 0;
  for (const Output& output : outputs_) {
    row_bytes += output.width + (output.nullable ? 1 : 0);
    fixed_bytes += kArrayOverheadBytes * (output.nullable ? 2 : 1);
    text_columns += output.dictionary != nullptr ? 1 : 0;
  }
  fixed_bytes += text_columns * kLeastTextRoomBytes;
  capacity_rows_ = 0;
  if (buffer_bytes < fixed_bytes) return;
  capacity_rows_ = row_bytes == 0 ? abi::kChunkRows
                                  : std::min<std::size_t>(abi::kChunkRows, (buffer_bytes - fixed_bytes) / row_bytes);

  std::size_t end = header_bytes;
  const auto take = [&](std::size_t size_bytes) {
    return static_cast<std::uint32_t>(std::exchange(end, end + size_bytes));
  };
  for (Output& output : outputs_) {
    output.values = take(aligned(std::size_t{capacity_rows_} * output.width) + kVectorSlackBytes);
    if (output.nullable) output.nulls = take(aligned(capacity_rows_) + kVectorSlackBytes);
  }
  if (text_columns > 0) text_room_bytes_ = (buffer_bytes - end) / text_columns / kAlignment * kAlignment;
  for (Output& output : outputs_) {
    if (output.dictionary != nullptr) output.texts = take(text_room_bytes_);
  }
}

Result<> ChunkWriter::begin(std::span<std::byte> buffer) {
  if (buffer.size() != buffer_.size()) lay_out(std::min(buffer.size(), kMostBufferBytes));
  buffer_ = buffer;
  rows_ = 0;
  too_wide_ = nullptr;
  for (Output& output : outputs_) output.codes = 0;
  if (capacity_rows_ > 0) return {};
  return fail(Code::bad_request, "small_buffer", "a buffer of {} bytes cannot take a row of the input", buffer.size());
}

bool ChunkWriter::takes_runs(std::span<const ColumnView* const> views) const {
  return std::ranges::equal(views.first(outputs_.size()), outputs_, [](const ColumnView* view, const Output& output) {
    return (view->own_codes ? view->bounds : nullptr) == output.lent.bounds && view->fixed_codes <= output.lent.codes;
  });
}

bool ChunkWriter::can_lend(std::span<const ColumnView* const> views) const {
  return std::ranges::all_of(views.first(outputs_.size()), [this](const ColumnView* view) {
    const bool has_room = outputs_.size() <= kMostLentColumns &&
                          text_room_bytes_ >= kWideCodesAt + capacity_rows_ * kWideCodeBytes + kVectorSlackBytes;
    return !view->own_codes || (view->fixed_codes > 0 && has_room &&
                                view->values.width <= (view->fixed_codes > UINT16_MAX ? kWideCodeBytes : 2));
  });
}

void ChunkWriter::lend(std::span<const ColumnView* const> views) {
  static std::atomic<std::uint64_t> editions = 0;
  const std::uint64_t edition = views.empty() ? 0 : ++editions;
  for (std::size_t column = 0; column < outputs_.size(); ++column) {
    const ColumnView& view = views.empty() ? null_column() : *views[column];
    const std::uint32_t codes = view.lexicon != nullptr ? view.lexicon->codes() : view.fixed_codes;
    outputs_[column].lent =
        view.own_codes ? LentTexts{view.bounds, view.text, codes, edition, view.lexicon} : LentTexts();
  }
}

void ChunkWriter::append(std::span<const ColumnView* const> views, const Piece& piece) {
  std::array<std::uint32_t, kMaskRows / kSparseOneIn + kVectorSlackBytes / sizeof(std::uint32_t)> listed;
  const bool sparse = piece.mask != nullptr && piece.selected * kSparseOneIn <= std::min(piece.run.size(), kMaskRows);
  if (sparse) list_set(piece.run, piece.mask, listed.data());
  const auto copy = [&](const Packed& values, std::uint8_t width, std::byte* out) {
    if (sparse) return copy_listed(values, std::span(listed).first(piece.selected), width, out);
    copy_values(values, piece.run, piece.mask, width, out);
  };
  for (std::size_t column = 0; column < outputs_.size(); ++column) {
    const Output& output = outputs_[column];
    const std::uint8_t width = output.lent.are_wide() ? kWideCodeBytes : output.width;
    std::byte* const out = &buffer_[output.first_value() + std::size_t{rows_} * width];
    if (output.narrowed == nullptr) {
      copy(views[column]->values, width, out);
    } else if (!copy_narrowed(views[column]->values, piece.run, piece.mask, out)) {
      too_wide_ = output.narrowed;
    }
    if (output.nullable) copy(views[column]->nulls, 1, &buffer_[output.nulls + rows_]);
  }
  rows_ += piece.selected;
}

void ChunkWriter::gather(RowList& list, Texts texts) {
  auto entries = list.rest().first(std::min<std::size_t>({list.rest().size(), capacity_rows_, tried_rows_}));
  for (std::size_t column = 0; column < outputs_.size(); ++column) {
    if (outputs_[column].dictionary != nullptr) entries = entries.first(gather_texts(list, entries, column, texts));
  }
  for (std::size_t column = 0; column < outputs_.size(); ++column) gather_numbers(list, entries, column);
  rows_ = static_cast<std::uint32_t>(entries.size());
  list.take(rows_);
  if (!list.rest().empty()) tried_rows_ = rows_ + rows_ / 16 + 16;
}

// Returns how many of the rows have room for their strings.
std::size_t ChunkWriter::gather_texts(const RowList& list, std::span<const RowList::Entry> entries, std::size_t column,
                                      Texts texts) {
  Output& output = outputs_[column];
  auto* codes = array_at<std::uint16_t>(buffer_, output.values);
  if (std::ranges::none_of(entries, [&](RowList::Entry entry) { return list.view(entry, column).own_codes; })) {
    for (const RowList::Entry entry : entries)
      *codes++ = static_cast<std::uint16_t>(list.view(entry, column).values[entry.row]);
    return entries.size();
  }

  // A null has code 0, so the empty string comes before the rows.
  texts_.resize(entries.size() + 1);
  numbers_.resize(texts_.size());
  find_texts(list, entries, column, numbers_, std::span(texts_).subspan(1));
  std::span<const std::string_view> by_code = texts_;
  if (texts == Texts::distinct) {
    distinct_.clear(static_cast<std::uint32_t>(texts_.size()));
    distinct_.number_all([this](std::size_t at) { return texts_[at]; }, numbers_);
    by_code = distinct_.keys();
  } else {
    // The rows of a key follow each other.
    std::string_view last;
    for (std::uint32_t at = 1, code = 0; at < texts_.size(); ++at) {
      const std::string_view text = texts_[at];
      code += std::uint32_t{text.data() != last.data()} | std::uint32_t{text.size() != last.size()};
      texts_[numbers_[at] = code] = last = text;
    }
  }

  std::uint32_t known = 1;
  std::size_t text_bytes = 0;
  std::size_t rows = 0;
  for (; rows < entries.size(); ++rows) {
    const std::uint32_t code = numbers_[rows + 1];
    const std::uint32_t is_new = code == known ? 1 : 0;
    text_bytes += by_code[code].size() * is_new;
    if (bounds_bytes(known + is_new) + text_bytes > text_room_bytes_) break;
    known += is_new;
    codes[rows] = static_cast<std::uint16_t>(code);
    __builtin_prefetch(by_code[code].data());
  }

  auto* bounds = array_at<std::uint32_t>(buffer_, output.texts);
  auto end = static_cast<std::uint32_t>(output.texts + bounds_bytes(known));
  *bounds++ = end;
  for (const std::string_view text : by_code.first(known)) {
    text.copy(array_at<char>(buffer_, end), text.size());
    end += static_cast<std::uint32_t>(text.size());
    *bounds++ = end;
  }
  output.codes = known;
  return rows;
}

void ChunkWriter::gather_numbers(const RowList& list, std::span<const RowList::Entry> entries, std::size_t column) {
  const Output& output = outputs_[column];
  const auto copy = [&]<class T>(T* out, Packed ColumnView::* part) {
    for (const RowList::Entry entry : entries) *out++ = static_cast<T>((list.view(entry, column).*part)[entry.row]);
  };
  if (output.width == 8) copy(array_at<std::int64_t>(buffer_, output.values), &ColumnView::values);
  if (output.width == 4) copy(array_at<std::int32_t>(buffer_, output.values), &ColumnView::values);
  if (output.width == 1) copy(array_at<std::uint8_t>(buffer_, output.values), &ColumnView::values);
  if (output.nullable) copy(array_at<std::uint8_t>(buffer_, output.nulls), &ColumnView::nulls);
  const auto fits = [&](RowList::Entry entry) {
    return std::in_range<std::int32_t>(list.view(entry, column).values[entry.row]);
  };
  if (output.narrowed != nullptr && !std::ranges::all_of(entries, fits)) too_wide_ = output.narrowed;
}

// The dictionary also has the strings of deleted rows and of other scans, so the chunk numbers its own anew.
void ChunkWriter::write_shared_texts(Output& output) {
  static_assert(SharedDictionary::kMaxCodes == UINT8_MAX + 1);
  const std::span codes(array_at<std::uint16_t>(buffer_, output.values), rows_);
  std::array<bool, SharedDictionary::kMaxCodes> used{true};  // A null has code 0.
  const SharedDictionary& dictionary = *output.dictionary;
  const std::uint32_t known = dictionary.codes();
  // A few strings have usually all come within the first rows.
  constexpr std::size_t kRowsBetweenLooks = 64;
  for (std::size_t first = 0; first < rows_ && std::memchr(used.data(), 0, known) != nullptr;
       first += kRowsBetweenLooks) {
    for (const std::uint16_t code : codes.subspan(first, std::min(kRowsBetweenLooks, rows_ - first)))
      used[static_cast<std::uint8_t>(code)] = true;
  }

  auto* bounds = array_at<std::uint32_t>(buffer_, output.texts);
  auto end = static_cast<std::uint32_t>(output.texts + bounds_bytes(known));
  *bounds++ = end;
  std::array<std::uint8_t, SharedDictionary::kMaxCodes> renumbered{};
  bool moved = false;
  for (std::uint32_t code = 0; code < known; ++code) {
    if (!used[code]) continue;
    const std::string_view text = dictionary.text(code);
    std::ranges::copy(text, array_at<char>(buffer_, end));
    end += static_cast<std::uint32_t>(text.size());
    *bounds++ = end;
    moved = moved || output.codes != code;
    renumbered[code] = static_cast<std::uint8_t>(output.codes++);
  }
  if (!moved) return;
  for (std::uint16_t& code : codes) code = renumbered[static_cast<std::uint8_t>(code)];
}

Result<std::uint32_t> ChunkWriter::finish() {
  if (too_wide_ != nullptr) return too_wide(*too_wide_);
  if (rows_ == 0) return 0;
  auto* headers = array_at<abi::ChunkColumn>(buffer_, 0);
  for (Output& output : outputs_) {
    // Vectors are copied whole, and bring along whatever follows the last row.
    std::memset(&buffer_[output.values + std::size_t{rows_} * output.width], 0, kVectorSlackBytes);
    if (output.nullable) std::memset(&buffer_[output.nulls + rows_], 0, kVectorSlackBytes);
    if (output.lent.bounds != nullptr) {
      *array_at<LentTexts>(buffer_, output.texts) = output.lent;
      output.codes = LentTexts::kMark;
    }
    if (output.dictionary != nullptr && output.codes == 0) write_shared_texts(output);
    if (output.type == ColumnType::float64) {
      auto* values = array_at<std::int64_t>(buffer_, output.values);
      std::transform(values, values + rows_, values, flip_float_bits);
    }
    const bool has_nulls = output.nullable && std::memchr(&buffer_[output.nulls], 1, rows_) != nullptr;
    *headers++ = {output.first_value(), has_nulls ? output.nulls : 0, output.codes, output.texts};
  }
  return rows_;
}

}  // namespace th::rows
