#include "partial/taken_rows.h"

#include "base/check.h"

namespace th {

// Null while the tally may stay whole.
Seating::Cells* TakenRows::cells_for(std::uint32_t position, std::size_t rows) {
  const Rosters::Roster* const roster = rosters_.of(position);
  if (roster == nullptr) return nullptr;
  const auto offered = static_cast<double>(offered_[position] += rows);
  if (std::max(offered, expected_rows_ / 2) <= static_cast<double>(roster->most_whole_keys)) return nullptr;
  TH_PROBE("slices.rows_taken");
  return &cells_.try_emplace(position, roster->seating, roster->buckets).first->second;
}

bool TakenRows::take(std::uint32_t position, std::span<const std::int64_t> keys, std::span<const std::int64_t> values) {
  Seating::Cells* const cells = cells_for(position, keys.size());
  return cells != nullptr && cells->add(keys, values);
}

bool TakenRows::take(std::uint32_t position, const CodedTexts& keys, std::span<const std::int64_t> values) {
  Seating::Cells* const cells = cells_for(position, values.size());
  if (cells == nullptr) return false;
  const Rosters::Roster& roster = *rosters_.of(position);
  std::vector<std::int64_t> by_code(keys.code_count);
  for (const std::uint32_t code : keys.used_codes()) {
    const std::string_view text = keys.text_of(code);
    by_code[code] = BucketBounds::token_of(text);
    // Keys outside the roster may share a token, as they do a bucket. None may pass for a key of the roster.
    const std::optional<std::uint32_t> seated = roster.seating.number_of(by_code[code]);
    if (seated && roster.keys.text(*seated) != text) return false;
  }
  std::vector<std::int64_t> tokens(values.size());
  std::ranges::transform(keys.codes, tokens.begin(), [&](std::int64_t code) { return by_code[code]; });
  TH_PROBE("slices.texts_taken");
  return cells->add(tokens, values);
}

Result<SlicePartial> TakenRows::finish(const SlicePartial& like) {
  const std::span<const abi::TallyView> tallies = like.views();
  const auto unfit = [] {
    return fail(Code::failed, "partials_differ", "rows were offered for a tally that is no top");
  };
  if (!empty() && cells_.rbegin()->first >= tallies.size()) return unfit();
  SlicePartial taken;
  taken.edition_ = rosters_.edition();
  Bytes bytes;
  TallyWriter out(tallies.size(), {&bytes});
  for (std::uint32_t position = 0; position < tallies.size(); ++position) {
    const abi::TallyView& tally = tallies[position];
    const auto cells = cells_.find(position);
    if (cells == cells_.end()) {
      write_rows(out, tally, {});
      continue;
    }
    if (tally.header.ranking == abi::Ranking::none || tally.columns.size() != 1) return unfit();
    const Rosters::Roster& roster = *rosters_.of(position);
    BucketBounds::Sum rest(roster.buckets, abi::Merge::sum);
    cells->second.finish(roster.editions, taken.edition_, rest).write(out, tally.header, roster.keys);
    taken.bounds_.resize(position);
    if (!taken.bounds_.emplace_back(rest.finish())) return unfit();
  }
  taken.tallies_ = TH_TRY(Tallies::read(std::move(bytes)));
  return taken;
}

}  // namespace th
