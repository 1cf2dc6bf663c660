#include "shard/run/adder.h"

#include <numeric>

#include "base/ensure.h"
#include "partial/column_loops.h"
#include "partial/lexicon.h"

namespace th {
namespace {

// Dropping the losers of a local top costs about as much as adding this many keys.
constexpr std::size_t kFewLosers = 1024;
// Each may make a cell of a sparse measure. These take about as much.
constexpr std::size_t kMostUncheckedIndexes = 16384;

template <std::int64_t kValue>
constexpr auto kAll = [] {
  std::array<std::int64_t, Emitted::kMostRows> all{};
  all.fill(kValue);
  return all;
}();
constexpr auto kEachEntry = [] {
  std::array<std::uint16_t, Emitted::kMostRows> entries{};
  std::iota(entries.begin(), entries.end(), 0);
  return entries;
}();

abi::TallyLayout with_count(abi::TallyLayout layout) {
  layout.columns.push_back({abi::Merge::sum});
  return layout;
}

}  // namespace

void count_entries(FlatTally& tally, std::size_t measure, std::size_t entries, std::size_t repeated, int sign) {
  tally.add(measure, std::span(sign > 0 ? kAll<1> : kAll<-1>).first(entries - repeated),
            std::span(kEachEntry).first(entries).subspan(repeated), {});
}

void as_coded_texts(std::span<const std::int64_t> keys, const EmittedTexts& texts,
                    absl::FunctionRef<void(const CodedTexts&)> use) {
  const auto text_of = [&](std::int64_t code) { return texts[code]; };
  const EmittedTexts::Dictionary* const holder = keys.empty() ? nullptr : texts.holder_of(keys.front());
  if (holder != nullptr && holder->lexicon != nullptr) {
    const auto [lowest, highest] = extremes_of(keys);
    if (lowest >= holder->first_code && texts.holder_of(highest) == holder) {
      const std::uint32_t codes = holder->lexicon->codes();
      return use({keys, codes, text_of, holder->lexicon->edition(), codes, holder->first_code, /*is_of_lexicon=*/true});
    }
  }
  use({keys, texts.size(), text_of, texts.edition(), texts.lasting_codes()});
}

void enter_keys(FlatTally& tally, std::span<const std::int64_t> keys, const EmittedTexts& texts) {
  if (tally.keys().kind() == abi::KeyKind::integer) return tally.enter(keys);
  as_coded_texts(keys, texts, [&](const CodedTexts& coded) { tally.enter(coded); });
}

bool enter_pairs(FlatTally& tally, const Emitted& emitted, std::size_t position) {
  if (emitted.pairs.empty() || emitted.pairs[position].size() == 0) return false;
  const EmittedTexts& texts = emitted.texts;
  const auto text_of = [&](std::int64_t code) { return texts[code]; };
  tally.enter(emitted.pairs[position], {{}, texts.size(), text_of, texts.edition(), texts.lasting_codes()});
  return true;
}

Adder::Tally::Tally(const abi::TallyLayout& layout, abi::Rank rank, bool counts)
    : header(header_of(layout, rank)),
      measures(layout.columns.size()),
      counted(counts && !layout.scalar),
      flat(counted ? FlatTally(with_count(layout)) : FlatTally(layout)) {
  if (header.ranking == abi::Ranking::local) most_keys = rank.keep;
}

Adder::Adder(const abi::Stage& stage, std::span<const abi::Rank> ranks, const abi::Budget& budget, bool counted,
             std::size_t most_keys)
    : thins_each_batch_(stage.shape == abi::Shape::key || most_keys != SIZE_MAX), budget_(budget) {
  tallies_.reserve(stage.tallies.size());
  for (const abi::TallyLayout& layout : stage.tallies) {
    Tally& tally = tallies_.emplace_back(layout, rank_at(ranks, tallies_.size()), counted);
    if (most_keys != SIZE_MAX) tally.most_keys = most_keys;
  }
}

Result<> Adder::add(const Emitted& emitted) {
  TH_ENSURE(emitted.keys.size() == tallies_.size(), "a function emits to the tallies of its own stage");
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    if (!enter_pairs(tallies_[at].flat, emitted, at)) enter_keys(tallies_[at].flat, emitted.keys[at], emitted.texts);
  }
  // Before the new keys get their cells, of which a wide tally has a thousand each.
  TH_TRY(check_caps());
  const EmittedValues* measures = emitted.measures.data();
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    Tally& tally = tallies_[at];
    if (tally.counted)
      count_entries(tally.flat, tally.measures, emitted.keys[at].size(),
                    emitted.repeated.empty() ? 0 : emitted.repeated[at]);
    for (std::size_t measure = 0; measure < tally.measures; ++measure, ++measures) {
      tally.flat.add(measure, measures->values, measures->entries, measures->indexes);
      if ((unchecked_indexes_ += measures->indexes.size()) > kMostUncheckedIndexes) TH_TRY(check_caps());
    }
  }
  if (thins_each_batch_) thin_out(FlatTally::Latest::open);
  return {};
}

void Adder::end_partition() { thin_out(FlatTally::Latest::complete); }

void Adder::thin_out(FlatTally::Latest latest) {
  for (Tally& tally : tallies_) {
    if (tally.flat.size() / 2 > tally.most_keys && tally.flat.size() > kFewLosers)
      tally.flat.keep_best(tally.most_keys, latest);
  }
}

// It refuses only what the finished partial would be refused for too, or what does not fit in memory.
Result<> Adder::check_caps() {
  unchecked_indexes_ = 0;
  Footprint least;
  for (const Tally& tally : tallies_) {
    if (tally.header.ranking == abi::Ranking::local) continue;
    const Footprint own = tally.flat.least_footprint();
    least = {least.keys + own.keys, least.bytes + own.bytes};
  }
  TH_TRY(least.check(budget_));
  const std::uint64_t size_bytes = this->size_bytes();
  if (size_bytes > budget_.memory_bytes) {
    return fail(Code::budget, "memory", "the function's tallies need more than the cap of {} bytes of memory",
                budget_.memory_bytes);
  }
  return lease_.cover(size_bytes);
}

std::uint64_t Adder::size_bytes() const {
  std::uint64_t total = 0;
  for (const Tally& tally : tallies_) total += tally.flat.size_bytes();
  return total;
}

Result<> Adder::finish_into(Partial& partial) && {
  std::uint64_t written_bytes = 0;
  for (Tally& tally : tallies_) {
    tally.flat.keep_best(tally.most_keys, FlatTally::Latest::complete);
    written_bytes += tally.flat.least_footprint().bytes;
  }
  MemoryAccount::Lease written;
  TH_TRY(written.cover(std::min(written_bytes, size_bytes())));
  Bytes bytes = finish();
  tallies_.clear();
  lease_.shrink_to(0);
  written.shrink_to(0);
  return partial.add(std::move(bytes), budget_);
}

Bytes Adder::finish() {
  Bytes bytes;
  // A buffer that grows is copied, whereas room that is never written takes no memory.
  bytes.reserve(size_bytes() > MemoryAccount::kSmallBytes ? size_bytes() : kUsualPartialBytes);
  TallyWriter out(tallies_.size(), {&bytes});
  for (Tally& tally : tallies_) {
    tally.flat.keep_best(tally.most_keys, FlatTally::Latest::complete);
    tally.flat.write(out, tally.header);
  }
  return bytes;
}

}  // namespace th
