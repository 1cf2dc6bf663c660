#include "partial/held_tallies.h"

#include "base/check.h"
#include "base/hash.h"
#include "partial/roll_call.h"

namespace th {
namespace {

using disclosure::bad_question;

// These two must agree between hosts.
std::uint64_t hash_of(const abi::TallyView& tally, std::size_t row) {
  return tally.header.key_kind == abi::KeyKind::bytes
             ? checksum(tally.bytes_key(row))
             : static_cast<std::uint64_t>(tally.keys.narrow(row)) * 0xd6e8feb86659fd93;
}
std::uint32_t one_of(std::uint32_t count, std::uint64_t hash) {
  return static_cast<std::uint32_t>((hash >> 32) * count >> 32);
}

}  // namespace

std::uint64_t HeldTallies::size_bytes() const {
  std::uint64_t total = 0;
  for (const auto& [position, held] : held_)
    total += held.contestant ? held.contestant->groups(RunningTally::kBase).size_bytes() : 0;
  return total;
}

Result<Bytes> HeldTallies::answer(const disclosure::Probe& probe) const {
  const auto held = held_.find(probe.tally);
  if (held == held_.end()) return bad_question();
  const auto& [contestant, labels, split] = held->second;
  Bytes told;
  TallyWriter out(std::holds_alternative<disclosure::Relabel>(probe.wanted) ? 3 : 2, {&told});
  const auto write = [&]<class Wanted>(const Wanted& wanted) -> Result<> {
    if constexpr (std::is_same_v<Wanted, disclosure::Relabel>) {
      return labels ? labels->write_answer(out, wanted) : bad_question();
    } else if constexpr (std::is_same_v<Wanted, disclosure::Lend>) {
      if (!labels) return bad_question();
      labels->write_answer(out, wanted);
      return {};
    } else {
      return contestant ? contestant->write_answer(out, wanted) : bad_question();
    }
  };
  TH_TRY(std::visit(write, probe.wanted));
  write_roll(out, {&probe.tally, 1});
  return told.size() <= probe.most_bytes ? told : Bytes();
}

Result<Bytes> HeldTallies::answer(std::span<const abi::TallyView> tallies, const disclosure::Slice& slice) const {
  if (slice.index >= slice.count || slice.count > disclosure::Slice::kMostSlices) return bad_question();
  Bytes told;
  TallyWriter out(slice.tallies.size() + 1, {&told});
  TallyRows answered;
  for (const disclosure::Slice::Tally& asked : slice.tallies) {
    if (asked.position >= tallies.size()) return bad_question();
    const abi::TallyView& tally = tallies[asked.position];
    const auto held = held_.find(asked.position);
    if (held == held_.end()) {
      write_rows(out, tally, {});
      continue;
    }
    const std::shared_ptr<const Split> all = split(held->second, tally, slice.count, asked.spread);
    const RunningTally::Rows& rows = all->slices[slice.index];
    const std::optional<Contestant>& contestant = held->second.contestant;
    contestant ? contestant->tally().write(out, rows) : write_rows(out, tally, rows[RunningTally::kBase]);
    answered.push_back(asked.position);
  }
  write_roll(out, answered);
  return told;
}

std::shared_ptr<const HeldTallies::Split> HeldTallies::split(const Held& held, const abi::TallyView& tally,
                                                             std::uint32_t count, std::uint32_t spread) const {
  const std::lock_guard lock(mutex_);
  if (held.split && held.split->slices.size() == count && held.split->spread == spread) return held.split;
  Split split{spread, std::vector<RunningTally::Rows>(count)};
  const auto deal = [&](RunningTally::Layer layer, const abi::TallyView& rows, const Groups& groups,
                        std::span<const std::uint32_t> hidden) {
    TallyRows firsts(groups.size());
    for (std::uint32_t group = 0; group < firsts.size(); ++group)
      firsts[group] = one_of(count, checksum(groups.name(group)));
    for (std::uint32_t row = 0; row < rows.size(); ++row) {
      if (!hidden.empty() && hidden.front() == row) {
        hidden = hidden.subspan(1);
      } else {
        split.slices[(firsts[groups.of(row)] + one_of(spread, hash_of(rows, row))) % count][layer].push_back(row);
      }
    }
  };
  if (const std::optional<Contestant>& own = held.contestant) {
    for (const RunningTally::Layer layer : RunningTally::kLayers)
      deal(layer, own->tally()[layer], own->groups(layer), own->tally().hidden(layer));
  } else {
    deal(RunningTally::kBase, tally, Groups({}, tally), {});
  }
  return held.split = std::make_shared<const Split>(std::move(split));
}

}  // namespace th
