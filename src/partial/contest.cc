#include "partial/contest.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/ensure.h"
#include "partial/ordering.h"
#include "partial/roll_call.h"

namespace th {
namespace {

// Nominees beyond what this many bytes of answers hold raise the bar too little to pay for merging them.
constexpr std::uint64_t kNomineesBytes = 1_MiB;
// A shuffle moves each key once, and its merges run side by side. So a round that moves over this part of the keys to
// one machine is not worth it, unless it is cheap in any case.
constexpr std::uint64_t kShuffleDivisor = 4;
constexpr std::uint64_t kCheapBytes = 128_KiB;

}  // namespace

Contest::Contest(disclosure::Withheld withheld, std::size_t sources, MergedTally nominees)
    : withheld_(std::move(withheld)), sources_(sources), exact_(std::move(nominees)), of_other_groups_(ordering()) {}

Result<Contest::Next> Contest::plan(std::uint64_t allowance_bytes) {
  const std::uint64_t worthwhile_bytes =
      std::max(withheld_.keys * withheld_.bytes_per_key / kShuffleDivisor, kCheapBytes);
  most_bytes_ = std::min(allowance_bytes, worthwhile_bytes) / sources_;
  if (phase_ == Phase::start)
    return withheld_.suffices ? Next::proved : is_census(ordering()) ? Next::shuffle : look_up_nominees();
  if (declined_) {
    TH_PROBE("contest.declined");
    return phase_ == Phase::sifting_by_score ? sift_by_conditions() : Next::shuffle;
  }
  TH_ENSURE(answered_hosts_ == withheld_.hosts, "each host that holds a tally has answered for it once");
  if (phase_ == Phase::nominees) return sift_by_score();
  return phase_ == Phase::rivals ? Next::proved : look_up_rivals();
}

Result<> Contest::take(std::string_view answer) {
  declined_ |= answer.empty();
  if (declined_) return {};
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(answer));
  if (tallies.size() != 2) return disclosure::bad_answer();
  answered_hosts_ += hosts_on_roll(tallies, withheld_.tally);
  return excesses_ ? excesses_->add(tallies[0]) : exact_.add(tallies[0]);
}

Result<MergedTally> Contest::winners() && {
  TH_TRY(exact_.keep_winners(ordering()));
  return std::move(exact_);
}

Result<Contest::Next> Contest::look_up_nominees() {
  const auto told = TH_TRY(exact_.freeze());
  const abi::TallyView& nominees = told->views()[0];
  const Groups groups(ordering().group, nominees);
  const std::uint64_t count = std::max(groups.size(), 1U);
  const std::uint64_t worthwhile = kNomineesBytes / withheld_.bytes_per_key / sources_ / count;
  const std::uint64_t depth = std::min(
      {std::max(worthwhile, 2 * std::uint64_t{ordering().keep}), affordable_names() / 2 / count, nominees.size()});
  abi::Ordering guess = ordering();
  guess.conditions.clear();
  const TallyRows rows = rows_of(best_of_groups(nominees, guess, groups, static_cast<std::uint32_t>(depth)));
  const Bytes names = exact_.keys().encode(rows);
  exact_.retain({});
  return rows.empty() ? sift_by_conditions() : ask(Phase::nominees, names);
}

Result<Contest::Next> Contest::sift_by_score() {
  const auto frozen = TH_TRY(exact_.freeze());
  const abi::TallyView& exact = frozen->views()[0];
  const Groups groups(ordering().group, exact);
  const auto best = best_of_groups(exact, ordering(), groups, ordering().keep);
  for (std::uint32_t group = 0; group < best.size(); ++group) {
    if (best[group].size() < ordering().keep) continue;
    const auto needed = Necessity::of_score(ordering(), exact, best[group].front().score);
    if (needed) by_group_.emplace(groups.name(group), *needed);
  }
  if (by_group_.empty()) return sift_by_conditions();
  of_other_groups_ = Necessity::of_conditions(ordering(), exact).value_or(Necessity(ordering()));
  return sift(Phase::sifting_by_score);
}

// For when there is no bar, or very many keys tie with it, as for the lowest rates.
Result<Contest::Next> Contest::sift_by_conditions() {
  const auto needed = Necessity::of_conditions(ordering(), TH_TRY(exact_.freeze())->views()[0]);
  if (!needed) return Next::shuffle;
  TH_PROBE("contest.sifted_by_conditions");
  by_group_.clear();
  of_other_groups_ = *needed;
  return sift(Phase::sifting_by_conditions);
}

Contest::Next Contest::sift(Phase phase) {
  disclosure::Sieves sieves{.others = of_other_groups_.sieve(withheld_.hosts)};
  for (const auto& [name, needed] : by_group_) sieves.by_group.emplace_back(name, needed.sieve(withheld_.hosts));
  const Next next = ask(phase, std::move(sieves));
  excesses_.emplace(abi::TallyView{.header = {.key_kind = exact_.keys().kind()}, .columns = {abi::ColumnView()}});
  return next;
}

Result<Contest::Next> Contest::look_up_rivals() {
  const auto frozen = TH_TRY(excesses_->freeze());
  const abi::TallyView& sifted = frozen->views()[0];
  const Groups groups(ordering().group, sifted);
  std::vector<Int128> least(groups.size());
  for (std::uint32_t group = 0; group < least.size(); ++group) {
    const auto found = by_group_.find(groups.name(group));
    least[group] = (found != by_group_.end() ? found->second : of_other_groups_).least_excess(withheld_.hosts);
  }
  const TallyRows known = exact_.keys().find(sifted).rows;
  TallyRows rivals;
  for (std::uint32_t row = 0; row < sifted.size(); ++row) {
    if (excesses_->scores()[row] >= least[groups.of(row)] && !std::ranges::binary_search(known, row)) {
      rivals.push_back(row);
    }
  }
  if (rivals.empty()) return Next::proved;
  if (rivals.size() > affordable_names()) return Next::shuffle;
  TH_PROBE("contest.rivals");
  return ask(Phase::rivals, excesses_->keys().encode(rivals));
}

Contest::Next Contest::ask(Phase phase, disclosure::Probe::Wanted wanted) {
  question_ = encode(disclosure::Question(disclosure::Probe{withheld_.tally, most_bytes_, std::move(wanted)}));
  phase_ = phase;
  answered_hosts_ = 0;
  declined_ = false;
  excesses_.reset();
  return Next::probe;
}

}  // namespace th
