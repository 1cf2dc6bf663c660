#include "rows/shared_scan.h"

#include "base/contains.h"

namespace th::rows {

// Otherwise the scans read the columns where the row cache has them.
constexpr bool kSideBySide = false;

std::shared_ptr<SharedScan> SharedScan::of(std::span<const ScanSpec> specs, const std::shared_ptr<const Shape>& shape) {
  auto shared = std::make_shared<SharedScan>();
  shared->form_ = {.shape = shape, .positions = {shape->order.value_or(0)}};
  for (const ScanSpec& spec : specs) {
    const std::optional<Selection> selection = Selection::of(spec, *shape);
    if (!selection || spec.table != specs[0].table) return nullptr;
    shared->window_ = shared->window_ | selection->box.order;
    for (const std::uint32_t position : selection->positions) {
      if (!contains(shared->form_.positions, position)) shared->form_.positions.push_back(position);
    }
  }
  return shared;
}

const SharedScan::Decoded& SharedScan::decoded(const TableVersion& version) {
  std::unique_lock lock(mutex_);
  Slot& slot = slots_[&version];
  lock.unlock();
  std::call_once(slot.once, [&] { decode(version, slot.decoded); });
  return slot.decoded;
}

void SharedScan::decode(const TableVersion& version, Decoded& out) const {
  out.usable = version.layout->shape == form_.shape;
  if (!out.usable) return;
  const ColumnId order = form_.shape->schema.columns[form_.positions[0]].id;
  RowSelector selector(form_.shape, form_.positions,
                       std::array{BoundFilter{order, abi::Compare::ge, std::vector{window_.min}},
                                  BoundFilter{order, abi::Compare::le, std::vector{window_.max}}});
  selector.open(version, nullptr);
  std::size_t size_bytes = kVectorSlackBytes;
  while (true) {
    const Result<Piece> piece = selector.next(kMaskRows);
    out.usable = piece && (piece->selected == 0 || std::ranges::none_of(selector.columns(), &ColumnView::own_codes));
    if (!out.usable || piece->selected == 0) break;
    Span& span = out.spans.emplace_back(Span{.run = piece->run, .order = Range::all(), .owner = selector.owner()});
    span.views.reserve(form_.positions.size());
    for (const ColumnView* view : selector.columns()) {
      span.views.push_back(*view);
      size_bytes += std::size_t{span.run.size()} * view->values.width + 8;
    }
    // Only a block has an owner, and its rows are sorted.
    if (span.owner) span.order = {span.views[0].values[span.run.begin], span.views[0].values[span.run.end - 1]};
    if (piece->mask != nullptr) std::copy_n(piece->mask, mask_words(span.run.size()), span.mask.emplace().begin());
  }
  if (!kSideBySide) return;
  out.bytes = std::make_unique_for_overwrite<std::byte[]>(size_bytes);
  std::byte* end = out.bytes.get();
  for (std::size_t slot = 0; slot < form_.positions.size(); ++slot) {
    for (Span& span : out.spans) {
      Packed& values = span.views[slot].values;
      const std::size_t skipped_bytes = std::size_t{span.run.begin} * values.width;
      const std::size_t bytes = std::size_t{span.run.size()} * values.width;
      std::copy_n(values.data + skipped_bytes, bytes, end);
      values.data = end - skipped_bytes;
      end += (bytes + 7) / 8 * 8;
    }
  }
}

SharedReader::SharedReader(SharedScan& shared, const ScanSpec& spec)
    : shared_(shared),
      selection_(Selection::of(spec, *shared.form().shape).value()),
      writer_(*shared.form().shape, std::span(selection_.positions).first(spec.columns.size())),
      views_(spec.columns.size()) {
  const CopyForm& form = shared.form();
  for (std::size_t at = 0; at < views_.size(); ++at) slots_.push_back(form.slot_of(selection_.positions[at]).value());
  if (selection_.graded) graded_slot_ = form.slot_of(*selection_.graded).value();
  for (const BoundFilter& filter : selection_.fixed.filters) {
    const std::uint32_t position = form.shape->position_of(filter.column).value();
    predicates_.emplace_back(Predicate(*form.shape, position, filter.compare, filter.values), *form.slot_of(position));
  }
}

bool SharedReader::open(const TableVersion& version) {
  const SharedScan::Decoded& decoded = shared_.decoded(version);
  rest_ = decoded.spans;
  return decoded.usable;
}

Result<std::uint32_t> SharedReader::next(std::span<std::byte> buffer) {
  TH_TRY(writer_.begin(buffer));
  const Box& box = selection_.box;
  for (; !rest_.empty() && rest_[0].run.size() <= writer_.room(); rest_ = rest_.subspan(1)) {
    const auto& [views, run, order, live, owner] = rest_[0];
    if (!order.overlaps(box.order)) continue;
    if (rest_.size() > 1) {
      for (const std::size_t slot : slots_) rest_[1].views[slot].values.prefetch(rest_[1].run);
      if (selection_.graded) rest_[1].views[graded_slot_].values.prefetch(rest_[1].run);
    }
    Mask mask;
    live ? void(mask = *live) : fill_mask(run.size(), mask.data());
    if (!box.order.contains(order)) keep_inside(views[0].values, run, box.order, mask.data());
    if (selection_.graded) keep_inside(views[graded_slot_].values, run, box.value, mask.data());
    for (auto& [predicate, slot] : predicates_) predicate.keep(views[slot], run, mask.data());
    const std::uint32_t selected = count_mask(run.size(), mask.data());
    for (std::size_t at = 0; at < views_.size(); ++at) views_[at] = &views[slots_[at]];
    if (selected > 0) writer_.append(views_, {run, selected < run.size() ? mask.data() : nullptr, selected});
  }
  return writer_.finish();
}

}  // namespace th::rows
