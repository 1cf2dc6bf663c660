#include "rows/page_walk.h"

namespace th::rows {

Result<> PageWalk::open(const Block& block, Range window, std::size_t slots) {
  close();
  rest_ = TH_TRY(reader_.emplace(block).rows_within(window));
  if (!has_more()) return {};
  columns_ = block.summary().columns;
  pages_ = {rest_.begin / reader_->page_rows(), (rest_.end - 1) / reader_->page_rows() + 1};
  held_.resize(slots * pages_.size());
  return {};
}

void PageWalk::close() {
  reader_.reset();
  rest_ = {};
  held_.clear();
}

Run PageWalk::next() {
  page_ = (rest_.end - 1) / reader_->page_rows();
  const Run run{std::max(rest_.begin, first_row()), rest_.end};
  rest_.end = run.begin;
  return {run.begin - first_row(), run.end - first_row()};
}

Result<const ColumnView*> PageWalk::column(std::size_t slot, std::uint32_t position, bool ahead) {
  if (position >= columns_) return &null_column();
  const Page& page = held_[index_of(slot, page_)];
  if (!page) {
    const std::uint32_t first = ahead ? pages_.begin : page_;
    TH_TRY(reader_->load_pages(position, first, std::span(held_).subspan(index_of(slot, first), page_ + 1 - first)));
  }
  return &page->view();
}

std::shared_ptr<const void> PageWalk::owner() const {
  auto pages = std::make_shared<std::vector<Page>>();
  for (std::size_t at = index_of(0, page_); at < held_.size(); at += pages_.size()) pages->push_back(held_[at]);
  return pages;
}

}  // namespace th::rows
