#include "rows/block/block_search.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "rows/column/kernels.h"

namespace th::rows {
namespace {

// A vector loop passes over a strip this many times while a binary search is made for each row.
constexpr std::size_t kMostPasses = 128;
// With late rows, the ranges of about this many strips allow an ascending key, and only the first is usually read.
constexpr std::uint32_t kFewStrips = 8;

// A partition's keys mostly turn up in every strip, so they tell strips apart only if the primary key has nothing else.
bool tells_apart(const Shape& shape, std::uint32_t position) {
  return position != shape.partition || shape.primary_key.size() == 1;
}

Value only_value(const ColumnValues& column, ColumnType type) {
  if (!column.nulls.empty() && column.nulls[0] != 0) return {};
  if (type == ColumnType::string) return column.texts[column.numbers[0]];
  if (type == ColumnType::float64) return std::bit_cast<double>(flip_float_bits(column.numbers[0]));
  return column.numbers[0];
}

}  // namespace

BlockSearch::BlockSearch(const Block& block)
    : block_(block),
      reader_(block),
      lead_(*std::ranges::find_if(block.shape().primary_key, std::bind_front(tells_apart, std::cref(block.shape())))) {}

Result<std::shared_ptr<const std::vector<Range>>> BlockSearch::ranks_of(std::uint32_t position) {
  const PartId id{PartKind::key_ranks, position};
  if (auto ranks = block_.find<std::vector<Range>>(id)) return ranks;
  ColumnValues column = TH_TRY(reader_.read_values(position));
  if (!column.texts.empty()) {
    for (std::int64_t& code : column.numbers) code = rank_of(column.texts[code]);
  }
  std::vector<Range> ranks;
  for (Run rest{0, block_.summary().rows}; rest.size() > 0;) {
    const Run strip = rest.first(kStripRows);
    ranks.push_back(Range::of(std::span(column.numbers).subspan(strip.begin, strip.size())));
    rest.begin = strip.end;
  }
  const std::size_t size_bytes = ranks.size() * sizeof(Range) + kPartBytes;
  return block_.keep(id, std::move(ranks), size_bytes);
}

void BlockSearch::plan_rows(const RowBatch& batch, std::uint32_t key, Run rows) {
  const auto token = static_cast<std::uint32_t>(tokens_.size());
  tokens_.push_back({token_of(batch.row(key)[lead_]), key});
  probes_.push_back({rows, {token, token + 1}});
}

Result<std::uint32_t> BlockSearch::plan_strips(const RowBatch& batch, std::span<const std::uint32_t> keys) {
  const Shape& shape = block_.shape();
  const auto first = static_cast<std::uint32_t>(tokens_.size());
  for (const std::uint32_t key : keys) tokens_.push_back({token_of(batch.row(key)[lead_]), key});
  std::ranges::sort(std::span(tokens_).subspan(first), {}, &Token::value);

  struct Column {
    std::shared_ptr<const std::vector<Range>> ranks;
    absl::InlinedVector<std::int64_t, 4> sought;  // The keys' ranks, ascending.
    std::int64_t first_rank = 0;                  // Of the first key.
    bool ranks_are_tokens = false;
  };
  absl::InlinedVector<Column, 2> columns;
  for (const std::uint32_t position : shape.primary_key) {
    if (!tells_apart(shape, position)) continue;
    Column column{TH_TRY(ranks_of(position))};
    for (const std::uint32_t key : keys) column.sought.push_back(rank_of(batch.row(key)[position]));
    column.first_rank = column.sought.front();
    column.ranks_are_tokens = position == lead_ && shape.type(position) != ColumnType::string;
    std::ranges::sort(column.sought);
    columns.push_back(std::move(column));
  }
  std::uint32_t rows_for_first = 0;
  const std::vector<Range>& lead_ranks = *columns[0].ranks;
  const Range lead_sought{columns[0].sought.front(), columns[0].sought.back()};
  for (std::uint32_t strip = 0; strip < lead_ranks.size(); ++strip) {
    if (lead_ranks[strip].max < lead_sought.min || lead_ranks[strip].min > lead_sought.max) continue;
    Run tokens{first, static_cast<std::uint32_t>(tokens_.size())};
    bool allows_first = true;
    for (const Column& column : columns) {
      const Range range = (*column.ranks)[strip];
      const auto place = [&](auto found) { return first + static_cast<std::uint32_t>(found - column.sought.begin()); };
      const Run inside{place(std::ranges::lower_bound(column.sought, range.min)),
                       place(std::ranges::upper_bound(column.sought, range.max))};
      if (inside.size() == 0 || column.ranks_are_tokens) tokens = inside;
      allows_first = allows_first && range.contains(column.first_rank);
    }
    const Run rows = Run{strip * kStripRows, block_.summary().rows}.first(kStripRows);
    if (tokens.size() > 0) probes_.push_back({rows, tokens});
    if (allows_first) rows_for_first += rows.size();
  }
  return rows_for_first;
}

Result<const ColumnView*> BlockSearch::strip_at(std::uint32_t position, std::uint32_t index) {
  OpenStrip& open = open_[position];
  if (!open.rows || open.index != index) {
    open.rows.emplace(TH_TRY(reader_.read_strip(position, index)));
    open.index = index;
  }
  return &open.rows->view();
}

Result<Value> BlockSearch::cell(std::uint32_t row, std::uint32_t position, ColumnType type) {
  if (position >= block_.summary().columns) return Value();
  const std::uint32_t index = row / kStripRows;
  if (OpenStrip& open = open_[position]; open.index != index) {
    open = {index, std::nullopt, TH_TRY(reader_.read_rows(position, {&row, 1}))};
    return only_value(open.lone_row, type);
  }
  return TH_TRY(strip_at(position, index))->value_at(row % kStripRows, type);
}

void BlockSearch::match(const Probe& probe, const ColumnView& column, std::uint32_t first,
                        std::vector<std::uint32_t>& rows) const {
  const Run run{probe.rows.begin - first, probe.rows.end - first};
  const auto tokens = std::span(tokens_).subspan(probe.tokens.begin, probe.tokens.size());
  const bool text = block_.shape().type(lead_) == ColumnType::string;
  if (text || tokens.size() > kMostPasses) {
    for (std::uint32_t row = run.begin; row < run.end; ++row) {
      const std::int64_t token = text ? token_of(column.text_at(row)) : column.values[row];
      if (std::ranges::binary_search(tokens, token, {}, &Token::value)) rows.push_back(first + row);
    }
    return;
  }
  absl::InlinedVector<std::uint64_t, 8> mask(mask_words(run.size()));
  for (std::size_t at = 0; at < tokens.size(); ++at) {
    if (at > 0 && tokens[at].value == tokens[at - 1].value) continue;
    fill_mask(run.size(), mask.data());
    keep_inside(column.values, run, {tokens[at].value, tokens[at].value}, mask.data());
    for_each_set(run.size(), mask.data(), [&](std::uint32_t row) { rows.push_back(probe.rows.begin + row); });
  }
}

Result<> BlockSearch::find(absl::FunctionRef<bool(std::uint32_t)> sought,
                           absl::FunctionRef<Result<>(std::uint32_t, Key)> visit) {
  const Shape& shape = block_.shape();
  std::ranges::sort(probes_, std::greater(), [](const Probe& probe) { return probe.rows.begin; });
  // One read of the whole column costs about as much as single reads of a quarter of its strips.
  std::optional<OwnedColumn> whole;
  if (probes_.size() > std::max(kFewStrips, block_.summary().rows / kStripRows / 4))
    whole.emplace(TH_TRY(reader_.read_whole(lead_)));
  std::vector<std::uint32_t> rows;
  absl::InlinedVector<Value, 8> key(shape.primary_key.back() + 1);
  for (const Probe& probe : std::exchange(probes_, {})) {
    const auto tokens = std::span(tokens_).subspan(probe.tokens.begin, probe.tokens.size());
    if (tokens.size() <= kMostPasses && std::ranges::none_of(tokens, sought, &Token::key)) continue;
    const std::uint32_t strip = probe.rows.begin / kStripRows;
    TH_CHECK((probe.rows.end - 1) / kStripRows == strip);
    const ColumnView& lead = whole ? whole->view() : *TH_TRY(strip_at(lead_, strip));
    const std::uint32_t first = whole ? 0 : strip * kStripRows;
    rows.clear();
    match(probe, lead, first, rows);
    for (const std::uint32_t row : rows) {
      for (const std::uint32_t position : shape.primary_key) {
        const ColumnType type = shape.type(position);
        key[position] = position == lead_ ? lead.value_at(row - first, type) : TH_TRY(cell(row, position, type));
      }
      TH_TRY(visit(row, key));
    }
  }
  return {};
}

}  // namespace th::rows
