#include "shard/sums/top_sum.h"

#include "base/codec.h"
#include "base/ensure.h"
#include "partial/cell_loops.h"
#include "partial/column_loops.h"
#include "partial/focus.h"
#include "partial/sketch_sum.h"

namespace th::sums {
namespace {

using disclosure::TopSketch;
using Top = TopLayout::Top;

// The hosts of one partition in so many name the watched keys, which take as many bytes as their sums.
constexpr std::uint32_t kPartitionsForEachNaming = 64;

auto overflow() { return fail(Code::budget, "overflow", "a stored sum is beyond 64 bits"); }

// A tally of these keys, whose sums lie key by key.
void write_sums(TallyWriter& out, const abi::TallyHeader& header, const KeySet& keys,
                std::span<const std::int64_t> sums, std::size_t measures, std::span<const std::uint32_t> rows) {
  keys.write(out, header, measures, rows);
  for (std::size_t measure = 0; measure < measures; ++measure)
    out.column(abi::Merge::sum, rows.size(), [&](std::size_t at) { return sums[rows[at] * measures + measure]; });
}

}  // namespace

// An empty `by_bucket` takes every key.
Result<> TopSum::Opened::add(const Top& top, const Emitted& emitted, int sign) {
  constexpr std::uint32_t kClosed = UINT32_MAX;
  std::array<std::uint32_t, Emitted::kMostRows> numbers;
  std::uint32_t* next = numbers.data();
  const auto is_open = [&](std::int64_t id) { return by_bucket[bucket_of(id, opening.bucket_bits)] != 0; };
  if (keys.kind() == abi::KeyKind::bytes) {
    for_each_text(emitted, top.tally, [&](std::string_view key) {
      *next++ = by_bucket.empty() || is_open(id_of(key)) ? keys.insert(key) : kClosed;
    });
  } else if (by_bucket.empty()) {
    keys.insert(emitted.keys[top.tally], std::span(numbers).first(emitted.keys[top.tally].size()));
  } else {
    for (const std::int64_t key : emitted.keys[top.tally]) *next++ = is_open(key) ? keys.insert(key) : kClosed;
  }
  sums.resize(std::size_t{keys.size()} * top.measures);
  bool overflows = false;
  for (std::uint32_t measure = 0; measure < top.measures; ++measure) {
    const EmittedValues& values = emitted.measures[top.first_measure + measure];
    for (std::size_t at = 0; at < values.values.size(); ++at) {
      const std::uint32_t number = numbers[values.entries[at]];
      if (number == kClosed) continue;
      std::int64_t& sum = sums[std::size_t{number} * top.measures + measure];
      overflows |= __builtin_add_overflow(sum, Int128{values.values[at]} * sign, &sum);
    }
  }
  return overflows ? overflow() : Result<>();
}

bool TopSum::is_refused(const OrderRun::Setup& setup) {
  return setup.order.sources == kUndisclosed || setup.counted || focus_of(setup.job.forecast).wants_tallies;
}

TopSum::TopSum(const OrderRun::Setup& setup, const TopLayout& layout)
    : setup_(setup),
      layout_(layout),
      cells_(std::ranges::any_of(layout.tops(), &Top::is_local) ? setup.shards.size() : 1, TopCells(layout)),
      opened_(layout.tops().size()) {
  const disclosure::Focus focus = focus_of(setup.job.forecast);
  names_keys_ = focus.wants_keys;
  for (std::size_t shard = 0; shard < setup.shards.size(); ++shard)
    names_keys_ |= partition_of(shard) % kPartitionsForEachNaming == 0;
  for (std::size_t number = 0; number < opened_.size(); ++number) {
    const Top& top = layout.tops()[number];
    const disclosure::Opening* const opening = opening_of(focus, top.tally);
    if (opening == nullptr) continue;
    // The coordinator refuses a sketch that has not opened what it asked for.
    Result<std::vector<std::uint8_t>> open = open_buckets(*opening, opening->bucket_bits);
    if (top.is_local) open = std::vector<std::uint8_t>();
    if (open) opened_[number] = {*opening, *std::move(open), KeySet(top.list.keys().header.key_kind)};
  }
}

std::uint32_t TopSum::partition_of(std::size_t shard) const {
  return setup_.order.targets.partitions[setup_.shards[shard].position].value;
}

bool TopSum::is_open(const Opened& opened, std::size_t shard) const {
  return !opened.by_bucket.empty() || std::ranges::binary_search(opened.opening.partitions, partition_of(shard));
}

bool TopSum::wants_all_rows(std::size_t shard) const {
  return std::ranges::any_of(opened_, [&](const auto& opened) { return opened && is_open(*opened, shard); });
}

Result<> TopSum::add(const Emitted& emitted, int sign, std::size_t shard) {
  TH_TRY(cells(shard).add(emitted, sign));
  Footprint held;
  for (std::size_t number = 0; number < opened_.size(); ++number) {
    std::optional<Opened>& opened = opened_[number];
    if (!opened || !is_open(*opened, shard)) continue;
    TH_TRY(opened->add(layout_.tops()[number], emitted, sign));
    held.keys += opened->keys.size();
    held.bytes += opened->keys.key_bytes() + std::span(opened->sums).size_bytes();
  }
  return held.check(setup_.job.budget);
}

Result<> TopSum::sketch_spanning(std::size_t number, TopSketch& sketch) const {
  const Top& top = layout_.tops()[number];
  const std::size_t watched = top.list.size();
  std::vector<std::int64_t> buckets(top.list.buckets());
  sketch.sums.resize(watched * top.measures);
  for (const TopCells& each : cells_) {
    bool fits = add_exactly(each.cells().subspan(top.first_bucket(), buckets.size()), buckets);
    for (std::uint32_t measure = 0; measure < top.measures; ++measure) {
      fits &= add_exactly(each.cells().subspan(top.cell_of(measure), watched),
                          std::span(sketch.sums).subspan(measure * watched, watched));
    }
    if (!fits) return overflow();
  }
  TH_ENSURE(extremes_of(buckets).lowest >= 0, "no more rows are taken out of a bucket than it has");
  sketch.edition = top.list.edition();
  sketch.shift = append_floating(buckets, sketch.buckets);
  if (names_keys_) sketch.keys = top.list.encoded_keys();
  if (const std::optional<Opened>& opened = opened_[number]) {
    TallyWriter out(1, {&sketch.opened});
    write_sums(out, {.key_kind = opened->keys.kind()}, opened->keys, opened->sums, top.measures,
               first_rows(opened->keys.size()));
  }
  return {};
}

// Only a positive score shows that a key has rows.
Result<> TopSum::write_local(std::size_t number, const abi::TallyHeader& header, TallyWriter& out, TopSketch& sketch) {
  const Top& top = layout_.tops()[number];
  Opened all = std::move(opened_[number]).value_or(Opened{.keys = KeySet(header.key_kind)});
  for (std::size_t shard = 0; shard < cells_.size(); ++shard) {
    if (is_open(all, shard)) continue;
    const std::span<const std::int64_t> cells = cells_[shard].cells();
    const Extremes buckets = extremes_of(cells.subspan(top.first_bucket(), top.list.buckets()));
    TH_ENSURE(buckets.lowest >= 0, "no more rows are taken out of a bucket than it has");
    if (buckets.highest != 0) sketch.ceilings.emplace_back(partition_of(shard), buckets.highest);
    const abi::TallyView& watched = top.list.keys();
    for (std::uint32_t slot = 0; slot < watched.size(); ++slot) {
      if (cells[top.first_cell + slot] <= 0) continue;
      const std::uint32_t known = all.keys.size();
      const std::uint32_t row = header.key_kind == abi::KeyKind::bytes ? all.keys.insert(watched.bytes_key(slot))
                                                                       : all.keys.insert(watched.keys.narrow(slot));
      if (row != known) return fail(Code::failed, "function_trapped", "a LocalTop met one key in two partitions");
      for (std::uint32_t measure = 0; measure < top.measures; ++measure)
        all.sums.push_back(cells[top.cell_of(measure) + slot]);
    }
  }
  const auto score = [&](std::uint32_t row) { return all.sums[std::size_t{row} * top.measures]; };
  TallyRows rows = first_rows(all.keys.size());
  std::erase_if(rows, [&](std::uint32_t row) { return score(row) <= 0; });
  if (rows.size() > header.keep) {
    std::ranges::nth_element(rows, rows.begin() + header.keep, [&](std::uint32_t a, std::uint32_t b) {
      return score(a) != score(b) ? score(a) > score(b) : all.keys.less(a, b);
    });
    rows.resize(header.keep);
  }
  write_sums(out, header, all.keys, all.sums, top.measures, rows);
  return {};
}

Result<Disclosure> TopSum::finish(Bytes partial) {
  const Job& job = setup_.job;
  std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(partial));
  std::vector<TopSketch> sketches;
  Bytes told;
  TallyWriter out(tallies.size(), {&told});
  for (std::uint32_t position = 0; position < tallies.size(); ++position) {
    abi::TallyView& tally = tallies[position];
    const std::size_t number = sketches.size();
    if (number == layout_.tops().size() || layout_.tops()[number].tally != position) {
      write_all(out, tally);
      continue;
    }
    const Top& top = layout_.tops()[number];
    tally.header.ranking = top.is_local ? abi::Ranking::local : abi::Ranking::spanning;
    tally.header.keep = rank_at(job.ranks, position).keep;
    TH_ENSURE(tally.size() == 0 && can_sketch(tally) && tally.header.keep != abi::kKeepAll &&
                  tally.columns.size() == top.measures && tally.header.key_kind == top.list.keys().header.key_kind,
              "a list of watched keys is of a top that the job asks for");
    TopSketch& sketch = sketches.emplace_back(position);
    if (!top.is_local) write_all(out, tally);
    TH_TRY(top.is_local ? write_local(number, tally.header, out, sketch) : sketch_spanning(number, sketch));
  }
  TH_ENSURE(sketches.size() == layout_.tops().size(), "a function has all the tops that are watched for it");

  Partial rest;
  TH_TRY(rest.add(std::move(told), job.budget));
  Disclosure disclosure = TH_TRY(std::move(rest).disclose(setup_.order.sources, job.budget, job.forecast));
  if (sketches.empty()) return disclosure;
  auto reply = TH_TRY(decode<disclosure::Reply>(disclosure.reply));
  // There are lists of watched keys only from that level on.
  reply.sketches.set(disclosure::kSketchLevel, std::move(sketches));
  disclosure.reply = encode(reply);
  if (disclosure.reply.size() > job.budget.call_bytes / 2 / std::max(setup_.order.sources, 1U))
    return fail(Code::budget, "partial_bytes", "a sketch is larger than its host's share of the call");
  return disclosure;
}

}  // namespace th::sums
