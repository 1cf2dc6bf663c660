#include "shard/run/span_sums.h"

#include "base/check.h"
#include "base/codec.h"
#include "rows/index/table_keys.h"
#include "rows/scan/row_selector.h"

namespace th {

void SpanSums::begin(const rows::TableVersion& table, bool listed) {
  TH_CHECK(due_.empty());
  table_ = &table;
  listed_ = listed;
}

// A span lies within the window, and its name has its key, so those two filters decide nothing of its sum.
std::array<std::uint64_t, 2> SpanSums::family() {
  const rows::Shape& shape = *table_->layout->shape;
  if (std::exchange(family_shape_, &shape) == &shape) return family_;
  const ScanSpec& input = job_.inputs[0];
  const BoundFilter* const indexed = listed_ ? nullptr : rows::indexed_filter(shape, input.filters);
  Bytes all(function_.begin(), function_.end());
  abi::Writer out(all);
  out.put(input.columns);
  for (const BoundFilter& filter : input.filters) {
    if (&filter != indexed && !rows::is_of_window(shape, filter)) out.put(filter);
  }
  std::memcpy(family_.data(), sha256(all).data(), sizeof family_);
  return family_;
}

Result<bool> SpanSums::take(const rows::SpanName& name, const rows::KeySpan& span) {
  using enum rows::SpanStore::Found;
  const rows::SpanStore::Key key{family(), name};
  const auto found = table_->keys->spans().find(key, [this](std::string_view sums) { sums_ = sums; });
  if (found == asked_before) due_.push_back({key, span});
  // Empty sums say that they would be too large.
  if (found != kept || sums_.empty()) return found == asked_before;
  TH_PROBE("span_sums_reused");
  abi::Reader in(sums_);
  const auto rows = in.get<std::uint64_t>();
  if (rows == 0) return true;
  spared_rows_ += rows;
  if (!player_) player_.emplace(tallies_);
  TH_TRY(player_->add(in.rest(), *sink_));
  return true;
}

Result<> SpanSums::add(const Emitted& emitted) {
  if (recorder_) recorder_->add(emitted);
  return sink_->add(emitted);
}

Result<const rows::KeySpan*> SpanSums::next_span() {
  if (recorder_) {
    sums_ = encode(span_rows_);
    if (span_rows_ > 0 && !recorder_->write(sums_)) sums_.clear();
    table_->keys->spans().keep(due_.back().key, sums_);
    due_.pop_back();
    recorder_.reset();
  }
  if (due_.empty()) {
    if (player_) TH_TRY(player_->flush(*sink_));
    return nullptr;
  }
  recorder_.emplace(tallies_);
  span_rows_ = 0;
  return &due_.back().span;
}

}  // namespace th
