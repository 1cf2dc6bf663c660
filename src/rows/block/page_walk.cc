#include "rows/block/page_walk.h"

namespace th::rows {
namespace {

// About 150 KiB of a usual column: enough to hide a disk's latency, and few enough for the CPU's second cache.
constexpr std::uint32_t kMostRowsAhead = 60'000;
// A few columns of this many stay in the CPU's first cache.
constexpr std::uint32_t kCutPageRows = 4096;
// An edge of a window has about a thousand rows, which may lie in two pages.
constexpr std::uint32_t kMostPagesOfAnEdge = 2;

}  // namespace

Result<> PageWalk::open(const Block& block, Run rows, Range window, Caching caching) {
  close();
  summary_ = &block.summary();
  reader_ = std::make_unique<BlockReader>(block, caching);
  rest_ = TH_TRY(reader_->rows_within(window)) & rows;
  is_cut_ = caching == Caching::off;
  if (rest_.size() > kMostPagesOfAnEdge * page_rows_of(summary_->rows)) reader_->pass_by();
  return {};
}

Result<> PageWalk::fetch(const Block& block, Run rows, Range window, std::span<const std::uint32_t> positions,
                         Misses& misses) {
  close();
  summary_ = &block.summary();
  reader_ = std::make_unique<BlockReader>(block, Caching::off, &misses);
  is_cut_ = true;
  const auto [inner, outer] = TH_TRY(reader_->locate(window));
  rows = rows & outer;
  if (rows.size() == 0) return {};
  // An end of the window that lies beyond the rows needs no search.
  if (inner.size() > 0 && inner.begin <= rows.begin) window.min = Range::all().min;
  if (inner.size() > 0 && inner.end >= rows.end) window.max = Range::all().max;
  const Result<Run> within = reader_->rows_within(window);
  TH_TRY(unless_missed(within));
  rest_ = rows & within.value_or(rows);
  for (const std::uint32_t position : positions) {
    if (position >= summary_->columns || rest_.size() == 0 || slot_of(position).stored.has(rest_)) continue;
    TH_TRY(unless_missed(reader_->read_stored(position, rest_, slot_of(position).stored)));
  }
  return {};
}

PageWalk::Slot& PageWalk::slot_of(std::uint32_t position) {
  auto* slot = std::ranges::find(slots_, position, [](const Slot& each) { return each.stored.position; });
  return slot != slots_.end() ? *slot : slots_.emplace_back(Slot{.stored = {.position = position}});
}

void PageWalk::close() {
  if (!reader_) return;
  reader_.reset();
  rest_ = {};
  for (Slot& slot : slots_) {
    slot.page = nullptr;
    slot.stored.rows = {};
  }
}

Run PageWalk::next() {
  for (Slot& slot : slots_) slot.page = nullptr;
  if (is_cut_) {
    const std::uint32_t last_frame = (rest_.end - 1) / kFrameRows * kFrameRows;
    const std::uint32_t earliest = last_frame - std::min(last_frame, kCutPageRows - kFrameRows);
    page_ = {std::max(earliest, rest_.begin / kFrameRows * kFrameRows), rest_.end};
  } else {
    const std::uint32_t page_rows = page_rows_of(summary_->rows);
    page_ = Run{(rest_.end - 1) / page_rows * page_rows, summary_->rows}.first(page_rows);
  }
  const Run run = page_ & rest_;
  rest_.end = run.begin;
  return {run.begin - page_.begin, run.end - page_.begin};
}

Result<const ColumnView*> PageWalk::column(std::uint32_t position, bool ahead, absl::FunctionRef<OnlyRows()> only) {
  if (position >= summary_->columns) return &null_column();
  auto& [page, stored] = slot_of(position);
  const std::uint32_t page_rows = is_cut_ ? kFrameRows : page_rows_of(summary_->rows);
  const PartId id{PartKind::page, position, page_.begin / page_rows};
  if (!page) page = reader_->find(id);
  if (page) return &page->view();
  if (!stored.has(page_)) {
    const std::uint32_t from = std::max(rest_.begin, page_.begin - std::min(page_.begin, ahead ? kMostRowsAhead : 0));
    TH_TRY(reader_->read_stored(position, {from / page_rows * page_rows, page_.end}, stored));
  }
  const bool may_lack_rows = is_cut_ && TH_TRY(reader_->decodes_only(position));
  page = reader_->keep(id, TH_TRY(reader_->decode(stored, page_, may_lack_rows ? only() : std::nullopt)));
  return &page->view();
}

std::shared_ptr<const void> PageWalk::owner() const {
  auto pages = std::make_shared<std::vector<Page>>();
  for (const Slot& slot : slots_) pages->push_back(slot.page);
  return pages;
}

}  // namespace th::rows
