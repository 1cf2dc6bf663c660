#include "partial/partial.h"

#include <algorithm>

#include "base/codec.h"
#include "partial/forecast.h"
#include "partial/merged.h"
#include "partial/protocol.h"
#include "partial/withholding.h"

namespace th {
namespace {

// Keeps `count` of the best rows, less those that tie with the best row that is held back.
void cut(const abi::TallyView& tally, TallyRows& best, std::size_t count, disclosure::Rest& rest) {
  if (best.size() <= count) return;
  const abi::Ints& scores = tally.columns[0].values;
  rest.next = scores.wide(best[count]);
  best.resize(count);
  while (!best.empty() && scores.wide(best.back()) == rest.next) best.pop_back();
  rest.keys = tally.size() - best.size();
}

// The leading keys may be far larger than the average one, by which `count` was chosen.
TallyRows tell_best(const abi::TallyView& tally, std::size_t count, std::uint64_t most_bytes, disclosure::Rest& rest) {
  if (tally.size() <= count && encoded_bytes(tally) <= most_bytes) return all_rows(tally);
  TallyRows rows = best_rows(tally, count + 1);
  cut(tally, rows, std::min(count, rows_within(tally, rows, most_bytes)), rest);
  return rows;
}

// The forecast's keys, and the others that could matter if it holds.
TallyRows tell_expected(const abi::TallyView& tally, const Expected& expected, Depth depth, disclosure::Rest& rest) {
  rest.told_forecast = true;
  if (tally.size() <= depth.whole) return all_rows(tally);
  TallyRows rows = best_rows(tally, depth.most + 1);
  KeySet named(tally.header.key_kind);
  named.insert(expected.keys);
  KeySet::Matches found = named.find_among(tally, rows);
  if (found.rows.size() < named.size()) found = named.find(tally);

  const auto score = [&](std::uint32_t row) { return tally.columns[0].values.wide(row).value(); };
  Int128 winners = 0;
  for (std::size_t i = 0; i < found.rows.size(); ++i) {
    if (found.numbers[i] < expected.lead.winners) winners += score(found.rows[i]);
  }
  const Int128 threshold = expected.threshold(winners, expected.lead.percent);
  const std::size_t above = std::ranges::lower_bound(rows, threshold, std::greater(), score) - rows.begin();
  cut(tally, rows, std::clamp(above, depth.least, depth.most), rest);
  if (rest.keys == 0) return rows;
  for (const std::uint32_t row : found.rows) {
    if (score(row) > rest.next.value()) continue;
    rows.push_back(row);
    --rest.keys;
  }
  return rows;
}

Int128 rank_of_row(const abi::TallyView& tally, std::uint32_t row) {
  return rank_of(tally.columns[0].header.merge, tally.columns[0].values.wide(row).value());
}

// With the index of the keys.
std::uint64_t merged_bytes(Footprint footprint) { return footprint.bytes + 2 * Footprint::kKeyBytes * footprint.keys; }

Result<> check_reply_size(std::uint64_t size_bytes, const abi::Budget& budget) {
  if (size_bytes <= budget.call_bytes) return {};
  return fail(Code::budget, "partial_bytes", "one host's partial is {} bytes, and at most {} may reach a coordinator",
              size_bytes, budget.call_bytes);
}

struct FirstReply {
  // The rows to tell of a tally with an abi::Rank. If any are held back, it says so in `rests`.
  TallyRows tell(std::uint32_t position, const abi::TallyView& tally, std::vector<disclosure::Rest>& rests) const {
    if (tally.size() == 0) return {};
    disclosure::Rest rest{.tally = position};
    TallyRows rows;
    if (tally.header.ranking == abi::Ranking::local) {
      rows = best_rows(tally, tally.header.keep);
      if (rows_within(tally, rows, share_bytes) >= rows.size()) return rows;
      rest.add(rows.size(), rank_of_row(tally, rows.front()));
      rows.clear();
    } else {
      rest.bytes_per_key = bytes_per_key(tally);
      const Depth depth = first_depth(tally.header.keep, rest.bytes_per_key, 1, sources, budget);
      const auto expected = Expected::in(forecast, position, tally.header);
      rows = expected ? tell_expected(tally, *expected, depth, rest) : tell_best(tally, depth.most, share_bytes, rest);
    }
    rests.push_back(std::move(rest));
    return rows;
  }

