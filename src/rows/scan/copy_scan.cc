#include "rows/scan/copy_scan.h"

namespace th::rows {
namespace {

// What is left of `whole` below and above `part`, which is inside it.
std::array<Range, 2> beside(Range whole, Range part) {
  return {part.min > whole.min ? Range{whole.min, part.min - 1} : Range(),
          part.max < whole.max ? Range{part.max + 1, whole.max} : Range()};
}

std::optional<Range> range_of(const BoundFilter& filter, const Shape& shape, std::uint32_t position) {
  const Column& column = shape.schema.columns[position];
  if (filter.column != column.id || column.type == ColumnType::string) return std::nullopt;
  if (!check_filter(column, filter.compare, filter.values)) return std::nullopt;
  return Predicate(shape, position, filter.compare, filter.values).range();
}

bool is_all(Range range) { return range.contains(Range::all()); }

}  // namespace

Range take_range(ScanSpec& spec, const Shape& shape, std::uint32_t position) {
  Range all = Range::all();
  std::erase_if(spec.filters, [&](const BoundFilter& filter) {
    const std::optional<Range> range = range_of(filter, shape, position);
    if (range) all = all & *range;
    return range.has_value();
  });
  return all;
}

std::optional<Selection> Selection::of(ScanSpec spec, const Shape& shape) {
  if (!shape.order || spec.grouped) return std::nullopt;
  Selection selection;
  selection.box.order = take_range(spec, shape, *shape.order);
  selection.positions.reserve(spec.columns.size() + spec.filters.size());
  for (const ColumnId id : spec.columns) {
    const auto position = shape.position_of(id);
    if (!position) return std::nullopt;
    selection.positions.push_back(*position);
  }
  for (const BoundFilter& filter : spec.filters) {
    const auto position = shape.position_of(filter.column);
    if (!position || !check_filter(shape.schema.columns[*position], filter.compare, filter.values)) return std::nullopt;
    selection.positions.push_back(*position);
    const bool open_ended = filter.compare != abi::Compare::eq && range_of(filter, shape, *position);
    if (open_ended && !selection.graded) selection.graded = position;
  }
  if (selection.graded) {
    const Column& column = shape.schema.columns[*selection.graded];
    selection.box.value = take_range(spec, shape, *selection.graded);
    if (column.nullable) spec.filters.push_back({column.id, abi::Compare::not_null});
  }
  selection.fixed = std::move(spec);
  return selection;
}

CopyScan::CopyScan(const CopyVersion& copy, const Selection& selection, const CopyBookmark* except)
    : copy_(copy),
      writer_(*copy.form->shape, std::span(selection.positions).first(selection.fixed.columns.size())),
      views_(selection.fixed.columns.size()) {
  const CopyForm& form = *copy.form;
  output_slots_.reserve(views_.size());
  for (std::size_t at = 0; at < views_.size(); ++at)
    output_slots_.push_back(form.slot_of(selection.positions[at]).value_or(0));
  for (const BoundFilter& filter : selection.fixed.filters) {
    const std::uint32_t position = form.shape->position_of(filter.column).value_or(0);
    predicates_.emplace_back(Predicate(*form.shape, position, filter.compare, filter.values),
                             form.slot_of(position).value_or(0));
  }
  if (selection.graded) graded_slot_ = form.slot_of(*selection.graded);
  choose_lead();

  const Box& box = selection.box;
  const CopyPosition now = copy.position();
  stretches_.reserve(2 * copy.sealed->size() + 8);
  if (except == nullptr) {
    list(box, {}, now);
  } else {
    list(box, except->position, now);
    for (const Range order : beside(box.order, except->box.order)) list({order, box.value}, {}, except->position);
    for (const Range value : beside(box.value, except->box.value))
      list({except->box.order, value}, {}, except->position);
  }
  if (!stretches_.empty()) fetch(stretches_[0]);
}

void CopyScan::choose_lead() {
  lead_slot_ = graded_slot_;
  for (auto& [predicate, slot] : predicates_) {
    if (lead_slot_ || is_all(predicate.bounds())) continue;
    lead_slot_ = slot;
    lead_bounds_ = predicate.bounds();
  }
}

// The rows in the box that joined between two positions.
void CopyScan::list(const Box& box, CopyPosition begin, CopyPosition end) {
  if (box.order.empty() || box.value.empty() || lead_bounds_.empty()) return;
  const auto visit = [&](const CopyVersion::Page& page, bool sealed) {
    if (!page.order.overlaps(box.order)) return;
    const auto row_at = [&](const CopyPosition& position) {
      return static_cast<std::uint32_t>(std::clamp(position[page.lane], page.first, page.first + page.rows) -
                                        page.first);
    };
    if (const Run run{row_at(begin), row_at(end)}; run.size() > 0) list_page(page, sealed, run, box);
  };
  for (const CopyVersion::Page& page : *copy_.sealed) visit(page, true);
  for (const CopyVersion::Page& page : copy_.open) visit(page, false);
}

// Reads the page in its own order or by value, whichever is shorter.
void CopyScan::list_page(const CopyVersion::Page& page, bool sealed, Run run, Box box) {
  if (box.order.contains(page.order)) box.order = Range::all();
  const std::size_t listed = stretches_.size();
  list_zones(page, run, box);
  // Late rows are in no order, so zones rule out few of them.
  const bool by_order = page.lane == kLate && box.order.spread() < page.order.spread() / 8;
  if ((!lead_slot_ && !by_order) || !sealed || run.size() < page.rows) return;
  std::uint32_t rows = 0;
  for (const Stretch& stretch : std::span(stretches_).subspan(listed)) rows += stretch.run.size();
  if (rows <= page.rows / 8) return;
  std::shared_ptr<const CopyPage> sorted = page.page->sorted_by(by_order ? 0 : *lead_slot_, may_sort_);
  if (!sorted) return;
  const Run by_value = sorted->around(by_order ? box.order : box.value & lead_bounds_);
  if (by_value.size() >= rows) return;
  stretches_.resize(listed);
  if (by_value.size() > 0) stretches_.push_back({pinned_.emplace_back(std::move(sorted)).get(), by_value, box});
}

void CopyScan::list_zones(const CopyVersion::Page& page, Run run, const Box& box) {
  if (is_all(box.order)) return stretches_.push_back({page.page.get(), run, box});
  const std::uint32_t zone_rows = copy_.form->zone_rows;
  for (std::uint32_t zone = run.begin / zone_rows; zone * zone_rows < run.end; ++zone) {
    const Range orders = (zone + 1) * zone_rows <= page.rows ? page.page->zone(zone) : page.order;
    if (!orders.overlaps(box.order)) continue;
    const Run part{std::max(run.begin, zone * zone_rows), std::min(run.end, (zone + 1) * zone_rows)};
    stretches_.push_back({page.page.get(), part, {box.order.contains(orders) ? Range::all() : box.order, box.value}});
  }
}

void CopyScan::fetch(const Stretch& stretch) const {
  const Run run = stretch.run.first(RowSelector::kPieceRows);
  for (const std::size_t slot : output_slots_) stretch.page->column(slot).values.prefetch(run);
  if (lead_slot_) stretch.page->column(*lead_slot_).values.prefetch(run);
  if (!is_all(stretch.box.order)) stretch.page->column(0).values.prefetch(run);
}

Result<std::uint32_t> CopyScan::next(std::span<std::byte> buffer, std::uint64_t enough_rows) {
  TH_TRY(writer_.begin(buffer));
  enough_rows = std::min<std::uint64_t>(enough_rows, writer_.room() - writer_.room() / 4);
  while (writer_.rows() < enough_rows && !ended()) read_piece(stretches_[next_stretch_]);
  return writer_.finish();
}

void CopyScan::read_piece(Stretch& stretch) {
  const Run run = stretch.run.first(std::min(writer_.room(), RowSelector::kPieceRows));
  stretch.run.begin = run.end;
  if (stretch.run.size() == 0) ++next_stretch_;
  if (next_stretch_ < stretches_.size()) fetch(stretches_[next_stretch_]);

  const CopyPage& page = *stretch.page;
  Mask mask;
  fill_mask(run.size(), mask.data());
  if (!is_all(stretch.box.order)) keep_inside(page.column(0).values, run, stretch.box.order, mask.data());
  if (graded_slot_) keep_inside(page.column(*graded_slot_).values, run, stretch.box.value, mask.data());
  if (page.has_removed()) {
    keep_outside(page.column(copy_.form->source_slot()).values, run, {CopyForm::kRemoved, CopyForm::kRemoved},
                 mask.data());
  }
  for (auto& [predicate, slot] : predicates_) predicate.keep(page.column(slot), run, mask.data());
  const std::uint32_t selected = count_mask(run.size(), mask.data());
  if (selected == 0) return;
  for (std::size_t at = 0; at < views_.size(); ++at) views_[at] = &page.column(output_slots_[at]);
  writer_.append(views_, {run, selected < run.size() ? mask.data() : nullptr, selected});
}

}  // namespace th::rows
