#include "partial/sketch_sum.h"

#include "base/ensure.h"
#include "partial/cell_loops.h"
#include "partial/watch_list.h"

namespace th {
namespace {

using disclosure::bad_answer;
using disclosure::TopSketch;

// Hosts change to a new edition one by one, so there are two at times. With more, the plan runs on whole tallies.
constexpr std::size_t kMostEditions = 8;
constexpr std::uint32_t kMostHosts = 1 << 20;

}  // namespace

bool can_sketch(const abi::TallyView& tally) {
  const auto is_dense_sum = [](const abi::ColumnView& column) { return column.header == abi::ColumnHeader(); };
  return tally.header.ranking != abi::Ranking::none && std::ranges::all_of(tally.columns, is_dense_sum);
}

Result<> SketchSum::add(const TopSketch& sketch) {
  if (sketch.hosts > kMostHosts || (hosts_ += sketch.hosts) > kMostHosts) return bad_answer();
  overflows_ |= sketch.overflows;
  ceiling_ = std::max(ceiling_, sketch.ceiling);
  if (is_local_ || overflows_) return {};

  if (!std::has_single_bit(sketch.buckets.size()) || sketch.buckets.size() > 1U << kMostBucketBits ||
      sketch.shift > kMostFloatingShift || sketch.sums.size() % columns_ != 0) {
    return bad_answer();
  }
  const auto known = std::ranges::find(editions_, sketch.edition, &Edition::number);
  if (known != editions_.end()) {
    TH_ENSURE(known->opened.has_value() == !sketch.opened.empty(), "all sketches of a tally have opened its buckets");
    return add_to(*known, sketch);
  }
  overflows_ = editions_.size() == kMostEditions;
  return add_to(editions_.emplace_back(sketch.edition, Bytes(), std::vector<std::int64_t>(sketch.sums.size()),
                                       std::vector<std::int64_t>(sketch.buckets.size())),
                sketch);
}

Result<> SketchSum::add_to(Edition& edition, const TopSketch& sketch) {
  TH_ENSURE(edition.sums.size() == sketch.sums.size() && edition.buckets.size() == sketch.buckets.size(),
            "sketches of one edition have the same cells");
  if (edition.keys.empty()) edition.keys = sketch.keys;
  overflows_ |= !add_exactly(sketch.sums, edition.sums);
  overflows_ |= !add_floating(sketch.buckets, sketch.shift, 1, edition.buckets);
  if (sketch.opened.empty()) return {};
  const std::vector<abi::TallyView> opened = TH_TRY(read_tallies(sketch.opened));
  if (opened.size() != 1 || opened[0].header.ranking != abi::Ranking::none) return bad_answer();
  if (!edition.opened) edition.opened.emplace(opened[0]);
  return edition.opened->add(opened[0]);
}

void SketchSum::write(std::uint32_t position, std::vector<TopSketch>& out) const {
  if (is_local_ || overflows_) {
    out.push_back({.tally = position, .hosts = hosts_, .ceiling = ceiling_, .overflows = overflows_});
    return;
  }
  for (const Edition& edition : editions_) {
    TopSketch& sketch = out.emplace_back(position, &edition == editions_.data() ? hosts_ : 0);
    sketch.edition = edition.number;
    sketch.keys = edition.keys;
    sketch.sums = edition.sums;
    sketch.shift = append_floating(edition.buckets, sketch.buckets);
    if (!edition.opened) continue;
    TallyWriter opened(1, {&sketch.opened});
    edition.opened->write(opened);
  }
}

}  // namespace th
