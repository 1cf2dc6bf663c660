#include "shard/tree/slice.h"

#include <algorithm>

#include "base/ensure.h"
#include "partial/forecast.h"

namespace th::slices {
namespace {

// Under Zipf's law the first key left out then has an eighth of the last winner's total.
constexpr std::uint32_t kKeysForAWinner = 8;
// A longer top would list more keys than a block has rows.
constexpr std::uint32_t kLongestAbridged = 16384;
// Forecasts let the hosts' ceilings come to this share of the last winner at most (partial/forecast.cc).
constexpr int kClearPercent = 65;
// Keys this close to contending are looked up as well, as they would contend in the next window.
constexpr int kContendingPercent = 80;

bool is_laid_out(const abi::TallyView& view, const abi::TallyLayout& layout, bool abridged) {
  const std::size_t columns = layout.columns.size();
  const auto is_narrow = [](const abi::ColumnView& column) {
    return !column.header.sparse && column.values.width() <= 8;
  };
  return view.header.key_kind == layout.key_kind && view.columns.size() == columns + (abridged ? 1 : 0) &&
         std::ranges::equal(std::span(view.columns).first(columns), layout.columns, {}, &abi::ColumnView::header) &&
         (layout.scalar ? view.size() == 1
                        : std::ranges::all_of(std::span(view.columns).subspan(columns - 1), is_narrow));
}

// The views of a partial that was made here. They last until this thread's next call.
std::span<const abi::TallyView> views_of(std::string_view partial) {
  thread_local std::vector<abi::TallyView> views;
  if (!read_tallies(partial, views)) views.clear();
  return views;
}

// This share of the `keep`-th highest score, or 0 if there are fewer.
Int128 bar_of(std::vector<Int128>& scores, std::uint32_t keep, int percent) {
  if (scores.size() < keep) return 0;
  std::ranges::nth_element(scores, scores.begin() + (keep - 1), std::greater());
  return scores[keep - 1] * percent / 100;
}

bool is_clear(const abi::TallyView& tally, std::int64_t floor, std::uint32_t keep, int percent) {
  const Int128 bar = Listing(tally, floor).ceiling() * 100 / percent;
  return tally.columns[0].values.visit([&, size = tally.size()](auto score) {
    std::uint32_t above = 0;
    for (std::size_t row = 0; row < size; ++row) above += score(row) > bar ? 1 : 0;
    return above >= keep;
  });
}

// Those of an abridged tally that have entries. The others go to `absent`.
Result<TallyRows> exact_rows(const abi::TallyView& tally, TallyRows& absent) {
  TallyRows rows(tally.size());
  std::size_t found = 0;
  tally.columns.back().values.visit([&, size = tally.size(), out = rows.data()](auto doubt) {
    for (std::uint32_t row = 0; row < size; ++row) {
      out[found] = row;
      found += doubt(row) == 0 ? 1 : 0;
    }
  });
  rows.resize(found);
  bool is_sound = true;
  tally.columns[tally.columns.size() - 2].values.visit([&](auto count) {
    std::erase_if(rows, [&](std::uint32_t row) {
      is_sound &= count(row) >= 0;
      if (count(row) == 0) absent.push_back(row);
      return count(row) == 0;
    });
  });
  TH_ENSURE(is_sound, "a key has the entries that are taken from it");
  return rows;
}

// None if the tally is flat.
TallyRows contenders_in(const abi::TallyView& tally, std::int64_t floor, std::uint32_t keep, int percent) {
  const Listing listing(tally, floor);
  std::vector<Int128> scores(tally.size());
  for (std::size_t row = 0; row < tally.size(); ++row) scores[row] = listing.score(row);
  const Int128 bar = bar_of(scores, keep, percent);
  const Int128 close = floor + (bar - floor) * kContendingPercent / 100;
  TallyRows rows;
  for (std::uint32_t row = 0; bar > floor && row < tally.size(); ++row) {
    if (listing.doubt(row) != 0 && listing.upper(row) >= close) rows.push_back(row);
  }
  return rows;
}

}  // namespace

Int128 Listing::ceiling() const {
  Int128 ceiling = floor_;
  scores_.visit([&, size = scores_.size()](auto score) {
    doubts_->visit([&](auto doubt) {
      for (std::size_t row = 0; row < size; ++row)
        ceiling = std::max(ceiling, (Int128{score(row)} + doubt(row)) * (doubt(row) != 0));
    });
  });
  return ceiling;
}

Form::Form(std::span<const abi::TallyLayout> stage_tallies, std::vector<std::uint32_t> listed_keys)
    : tallies(stage_tallies.begin(), stage_tallies.end()), listed(std::move(listed_keys)) {
  for (std::size_t at = 0; at < tallies.size(); ++at) {
    if (!tallies[at].scalar) tallies[at].columns.push_back({abi::Merge::sum});
    for (const abi::ColumnHeader column : tallies[at].columns) has_extremes |= column.merge != abi::Merge::sum;
    abridges_any = abridges_any || listed[at] != 0;
    abridges_local = abridges_local || abridges(at, abi::Ranking::local);
  }
}

std::vector<std::uint32_t> Form::listed_for(std::span<const abi::TallyLayout> tallies, std::span<const abi::Rank> ranks,
                                            std::uint32_t least) {
  std::vector<std::uint32_t> listed(tallies.size());
  for (std::size_t at = 0; at < tallies.size(); ++at) {
    const abi::TallyLayout& tally = tallies[at];
    const std::uint32_t keep = rank_at(ranks, at).keep;
    const bool by_a_sum =
        !tally.scalar && !tally.columns.empty() && tally.columns[0] == abi::ColumnHeader{abi::Merge::sum};
    if (tally.ranking != abi::Ranking::none && by_a_sum && keep != 0 && keep <= kLongestAbridged)
      listed[at] = std::max(least, kKeysForAWinner * std::bit_ceil(keep));
  }
  return listed;
}

Result<> read_slice(const Slice& slice, const Form& form, std::vector<abi::TallyView>& views) {
  TH_TRY(read_tallies(slice.tallies, views));
  TH_ENSURE(views.size() == form.tallies.size(), "a slice has the tallies of its stage");
  TH_ENSURE(!slice.abridged() || slice.floors.size() == views.size(), "an abridged slice has a floor for each tally");
  for (std::size_t at = 0; at < views.size(); ++at) {
    const std::int64_t floor = slice.floor(at);
    TH_ENSURE(floor == 0 || (floor > 0 && form.listed[at] != 0), "only a top by a sum is abridged");
    TH_ENSURE(is_laid_out(views[at], form.tallies[at], floor != 0), "a slice has the columns of its stage");
  }
  return {};
}

Verdict judge(const Slice& slice, const Form& form, std::span<const abi::Rank> ranks, Proof proof) {
  if (!slice.abridged()) return {};
  const auto views = views_of(slice.tallies);
  std::vector<TallyRows> contenders;
  for (std::size_t at = 0; at < views.size(); ++at) {
    const bool local = form.abridges(at, abi::Ranking::local);
    const int percent = local || proof == Proof::alone ? 100 : kClearPercent;
    const std::uint32_t keep = rank_at(ranks, at).keep;
    if (slice.floor(at) == 0 || (local && proof == Proof::spanning_only)) continue;
    if (is_clear(views[at], slice.floor(at), keep, percent)) continue;
    contenders.resize(views.size());
    contenders[at] = contenders_in(views[at], slice.floor(at), keep, percent);
    if (contenders[at].empty() || contenders[at].size() > form.listed[at] / 2) return {Verdict::Kind::flat};
  }
  if (contenders.empty()) return {};
  return {Verdict::Kind::contended,
          rewrite(views, [&](const abi::TallyView& tally) { return contenders[&tally - views.data()]; })};
}

bool is_steep(const Slice& slice, const Form& form) {
  // With the exponent 0.8 it would be 19, and it is about 50 if large single values lead.
  constexpr int kSteepPercent = 30;
  const auto views = views_of(slice.tallies);
  for (std::size_t at = 0; at < views.size(); ++at) {
    const std::uint32_t winners = form.listed[at] / kKeysForAWinner;
    if (slice.floor(at) != 0 && !is_clear(views[at], slice.floor(at), winners, kSteepPercent)) return false;
  }
  return true;
}

Result<std::pair<Partial, Abridgement>> as_partial(const Slice& slice, const Form& form,
                                                   std::span<const abi::Rank> ranks, const abi::Budget& budget,
                                                   bool counted) {
  thread_local std::vector<abi::TallyView> views;
  TH_TRY(read_slice(slice, form, views));
  Abridgement abridgement;
  Bytes bytes;
  bytes.reserve(slice.tallies.size() + kUsualPartialBytes);
  TallyWriter out(views.size(), {&bytes});
  for (std::size_t at = 0; at < views.size(); ++at) {
    const abi::TallyLayout& layout = form.tallies[at];
    abi::TallyView& tally = views[at];
    TallyRows rows;
    if (slice.floor(at) != 0) {
      TallyRows absent;
      rows = TH_TRY(exact_rows(tally, absent));
      const bool is_asked_by_name = layout.ranking == abi::Ranking::spanning;
      abridgement.unlisted.resize(at + 1);
      abridgement.unlisted[at] = {Listing(tally, slice.floor(at)).ceiling(), slice.rows,
                                  is_asked_by_name && !absent.empty() ? key_list_of(tally, absent) : Bytes()};
    }
    const std::uint32_t keep = rank_at(ranks, at).keep;
    tally.header = {layout.name, layout.key_kind, keep == abi::kKeepAll ? abi::Ranking::none : layout.ranking, keep};
    tally.columns.resize(layout.columns.size() - (layout.scalar || counted ? 0 : 1));
    slice.floor(at) != 0 ? write_rows(out, tally, rows) : write_all(out, tally);
  }
  Partial partial;
  TH_TRY(partial.add(std::move(bytes), budget));
  return std::pair(std::move(partial), std::move(abridgement));
}

Bytes leaders_of(const Slice& slice, const Form& form) {
  const auto views = views_of(slice.tallies);
  return rewrite(views, [&](const abi::TallyView& tally) {
    const auto at = static_cast<std::size_t>(&tally - views.data());
    return slice.floor(at) != 0 ? best_rows(tally, form.listed[at] / 4) : TallyRows();
  });
}

Bytes keys_of_forecast(std::string_view forecast, const Form& form) {
  Bytes bytes;
  TallyWriter out(form.tallies.size(), {&bytes});
  for (std::uint32_t at = 0; at < form.tallies.size(); ++at) {
    const abi::TallyView none{{.key_kind = form.tallies[at].key_kind, .keep = 0}};
    const auto expected = Expected::in(forecast, at, none.header);
    write_all(out, expected ? expected->keys : none);
  }
  return bytes;
}

Wanted::Wanted(Bytes partial) : partial_(std::move(partial)) {
  for (const abi::TallyView& tally : views_of(partial_)) keys_.emplace_back(tally.header.key_kind).insert(tally);
}

bool Wanted::are_in(const Slice& slice) const {
  if (keys_.empty() || !slice.abridged()) return true;
  const auto views = views_of(slice.tallies);
  for (std::size_t at = 0; at < std::min(views.size(), keys_.size()); ++at) {
    if (slice.floor(at) == 0) continue;
    const Listing listing(views[at], slice.floor(at));
    const auto is_exact = [&](std::uint32_t row) { return listing.doubt(row) == 0; };
    if (std::cmp_less(std::ranges::count_if(keys_[at].find(views[at]).rows, is_exact), keys_[at].size())) return false;
  }
  return true;
}

}  // namespace th::slices
