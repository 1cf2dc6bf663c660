#include "row_index.h"

#include <numeric>

namespace tallybench {
namespace {

constexpr size_t kChunkRows = 16'384;

size_t chunks(size_t rows) { return (rows + kChunkRows - 1) / kChunkRows; }

void fill_span(const Ledger& ledger, RowIndex& index, RowIndex::Span& span) {
  for (size_t i = span.begin; i < span.end; ++i) {
    const Row row = ledger.row(index.number[i]);
    index.ts[i] = row.ts;
    index.account[i] = row.account;
    index.merchant_id[i] = row.merchant_id;
    index.amount[i] = row.amount;
    index.risk_score[i] = row.risk_score;
    index.kind[i] = row.kind;
    index.country[i] = row.country;
    span.min_ts = std::min(span.min_ts, row.ts);
    span.max_ts = std::max(span.max_ts, row.ts);
    span.max_number = std::max(span.max_number, index.number[i]);
  }
}

// Completes an index that has only its row numbers and the limits of its spans.
void fill_columns(const Ledger& ledger, RowIndex& index, size_t threads) {
  const auto grow = [&](auto&... columns) { (columns.resize(index.number.size()), ...); };
  grow(index.ts, index.account, index.merchant_id, index.amount, index.risk_score, index.kind, index.country);
  parallel_for(index.spans.size(), threads, [&](size_t i) { fill_span(ledger, index, index.spans[i]); });
}

}  // namespace

RowIndex RowIndex::by_time(const Ledger& ledger, int64_t first, int64_t end, size_t threads) {
  RowIndex index;
  index.number.resize(end - first);
  std::iota(index.number.begin(), index.number.end(), first);
  index.spans.resize(2 * chunks(end - first));
  parallel_for(chunks(end - first), threads, [&](size_t chunk) {
    const size_t begin = chunk * kChunkRows;
    const auto rows = std::span(index.number).subspan(begin, std::min(kChunkRows, index.number.size() - begin));
    const size_t on_time = std::ranges::partition(rows, [&](uint32_t row) { return ledger.is_late(row); }).size();
    const size_t stop = begin + rows.size();
    index.spans[2 * chunk] = {.begin = begin, .end = stop - on_time};
    index.spans[(2 * chunk) + 1] = {.begin = stop - on_time, .end = stop};
  });
  fill_columns(ledger, index, threads);
  return index;
}

RowIndex RowIndex::by_account(const Ledger& ledger, int64_t first, int64_t end, std::span<const uint32_t> accounts,
                              size_t threads) {
  std::vector<bool> wanted(ledger.shape().accounts);
  for (const uint32_t account : accounts) wanted[account] = true;

  // A counting sort: `cursors` holds each account's size first, and its next free place afterwards.
  std::vector<std::atomic<uint32_t>> cursors(ledger.shape().accounts);
  const auto for_wanted_rows = [&](const auto& visit) {
    parallel_for(chunks(end - first), threads, [&](size_t chunk) {
      const int64_t begin = first + static_cast<int64_t>(chunk * kChunkRows);
      for (int64_t row = begin; row < std::min<int64_t>(end, begin + int64_t{kChunkRows}); ++row) {
        if (const uint32_t account = ledger.account_of(row); wanted[account]) visit(row, cursors[account]++);
      }
    });
  };
  for_wanted_rows([](int64_t, uint32_t) {});
  RowIndex index;
  uint32_t total = 0;
  for (const uint32_t account : accounts) {
    const uint32_t begin = total;
    total += cursors[account].exchange(begin);
    index.spans.push_back({.begin = begin, .end = total});
  }
  index.number.resize(total);
  for_wanted_rows([&](int64_t row, uint32_t place) { index.number[place] = static_cast<uint32_t>(row); });
  fill_columns(ledger, index, threads);
  return index;
}

}  // namespace tallybench
