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
// Every later order looks at each opened key that a state keeps.
constexpr std::uint64_t kMostKeptOpenedBytes = 512_KiB;
// Opened keys are tidied when they have doubled, and grown by this many.
constexpr std::size_t kFewKeys = 32;
// Each may add a sixteenth to a bucket that has changed.
constexpr int kMostPackings = 3;
// So many such replies fit a host's share of the call, and no relay would cut one.
constexpr std::uint64_t kSharesOfAShortReply = 64;

std::span<const std::int64_t> buckets_of(const Top& top, const TopCells& cells) {
  return cells.cells().subspan(top.first_bucket(), top.list.buckets());
}

// Null unless some bucket of the group is open.
const OpenBuckets* open_in(std::span<const OpenBuckets> groups, std::size_t group) {
  const OpenBuckets* const open = groups.empty() ? nullptr : &groups[groups.size() == 1 ? 0 : group];
  return open != nullptr && !open->by_bucket.empty() ? open : nullptr;
}

bool is_all(const OpenBuckets& open) { return open.by_bucket.size() == 1 && open.by_bucket[0] != 0; }

// A top that is half as long as the list was chosen for has about twice the bar, and needs half the buckets.
Result<> write_buckets(const Top& top, const TopCells& cells, std::uint32_t keep, TopSketch& sketch) {
  const std::uint32_t halvings =
      std::min<std::uint32_t>(std::bit_width(top.keep / std::max(keep, 1U) / 2), top.list.bucket_bits());
  std::span<const std::int64_t> buckets = buckets_of(top, cells);
  const Extremes extremes = extremes_of(buckets);
  TH_ENSURE(extremes.lowest >= 0, "no more rows are taken out of a bucket than it has");
  std::vector<std::int64_t> joined(halvings > 0 ? buckets.size() >> halvings : 0);
  if (halvings > 0) {
    TH_PROBE("sketch.joined_buckets");
    if (magnitude_of(extremes, std::size_t{1} << halvings) > INT64_MAX) return beyond_64_bits();
    for (std::size_t at = 0; at < buckets.size(); ++at) joined[at >> halvings] += buckets[at];
    buckets = joined;
    sketch.edition = WatchList::edition_of(top.list.encoded_keys(), top.list.bucket_bits() - halvings);
  }
  sketch.shift = append_floating(buckets, sketch.buckets);
  return {};
}

}  // namespace

std::uint64_t TopSum::State::size_bytes() const {
  std::uint64_t total = 0;
  for (const TopCells& group : cells_) total += group.size_bytes();
  for (const Bytes& group : packed_) total += sizeof(Bytes) + group.capacity();
  for (const Opened& opened : opened_) {
    total += sizeof opened + opened.keys.size_bytes();
    for (const OpenBuckets& open : opened.open) total += sizeof open + open.by_bucket.size();
  }
  return total;
}

TopSum::State TopSum::State::among(const TopLayout& layout, std::span<const bool> has) const {
  constexpr std::array kOneGroup{true};
  State copy;
  copy.packings_ = packings_;
  std::size_t own = 0;
  for (const bool is_own :
       std::ranges::any_of(layout.tops(), &Top::is_local) ? has : std::span<const bool>(kOneGroup)) {
    TopCells& group = copy.cells_.emplace_back(layout);
    if (is_own) TH_CHECK(packed_.empty() ? group.add(cells_.at(own++)) : group.add(packed_.at(own++), 1));
  }
  return copy;
}

