#include "shard/run/adder.h"

#include "base/ensure.h"
#include "partial/column_loops.h"

namespace th {
namespace {

// Dropping the losers of a local top costs about as much as adding this many keys.
constexpr std::size_t kFewLosers = 1024;
// Up to this much goes without a lease, like a worker's other small buffers.
constexpr std::uint64_t kUnleasedBytes = 1_MiB;
// Each may make a cell of a sparse measure. These take about as much.
constexpr std::size_t kMostUncheckedIndexes = 16384;

bool has_one_each(const EmittedValues& measure, std::size_t entries) {
  return measure.values.size() == entries && count_up(measure.entries);
}

abi::Ints ints_of(std::span<const std::int64_t> values) {
  return {sizeof(std::int64_t), {reinterpret_cast<const char*>(values.data()), values.size_bytes()}};
}

}  // namespace

Adder::Tally::Tally(const abi::TallyLayout& layout, abi::Rank rank, std::uint32_t depth)
    : header{layout.name, layout.key_kind, rank.keep == abi::kKeepAll ? abi::Ranking::none : layout.ranking, rank.keep},
      measures(layout.columns.size()),
      flat(layout) {
  if (header.ranking == abi::Ranking::local) most_keys = deepen(rank.keep, depth);
  offers = depth == kListRows && header.ranking != abi::Ranking::none && !layout.scalar && measures == 1 &&
           layout.columns[0] == abi::ColumnHeader{abi::Merge::sum};
}

Adder::Adder(const abi::Stage& stage, std::span<const abi::Rank> ranks, const abi::Budget& budget, TopForm form)
    : shape_(stage.shape), budget_(budget), taker_(form.taker) {
  tallies_.reserve(stage.tallies.size());
  for (const abi::TallyLayout& layout : stage.tallies)
    tallies_.emplace_back(layout, rank_at(ranks, tallies_.size()), form.depth);
}

Result<> Adder::add(const Emitted& emitted) {
  TH_ENSURE(emitted.keys.size() == tallies_.size(), "a function emits to the tallies of its own stage");
  const EmittedValues* measures = emitted.measures.data();
  for (std::uint32_t position = 0; Tally & tally : tallies_) {
    tally.entered = enter(position++, emitted, measures);
    measures += tally.measures;
  }
  // Before the new keys get their cells, of which a wide tally has a thousand each.
  TH_TRY(check_caps());
  measures = emitted.measures.data();
  for (Tally& tally : tallies_) {
    for (std::size_t measure = 0; measure < tally.measures; ++measure, ++measures) {
      if (tally.entered) tally.flat.add(measure, measures->values, measures->entries, measures->indexes);
      if ((unchecked_indexes_ += measures->indexes.size()) > kMostUncheckedIndexes) TH_TRY(check_caps());
    }
  }
  if (shape_ == abi::Shape::key) thin_out(FlatTally::Latest::open);
  return {};
}

// False if the tally's rows have gone elsewhere than to its FlatTally, values and all.
bool Adder::enter(std::uint32_t position, const Emitted& emitted, const EmittedValues* measures) {
  Tally& tally = tallies_[position];
  const std::span<const std::int64_t> keys = emitted.keys[position];
  if (tally.header.key_kind == abi::KeyKind::integer) {
    tally.offers ? list(position, keys, *measures) : tally.flat.enter(keys);
    return !tally.offers;
  }
  const auto text_of = [&](std::int64_t code) { return emitted.texts[code]; };
  const CodedTexts texts{keys, emitted.texts.size(), text_of, emitted.texts.edition(), emitted.texts.lasting_codes()};
  const bool offered = tally.offers && taker_ != nullptr && !keys.empty() && has_one_each(*measures, keys.size());
  if (offered && taker_->take(position, texts, measures->values)) return false;
  tally.flat.enter(texts);
  return true;
}

// Whoever asks for a list is about to look each row up among a few leading keys, so a tally of them would be wasted.
void Adder::list(std::uint32_t position, std::span<const std::int64_t> keys, const EmittedValues& sums) {
  const auto append = [&, &tally = tallies_[position]](auto some_keys, auto values) {
    if (taker_ != nullptr && taker_->take(position, some_keys, values)) return;
    tally.listed_keys.insert(tally.listed_keys.end(), some_keys.begin(), some_keys.end());
    tally.listed_values.insert(tally.listed_values.end(), values.begin(), values.end());
  };
  if (keys.empty()) return;
  if (has_one_each(sums, keys.size())) return append(keys, sums.values);

  // One row for each entry, with or without a value, and another for each value that it has no room for.
  std::vector<std::int64_t> all_keys(keys.begin(), keys.end());
  std::vector<std::int64_t> values(keys.size());
  for (std::size_t i = 0; i < sums.values.size(); ++i) {
    if (std::int64_t sum = 0; !__builtin_add_overflow(values[sums.entries[i]], sums.values[i], &sum)) {
      values[sums.entries[i]] = sum;
    } else {
      all_keys.push_back(keys[sums.entries[i]]);
      values.push_back(sums.values[i]);
    }
  }
  append(std::span(all_keys), std::span(values));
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
  std::uint64_t size_bytes = 0;
  for (const Tally& tally : tallies_) {
    size_bytes += tally.flat.size_bytes() + 2 * tally.listed_keys.capacity() * sizeof(std::int64_t);
    if (tally.header.ranking == abi::Ranking::local) continue;
    const Footprint own = tally.flat.least_footprint();
    least = {least.keys + own.keys, least.bytes + own.bytes};
  }
  TH_TRY(least.check(budget_));
  if (size_bytes > budget_.memory_bytes) {
    return fail(Code::budget, "memory", "the function's tallies need more than the cap of {} bytes of memory",
                budget_.memory_bytes);
  }
  return size_bytes > kUnleasedBytes ? lease_.grow_to(size_bytes) : Result<>();
}

Bytes Adder::finish() {
  Bytes bytes;
  std::size_t listed = 0;
  for (const Tally& tally : tallies_) listed += tally.listed_keys.size();
  bytes.reserve(kUsualPartialBytes + 2 * listed * sizeof(std::int64_t));
  TallyWriter out(tallies_.size(), {&bytes});
  for (Tally& tally : tallies_) {
    if (tally.offers && tally.header.key_kind == abi::KeyKind::integer) {
      out.tally(tally.header, 1, tally.listed_keys.size(), ints_of(tally.listed_keys), {});
      out.column(abi::Merge::sum, tally.listed_values.size(), ints_of(tally.listed_values));
    } else {
      tally.flat.keep_best(tally.most_keys, FlatTally::Latest::complete);
      tally.flat.write(out, tally.header);
    }
  }
  return bytes;
}

}  // namespace th
