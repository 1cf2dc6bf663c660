#include "partial/held_tallies.h"

#include "base/check.h"
#include "base/hash.h"
#include "partial/key_set.h"
#include "partial/roll_call.h"
#include "partial/sieve.h"

namespace th {
namespace {

using disclosure::bad_question;
using disclosure::Sieve;

// These two must agree between hosts.
std::uint64_t hash_of(const abi::TallyView& tally, std::size_t row) {
  return tally.header.key_kind == abi::KeyKind::bytes
             ? checksum(tally.bytes_key(row))
             : static_cast<std::uint64_t>(tally.keys.narrow(row)) * 0xd6e8feb86659fd93;
}
std::uint32_t one_of(std::uint32_t count, std::uint64_t hash) {
  return static_cast<std::uint32_t>((hash >> 32) * count >> 32);
}

Result<> write_found(TallyWriter& out, const abi::TallyView& tally, const Groups& /*groups*/, std::string_view named) {
  const auto list = read_key_list(named, tally.header.key_kind);
  if (!list) return bad_question();
  KeySet names(tally.header.key_kind);
  names.insert(*list);
  write_rows(out, tally, names.find(tally).rows);
  return {};
}

Result<> write_found(TallyWriter& out, const abi::TallyView& tally, const Groups& groups,
                     const disclosure::Sieves& sieves) {
  std::vector<Sieve> by_group(groups.size(), sieves.others);
  for (const auto& [name, sieve] : sieves.by_group) {
    if (const auto group = groups.find(name)) by_group[*group] = sieve;
  }
  for (const Sieve& sieve : by_group) {
    for (const std::uint32_t column : {sieve.first, sieve.second}) {
      if (column >= tally.columns.size() || tally.columns[column].header.sparse) return bad_question();
    }
  }
  const auto excess = [&](std::uint32_t row) { return excess_of(by_group[groups.of(row)], tally, row); };
  TallyRows rows;
  sift(tally, groups, by_group, [&](std::uint32_t row) {
    if (excess(row) != 0) rows.push_back(row);
  });
  write_keys(out, {.key_kind = tally.header.key_kind}, 1, tally, rows);
  out.column(abi::Merge::sum, rows.size(), [&](std::size_t i) { return abi::Wide::of(excess(rows[i])); });
  return {};
}

}  // namespace

std::uint64_t HeldTallies::size_bytes() const {
  std::uint64_t total = 0;
  for (const auto& [position, held] : held_) total += held.groups ? held.groups->size_bytes() : 0;
  return total;
}

Result<Bytes> HeldTallies::answer(std::span<const abi::TallyView> tallies, const disclosure::Probe& probe) const {
  const auto held = held_.find(probe.tally);
  if (held == held_.end()) return bad_question();
  const auto& [groups, labels, split] = held->second;
  Bytes told;
  TallyWriter out(std::holds_alternative<disclosure::Relabel>(probe.wanted) ? 3 : 2, {&told});
  const auto write = [&]<class Wanted>(const Wanted& wanted) -> Result<> {
    if constexpr (std::is_same_v<Wanted, disclosure::Relabel>) {
      return labels ? labels->write_answer(out, tallies[probe.tally], wanted) : bad_question();
    } else if constexpr (std::is_same_v<Wanted, disclosure::Lend>) {
      if (!labels) return bad_question();
      labels->write_answer(out, wanted);
      return {};
    } else {
      return groups ? write_found(out, tallies[probe.tally], *groups, wanted) : bad_question();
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
    write_rows(out, tally, split(held->second, tally, slice.count, asked.spread)->slices[slice.index]);
    answered.push_back(asked.position);
  }
  write_roll(out, answered);
  return told;
}

std::shared_ptr<const HeldTallies::Split> HeldTallies::split(const Held& held, const abi::TallyView& tally,
                                                             std::uint32_t count, std::uint32_t spread) const {
  const std::lock_guard lock(mutex_);
  if (held.split && held.split->slices.size() == count && held.split->spread == spread) return held.split;
  TallyRows firsts(held.groups ? held.groups->size() : 1);
  for (std::uint32_t group = 0; held.groups && group < firsts.size(); ++group) {
    firsts[group] = one_of(count, checksum(held.groups->name(group)));
  }
  Split split{spread, std::vector<TallyRows>(count)};
  for (std::uint32_t row = 0; row < tally.size(); ++row) {
    const std::uint32_t first = firsts[held.groups ? held.groups->of(row) : 0];
    split.slices[(first + one_of(spread, hash_of(tally, row))) % count].push_back(row);
  }
  return held.split = std::make_shared<const Split>(std::move(split));
}

}  // namespace th
