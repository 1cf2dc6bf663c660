#include "partial/contestant.h"

#include <ranges>

#include "partial/sieve.h"

namespace th {

using disclosure::bad_question;
using disclosure::Sieve;
using enum RunningTally::Layer;

Contestant::Contestant(RunningTally tally, std::span<const abi::KeyPart> parts)
    : tally_(std::move(tally)), groups_{tally_.groups(kBase, parts), tally_.groups(kPatch, parts)} {}

std::uint64_t Contestant::group_count() const {
  std::uint64_t count = groups(kBase).size();
  for (std::uint32_t group = 0; group < groups(kPatch).size(); ++group)
    count += groups(kBase).find(groups(kPatch).name(group)) ? 0 : 1;
  return count;
}

Result<> Contestant::write_best(TallyWriter& out, const abi::Ordering& ordering, std::uint32_t depth) const {
  RunningTally::Rows rows;
  for (const RunningTally::Layer layer : RunningTally::kLayers)
    rows[layer] = rows_of(best_of_groups(tally_[layer], ordering, groups(layer), depth, tally_.hidden(layer)));
  if (rows[kPatch].empty()) return tally_.write(out, rows), Result<>();
  Bytes bytes;
  TallyWriter of_both(1, {&bytes});
  tally_.write(of_both, rows);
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
  write_both(out, [&](TallyWriter& part, RunningTally::Layer layer) {
    const abi::TallyView& tally = tally_[layer];
    std::vector<Sieve> by_group(groups(layer).size(), sieves.others);
    for (const auto& [name, sieve] : sieves.by_group) {
      if (const auto group = groups(layer).find(name)) by_group[*group] = sieve;
    }
    const auto excess = [&](std::uint32_t row) { return excess_of(by_group[groups(layer).of(row)], tally, row); };
    TallyRows rows;
    sift(tally, groups(layer), by_group, tally_.hidden(layer), [&](std::uint32_t row) {
      if (excess(row) != 0) rows.push_back(row);
    });
    write_keys(part, {.key_kind = tally.header.key_kind}, 1, tally, rows);
    part.column(abi::Merge::sum, rows.size(), [&](std::size_t i) { return abi::Wide::of(excess(rows[i])); });
  });
  return {};
}

}  // namespace th