  std::uint32_t sources;
  const abi::Budget& budget;
  std::string_view forecast;
  std::uint64_t share_bytes;  // For each tally.
};

}  // namespace

Partial::Partial() = default;
Partial::Partial(std::shared_ptr<const Tallies> tallies) {
  if (!tallies->views().empty()) only_ = std::move(tallies);
}
Partial::Partial(Partial&&) noexcept = default;
Partial& Partial::operator=(Partial&&) noexcept = default;
Partial::~Partial() = default;

// Holds a lease of just this much.
Result<> Partial::cover(std::uint64_t size_bytes) {
  if (size_bytes <= MemoryAccount::kUnleasedBytes) return lease_.reset(), Result<>();
  if (!lease_) lease_ = std::make_unique<MemoryAccount::Lease>();
  lease_->shrink_to(size_bytes);
  return lease_->grow_to(size_bytes);
}

Result<> Partial::add(Bytes guest_output, const abi::Budget& budget) {
  return add(TH_TRY(Tallies::read(std::move(guest_output))), budget);
}

Result<> Partial::add(std::shared_ptr<const Tallies> tallies, const abi::Budget& budget) {
  if (tallies->views().empty()) return {};
  if (!only_ && !merged_) {
    only_ = std::move(tallies);
    TH_TRY(Footprint::of(only_->views()).check(budget));
    return cover(only_->bytes().size());
  }
  MemoryAccount::Lease incoming;
  incoming.count(tallies->bytes().size());
  if (!merged_) {
    merged_ = std::make_unique<MergedTallies>();
    TH_TRY(add(std::exchange(only_, nullptr), budget));
  }
  // Their keys may be the same, so no more is certain beforehand.
  const Footprint theirs = Footprint::of(tallies->views());
  TH_TRY(theirs.check(budget));
  TH_TRY(cover(std::max(merged_bytes(merged_->footprint()), merged_bytes(theirs))));
  TH_TRY(merged_->add(tallies->views(), budget));
  return cover(merged_bytes(merged_->footprint()));
}

Result<> Partial::merge(Partial other, const abi::Budget& budget) {
  if (other.merged_ && !merged_) std::swap(*this, other);
  if (other.merged_) TH_TRY(other.freeze());
  other.lease_.reset();
  return other.only_ ? add(std::move(other.only_), budget) : Result<>();
}

Result<std::shared_ptr<const Tallies>> Partial::freeze() {
  if (merged_) {
    MemoryAccount::Lease written;
    TH_TRY(written.cover(merged_->footprint().bytes));
    Bytes bytes = std::exchange(merged_, nullptr)->write_whole();
    only_ = TH_TRY(Tallies::read(std::move(bytes)));
    written.shrink_to(0);
    TH_TRY(cover(only_->bytes().size()));
  }
  return only_ ? only_ : Tallies::read({});
}

Result<Disclosure> Partial::disclose(std::uint32_t sources, const abi::Budget& budget, std::string_view forecast,
                                     Declared declared) && {
  if (sources == kUndisclosed) {
    return Disclosure{{}, std::make_shared<KeptTallies>(TH_TRY(freeze()), nullptr)};
  }
  if (merged_) TH_TRY(freeze());
  if (!only_) return Disclosure{encode(disclosure::Reply{})};
  const std::span<const abi::TallyView> tallies = only_->views();
  const Withholding withholding(only_, declared, sources, budget);
  TH_TRY(check_reply_size(withholding.whole_bytes(), budget));
  const auto ranked = [](const abi::TallyView& tally) { return tally.header.ranking != abi::Ranking::none; };
  if (withholding.tells_all()) {
    return Disclosure{encode(disclosure::Reply{only_->bytes()})};
  }

  const FirstReply first{sources, budget, forecast, withholding.bytes_for_a_top()};
  disclosure::Reply reply;
  auto held = std::make_shared<HeldTallies>();
  Bytes told;
  told.reserve(kUsualPartialBytes);
  TallyWriter out(tallies.size(), {&told});
  for (std::uint32_t position = 0; position < tallies.size(); ++position) {
    const abi::TallyView& tally = tallies[position];
    if (ranked(tally)) {
      write_rows(out, tally, first.tell(position, tally, reply.rests));
    } else {
      TH_TRY(withholding.tell(position, out, reply, *held));
    }
  }
  TH_TRY(check_reply_size(told.size(), budget));
  reply.partial = told;
  Disclosure disclosure{encode(reply)};
  // Even a tally that was told whole is kept, since a shuffle reads from hosts alone.
  for (const disclosure::Rest& rest : reply.rests) held->hold(rest.tally);
  if (!held->empty()) {
    disclosure.kept = std::make_shared<KeptTallies>(std::move(only_), std::move(held));
  }
  return disclosure;
}

}  // namespace th
