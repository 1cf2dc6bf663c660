#include "batch.h"

namespace tallybench {

void Span::clear() {
  std::tie(min_ts, max_ts, last_born, first_died) = std::tuple(INT64_MAX, INT64_MIN, 0, kNever);
  const auto empty = [](auto&... columns) { (columns.clear(), ...); };
  empty(ts, born, died, account, merchant_id, amount, risk_score, kind, country);
}

void Span::add(const Version& version) {
  min_ts = std::min(min_ts, version.ts);
  max_ts = std::max(max_ts, version.ts);
  last_born = std::max(last_born, version.born);
  first_died = std::min(first_died, version.died);
  ts.push_back(version.ts);
  born.push_back(version.born);
  died.push_back(version.died);
  account.push_back(version.account);
  merchant_id.push_back(version.merchant_id);
  amount.push_back(version.amount);
  risk_score.push_back(version.risk_score);
  kind.push_back(version.kind);
  country.push_back(version.country);
}

KeyedVersions::KeyedVersions(uint32_t Row::* key, uint32_t key_end, std::span<const uint32_t> keys, size_t chunks)
    : key_(key), slots_(keys.empty() ? 0 : key_end, kNoSlot), offered_(chunks), by_key_(keys.size()) {
  for (uint32_t slot = 0; const uint32_t each : keys) slots_[each] = slot++;
}

void KeyedVersions::gather(size_t threads) {
  parallel_for(kShards, threads, [&](size_t shard) {
    for (size_t slot = shard; slot < by_key_.size(); slot += kShards) by_key_[slot].clear();
    for (auto& chunk : offered_) {
      for (const Version& version : chunk.at(shard)) by_key_[slots_[version.*key_]].push_back(version);
      chunk.at(shard).clear();
    }
  });
}

Batch::Batch(const Ledger& ledger, int64_t oldest, int64_t newest, std::span<const uint32_t> accounts,
             std::span<const uint32_t> merchants, size_t threads)
    : ledger_(&ledger),
      oldest_(oldest),
      threads_(threads),
      corrections_(ledger.corrections(0, newest)),
      spans_(kSpansAChunk * kRows / kChunkRows),
      accounts_(&Row::account, ledger.held_accounts(), accounts, kRows / kChunkRows),
      merchants_(&Row::merchant_id, ledger.shape().merchants + 1, merchants, kRows / kChunkRows) {
  std::ranges::stable_sort(corrections_, {}, &Correction::target);
}

void Batch::fill(int64_t first, int64_t end, bool by_time) {
  parallel_for(kRows / kChunkRows, threads_, [&](size_t chunk) {
    const int64_t begin = first + (static_cast<int64_t>(chunk) * kChunkRows);
    fill_chunk(chunk, begin, std::min(end, begin + kChunkRows), by_time);
  });
  accounts_.gather(threads_);
  merchants_.gather(threads_);
}

template <typename Keep>
void Batch::follow(int64_t number, std::span<const Correction> corrections, const Keep& keep) const {
  Version version{ledger_->row(number), number};
  bool is_stored = true;
  bool has_twin = false;
  for (const Correction& correction : corrections) {
    if (correction.action == Action::kInsert) {
      if (!std::exchange(has_twin, true)) keep({ledger_->twin(number), correction.with});
      continue;
    }
    if (is_stored && correction.with >= oldest_) keep({version, version.born, correction.with});
    is_stored = correction.action == Action::kReplace;
    version.amount = correction.amount;
    version.born = correction.with;
  }
  if (is_stored) keep(version);
}

void Batch::fill_chunk(size_t chunk, int64_t first, int64_t end, bool by_time) {
  Span& on_time = spans_[kSpansAChunk * chunk];
  Span& late = spans_[(kSpansAChunk * chunk) + 1];
  Span& changing = spans_[(kSpansAChunk * chunk) + 2];
  for (Span* span : {&on_time, &late, &changing}) span->clear();
  auto next = std::ranges::lower_bound(corrections_, first, {}, &Correction::target);
  for (int64_t number = first; number < end; ++number) {
    const auto own = next;
    while (next != corrections_.end() && next->target == number) ++next;
    if (!by_time && own == next && !accounts_.wants(ledger_->account_of(number)) &&
        !merchants_.wants(ledger_->merchant_of(number)))
      continue;
    Span* span = ledger_->is_late(number) ? &late : &on_time;
    if (own != next && std::prev(next)->with >= oldest_) span = &changing;
    follow(number, {own, next}, [&](const Version& version) {
      if (by_time) span->add(version);
      accounts_.offer(chunk, version);
      merchants_.offer(chunk, version);
    });
  }
}

}  // namespace tallybench