TopSum::TopSum(const OrderRun::Setup& setup, const TopLayout& layout, bool pools_shards, State state)
    : setup_(setup), layout_(layout), focus_(focus_of(setup.job.forecast)), state_(std::move(state)) {
  const std::size_t groups =
      !pools_shards && std::ranges::any_of(layout.tops(), &Top::is_local) ? setup.shards.size() : 1;
  const std::size_t kept_groups = state_.cells_.size() + state_.packed_.size();
  TH_CHECK(kept_groups == 0 || kept_groups == groups);
  for (const Bytes& group : state_.packed_) rows::prefetch(group.data(), group.size());
  state_.cells_.reserve(groups);
  for (const Bytes& group : state_.packed_) TH_CHECK(state_.cells_.emplace_back(layout).add(group, 1));
  while (state_.cells_.size() < groups) state_.cells_.emplace_back(layout);
}

TopCells& TopSum::cells(std::size_t shard) {
  if (outcomes_.empty()) state_.opened_.clear();
  state_.packed_.clear();
  return state_.cells_[group_of(shard)];
}

Result<> TopSum::add(const Emitted& emitted, int sign, std::size_t shard) {
  state_.packed_.clear();
  TH_TRY(state_.cells_[group_of(shard)].add(emitted, sign));
  for (State::Opened& opened : state_.opened_) {
    if (const OpenBuckets* open = open_in(opened.open, group_of(shard))) TH_TRY(opened.keys.add(emitted, sign, *open));
  }
  return check_size();
}

TopSum::State TopSum::release() && {
  for (std::size_t number = 0; number < state_.opened_.size(); ++number) {
    State::Opened& opened = state_.opened_[number];
    const bool was_opened = number < outcomes_.size();
    const bool is_whole = !was_opened || outcomes_[number].due.empty();
    if (was_opened && is_whole && opened.keys.keys().size() > 2 * opened.tidied_keys + kFewKeys) tidy(number);
    if (!is_whole || opened.keys.size_bytes() > kMostKeptOpenedBytes) opened = State::Opened(layout_.tops()[number]);
  }
  pack();
  return std::move(state_);
}

void TopSum::pack() {
  if (state_.packed_.empty()) {
    if (state_.packings_ == kMostPackings) return;
    TH_PROBE("sums.top_packed");
    ++state_.packings_;
    state_.packed_.reserve(state_.cells_.size());
    for (const TopCells& group : state_.cells_) state_.packed_.push_back(group.packed());
  }
  state_.cells_ = std::vector<TopCells>();
}

std::span<const TopCells> TopSum::groups_of(const Top& top) const {
  return total_ && !top.is_local ? std::span(&*total_, 1) : std::span(state_.cells_);
}

// The k-th exact score, or zero unless that is positive. It leaves the best keys chosen that have a positive one.
std::int64_t TopSum::own_bar(std::size_t number, ExactKeys& exact) {
  const std::uint32_t keep = rank_at(setup_.job.ranks, layout_.tops()[number].tally).keep;
  std::int64_t& bar = state_.opened_[number].bar;
  if (bar > 1) {
    exact.choose(bar - bar / 16);
    if ((bar = exact.keep_best(keep)) > 0) return bar;
  }
  exact.choose(1);
  return bar = exact.keep_best(keep);
}

// Closes the buckets that are far below the bar in all groups, since a key does not tell its group.
void TopSum::tidy(std::size_t number) {
  TH_PROBE("sums.opened_tidied");
  const Top& top = layout_.tops()[number];
  State::Opened& opened = state_.opened_[number];
  const std::int64_t bar = opened.bar;
  OpenBuckets stays{0, {1}};
  if (bar > 0 && (is_all(opened.open[0]) || opened.open[0].bits == top.list.bucket_bits())) {
    stays = {top.list.bucket_bits(), std::vector<std::uint8_t>(top.list.buckets())};
    for (const TopCells& group : groups_of(top)) mark_at_least(buckets_of(top, group), bar - bar / 4, stays.by_bucket);
    for (OpenBuckets& open : opened.open) {
      if (is_all(open)) open = stays;
      std::ranges::transform(open.by_bucket, stays.by_bucket, open.by_bucket.begin(), std::bit_and());
    }
  }
  opened.keys.retain(stays);
  opened.tidied_keys = opened.keys.keys().size();
}

