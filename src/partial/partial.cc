#include "partial/partial.h"

#include <algorithm>

#include "base/codec.h"
#include "partial/merged.h"
#include "partial/protocol.h"

namespace th {
namespace {

// How many keys to tell unasked: enough that a skewed ranking is usually proved at once, within a share of the budget.
std::size_t first_disclosure(const abi::TallyView& tally, std::uint32_t sources, const abi::Budget& budget) {
  constexpr std::uint64_t kKeysForFewSources = 2400;
  const std::uint64_t wanted = std::max(4 * std::uint64_t{tally.header.keep} + 40, kKeysForFewSources / sources);
  return std::min(wanted, budget.call_bytes / 16 / sources / bytes_per_key(tally));
}

// The best rows, less those that tie with the best row that is held back.
TallyRows tell_best(const abi::TallyView& tally, std::size_t count, disclosure::Rest& rest) {
  if (tally.size() <= count) return all_rows(tally);
  const abi::Ints& scores = tally.columns[0].values;
  TallyRows rows = best_rows(tally, count + 1);
  rest.next = scores.wide(rows.back());
  while (!rows.empty() && scores.wide(rows.back()) == rest.next) rows.pop_back();
  rest.keys = tally.size() - rows.size();
  return rows;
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

Result<Disclosure> Partial::disclose(std::uint32_t sources, const abi::Budget& budget) && {
  if (merged_) only_ = TH_TRY(merged_->freeze());
  if (!only_) return Disclosure{encode(disclosure::Reply{})};
  disclosure::Reply reply;
  std::uint32_t position = 0;
  const Bytes told = rewrite(only_->views(), [&](const abi::TallyView& tally) {
    disclosure::Rest rest{.tally = position++, .bytes_per_key = bytes_per_key(tally)};
    if (tally.header.ranking == abi::Ranking::none || tally.size() == 0) return all_rows(tally);
    if (tally.header.ranking == abi::Ranking::local) return best_rows(tally, tally.header.keep);
    TallyRows rows = tell_best(tally, first_disclosure(tally, std::max(sources, 1U), budget), rest);
    reply.rests.push_back(rest);
    return rows;
  });
  if (told.size() > budget.call_bytes) {
    return fail(Code::budget, "partial_bytes", "one host's partial is {} bytes, and at most {} may reach a coordinator",
                told.size(), budget.call_bytes);
  }
  reply.partial = told;
  // Even a tally that was told whole is kept, since a shuffle reads from hosts alone.
  return Disclosure{encode(reply), reply.rests.empty() ? nullptr : std::make_shared<KeptTallies>(std::move(only_))};
}

}  // namespace th
