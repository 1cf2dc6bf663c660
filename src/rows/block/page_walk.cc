#include "rows/block/page_walk.h"

namespace th::rows {
namespace {

// About 150 KiB of a usual column: enough to hide a disk's latency, and few enough for the CPU's second cache.
constexpr std::uint32_t kMostPagesOfARead = 16;

}  // namespace

Result<> PageWalk::open(const Block& block, Run rows, Range window, std::size_t slots, PassingPages* passing) {
  close();
  rest_ = TH_TRY(reader_.emplace(block, Grain::pages, passing).rows_within(window)) & rows;
  reader_->expect(rest_);
  columns_ = block.summary().columns;
  first_page_ = rest_.begin / reader_->page_rows();
  slots_.resize(slots);
  return {};
}

void PageWalk::close() {
  if (!reader_) return;
  reader_.reset();
  rest_ = {};
  for (Slot& slot : slots_) {
    slot.page = nullptr;
    slot.stored.clear();
  }
}

Run PageWalk::next() {
  for (Slot& slot : slots_) slot.page = nullptr;
  page_ = (rest_.end - 1) / reader_->page_rows();
  const Run run{std::max(rest_.begin, first_row()), rest_.end};
  rest_.end = run.begin;
  return {run.begin - first_row(), run.end - first_row()};
}

Result<const ColumnView*> PageWalk::column(std::size_t slot, std::uint32_t position, bool ahead) {
  if (position >= columns_) return &null_column();
  auto& [page, stored] = slots_[slot];
  if (!page) page = reader_->find_page(position, page_);
  if (!page) {
    const std::uint32_t further = ahead ? std::min(page_ - first_page_, kMostPagesOfARead - 1) : 0;
    if (!stored.has(page_)) TH_TRY(reader_->read_stored(position, {page_ - further, page_ + 1}, stored));
    page = reader_->keep_page(position, page_, TH_TRY(reader_->decode(position, stored, page_)));
  }
  return &page->view();
}

std::shared_ptr<const void> PageWalk::owner() const {
  auto pages = std::make_shared<std::vector<Page>>();
  for (const Slot& slot : slots_) pages->push_back(slot.page);
  return pages;
}

}  // namespace th::rows