Result<std::int64_t> TopSum::highest_closed(std::size_t number, std::size_t group) const {
  const Top& top = layout_.tops()[number];
  const TopCells& cells = groups_of(top)[group];
  const OpenBuckets* const open = open_in(state_.opened_[number].open, group);
  if (open != nullptr && is_all(*open)) return 0;
  if (open == nullptr || open->bits != top.list.bucket_bits()) return cells.highest_bucket(number);
  return highest_unmarked(buckets_of(top, cells), open->by_bucket);
}

// For each group, or empty. Where a closed bucket reaches the score, those that nearly do come with it, as they might
// reach it in the next order.
Result<std::vector<OpenBuckets>> TopSum::reaching(std::size_t number, std::int64_t score) const {
  const Top& top = layout_.tops()[number];
  const std::span<const TopCells> groups = groups_of(top);
  std::vector<OpenBuckets> all;
  for (std::size_t group = 0; group < groups.size(); ++group) {
    if (TH_TRY(highest_closed(number, group)) < score) continue;
    all.resize(groups.size(), {top.list.bucket_bits()});
    all[group].by_bucket.resize(top.list.buckets());
    mark_at_least(buckets_of(top, groups[group]), score - score / 8, all[group].by_bucket);
  }
  return all;
}

// Those of the wanted buckets that are not open yet become so, and are due.
void TopSum::want(std::size_t number, std::vector<OpenBuckets> wanted, Outcome& outcome) {
  State::Opened& opened = state_.opened_[number];
  if (wanted.empty() || (!opened.open.empty() && std::ranges::all_of(opened.open, is_all))) return;
  if (opened.open.empty() || opened.open[0].bits != wanted[0].bits) {
    opened.keys = OpenedKeys(layout_.tops()[number]);
    opened.tidied_keys = 0;
    outcome.due = opened.open = std::move(wanted);
    return;
  }
  bool has_new = false;
  for (std::size_t group = 0; group < wanted.size(); ++group) {
    std::vector<std::uint8_t>& due = wanted[group].by_bucket;
    if (due.empty()) continue;
    opened.open[group].by_bucket.resize(due.size());
    if (!move_new_marks(due, opened.open[group].by_bucket)) due.clear();
    has_new |= !due.empty();
  }
  if (!has_new) {
    TH_PROBE("sums.top_was_open");
    return;
  }
  TH_PROBE("sums.top_opened_further");
  outcome.due = std::move(wanted);
}

Result<TopSum::Outcome> TopSum::open(std::size_t number) {
  const Top& top = layout_.tops()[number];
  State::Opened& opened = state_.opened_[number];
  const bool is_alone = setup_.shards.size() == setup_.job.partitions;
  const disclosure::Opening* const asked = opening_of(focus_, top.tally);
  Outcome outcome{TH_TRY(ExactKeys::of(top, groups_of(top), opened.keys)), is_alone ? Reply::winners : Reply::sketch};
  const bool has_bar = is_alone || top.is_local;
  const std::int64_t bar = has_bar ? own_bar(number, outcome.exact) : 0;
  const std::int64_t floor = is_alone ? bar : asked != nullptr && top.is_local ? asked->floor : INT64_MAX;
  if (focus_.wants_tallies || floor <= 0) {
    TH_PROBE("sums.top_opened_wholly");
    want(number, std::vector<OpenBuckets>(groups_of(top).size(), {0, {1}}), outcome);
    outcome.reply = has_bar ? Reply::winners : Reply::all_keys;
  } else if (has_bar) {
    outcome.least = std::max<std::int64_t>(bar, 1);
    if (floor != INT64_MAX || is_alone) want(number, TH_TRY(reaching(number, floor)), outcome);
  } else if (asked != nullptr) {
    outcome.asked = {asked->bucket_bits, TH_TRY(open_buckets(*asked, asked->bucket_bits))};
    want(number, {outcome.asked}, outcome);
  }
  return outcome;
}

