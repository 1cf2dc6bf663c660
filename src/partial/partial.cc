#include "partial/partial.h"

#include <algorithm>

#include "base/codec.h"
#include "partial/forecast.h"
#include "partial/merged.h"
#include "partial/protocol.h"

namespace th {
namespace {

// The rows above `threshold`, and in `rest` what then remains.
template <class Score>
TallyRows rows_above(const abi::TallyView& tally, Int128 threshold, Score score, disclosure::Rest& rest) {
  TallyRows rows;
  Int128 next = kBelowAll;
  for (std::uint32_t row = 0; row < tally.size(); ++row) {
    if (score(row) > threshold) {
      rows.push_back(row);
    } else {
      next = std::max<Int128>(next, score(row));
    }
  }
  rest.keys = tally.size() - rows.size();
  if (rest.keys != 0) rest.next = abi::Wide::of(next);
  return rows;
}

// The best rows, less those that tie with the best row that is held back.
TallyRows tell_best(const abi::TallyView& tally, std::size_t count, disclosure::Rest& rest) {
  rest.keys = 0;
  if (tally.size() <= count) return all_rows(tally);
  const abi::Ints& scores = tally.columns[0].values;
  TallyRows rows = best_rows(tally, count + 1);
  rest.next = scores.wide(rows.back());
  while (!rows.empty() && scores.wide(rows.back()) == rest.next) rows.pop_back();
  rest.keys = tally.size() - rows.size();
  return rows;
}

// The forecast's keys, and the others that could matter if it holds.
TallyRows tell_expected(const abi::TallyView& tally, const Expected& expected, Depth depth, bool abridged,
                        disclosure::Rest& rest) {
  KeySet named(tally.header.key_kind);
  const TallyRows numbers = named.insert(expected.keys);
  const KeySet::Matches found = named.find(tally);
  if (abridged) {
    std::vector<bool> listed(named.size());
    for (const std::uint32_t number : found.numbers) listed[number] = true;
    for (std::uint32_t place = 0; place < numbers.size(); ++place) {
      if (!listed[numbers[place]]) rest.unsure.push_back(place);
    }
  }
  const abi::Ints& scores = tally.columns[0].values;
  Int128 winners = 0;
  for (std::size_t i = 0; i < found.rows.size(); ++i) {
    if (found.numbers[i] < expected.lead.winners) winners += scores.wide(found.rows[i]).value();
  }
  const Int128 threshold = expected.threshold(winners, Expected::kHostPercent);
  TallyRows rows = scores.visit([&](auto score) { return rows_above(tally, threshold, score, rest); });
  if (rows.size() < depth.least || rows.size() > depth.most) {
    rows = tell_best(tally, std::clamp(rows.size(), depth.least, depth.most), rest);
  }
  rest.told_forecast = true;
  if (rest.keys == 0) return rows;
  for (const std::uint32_t row : found.rows) {
    if (scores.wide(row).value() > rest.next.value()) continue;
    rows.push_back(row);
    --rest.keys;
  }
  return rows;
}

bool fills_top_above(const abi::TallyView& tally, const TallyRows& best, Int128 ceiling) {
  return best.size() == tally.header.keep && tally.columns[0].values.wide(best.back()).value() > ceiling;
}

}  // namespace

Partial::Partial(std::uint32_t depth) : depth_(depth) {}
Partial::Partial(Partial&&) noexcept = default;
Partial& Partial::operator=(Partial&&) noexcept = default;
Partial::~Partial() = default;

Result<> Partial::add(Bytes guest_output, const abi::Budget& budget) {
  return add(TH_TRY(Tallies::read(std::move(guest_output))), budget);
}

Result<> Partial::add(std::shared_ptr<const Tallies> tallies, const abi::Budget& budget) {
  if (tallies->views().empty()) return {};
  if (!only_ && !merged_) {
    only_ = std::move(tallies);
    return Footprint::of(only_->views()).check(budget);
  }
  if (!merged_) {
    merged_ = std::make_unique<MergedTallies>(depth_);
    TH_TRY(merged_->add(std::exchange(only_, nullptr)->views(), budget));
  }
  return merged_->add(tallies->views(), budget);
}

Result<> Partial::merge(Partial other, const abi::Budget& budget) {
  if (other.merged_ && !merged_) std::swap(*this, other);
  if (other.merged_) return add(TH_TRY(other.merged_->freeze()), budget);
  return other.only_ ? add(std::move(other.only_), budget) : Result<>();
}

Result<std::shared_ptr<const Tallies>> Partial::freeze() {
  if (merged_) only_ = TH_TRY(std::exchange(merged_, nullptr)->freeze());
  return only_ ? only_ : Tallies::read({});
}

Result<Disclosure> Partial::disclose(std::uint32_t sources, const abi::Budget& budget, std::string_view forecast,
                                     Abridgement abridgement) && {
  if (merged_) only_ = TH_TRY(merged_->freeze());
  if (!only_) return Disclosure{encode(disclosure::Reply{})};
  disclosure::Reply reply;
  std::uint32_t position = 0;
  const Bytes told = rewrite(only_->views(), [&](const abi::TallyView& tally) {
    disclosure::Rest rest{.tally = position++};
    const Abridgement::Unlisted* unlisted = abridgement.of(rest.tally);
    if (tally.header.ranking == abi::Ranking::none || (tally.size() == 0 && unlisted == nullptr))
      return all_rows(tally);
    TallyRows rows;
    if (tally.header.ranking == abi::Ranking::local) {
      rows = best_rows(tally, tally.header.keep);
      if (unlisted == nullptr || fills_top_above(tally, rows, unlisted->ceiling)) return rows;
    } else {
      rest.bytes_per_key = bytes_per_key(tally);
      const Depth depth = first_depth(tally.header.keep, rest.bytes_per_key, 1, sources, budget);
      const auto expected = Expected::in(forecast, rest.tally, tally.header);
      rows = expected ? tell_expected(tally, *expected, depth, unlisted != nullptr, rest)
                      : tell_best(tally, depth.most, rest);
    }
    if (unlisted != nullptr) rest.add(unlisted->keys, unlisted->ceiling);
    reply.rests.push_back(std::move(rest));
    return rows;
  });
  if (told.size() > budget.call_bytes) {
    return fail(Code::budget, "partial_bytes", "one host's partial is {} bytes, and at most {} may reach a coordinator",
                told.size(), budget.call_bytes);
  }
  reply.partial = told;
  // Even a tally that was told whole is kept, since a shuffle reads from hosts alone.
  return Disclosure{encode(reply), reply.rests.empty()
                                       ? nullptr
                                       : std::make_shared<KeptTallies>(std::move(only_), std::move(abridgement))};
}

}  // namespace th
