#include <algorithm>

#include "base/codec.h"
#include "base/memory_account.h"
#include "partial/held_tallies.h"
#include "partial/merged.h"
#include "partial/partial.h"
#include "partial/protocol.h"

namespace th {
namespace {

using disclosure::bad_question;

// The rows that `ask` calls for, and in `rest` what then remains.
template <class Score>
TallyRows select_asked(const abi::TallyView& tally, const disclosure::Ask& ask, const TallyRows& named, Score score,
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
  std::ranges::copy_if(named, std::back_inserter(rows), [&](std::uint32_t row) { return score(row) <= threshold; });
  rest.as_before = threshold == told_above;
  Int128 next = 0;
  for (std::uint32_t row = 0; !rest.as_before && row < tally.size(); ++row) {
    const Int128 value = score(row);
    if (value > told_above) continue;
    if (value > threshold) rows.push_back(row);
    if (value <= threshold && (rest.keys++ == 0 || value > next)) next = value;
  }
  rest.next = abi::Wide::of(next);
  return rows;
}

Result<KeySet> names_in(const disclosure::Ask& ask, const abi::TallyView& tally) {
  const auto list = read_key_list(ask.named, tally.header.key_kind);
  if (!list) return bad_question();
  KeySet names(tally.header.key_kind);
  names.insert(*list);
  return names;
}

Result<Bytes> answer_to(std::span<const abi::TallyView> tallies, const std::vector<disclosure::Ask>& asks) {
  disclosure::Reply reply;
  Bytes told;
  TallyWriter out(asks.size(), {&told});
  MemoryAccount::Lease lease;
  const auto tell = [&](const abi::TallyView& tally, const TallyRows& rows) -> Result<> {
    TH_TRY(lease.cover(told.size() + rows.size() * reply.rests.back().bytes_per_key));
    write_rows(out, tally, rows);
    return {};
  };
  for (const disclosure::Ask& ask : asks) {
    if (ask.tally >= tallies.size() || tallies[ask.tally].header.ranking == abi::Ranking::none) return bad_question();
    const abi::TallyView& tally = tallies[ask.tally];
    disclosure::Rest& rest = reply.rests.emplace_back(ask.tally, 0, abi::Wide{}, bytes_per_key(tally));
    if (tally.header.ranking == abi::Ranking::local) {
      TH_TRY(tell(tally, best_rows(tally, tally.header.keep)));
      continue;
    }
    const TallyRows named = TH_TRY(names_in(ask, tally)).find(tally).rows;
    const auto select = [&](auto score) { return select_asked(tally, ask, named, score, rest); };
    TH_TRY(tell(tally, tally.columns[0].values.visit(select)));
  }
  reply.partial = told;
  Bytes bytes;
  bytes.reserve(told.size() + asks.size() * 2 * sizeof(disclosure::Rest) + sizeof reply);
  abi::Writer(bytes).put(reply);
  return bytes;
}

}  // namespace

Result<Bytes> KeptTallies::answer(std::string_view question) const {
  const auto asked = TH_TRY(decode<disclosure::Question>(question));
  if (const auto* probe = std::get_if<disclosure::Probe>(&asked)) return held_->answer(*probe);
  if (const auto* slice = std::get_if<disclosure::Slice>(&asked)) return held_->answer(tallies_->views(), *slice);
  return answer_to(tallies_->views(), std::get<std::vector<disclosure::Ask>>(asked));
}

std::uint64_t KeptTallies::size_bytes() const {
  std::uint64_t total = tallies_->bytes().size() + (held_ ? held_->size_bytes() : 0);
  for (const abi::TallyView& tally : tallies_->views()) {
    total += sizeof tally + tally.columns.size() * sizeof(abi::ColumnView);
  }
  return total;
}

Result<Bytes> merge_slice(std::string_view question, std::span<const Bytes> answers, const abi::Budget& budget) {
  const auto decoded = TH_TRY(decode<disclosure::Question>(question));
  const auto* const slice = std::get_if<disclosure::Slice>(&decoded);
  if (slice == nullptr) return bad_question();
  MergedTallies merged;
  for (const Bytes& answer : answers) TH_TRY(merged.add(TH_TRY(read_tallies(answer)), budget));
  if (merged.tallies().size() != slice->tallies.size() + 1) return disclosure::bad_answer();
  for (std::size_t i = 0; i < slice->tallies.size(); ++i) {
    if (const auto& ordering = slice->tallies[i].ordering) TH_TRY(merged.tallies()[i].keep_winners(*ordering));
  }
  return merged.write([](std::uint32_t /*position*/, const MergedTally& tally) { return tally.leaders(); });
}

}  // namespace th