Result<> TopSum::open() {
  if (state_.cells_.size() > 1 && !std::ranges::all_of(layout_.tops(), &Top::is_local)) {
    total_.emplace(layout_);
    for (const TopCells& group : state_.cells_) TH_TRY(total_->add(group));
  }
  state_.opened_.reserve(layout_.tops().size());
  for (const Top& top : layout_.tops().subspan(state_.opened_.size())) state_.opened_.emplace_back(top);
  while (outcomes_.size() < layout_.tops().size()) outcomes_.push_back(TH_TRY(open(outcomes_.size())));
  return {};
}

bool TopSum::is_open(std::size_t shard) const {
  return std::ranges::any_of(outcomes_,
                             [&](const Outcome& each) { return open_in(each.due, group_of(shard)) != nullptr; });
}

Result<> TopSum::check_size() const {
  Footprint held;
  for (const State::Opened& opened : state_.opened_)
    held = {held.keys + opened.keys.footprint().keys, held.bytes + opened.keys.footprint().bytes};
  return held.check(setup_.job.budget);
}

Result<> TopSum::add_opened(const Emitted& emitted, int sign, std::size_t shard) {
  for (std::size_t top = 0; top < outcomes_.size(); ++top) {
    if (const OpenBuckets* due = open_in(outcomes_[top].due, group_of(shard)))
      TH_TRY(state_.opened_[top].keys.add(emitted, sign, *due));
  }
  return check_size();
}

Result<> TopSum::add_opened(std::string_view extract, rows::Run steps, int sign, std::size_t shard) {
  const auto add = [&](std::size_t top, const abi::TallyView& entries, rows::Run rows) {
    const OpenBuckets* const due = open_in(outcomes_[top].due, group_of(shard));
    return due == nullptr ? Result<>() : state_.opened_[top].keys.add(entries, rows, sign, *due);
  };
  if (!TH_TRY(TopExtract::read(layout_, extract, steps, add))) {
    for (State::Opened& opened : state_.opened_) opened.keys.lack_watched();
  }
  return check_size();
}

bool TopSum::names_keys() const {
  return focus_.wants_keys || std::ranges::any_of(setup_.shards, [this](const OrderRun::Shard& shard) {
           return setup_.order.targets.partitions[shard.position].value % kPartitionsForEachNaming == 0;
         });
}

Result<> TopSum::write(std::size_t number, abi::TallyView tally, TallyWriter& out, std::vector<TopSketch>& sketches) {
  const Top& top = layout_.tops()[number];
  Outcome& outcome = outcomes_[number];
  tally.header.ranking = top.is_local ? abi::Ranking::local : abi::Ranking::spanning;
  tally.header.keep = rank_at(setup_.job.ranks, top.tally).keep;
  TH_ENSURE(tally.size() == 0 && can_sketch(tally) && tally.header.keep != abi::kKeepAll &&
                tally.columns.size() == top.measures && tally.header.key_kind == top.list.keys().header.key_kind,
            "a list of watched keys is of a top that the job asks for");

  ExactKeys& exact = outcome.exact;
  const bool has_new_keys = !std::exchange(outcome.due, {}).empty();
  if (outcome.reply != Reply::sketch || top.is_local) {
    if (has_new_keys || outcome.least <= 0) exact.choose(outcome.least);
    const std::int64_t bar = outcome.reply == Reply::all_keys ? 0 : exact.keep_best(tally.header.keep);
    if (outcome.least <= 0 && bar == 0 && !state_.opened_[number].keys.counts_watched())
      return fail(Code::budget, kTooManyToOpen, "only the rows show which watched keys with a sum of zero have some");
    state_.opened_[number].bar = bar;
    exact.write(out, tally.header);
  } else {
    write_all(out, tally);
  }
  if (outcome.reply != Reply::sketch) return {};
  TopSketch& sketch = sketches.emplace_back(top.tally);
  sketch.edition = top.list.edition();
  for (std::size_t group = 0; top.is_local && group < groups_of(top).size(); ++group)
    sketch.ceiling = std::max(sketch.ceiling, TH_TRY(highest_closed(number, group)));
  if (top.is_local) return {};
  sketch.sums = exact.watched_sums();
  TH_TRY(write_buckets(top, groups_of(top)[0], tally.header.keep, sketch));
  if (names_keys()) sketch.keys = top.list.encoded_keys();
  if (outcome.asked.by_bucket.empty()) return {};
  exact.choose(INT64_MIN, &outcome.asked);
  TallyWriter opened(1, {&sketch.opened});
  exact.write(opened, {.key_kind = tally.header.key_kind});
  return {};
}

