#include "partial/contestant.h"

#include <ranges>

#include "base/check.h"
#include "base/codec.h"
#include "partial/sieve.h"

namespace th {
namespace {

using disclosure::bad_question;
using disclosure::Sieve;
using enum RunningTally::Layer;

// Under Zipf's law the first key left out then has an eighth of the last winner's total. A sieve lies at five eighths.
constexpr std::uint64_t kListedForAWinner = 8;
// A shortlist is worth making if it leaves out this many keys for each that it has.
constexpr std::uint64_t kUnlistedForAListed = 4;

std::vector<Sieve> sieves_of(const Groups& groups, const disclosure::Sieves& sieves) {
  std::vector<Sieve> by_group(groups.size(), sieves.others);
  for (const auto& [name, sieve] : sieves.by_group) {
    if (const auto group = groups.find(name)) by_group[*group] = sieve;
  }
  return by_group;
}

}  // namespace

struct Contestant::Shortlist {
  Shortlist(const abi::TallyView& base, const Groups& all, const abi::Ordering& ordering) {
    const auto best = best_of_groups(base, ordering, all, ordering.keep);
    for (const std::vector<Contender>& group : best) {
      reached.push_back(group.size() < ordering.keep ? std::nullopt
                                                     : std::optional(sieve_at(ordering, group.front().score)));
    }
    rows = rows_of(best);
    std::ranges::sort(rows);
    bytes = rewrite({&base, 1}, [this](const abi::TallyView& /*base*/) { return rows; });
    TH_CHECK(read_tallies(bytes, views));
    groups.emplace(ordering.group, views[0]);
  }

  // Whether it has every key of the base that passes these, which are by the base's groups.
  bool covers(std::span<const Sieve> sieves) const {
    return std::ranges::equal(sieves, reached, [](const Sieve& asked, const std::optional<Sieve>& last) {
      const auto weights = [](const Sieve& of) {
        return std::tie(of.first, of.second, of.first_weight, of.second_weight);
      };
      // A bar that is too large to weigh gives a sieve without weights.
      return !last || (last->first_weight != 0 && weights(asked) == weights(*last) && !asked.passes_negative_second &&
                       asked.threshold > last->threshold);
    });
  }

  std::vector<std::optional<Sieve>> reached;  // By group: it just passes the last key, unless the list has them all.
  TallyRows rows;                             // Of the base, ascending.
  Bytes bytes;
  std::vector<abi::TallyView> views;
  std::optional<Groups> groups;
};

Contestant::Contestant(RunningTally tally, const abi::Ordering& ordering)
    : tally_(std::move(tally)), groups_{tally_.groups(kBase, ordering.group), tally_.groups(kPatch, ordering.group)} {
  const std::uint64_t listed = kListedForAWinner * std::bit_ceil(std::uint64_t{ordering.keep});
  if (is_census(ordering) || ordering.formula == abi::Formula::ratio || !ordering.conditions.empty() ||
      ordering.local || !ordering.cell_column.empty() ||
      tally_[kBase].size() / kUnlistedForAListed / listed < std::max(groups(kBase).size(), 1U)) {
    return;
  }
  abi::Ordering longer = ordering;
  longer.keep = static_cast<std::uint32_t>(listed);
  shortlist_ = std::static_pointer_cast<const Shortlist>(tally_.derived_from_base(
      encode(longer), [&] { return std::make_shared<const Shortlist>(tally_[kBase], groups(kBase), longer); }));
  auto hidden = tally_.hidden(kBase).begin();
  for (std::uint32_t place = 0; place < shortlist_->rows.size(); ++place) {
    while (hidden != tally_.hidden(kBase).end() && *hidden < shortlist_->rows[place]) ++hidden;
    if (hidden != tally_.hidden(kBase).end() && *hidden == shortlist_->rows[place])
      hidden_in_shortlist_.push_back(place);
  }
}

std::uint64_t Contestant::group_count() const {
  std::uint64_t count = groups(kBase).size();
  for (std::uint32_t group = 0; group < groups(kPatch).size(); ++group)
    count += groups(kBase).find(groups(kPatch).name(group)) ? 0 : 1;
  return count;
}

Contestant::Part Contestant::part(RunningTally::Layer layer, bool shortlisted) const {
  if (layer == kPatch || !shortlisted) return {tally_[layer], groups(layer), tally_.hidden(layer)};
  return {shortlist_->views[0], *shortlist_->groups, hidden_in_shortlist_};
}

Result<> Contestant::write_best(TallyWriter& out, const abi::Ordering& ordering, std::uint32_t depth, Best best) const {
  Bytes bytes;
  TallyWriter of_both(1, {&bytes});
  write_both(of_both, [&](TallyWriter& of_one, RunningTally::Layer layer) {
    const auto [tally, groups, hidden] = part(layer, shortlist_ && best == Best::likely);
    write_rows(of_one, tally, rows_of(best_of_groups(tally, ordering, groups, depth, hidden)));
  });
  const abi::TallyView both = TH_TRY(read_tallies(bytes))[0];
  write_rows(out, both, rows_of(best_of_groups(both, ordering, Groups(ordering.group, both), depth)));
  return {};
}

Result<> Contestant::write_answer(TallyWriter& out, std::string_view named) const {
  const auto list = read_key_list(named, tally_[kBase].header.key_kind);
  if (!list) return bad_question();
  tally_.write(out, tally_.find(*list));
  return {};
}

Result<> Contestant::write_answer(TallyWriter& out, const disclosure::Sieves& sieves) const {
  const auto fits = [&columns = tally_[kBase].columns](const Sieve& sieve) {
    return std::max(sieve.first, sieve.second) < columns.size() && !columns[sieve.first].header.sparse &&
           !columns[sieve.second].header.sparse;
  };
  if (!fits(sieves.others) || !std::ranges::all_of(sieves.by_group | std::views::values, fits)) return bad_question();
  const bool shortlisted = shortlist_ && shortlist_->covers(sieves_of(groups(kBase), sieves));
  if (shortlist_ && shortlisted) TH_PROBE("contest.sifted_a_shortlist");
  if (shortlist_ && !shortlisted) TH_PROBE("contest.sifted_past_a_shortlist");
  write_both(out, [&](TallyWriter& of_one, RunningTally::Layer layer) {
    const Part of = part(layer, shortlisted);
    const std::vector<Sieve> by_group = sieves_of(of.groups, sieves);
    const auto excess = [&](std::uint32_t row) { return excess_of(by_group[of.groups.of(row)], of.tally, row); };
    TallyRows rows;
    sift(of.tally, of.groups, by_group, of.hidden, [&](std::uint32_t row) {
      if (excess(row) != 0) rows.push_back(row);
    });
    write_keys(of_one, {.key_kind = of.tally.header.key_kind}, 1, of.tally, rows);
    of_one.column(abi::Merge::sum, rows.size(), [&](std::size_t i) { return abi::Wide::of(excess(rows[i])); });
  });
  return {};
}

}  // namespace th
