#include "partial/slice_partial.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"
#include "base/ensure.h"
#include "partial/merged.h"
#include "partial/subtraction.h"
#include "partial/tally_sum.h"

namespace th {
namespace {

// A sum of whole slices is about as large as they are together, and saves far less than they do.
constexpr std::size_t kLargerIfFromRows = 4;

// Forecasts let the hosts' ceilings come to this share of the last winner at most (partial/forecast.cc).
constexpr int kClearPercent = 65;

auto unfit() { return fail(Code::failed, "partials_differ", "an output does not fit the slices of its stage"); }

}  // namespace

// The sum of the tallies at one position of the parts.
class SlicePartial::TallySum {
 public:
  TallySum(std::span<const SlicePartial* const> parts, std::size_t position) : parts_(parts), position_(position) {
    for (const SlicePartial* part : parts) terms_.push_back(&part->views()[position]);
  }

  // Leaves of each term the roster's keys of this edition, unless the sum is to stay whole. Returns the others' bounds.
  Result<std::optional<BucketBounds>> abridge(const Rosters* rosters, std::uint32_t edition) {
    const bool bounded = std::ranges::any_of(parts_, [&](auto* part) { return part->bounds_of(position_) != nullptr; });
    const auto ranked = std::ranges::find_if(terms_, [](auto* it) { return it->header.ranking != abi::Ranking::none; });
    const Rosters::Roster* roster = rosters != nullptr && ranked != terms_.end() ? rosters->of(position_) : nullptr;
    if (roster == nullptr) return bounded ? Result<std::optional<BucketBounds>>(unfit()) : std::nullopt;
    const abi::TallyView& model = **ranked;
    std::size_t keys = 0;
    for (const abi::TallyView* term : terms_) keys += term->size();
    const bool of_slices = std::ranges::all_of(parts_, [](auto* part) { return part->origin_ == Origin::summed; });
    if (!bounded && keys * (of_slices ? kLargerIfFromRows : 1) <= roster->most_whole_keys) return std::nullopt;

    TH_PROBE("slices.abridged");
    if (model.header.key_kind != roster->keys.kind()) return unfit();
    BucketBounds::Sum rest(roster->buckets, model.columns[0].header.merge);
    for (std::size_t at = 0; at < terms_.size(); ++at) {
      TH_TRY(common_header(model, *terms_[at]));
      const BucketBounds* bounds = parts_[at]->bounds_of(position_);
      if (bounds != nullptr && !rest.add(*bounds)) return unfit();
    }
    header_ = model.header;
    roster_keys_ = &roster->keys;
    sums_ = roster->seating.add_up(terms_, roster->editions, edition, rest);
    for (std::size_t at = 0; !sums_ && at < terms_.size(); ++at) {
      if (parts_[at]->bounds_of(position_) != nullptr && parts_[at]->edition_ == edition) continue;
      TH_TRY(split(terms_[at], *roster, edition, rest));
    }
    std::optional<BucketBounds> all = rest.finish();
    if (!all) return unfit();
    return all;
  }

  Result<> write(TallyWriter& out) const {
    if (sums_) {
      sums_->write(out, header_, *roster_keys_);
      return {};
    }
    if (parts_[0]->origin_ != Origin::listed && terms_.size() <= 2) {
      if (terms_.size() == 2) return write_sum(out, *terms_[0], *terms_[1]);
      write_rows(out, *terms_[0], all_rows(*terms_[0]));
      return {};
    }
    MergedTally merged(*terms_[0]);
    for (const abi::TallyView* term : terms_) TH_TRY(merged.add(*term, abi::kKeepAll));
    merged.write(out);
    return {};
  }