// Nothing unless the reply has only the best few keys of tops. No later round can then need this host.
std::optional<std::vector<disclosure::Rest>> TopSum::rests_if_all_is_told(std::size_t tallies,
                                                                          std::size_t told_bytes) const {
  const abi::Budget& budget = setup_.job.budget;
  const std::uint32_t sources = std::max(setup_.order.sources, 1U);
  if (tallies != outcomes_.size() || told_bytes > budget.call_bytes / kSharesOfAShortReply / sources / tallies)
    return std::nullopt;
  std::vector<disclosure::Rest> rests;
  Footprint footprint{.bytes = told_bytes};
  for (std::size_t number = 0; number < tallies; ++number) {
    const Top& top = layout_.tops()[number];
    const Outcome& outcome = outcomes_[number];
    if (!top.is_local && outcome.reply == Reply::sketch) continue;
    if (outcome.reply == Reply::all_keys || (!top.is_local && sources > 1)) return std::nullopt;
    const std::size_t keys = outcome.exact.size();
    footprint.keys += keys;
    footprint.bytes += keys * (Footprint::kKeyBytes + top.measures * Footprint::kValueBytes);
    if (!top.is_local && keys > 0) rests.push_back({.tally = top.tally, .bytes_per_key = told_bytes / keys + 1});
  }
  return footprint.check(budget) ? std::optional(std::move(rests)) : std::nullopt;
}

Result<Disclosure> TopSum::finish(Bytes partial) {
  const Job& job = setup_.job;
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(partial));
  std::vector<TopSketch> sketches;
  Bytes told;
  told.reserve(kUsualPartialBytes);
  TallyWriter out(tallies.size(), {&told});
  std::size_t number = 0;
  for (std::uint32_t position = 0; position < tallies.size(); ++position) {
    const bool is_top = number < outcomes_.size() && layout_.tops()[number].tally == position;
    is_top ? TH_TRY(write(number++, tallies[position], out, sketches)) : write_all(out, tallies[position]);
  }
  TH_ENSURE(number == layout_.tops().size(), "a function has all the tops that are watched for it");

  Disclosure disclosure;
  disclosure::Reply reply;
  if (auto rests = rests_if_all_is_told(tallies.size(), told.size())) {
    TH_PROBE("sums.top_told_at_once");
    reply = {told, *std::move(rests)};
  } else {
    Partial rest;
    TH_TRY(rest.add(std::move(told), job.budget));
    disclosure = TH_TRY(std::move(rest).disclose(setup_.order.sources, job.budget, job.forecast));
    if (sketches.empty()) return disclosure;
    reply = TH_TRY(decode<disclosure::Reply>(disclosure.reply));
  }
  reply.sketches.set(disclosure::kSketchLevel, std::move(sketches));
  disclosure.reply = encode(reply);
  if (disclosure.reply.size() > job.budget.call_bytes / 2 / std::max(setup_.order.sources, 1U))
    return fail(Code::budget, "partial_bytes", "a sketch is larger than its host's share of the call");
  return disclosure;
}

}  // namespace th::sums
