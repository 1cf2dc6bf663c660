#include "shard/run/block_rows.h"

#include <numeric>

#include "base/check.h"
#include "base/codec.h"
#include "rows/column/narrowing.h"
#include "rows/column/predicate.h"

namespace th {
namespace {

using rows::kMaskRows;

// The CPU does not foresee reads that are further apart than a stride. If narrow bands together touch most lines of its
// cache, their columns are fetched beforehand.
constexpr std::uint32_t kRowsOfALine = 8;
constexpr std::uint32_t kRowsOfAStride = 64;

}  // namespace

BlockRows::BlockRows(const rows::Segment& segment, const rows::Shape& shape, std::uint64_t edition)
    : segment_(segment), shape_(shape), edition_(edition), reader_(*segment.block) {}

Result<const rows::ColumnView*> BlockRows::column(ColumnId id) {
  if (const auto found = columns_.find(id); found != columns_.end()) return &found->second.view();
  const auto position = shape_.position_of(id);
  if (!position) return fail(Code::unavailable, "table_pending", "the partition has yet to hear of column {}", id);
  if (*position >= segment_.block->summary().columns) return &rows::null_column();
  return &columns_.emplace(id, TH_TRY(reader_.read_whole(*position))).first->second.view();
}

Result<std::optional<rows::OwnedColumn>> BlockRows::picked(ColumnId id, std::span<const std::uint32_t> rows) {
  const auto position = shape_.position_of(id);
  if (rows.empty() || columns_.contains(id) || !position || *position >= segment_.block->summary().columns ||
      shape_.type(*position) == ColumnType::string)
    return std::nullopt;
  TH_PROBE("sums.rows_picked");
  auto& [reader, bytes] = stored_.try_emplace(id, rows::BlockReader(*segment_.block), "").first->second;
  if (bytes.empty()) bytes = TH_TRY(reader.read_column(*position));
  Result<rows::ColumnValues> values = rows::decode_column(bytes, segment_.rows, shape_.type(*position), rows);
  if (!values) return std::nullopt;  // To read it whole tells what is wrong.
  return rows::OwnedColumn(*std::move(values), nullptr);
}

std::uint32_t BlockRows::shared_codes(ColumnId id) {
  return shared_codes_.try_emplace(id, shape_.dictionaries[shape_.position_of(id).value_or(0)]->codes()).first->second;
}

Result<std::vector<std::uint64_t>> BlockRows::mask_of(const std::vector<BoundFilter>& filters) {
  std::vector<std::uint64_t> mask(rows::mask_words(segment_.rows));
  rows::fill_mask(segment_.rows, mask.data());
  if (segment_.dead) segment_.dead->clear_from({0, segment_.rows}, mask.data());
  for (const BoundFilter& filter : filters) {
    const rows::ColumnView& view = *TH_TRY(column(filter.column));
    rows::Predicate predicate(shape_, shape_.position_of(filter.column).value_or(0), filter.compare, filter.values);
    for (std::uint32_t begin = 0; begin < segment_.rows; begin += kMaskRows)
      predicate.keep(view, rows::Run{begin, segment_.rows}.first(kMaskRows), &mask[begin / 64]);
  }
  return mask;
}

Result<std::vector<std::uint32_t>> BlockRows::select(const std::vector<BoundFilter>& filters,
                                                     std::vector<std::uint64_t>& taken) {
  std::vector<std::uint64_t> mask = TH_TRY(mask_of(filters));
  taken.resize(mask.size());
  for (std::size_t at = 0; at < mask.size(); ++at) mask[at] &= ~std::exchange(taken[at], mask[at]);
  return list(mask);
}

std::vector<std::uint32_t> BlockRows::list(std::span<const std::uint64_t> mask) const {
  const std::uint32_t count = rows::count_mask(segment_.rows, mask.data());
  std::vector<std::uint32_t> listed(count + rows::kVectorSlackBytes);
  rows::list_set({0, segment_.rows}, mask.data(), listed.data());
  listed.resize(count);
  return listed;
}

Result<> Portions::open(BlockRows& block, const ScanSpec& input) {
  std::size_t rows = 0;
  for (const Portion portion : portions_) rows += portion.size();
  const std::size_t chunk_rows = std::min<std::size_t>(rows + rest_.size(), abi::kChunkRows);
  std::vector<std::uint32_t> all;
  for (const Portion portion : block.expects_few() ? portions_ : portions_.first(0))
    all.insert(all.end(), portion.begin(), portion.end());
  outputs_.reserve(input.columns.size());
  for (const ColumnId id : input.columns) {
    std::unique_ptr<const rows::OwnedColumn> picked;
    if (auto few = TH_TRY(block.picked(id, all))) picked = std::make_unique<const rows::OwnedColumn>(*std::move(few));
    const rows::ColumnView* view = picked ? &picked->view() : TH_TRY(block.column(id));
    if (!picked && rows > block.rows() / kRowsOfALine && rows / portions_.size() < block.rows() / kRowsOfAStride)
      view->values.prefetch({0, block.rows()});
    const std::uint32_t position = block.shape().position_of(id).value_or(0);
    const Column& column = block.shape().schema.columns[position];
    Output& output = outputs_.emplace_back(view, rows::type_for(input, column));
    output.picked = std::move(picked);
    output.values = rows::Buffer::to_overwrite(chunk_rows * sizeof(std::int64_t));
    if (view->has_nulls()) output.nulls = rows::Buffer::to_overwrite(chunk_rows);
    CellColumn& cells = output.cells = {output.values.data(), reinterpret_cast<std::uint8_t*>(output.nulls.data())};
    if (output.type == ColumnType::boolean) output.width = 1;
    if (output.type == ColumnType::int32) output.width = 4;
    if (rows::is_narrowed(column, output.type)) output.narrowed = &column;
    if (output.type != ColumnType::string) continue;
    const rows::SharedDictionary& shared = *block.shape().dictionaries[position];
    cells.codes = view->own_codes ? view->fixed_codes : block.shared_codes(id);
    if (cells.codes == 0 || cells.codes > UINT16_MAX || view->values.width > 2) continue;
    output.width = 2;
    cells.bounds = view->own_codes ? view->bounds : shared.bounds();
    cells.text = view->own_codes ? view->text : shared.bytes();
    cells.edition = block.edition();
  }
  return {};
}

Result<std::uint32_t> Portions::next_columns(std::uint32_t /*input*/, std::span<CellColumn> columns) {
  for (; portion_ < portions_.size() && given_ == portions_[portion_].size(); ++portion_)
    TH_TRY(ended_(std::exchange(given_, 0)));
  const Portion listed = portion_ < portions_.size() ? portions_[portion_].subspan(given_) : Portion();
  const auto rows = static_cast<std::uint32_t>(std::min<std::size_t>(listed.size() + rest_.size(), abi::kChunkRows));
  if (rows == 0) return 0;
  for (std::size_t at = 0; at < outputs_.size(); ++at) {
    Output& output = outputs_[at];
    const bool is_run = listed.empty() || output.picked;
    const rows::Run run = output.picked ? rows::Run{all_given_, all_given_ + rows} : rest_.first(rows);
    const auto copy = [&](const rows::Packed& values, std::uint8_t width, const rows::Buffer& to) {
      is_run ? rows::copy_values(values, run, nullptr, width, to.data())
             : rows::copy_listed(values, listed.first(rows), width, to.data());
    };
    if (output.narrowed == nullptr) {
      copy(output.view->values, output.width, output.values);
    } else if (is_run ? !rows::copy_narrowed(output.view->values, run, nullptr, output.values.data())
                      : !rows::copy_narrowed(output.view->values, listed.first(rows), output.values.data())) {
      return rows::too_wide(*output.narrowed);
    }
    if (output.view->has_nulls()) copy(output.view->nulls, 1, output.nulls);
    finish(output, rows);
    columns[at] = output.cells;
  }
  (listed.empty() ? rest_.begin : given_) += rows;
  all_given_ += rows;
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

}  // namespace th
