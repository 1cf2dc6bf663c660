#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/ensure.h"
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

Result<Bytes> answer_to(std::span<const abi::TallyView> tallies, const Abridgement& abridgement,
                        const std::vector<disclosure::Ask>& asks) {
  disclosure::Reply reply;
  Bytes told;
  TallyWriter out(asks.size(), {&told});
  for (const disclosure::Ask& ask : asks) {
    if (ask.tally >= tallies.size() || tallies[ask.tally].header.ranking == abi::Ranking::none) return bad_question();
    const abi::TallyView& tally = tallies[ask.tally];
    disclosure::Rest& rest = reply.rests.emplace_back(ask.tally, 0, abi::Wide{}, bytes_per_key(tally));
    if (tally.header.ranking == abi::Ranking::local) {
      write_rows(out, tally, best_rows(tally, tally.header.keep));
      continue;
    }
    const TallyRows named = TH_TRY(names_in(ask, tally)).find(tally).rows;
    const auto select = [&](auto score) { return select_asked(tally, ask, named, score, rest); };
    write_rows(out, tally, tally.columns[0].values.visit(select));
    if (const auto* unlisted = abridgement.of(ask.tally)) rest.add(unlisted->keys, unlisted->ceiling);
  }
  reply.partial = told;
  return encode(reply);
}

bool needs_whole(std::span<const abi::TallyView> tallies, const Abridgement& abridgement,
                 const std::vector<disclosure::Ask>& asks) {
  return std::ranges::any_of(asks, [&](const disclosure::Ask& ask) {
    const auto* unlisted = abridgement.of(ask.tally);
    if (unlisted == nullptr || ask.tally >= tallies.size()) return false;
    const abi::TallyView& tally = tallies[ask.tally];
    if (tally.header.ranking == abi::Ranking::local || ask.threshold.value() < unlisted->ceiling) return true;
    const Result<KeySet> names = names_in(ask, tally);
    const auto absent = read_key_list(unlisted->absent, tally.header.key_kind);
    return names && names->find(tally).rows.size() + (absent ? names->find(*absent).rows.size() : 0) < names->size();
  });
}

bool needs_whole(std::span<const abi::TallyView> /*tallies*/, const Abridgement& abridgement,
                 const disclosure::Slice& slice) {
  return std::ranges::any_of(slice.tallies, [&](const auto& each) { return abridgement.of(each.position) != nullptr; });
}

// A tally with an ordering is never abridged.
bool needs_whole(std::span<const abi::TallyView> /*tallies*/, const Abridgement& /*abridgement*/,
                 const disclosure::Probe& /*probe*/) {
  return false;
}

// The coordinator was told the leaders and their ceiling, and the whole tallies must bear those out.
Result<> check_leaders(std::span<const abi::TallyView> listed, const Abridgement& abridgement,
                       std::span<const abi::TallyView> whole) {
  TH_ENSURE(whole.size() == listed.size(), "a whole partial has the tallies of the abridged one");
  for (std::uint32_t position = 0; position < listed.size(); ++position) {
    const Abridgement::Unlisted* const unlisted = abridgement.of(position);
    if (unlisted == nullptr || listed[position].header.ranking != abi::Ranking::spanning) continue;
    MergedTally leaders(listed[position]);
    TH_TRY(leaders.add(listed[position]));
    TH_TRY(leaders.expect(whole[position]));
    const KeySet::Matches found = leaders.keys().find(whole[position]);
    TH_ENSURE(found.rows.size() >= leaders.keys().size(), "every leader is in the whole tally");
    for (std::uint32_t row = 0, next = 0; row < whole[position].size(); ++row) {
      const Int128 sum = whole[position].columns[0].values.wide(row).value();
      if (next < found.rows.size() && found.rows[next] == row) {
        TH_ENSURE(sum == leaders.scores()[found.numbers[next++]], "the sum of each leader is exact");
      } else {
        TH_ENSURE(sum <= unlisted->ceiling, "no key but the leaders is above their ceiling");
      }
    }
  }
  return {};
}

}  // namespace

Result<Bytes> KeptTallies::answer(std::string_view question) const {
  const auto answer = [this]<class Asked>(const Asked& asked) -> Result<Bytes> {
    const auto answer_from = [&](std::span<const abi::TallyView> tallies, const Abridgement& abridgement) {
      if constexpr (std::is_same_v<Asked, std::vector<disclosure::Ask>>) {
        return answer_to(tallies, abridgement, asked);
      } else if constexpr (std::is_same_v<Asked, disclosure::Probe>) {
        return held_->answer(asked);
      } else {
        return held_->answer(tallies, asked);
      }
    };
    if (!needs_whole(tallies_->views(), abridgement_, asked)) return answer_from(tallies_->views(), abridgement_);
    TH_PROBE("top_k.needs_whole");
    std::call_once(made_whole_, [this] {
      whole_ = [this]() -> Result<std::shared_ptr<const Tallies>> {
        std::shared_ptr<const Tallies> whole = TH_TRY(TH_TRY(abridgement_.whole()).freeze());
        TH_TRY(check_leaders(tallies_->views(), abridgement_, whole->views()));
        TH_TRY(whole_lease_.adopt(whole->bytes().size()));
        return whole;
      }();
    });
    if (!whole_) return std::unexpected(whole_.error());
    // The other tallies stay as they are, since `held_` knows their rows by number.
    std::vector<abi::TallyView> tallies;
    for (std::uint32_t position = 0; position < tallies_->views().size(); ++position) {
      tallies.push_back((abridgement_.of(position) != nullptr ? *whole_ : tallies_)->views()[position]);
    }
    return answer_from(tallies, {});
  };
  return std::visit(answer, TH_TRY(decode<disclosure::Question>(question)));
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
