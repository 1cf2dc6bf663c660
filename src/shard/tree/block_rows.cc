#include "shard/tree/block_rows.h"

#include <numeric>

#include "base/codec.h"
#include "rows/column/predicate.h"

namespace th::slices {
namespace {

using rows::kMaskRows;

// With fewer rows selected, copying them one by one beats compressing vectors.
constexpr std::uint32_t kSparseOneIn = 8;
constexpr std::size_t kChunkBytes = std::size_t{abi::kChunkRows} * sizeof(std::int64_t);

std::uint64_t word_at(const Selection& selection, std::uint32_t row) {
  const std::uint64_t* words = &selection.words[row / 64];
  return words[0] >> (row % 64) | words[1] << 1 << (63 - row % 64);
}

}  // namespace

bool Selection::contains(const Selection& other) const {
  return std::ranges::equal(words, other.words, [](std::uint64_t own, std::uint64_t its) { return (its & ~own) == 0; });
}

BlockRows::BlockRows(const rows::Segment& segment, const rows::Shape& shape)
    : segment_(segment), shape_(shape), reader_(*segment.block) {}

Result<const rows::ColumnView*> BlockRows::column(ColumnId id) {
  if (const auto found = columns_.find(id); found != columns_.end()) return &found->second.view();
  const auto position = shape_.position_of(id);
  if (!position) return fail(Code::unavailable, "table_pending", "the partition has yet to hear of column {}", id);
  if (*position >= segment_.block->summary().columns) return &rows::null_column();
  return &columns_.emplace(id, TH_TRY(reader_.read_whole(*position))).first->second.view();
}

std::uint32_t BlockRows::shared_codes(ColumnId id) {
  return shared_codes_.try_emplace(id, shape_.dictionaries[shape_.position_of(id).value_or(0)]->codes()).first->second;
}

Result<const Selection*> BlockRows::select(const std::vector<BoundFilter>& filters) {
  Bytes name = encode(filters);
  if (const auto found = selections_.find(name); found != selections_.end()) return &found->second;
  Selection selection{std::vector<std::uint64_t>(rows::mask_words(segment_.rows) + 1)};
  rows::fill_mask(segment_.rows, selection.words.data());
  if (segment_.dead) segment_.dead->clear_from({0, segment_.rows}, selection.words.data());
  for (const BoundFilter& filter : filters) {
    const rows::ColumnView& view = *TH_TRY(column(filter.column));
    rows::Predicate predicate(shape_, shape_.position_of(filter.column).value_or(0), filter.compare, filter.values);
    for (std::uint32_t begin = 0; begin < segment_.rows; begin += kMaskRows)
      predicate.keep(view, rows::Run{begin, segment_.rows}.first(kMaskRows), &selection.words[begin / 64]);
  }
  selection.rows = rows::count_mask(segment_.rows, selection.words.data());
  return &selections_.emplace(std::move(name), std::move(selection)).first->second;
}

Result<> Portions::open(BlockRows& block, std::span<const ColumnId> columns) {
  for (const ColumnId id : columns) {
    const rows::ColumnView* view = TH_TRY(block.column(id));
    const std::uint32_t position = block.shape().position_of(id).value_or(0);
    Output& output = outputs_.emplace_back(view, block.shape().type(position));
    output.values = rows::Buffer::to_overwrite(kChunkBytes);
    if (view->has_nulls()) output.nulls = rows::Buffer::to_overwrite(abi::kChunkRows);
    CellColumn& cells = output.cells = {output.values.data(), reinterpret_cast<std::uint8_t*>(output.nulls.data())};
    if (output.type == ColumnType::boolean) output.width = 1;
    if (output.type == ColumnType::int32) output.width = 4;
    if (output.type != ColumnType::string) continue;
    const rows::SharedDictionary& shared = *block.shape().dictionaries[position];
    cells.codes = view->own_codes ? view->fixed_codes : block.shared_codes(id);
    if (cells.codes == 0 || cells.codes > UINT16_MAX || view->values.width > 2) continue;
    output.width = 2;
    cells.bounds = view->own_codes ? view->bounds : shared.bounds();
    cells.text = view->own_codes ? view->text : shared.bytes();
    cells.edition = 1;  // Nothing that remembers the codes outlives the block.
  }
  return {};
}

Result<std::uint32_t> Portions::next_columns(std::uint32_t /*input*/, std::span<CellColumn> columns) {
  for (; portion_ < portions_.size(); ++portion_, passed_ = 0) {
    if (const std::uint32_t rows = fill_chunk(); rows != 0) {
      for (std::size_t at = 0; at < outputs_.size(); ++at) {
        finish(outputs_[at], rows);
        columns[at] = outputs_[at].cells;
      }
      given_ += rows;
      return rows;
    }
    TH_TRY(ended_(portion_, std::exchange(given_, 0)));
  }
  return 0;
}

std::uint32_t Portions::fill_chunk() {
  const auto& [whole, in, not_in] = portions_[portion_];
  std::uint32_t rows = 0;
  rows::Mask mask;
  std::array<std::uint32_t, kMaskRows / kSparseOneIn + rows::kVectorSlackBytes> listed;
  while (passed_ < whole.size() && rows < abi::kChunkRows / 4 * 3) {
    const rows::Run run = rows::Run{whole.begin + passed_, whole.end}.first(kMaskRows);
    rows::fill_mask(run.size(), mask.data());
    for (std::uint32_t word = 0; word < rows::mask_words(run.size()); ++word) {
      const std::uint32_t row = run.begin + word * 64;
      mask[word] &= word_at(*in, row) & ~(not_in != nullptr ? word_at(*not_in, row) : 0);
    }
    const std::uint32_t selected = rows::count_mask(run.size(), mask.data());
    if (rows + selected > abi::kChunkRows) break;
    const bool is_sparse = selected * kSparseOneIn <= run.size();
    if (is_sparse && selected != 0) rows::list_set(run, mask.data(), listed.data());
    const auto copy = [&](const rows::Packed& values, std::uint8_t width, const rows::Buffer& to) {
      std::byte* const out = to.data() + std::size_t{rows} * width;
      if (is_sparse) return rows::copy_listed(values, std::span(listed).first(selected), width, out);
      rows::copy_values(values, run, selected < run.size() ? mask.data() : nullptr, width, out);
    };
    for (const Output& output : outputs_) {
      copy(output.view->values, output.width, output.values);
      if (output.view->has_nulls()) copy(output.view->nulls, 1, output.nulls);
    }
    rows += selected;
    passed_ += run.size();
  }
  return rows;
}

void Portions::finish(Output& output, std::uint32_t rows) {
  const std::span numbers(reinterpret_cast<std::int64_t*>(output.values.data()), rows);
  if (output.type == ColumnType::float64) std::ranges::transform(numbers, numbers.begin(), rows::flip_float_bits);
  if (output.type != ColumnType::string || output.cells.edition != 0) return;
  output.text.clear();
  output.bounds.assign(1, 0);
  for (const std::int64_t code : numbers) {
    const std::uint32_t* bounds = output.view->bounds + code;
    output.text.append(output.view->text + bounds[0], bounds[1] - bounds[0]);
    output.bounds.push_back(static_cast<std::uint32_t>(output.text.size()));
  }
  const std::span codes(reinterpret_cast<std::uint16_t*>(output.values.data()), rows);
  std::iota(codes.begin(), codes.end(), 0);
  output.cells = {codes.data(), output.cells.nulls, rows, output.bounds.data(), output.text.data()};
}

}  // namespace th::slices
