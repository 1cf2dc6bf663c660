#include "partial/evidence.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/ensure.h"

namespace th {

Result<> Evidence::learn(std::size_t source, const abi::TallyView& told, const disclosure::Rest& rest) {
  if (source >= sources_.size()) sources_.resize(source + 1);
  Source& from = sources_[source];
  TallyRows rows = TH_TRY(known_.locate(told));
  if (from.hosts != 0) TH_TRY(check_news(from, told, rows));
  if (from.hosts == 0) {
    TH_ENSURE(!rest.as_before, "a source's first reply says what it holds back");
    from.hosts = std::max(rest.hosts, 1U);
    told_forecast_ &= (rest.told_forecast || rest.keys == 0) && rest.unsure.empty();
  }
  if (!rest.as_before) {
    from.hints = TH_TRY(read_hints(rest.hints));
    from.held_keys = rest.keys;
    from.next = rest.next.value();
    bytes_per_key_ = std::max(bytes_per_key_, rest.bytes_per_key);
  }
  looked_up_.resize(known_.keys().size());
  drop_repeats(from, rows);
  return known_.absorb(told, rows);
}

Result<std::vector<Evidence::Hint>> Evidence::read_hints(std::string_view bytes) {
  std::vector<Hint> hints;
  if (bytes.empty()) return hints;
  const auto list = read_key_list(bytes, known_.keys().kind(), 2);
  if (!list) return disclosure::bad_answer();
  const TallyRows rows = known_.locate_keys(*list);
  hints.reserve(rows.size());
  for (std::size_t i = 0; i < rows.size(); ++i) {
    hints.emplace_back(rows[i], list->columns[0].values.wide(i).value(), list->columns[1].values.wide(i).value());
    TH_ENSURE(hints.back().slack >= 0, "a hint's bound is at least its sum");
  }
  return hints;
}

// The proof has already used what this source said before, so an answer must bear that out.
Result<> Evidence::check_news(const Source& from, const abi::TallyView& told, const TallyRows& rows) const {
  if (rows.empty()) return {};
  std::vector<bool> repeated(known_.keys().size());
  for (const std::uint32_t row : from.told) repeated[row] = true;
  absl::flat_hash_map<std::uint32_t, Int128> hinted;
  for (const Hint& hint : from.hints) hinted[hint.row] = hint.sum + hint.slack;
  for (std::size_t at = 0; at < rows.size(); ++at) {
    if (repeated[rows[at]]) continue;
    TH_ENSURE(from.held_keys != 0, "a source that has told everything has no more keys");
    TH_ENSURE(rows[at] >= looked_up_.size() || !looked_up_[rows[at]], "a key that was looked up has its whole total");
    const auto hint = hinted.find(rows[at]);
    TH_ENSURE(told.columns[0].values.wide(at).value() <= (hint != hinted.end() ? hint->second : from.next),
              "a key that a source held back is within the bound that it gave");
  }
  return {};
}

// A lower threshold uncovers keys that were already given by name.
void Evidence::drop_repeats(Source& from, TallyRows& rows) {
  if (from.told.empty() && from.hints.empty()) {
    from.told = rows;
    return;
  }
  std::vector<bool> told(known_.keys().size());
  for (const std::uint32_t row : from.told) told[row] = true;
  for (std::uint32_t& row : rows) {
    if (told[row]) {
      row = MergedTally::kSkip;
    } else {
      told[from.told.emplace_back(row)] = true;
    }
  }
  std::erase_if(from.hints, [&](const Hint& hint) { return told[hint.row]; });
}

void Evidence::note_looked_up(const abi::TallyView& names) {
  for (const std::uint32_t row : known_.keys().find(names).numbers) looked_up_[row] = true;
}

void Evidence::note_forecast(const abi::TallyView& names) {
  if (!told_forecast_) return;
  const KeySet::Matches found = known_.keys().find(names);
  for (const std::uint32_t number : found.numbers) looked_up_[number] = true;
}

Evidence::Bounds Evidence::bound() const {
  const std::span<const Int128> scores = known_.scores();
  Bounds bounds{.upper = {scores.begin(), scores.end()}, .guess = {scores.begin(), scores.end()}};
  std::vector<std::uint32_t> tellers(scores.size());
  std::uint32_t open = 0;
  for (const Source& source : sources_) {
    if (source.held_keys == 0) continue;
    const Int128 ceiling = std::max<Int128>(source.next, 0);
    ++open;
    bounds.open_hosts += source.hosts;
    bounds.held_keys += source.held_keys;
    bounds.untold += ceiling;
    for (const std::uint32_t row : source.told) {
      bounds.upper[row] -= ceiling;
      ++tellers[row];
    }
    for (const Hint& hint : source.hints) {
      bounds.upper[hint.row] += hint.sum + hint.slack - ceiling;
      bounds.guess[hint.row] += hint.sum;
    }
  }
  for (std::uint32_t row = 0; row < scores.size(); ++row) {
    if (looked_up_[row] || tellers[row] >= open) {
      bounds.upper[row] = bounds.guess[row] = scores[row];
      bounds.exact.push_back(row);
    } else {
      bounds.upper[row] += bounds.untold;
      bounds.inexact.push_back(row);
    }
  }
  return bounds;
}

std::optional<disclosure::Ask> Evidence::ask(std::size_t source, const Bounds& bounds, Int128 threshold,
                                             std::uint64_t most_keys, std::string_view named) const {
  const Source& from = sources_[source];
  if (from.held_keys == 0) return std::nullopt;
  if (threshold > 0) threshold = threshold < kAboveAll / from.hosts ? threshold * from.hosts : from.next;
  const auto share = static_cast<std::uint64_t>(Int128{most_keys} * from.held_keys / bounds.held_keys);
  return disclosure::Ask{.told_above = abi::Wide::of(from.next),
                         .threshold = abi::Wide::of(std::min(threshold, from.next)),
                         .most_keys = share + kKeysBeyondAShare,
                         .named = named};
}

std::uint32_t Evidence::hosts() const {
  std::uint32_t total = 0;
  for (const Source& source : sources_) total += source.hosts;
  return total;
}

std::uint64_t Evidence::total_keys() const {
  std::uint64_t total = 0;
  for (const Source& source : sources_) total += source.told.size() + source.held_keys;
  return total;
}

std::uint64_t Evidence::size_bytes() const {
  std::uint64_t total = 0;
  for (const Source& source : sources_) {
    total += sizeof source + source.told.size() * sizeof source.told[0] + source.hints.size() * sizeof(Hint);
  }
  return total;
}

}  // namespace th
