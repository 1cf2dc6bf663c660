#include "rows/version/excerpt.h"

#include "rows/column/predicate.h"

namespace th::rows {
namespace {

Result<OwnedColumn> read_owned(const Block& block, const Shape& shape, std::uint32_t position, OnlyRows only) {
  return OwnedColumn(TH_TRY(block.read_column(position, shape.type(position), only)),
                     shape.dictionaries[position].get());
}

}  // namespace

Result<std::vector<std::uint32_t>> find_in_block(const Segment& segment, const Shape& shape, std::uint32_t position,
                                                 const abi::Values& keys) {
  const OwnedColumn column = TH_TRY(read_owned(*segment.block, shape, position, std::nullopt));
  const ColumnView& view = column.view();
  const auto rows_with = [&](const auto& values, const auto& listed) {
    return select_rows(segment.rows, segment.dead,
                       [&](Run run, std::uint64_t* mask) { keep_listed(values, run, listed, mask); });
  };
  const auto* const texts = std::get_if<std::vector<std::string>>(&keys);
  if (texts == nullptr || !view.own_codes || view.fixed_codes == 0) return rows_with(view, keys);
  std::vector<std::int64_t> codes;
  for (std::uint32_t code = 0; code < view.fixed_codes; ++code) {
    const std::string_view text(view.text + view.bounds[code], view.text + view.bounds[code + 1]);
    if (std::binary_search(texts->begin(), texts->end(), text)) codes.push_back(code);
  }
  return rows_with(view.values, codes);
}

Result<Excerpt> Excerpt::read(const Segment& segment, const Shape& shape, std::span<const std::uint32_t> listed,
                              Range window, std::span<const std::uint32_t> positions) {
  const Block& block = *segment.block;
  std::span<const std::uint32_t> rows = listed;
  if (!rows.empty() && shape.order && !window.contains(segment.order)) {
    const auto order = TH_TRY(block.read_column(*shape.order, shape.type(*shape.order), rows)).numbers;
    rows = rows.first(std::ranges::upper_bound(order, window.max) - order.begin())
               .subspan(std::ranges::lower_bound(order, window.min) - order.begin());
  }
  Excerpt excerpt{.rows = static_cast<std::uint32_t>(rows.size())};
  if (rows.empty()) return excerpt;
  for (const std::uint32_t position : positions)
    excerpt.columns.push_back(TH_TRY(read_owned(block, shape, position, rows)));
  return excerpt;
}

}  // namespace th::rows
