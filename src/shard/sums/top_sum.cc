#include "shard/sums/top_sum.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/ensure.h"
#include "partial/cell_loops.h"
#include "partial/column_loops.h"
#include "partial/focus.h"
#include "partial/sketch_sum.h"
#include "shard/sums/top_extract.h"

namespace th::sums {
namespace {

using disclosure::TopSketch;
using Top = TopLayout::Top;

// The hosts of one partition in so many name the watched keys, which take as many bytes as their sums.
constexpr std::uint32_t kPartitionsForEachNaming = 64;

std::span<const std::int64_t> buckets_of(const Top& top, const TopCells& cells) {
  return cells.cells().subspan(top.first_bucket(), top.list.buckets());
}

OpenBuckets reaching(const Top& top, const TopCells& cells, std::int64_t score) {
  OpenBuckets open{top.list.bucket_bits()};
  if (extremes_of(buckets_of(top, cells)).highest < score) return open;
  open.by_bucket.resize(top.list.buckets());
  std::ranges::transform(buckets_of(top, cells), open.by_bucket.begin(),
                         [=](std::int64_t sum) { return sum >= score; });
  return open;
}

// Of those that are not open.
std::int64_t highest_bucket(const Top& top, const TopCells& cells, const OpenBuckets& open) {
  const std::span<const std::int64_t> buckets = buckets_of(top, cells);
  if (open.by_bucket.empty()) return extremes_of(buckets).highest;
  std::int64_t highest = 0;
  for (std::size_t at = 0; at < buckets.size(); ++at)
    highest = std::max(highest, open.by_bucket[at] != 0 ? 0 : buckets[at]);
  return highest;
}

// A top that is half as long as the list was chosen for has about twice the bar, and needs half the buckets.
Result<> write_buckets(const Top& top, const TopCells& cells, std::uint32_t keep, TopSketch& sketch) {
  const std::uint32_t halvings =
      std::min<std::uint32_t>(std::bit_width(top.keep / std::max(keep, 1U) / 2), top.list.bucket_bits());
  std::span<const std::int64_t> buckets = buckets_of(top, cells);
  std::vector<std::int64_t> joined(halvings > 0 ? buckets.size() >> halvings : 0);
  if (halvings > 0) {
    TH_PROBE("sketch.joined_buckets");
    if (magnitude_of(extremes_of(buckets), std::size_t{1} << halvings) > INT64_MAX) return beyond_64_bits();
    for (std::size_t at = 0; at < buckets.size(); ++at) joined[at >> halvings] += buckets[at];
    buckets = joined;
    sketch.edition = WatchList::edition_of(top.list.encoded_keys(), top.list.bucket_bits() - halvings);
  }
  sketch.shift = append_floating(buckets, sketch.buckets);
  return {};
}

}  // namespace

TopSum::TopSum(const OrderRun::Setup& setup, const TopLayout& layout, bool pools_shards)
    : setup_(setup), layout_(layout), focus_(focus_of(setup.job.forecast)) {
  const std::size_t groups =
      !pools_shards && std::ranges::any_of(layout.tops(), &Top::is_local) ? setup.shards.size() : 1;
  cells_.reserve(groups);
  while (cells_.size() < groups) cells_.emplace_back(layout);
}

std::span<const TopCells> TopSum::groups_of(const Top& top) const {
  return total_ && !top.is_local ? std::span(&*total_, 1) : std::span(cells_);
}

// The k-th score of the watched keys, or zero unless that is positive.
std::int64_t TopSum::own_bar(const Top& top) const {
  std::vector<std::int64_t> scores;
  scores.reserve(top.list.size());
  for (const TopCells& group : groups_of(top)) {
    std::ranges::copy_if(group.cells().subspan(top.first_cell, top.list.size()), std::back_inserter(scores),
                         [](std::int64_t score) { return score > 0; });
  }
  const std::uint32_t keep = rank_at(setup_.job.ranks, top.tally).keep;
  if (keep == 0 || scores.size() < keep) return 0;
  std::ranges::nth_element(scores, scores.begin() + keep - 1, std::greater());
  return scores[keep - 1];
}

Result<TopSum::Outcome> TopSum::open(const Top& top) const {
  for (const TopCells& group : groups_of(top))
    TH_ENSURE(extremes_of(buckets_of(top, group)).lowest >= 0, "no more rows are taken out of a bucket than it has");
  const bool is_alone = setup_.shards.size() == setup_.job.partitions;
  const disclosure::Opening* const asked = opening_of(focus_, top.tally);
  Outcome outcome{OpenedKeys(top), {}, is_alone ? Reply::winners : Reply::sketch};
  const std::int64_t bar = is_alone || top.is_local ? own_bar(top) : 0;
  const std::int64_t floor = is_alone ? bar : asked != nullptr && top.is_local ? asked->floor : INT64_MAX;
  if (focus_.wants_tallies || floor <= 0) {
    TH_PROBE("sums.top_opened_wholly");
    outcome.open = {{0, {1}}};
    outcome.reply = is_alone || top.is_local ? Reply::winners : Reply::all_keys;
  } else if (is_alone || top.is_local) {
    outcome.least = std::max<std::int64_t>(bar, 1);
    for (const TopCells& group : groups_of(top)) outcome.open.push_back(reaching(top, group, floor));
  } else if (asked != nullptr) {
    outcome.open = {{asked->bucket_bits, TH_TRY(open_buckets(*asked, asked->bucket_bits))}};
  } else {
    outcome.open.emplace_back();
  }
  return outcome;
}

Result<> TopSum::open() {
  if (cells_.size() > 1 && !std::ranges::all_of(layout_.tops(), &Top::is_local)) {
    total_.emplace(layout_);
    for (const TopCells& group : cells_) TH_TRY(total_->add(group));
  }
  for (const Top& top : layout_.tops()) outcomes_.push_back(TH_TRY(open(top)));
  return {};
}

bool TopSum::is_open(std::size_t shard) const {
  const auto has_open = [&](const Outcome& outcome) { return !outcome.open_in(group_of(shard)).by_bucket.empty(); };
  return std::ranges::any_of(outcomes_, has_open);
}

Result<> TopSum::check_size() const {
  Footprint held;
  for (const Outcome& outcome : outcomes_)
    held = {held.keys + outcome.opened.footprint().keys, held.bytes + outcome.opened.footprint().bytes};
  return held.check(setup_.job.budget);
}

Result<> TopSum::add_opened(const Emitted& emitted, int sign, std::size_t shard) {
  for (Outcome& outcome : outcomes_) {
    const OpenBuckets& open = outcome.open_in(group_of(shard));
    if (!open.by_bucket.empty()) TH_TRY(outcome.opened.add(emitted, sign, open));
  }
  return check_size();
}

Result<> TopSum::add_opened(std::string_view extract, rows::Run steps, int sign, std::size_t shard) {
  const auto add = [&](std::size_t top, const abi::TallyView& entries, rows::Run rows) {
    const OpenBuckets& open = outcomes_[top].open_in(group_of(shard));
    return open.by_bucket.empty() ? Result<>() : outcomes_[top].opened.add(entries, rows, sign, open);
  };
  if (!TH_TRY(TopExtract::read(layout_, extract, steps, add))) {
    for (Outcome& outcome : outcomes_) outcome.opened.lack_watched();
  }
  return check_size();
}

bool TopSum::names_keys() const {
  return focus_.wants_keys || std::ranges::any_of(setup_.shards, [this](const OrderRun::Shard& shard) {
           return setup_.order.targets.partitions[shard.position].value % kPartitionsForEachNaming == 0;
         });
}

Result<> TopSum::write(std::size_t number, abi::TallyView tally, TallyWriter& out, std::vector<TopSketch>& sketches,
                       Abridgement& abridgement) {
  using enum OpenedKeys::Which;
  const Top& top = layout_.tops()[number];
  Outcome& outcome = outcomes_[number];
  const std::span<const TopCells> groups = groups_of(top);
  tally.header.ranking = top.is_local ? abi::Ranking::local : abi::Ranking::spanning;
  tally.header.keep = rank_at(setup_.job.ranks, top.tally).keep;
  TH_ENSURE(tally.size() == 0 && can_sketch(tally) && tally.header.keep != abi::kKeepAll &&
                tally.columns.size() == top.measures && tally.header.key_kind == top.list.keys().header.key_kind,
            "a list of watched keys is of a top that the job asks for");

  if (outcome.reply == Reply::sketch && abridgement.whole) {
    TH_TRY(outcome.opened.add_watched(groups, 1, nullptr));
    outcome.opened.write(out, tally.header, top.is_local ? best : all);
    abridgement.unlisted.resize(top.tally + 1);
    Abridgement::Unlisted& unlisted = abridgement.unlisted.back().emplace(0, top.list.buckets());
    for (const TopCells& group : groups)
      unlisted.ceiling = std::max<Int128>(unlisted.ceiling, highest_bucket(top, group, {}));
    return {};
  }
  if (outcome.reply != Reply::sketch || top.is_local) {
    TH_TRY(outcome.opened.add_watched(groups, outcome.least, nullptr));
    if (outcome.least <= 0 && !outcome.opened.counts_watched() &&
        (outcome.reply == Reply::all_keys || outcome.opened.positive_keys() < tally.header.keep)) {
      return fail(Code::budget, kTooManyToOpen, "only the rows show which watched keys with a sum of zero have some");
    }
    outcome.opened.write(out, tally.header, outcome.reply == Reply::all_keys ? all : best);
  } else {
    write_all(out, tally);
  }
  if (outcome.reply != Reply::sketch) return {};
  TopSketch& sketch = sketches.emplace_back(top.tally);
  sketch.edition = top.list.edition();
  for (std::size_t group = 0; top.is_local && group < groups.size(); ++group)
    sketch.ceiling = std::max(sketch.ceiling, highest_bucket(top, groups[group], outcome.open[group]));
  if (top.is_local) return {};

  for (std::uint32_t measure = 0; measure < top.measures; ++measure) {
    const auto sums = groups[0].cells().subspan(top.cell_of(measure), top.list.size());
    sketch.sums.insert(sketch.sums.end(), sums.begin(), sums.end());
  }
  TH_TRY(write_buckets(top, groups[0], tally.header.keep, sketch));
  if (names_keys()) sketch.keys = top.list.encoded_keys();
  if (outcome.open[0].by_bucket.empty()) return {};
  TH_TRY(outcome.opened.add_watched(groups, outcome.least, outcome.open.data()));
  TallyWriter opened(1, {&sketch.opened});
  outcome.opened.write(opened, {.key_kind = tally.header.key_kind}, all);
  return {};
}

Result<Disclosure> TopSum::finish(Bytes partial, MakeWhole whole) {
  Abridgement abridgement{.whole = std::move(whole)};
  const Job& job = setup_.job;
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(partial));
  std::vector<TopSketch> sketches;
  Bytes told;
  told.reserve(kUsualPartialBytes);
  TallyWriter out(tallies.size(), {&told});
  std::size_t number = 0;
  for (std::uint32_t position = 0; position < tallies.size(); ++position) {
    const bool is_top = number < outcomes_.size() && layout_.tops()[number].tally == position;
    is_top ? TH_TRY(write(number++, tallies[position], out, sketches, abridgement)) : write_all(out, tallies[position]);
  }
  TH_ENSURE(number == layout_.tops().size(), "a function has all the tops that are watched for it");

  Partial rest;
  TH_TRY(rest.add(std::move(told), job.budget));
  Disclosure disclosure =
      TH_TRY(std::move(rest).disclose(setup_.order.sources, job.budget, job.forecast, std::move(abridgement)));
  if (sketches.empty()) return disclosure;
  auto reply = TH_TRY(decode<disclosure::Reply>(disclosure.reply));
  reply.sketches.set(disclosure::kSketchLevel, std::move(sketches));
  disclosure.reply = encode(reply);
  if (disclosure.reply.size() > job.budget.call_bytes / 2 / std::max(setup_.order.sources, 1U))
    return fail(Code::budget, "partial_bytes", "a sketch is larger than its host's share of the call");
  return disclosure;
}

}  // namespace th::sums
