#include <algorithm>

#include "base/codec.h"
#include "base/hash.h"
#include "partial/merged.h"
#include "partial/partial.h"
#include "partial/protocol.h"

namespace th {
namespace {

using disclosure::bad_question;

// Must agree between hosts.
std::uint32_t slice_of(const abi::TallyView& tally, std::size_t row, std::uint32_t slices) {
  const std::uint64_t hash = tally.header.key_kind == abi::KeyKind::bytes
                                 ? checksum(tally.bytes_key(row))
                                 : static_cast<std::uint64_t>(tally.keys.narrow(row)) * 0xd6e8feb86659fd93;
  return static_cast<std::uint32_t>((hash >> 32) * slices >> 32);
}

// The rows that `ask` calls for, and in `rest` what then remains.
template <class Score>
TallyRows select_asked(const abi::TallyView& tally, const disclosure::Ask& ask, const KeySet& named, Score score,
                       disclosure::Rest& rest) {
  const Int128 told_above = ask.told_above.value();
  Int128 threshold = std::min(ask.threshold.value(), told_above);
  std::uint64_t told = 0;
  std::uint64_t above = 0;
  for (std::size_t row = 0; threshold < told_above && row < tally.size(); ++row) {
    told += score(row) > told_above ? 1 : 0;
    above += score(row) > threshold && score(row) <= told_above ? 1 : 0;
  }
  // A host that is a little over tells what it may, as others leave slack. Far over means flat data, and a shuffle.
  if (above > ask.most_keys) {
    const bool near = above / 3 <= ask.most_keys;
    const TallyRows best = best_rows(tally, near ? told + ask.most_keys + 1 : 0);
    threshold = best.empty() ? told_above : score(best.back());
  }

  TallyRows rows;
  Int128 next = 0;
  for (std::uint32_t row = 0; row < tally.size(); ++row) {
    const Int128 value = score(row);
    if (value > told_above) continue;
    if (value > threshold || named.contains(tally, row)) rows.push_back(row);
    if (value <= threshold && (rest.keys++ == 0 || value > next)) next = value;
  }
  rest.next = abi::Wide::of(next);
  return rows;
}

Result<Bytes> answer_to(std::span<const abi::TallyView> tallies, const std::vector<disclosure::Ask>& asks) {
  disclosure::Reply reply;
  Bytes told;
  TallyWriter out(asks.size(), {&told});
  for (const disclosure::Ask& ask : asks) {
    if (ask.tally >= tallies.size() || tallies[ask.tally].header.ranking != abi::Ranking::spanning) {
      return bad_question();
    }
    const abi::TallyView& tally = tallies[ask.tally];
    const auto listed = read_key_list(ask.named, tally.header.key_kind);
    if (!listed) return bad_question();
    KeySet named(tally.header.key_kind);
    named.insert(*listed);
    disclosure::Rest& rest = reply.rests.emplace_back(ask.tally, 0, abi::Wide{}, bytes_per_key(tally));
    const auto select = [&](auto score) { return select_asked(tally, ask, named, score, rest); };
    write_rows(out, tally, tally.columns[0].values.visit(select));
  }
  reply.partial = told;
  return encode(reply);
}

Result<Bytes> answer_to(std::span<const abi::TallyView> tallies, const disclosure::Slice& slice) {
  Bytes told;
  TallyWriter out(slice.tallies.size(), {&told});
  for (const std::uint32_t position : slice.tallies) {
    if (position >= tallies.size()) return bad_question();
    const abi::TallyView& tally = tallies[position];
    TallyRows rows(tally.size());
    std::size_t size = 0;
    for (std::uint32_t row = 0; row < tally.size(); ++row) {
      rows[size] = row;
      size += slice_of(tally, row, slice.count) == slice.index ? 1 : 0;
    }
    write_rows(out, tally, std::span(rows).first(size));
  }
  return told;
}

}  // namespace

Result<Bytes> KeptTallies::answer(std::string_view question) const {
  return std::visit([this](const auto& asked) { return answer_to(tallies_->views(), asked); },
                    TH_TRY(decode<disclosure::Question>(question)));
}

std::uint64_t KeptTallies::size_bytes() const {
  std::uint64_t total = tallies_->bytes().capacity();
  for (const abi::TallyView& tally : tallies_->views())
    total += sizeof tally + tally.columns.size() * sizeof(abi::ColumnView);
  return total;
}

Result<Bytes> merge_slice(std::string_view /*question*/, std::span<const Bytes> answers, const abi::Budget& budget) {
  MergedTallies merged;
  for (const Bytes& answer : answers) TH_TRY(merged.add(TH_TRY(read_tallies(answer)), budget));
  return merged.write_final();
}

}  // namespace th