 private:
  Result<> split(const abi::TallyView*& term, const Rosters::Roster& roster, std::uint32_t edition,
                 BucketBounds::Sum& rest) {
    auto [listed, numbers] = roster.keys.find(*term);
    std::size_t kept = 0;
    for (std::size_t i = 0; i < listed.size(); ++i) {
      listed[kept] = listed[i];
      kept += roster.editions[numbers[i]] <= edition ? 1 : 0;
    }
    listed.resize(kept);
    if (kept == term->size()) return {};

    // Without a branch: whether a key is listed is a coin toss.
    TallyRows others(term->size() - kept + 1);
    listed.push_back(UINT32_MAX);
    for (std::uint32_t row = 0, next = 0; row < term->size(); ++row) {
      others[row - next] = row;
      next += listed[next] == row ? 1 : 0;
    }
    listed.pop_back();
    others.pop_back();
    rest.add(*term, others);
    Bytes bytes = rewrite({term, 1}, [&](const abi::TallyView&) -> const TallyRows& { return listed; });
    term = cut_terms_.emplace_back(TH_TRY(Tallies::read(std::move(bytes))))->views().data();
    return {};
  }

  std::span<const SlicePartial* const> parts_;
  std::size_t position_;
  absl::InlinedVector<const abi::TallyView*, 16> terms_;
  absl::InlinedVector<std::shared_ptr<const Tallies>, 2> cut_terms_;
  std::optional<Seating::Sums> sums_;  // If set, with the next two, they stand for the terms.
  abi::TallyHeader header_;
  const KeySet* roster_keys_ = nullptr;
};

Result<SlicePartial> SlicePartial::read(Bytes guest_output, std::uint32_t depth) {
  SlicePartial partial;
  partial.tallies_ = TH_TRY(Tallies::read(std::move(guest_output)));
  partial.origin_ = depth == kListed ? Origin::listed : Origin::tallied;
  return partial;
}

Result<SlicePartial> SlicePartial::sum(std::span<const SlicePartial* const> parts, const Rosters* rosters,
                                       const abi::Budget& budget) {
  absl::InlinedVector<const SlicePartial*, 16> terms;
  std::ranges::copy_if(parts, std::back_inserter(terms), [](auto* part) { return !part->views().empty(); });
  if (terms.empty()) return SlicePartial();
  if (terms.size() == 1 && terms[0]->origin_ == Origin::summed) return *terms[0];

  SlicePartial sum;
  sum.edition_ = rosters != nullptr ? rosters->edition() : 0;
  const std::size_t count = terms[0]->views().size();
  for (const SlicePartial* term : terms) {
    if (term->views().size() != count) return unfit();
    if (term->abridged()) sum.edition_ = std::min(sum.edition_, term->edition_);
  }
  Bytes bytes;
  bytes.reserve(kUsualPartialBytes);
  TallyWriter out(count, {&bytes});
  for (std::size_t position = 0; position < count; ++position) {
    TallySum tally(terms, position);
    if (std::optional<BucketBounds> bounds = TH_TRY(tally.abridge(rosters, sum.edition_))) {
      sum.bounds_.resize(position);
      sum.bounds_.push_back(std::move(bounds));
    }
    TH_TRY(tally.write(out));
  }
  if (bytes.capacity() > bytes.size() + bytes.size() / 4 + kUsualPartialBytes) bytes.shrink_to_fit();
  if (bytes.size() > budget.partial_bytes) return unfit();
  sum.tallies_ = TH_TRY(Tallies::read(std::move(bytes)));
  TH_TRY(Footprint::of(sum.views()).check(budget));
  return sum;
}

Result<std::optional<SlicePartial>> SlicePartial::minus(const SlicePartial& removed, const SlicePartial& blank,
                                                        const Rosters* rosters, const abi::Budget& budget) const {
  const std::size_t count = views().size();
  if (removed.views().size() != count || blank.views().size() != count) return std::nullopt;
  Bytes bytes;
  TallyWriter out(count, {&bytes});
  for (std::size_t position = 0; position < count; ++position) {
    const abi::TallyView& gone = removed.views()[position];
    TH_TRY(common_header(views()[position], gone));
    if (!can_subtract(views()[position], bounds_of(position) != nullptr, gone, blank.views()[position])) {
      return std::nullopt;
    }
    write_with_sums_negated(out, gone);
  }
  const SlicePartial negated = TH_TRY(read(std::move(bytes), kTallied));
  SlicePartial rest = TH_TRY(sum(std::array{this, &negated}, rosters, budget));
  bool shorter = false;
  const auto remaining = [&](const abi::TallyView& tally) {
    const bool bounded = bounds_of(static_cast<std::size_t>(&tally - rest.views().data())) != nullptr;
    TallyRows rows = bounded ? rows_with_values(tally) : all_rows(tally);
    shorter = shorter || rows.size() < tally.size();
    return rows;
  };
  if (Bytes listed = abridged() ? rewrite(rest.views(), remaining) : Bytes(); shorter) {
    rest.tallies_ = TH_TRY(Tallies::read(std::move(listed)));
  }
  return rest;
}

Result<SlicePartial> SlicePartial::abridged_by(const Rosters& rosters, const abi::Budget& budget) const {
  SlicePartial term = *this;
  term.origin_ = Origin::tallied;
  return sum(std::array<const SlicePartial*, 1>{&term}, &rosters, budget);
}

bool SlicePartial::stays_whole(const Rosters& rosters) const {
  return std::ranges::all_of(views(), [&](const abi::TallyView& tally) {
    const Rosters::Roster* const roster = rosters.of(static_cast<std::size_t>(&tally - views().data()));
    return roster == nullptr || tally.size() <= roster->most_whole_keys;
  });
}

bool SlicePartial::has_clear_winners(abi::Ranking ranking, std::span<const abi::Rank> ranks) const {
  for (std::size_t position = 0; position < bounds_.size(); ++position) {
    const abi::TallyView& tally = views()[position];
    const BucketBounds* bounds = bounds_of(position);
    if (bounds == nullptr || tally.header.ranking != ranking) continue;
    const Int128 bar = bounds->ceiling() * 100 / kClearPercent;
    const std::size_t above = tally.columns[0].values.visit([&](auto score) {
      std::size_t count = 0;
      for (std::size_t row = 0; row < tally.size(); ++row)
        count += rank_of(tally.columns[0].header.merge, score(row)) > bar ? 1 : 0;
      return count;
    });
    if (above < rank_at(ranks, position).keep) return false;
  }
  return true;
}

std::uint64_t SlicePartial::size_bytes() const {
  std::uint64_t total = tallies_ ? sizeof(Tallies) + tallies_->bytes().capacity() : 0;
  for (const abi::TallyView& tally : views()) total += sizeof tally + tally.columns.size() * sizeof(abi::ColumnView);
  for (const std::optional<BucketBounds>& bounds : bounds_)
    total += sizeof bounds + (bounds ? bounds->size_bytes() : 0);
  return total;
}

Result<Partial> SlicePartial::listed(std::span<const abi::Rank> ranks) const {
  Partial partial;
  bool same = true;
  for (std::size_t position = 0; const abi::TallyView& tally : views()) {
    const std::uint32_t keep = rank_at(ranks, position++).keep;
    TH_ENSURE((keep == abi::kKeepAll) == (tally.header.keep == abi::kKeepAll), "slices rank what their order ranks");
    same = same && keep == tally.header.keep;
  }
  if (!views().empty()) partial.only_ = same ? tallies_ : TH_TRY(Tallies::read(with_ranks(views(), ranks)));
  return partial;
}

Abridgement SlicePartial::abridgement(std::uint64_t rows) const {
  Abridgement all;
  for (const std::optional<BucketBounds>& bounds : bounds_) {
    auto& unlisted = all.unlisted.emplace_back();
    if (bounds) unlisted = {bounds->ceiling(), rows};
  }
  return all;
}

}  // namespace th
