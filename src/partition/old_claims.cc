#include "partition/old_claims.h"

#include <cstring>
#include <limits>

#include "base/codec.h"
#include "base/hash.h"

namespace th {
namespace {

// The table's columns. The last six are a SourceClaim.
constexpr std::array kNames{"token",      "hash",     "place",      "base_rows", "base_digest",
                            "base_check", "end_rows", "end_digest", "end_check"};
constexpr std::uint32_t kFirstOfClaim = 3;
using ClaimWords = std::array<std::int64_t, kNames.size() - kFirstOfClaim>;

std::vector<Value> row_of(SourceKey key, std::int64_t order = 0, const SourceClaim& claim = {}) {
  std::vector<Value> row{key.partition_token, key.hash, order};
  for (const std::int64_t word : std::bit_cast<ClaimWords>(claim)) row.emplace_back(word);
  return row;
}

// Of the stored row with the primary key of `row`.
Result<std::optional<rows::Place>> place_in(rows::Table& table, std::span<const Value> row) {
  if (table.unused()) return std::nullopt;
  return TH_TRY(rows::find_rows(table.version(), *table.locators(), {row.size(), {row.begin(), row.end()}}))[0].stored;
}

Result<std::optional<std::int64_t>> stored_number(rows::Table& table, std::span<const Value> row,
                                                  std::uint32_t position) {
  const auto stored = TH_TRY(place_in(table, row));
  if (!stored) return std::nullopt;
  rows::RowReader reader(table.version());
  const Value cell = TH_TRY(reader.cell(*stored, position));
  const auto* number = std::get_if<std::int64_t>(&cell);
  return number != nullptr ? std::optional(*number) : std::nullopt;
}

struct Holder {
  decltype(WriteId::id) id{};
  std::int64_t until_us = 0;  // By the write clock.
};

// Replicas rest on it, so it is fixed for ever.
WriteId id_of(TableId table, SourceKey key) {
  WriteId write;
  const Digest digest = sha256(fmt::format("hold {} {} {}", table.value, key.partition_token, key.hash));
  std::memcpy(write.id.data(), digest.data(), write.id.size());
  return write;
}

Result<std::vector<Holder>> live_holders(WriteMemory& writes, const WriteId& id) {
  const std::optional<Bytes> stored = TH_TRY(writes.recall(id));
  auto holders = decode<std::vector<Holder>>(stored.value_or(Bytes())).value_or(std::vector<Holder>());
  std::erase_if(holders, [&](const Holder& holder) { return holder.until_us < writes.clock_us(); });
  return holders;
}

}  // namespace

Result<bool> is_source_held(WriteMemory& writes, TableId table, SourceKey key) {
  return !TH_TRY(live_holders(writes, id_of(table, key))).empty();
}

Result<> change_source_hold(WriteMemory& writes, TableId table, SourceKey key, const SourceHold& hold,
                            std::int64_t place) {
  const WriteId id = id_of(table, key);
  std::vector<Holder> holders = TH_TRY(live_holders(writes, id));
  std::erase_if(holders, [&](const Holder& holder) { return holder.id == hold.deletion.id; });
  if (!hold.ends) holders.push_back({hold.deletion.id, writes.end_of_resends(hold.deletion)});
  std::int64_t until_us = writes.clock_us();
  for (const Holder& holder : holders) until_us = std::max(until_us, holder.until_us);
  return writes.put(id, encode(holders), until_us, place);
}

SourceKey source_key(const Schema& schema, std::span<const Value> row) {
  const auto token = [&](ColumnId column) {
    return rows::token_of(row[static_cast<std::size_t>(schema.find(column) - schema.columns.data())]);
  };
  std::uint64_t hash = 0;
  for (const ColumnId column : schema.primary_key) hash = rows::mix_key(hash, token(column));
  return {token(schema.partition_by), static_cast<std::int64_t>(hash)};
}

std::shared_ptr<const rows::Shape> OldClaims::shape(rows::Shapes& shapes) {
  Schema schema{.partition_by = ColumnId(1), .order_by = ColumnId(3), .primary_key = {ColumnId(1), ColumnId(2)}};
  ColumnId id;
  for (const char* name : kNames) schema.columns.push_back({ColumnId(++id.value), name});
  // No table of a user gets this id.
  return shapes.get(TableId(std::numeric_limits<decltype(TableId::value)>::max()), schema);
}

Result<std::optional<std::int64_t>> OldClaims::find_order(SourceKey key) {
  return stored_number(table_, row_of(key), kFirstOfClaim - 1);
}

Result<std::optional<SourceClaim>> OldClaims::find(SourceKey key) {
  const auto stored = TH_TRY(place_in(table_, row_of(key)));
  if (!stored) return std::nullopt;
  rows::RowReader reader(table_.version());
  ClaimWords words{};
  for (std::uint32_t at = 0; at < words.size(); ++at)
    words[at] = std::get<std::int64_t>(TH_TRY(reader.cell(*stored, kFirstOfClaim + at)));
  return std::bit_cast<SourceClaim>(words);
}

Result<bool> OldClaims::swap(rows::Table& owner, std::span<const Value> row, const SourceSwap& swap) {
  const SourceKey key = source_key(owner.shape().schema, row);
  const std::optional<SourceClaim> present = TH_TRY(find(key));
  if (!swap.wanted || (present != swap.expected && present != swap.wanted)) return false;
  const auto position = owner.shape().order;
  const auto* given = position ? std::get_if<std::int64_t>(&row[*position]) : nullptr;
  std::int64_t order = std::max(given != nullptr ? *given : 0, TH_TRY(find_order(key)).value_or(INT64_MIN));
  if (position && swap.lasts_with_row)
    order = std::max(order, TH_TRY(stored_number(owner, row, *position)).value_or(order));
  TH_TRY(put(key, order, *swap.wanted));
  return true;
}

Result<> OldClaims::prolong(const rows::Shape& owner, const EncodedRows& rows) {
  if (!owner.order || table_.unused()) return {};
  return rows.for_each_slice([&, position = *owner.order](const RowBatch& slice, std::uint32_t /*first*/) -> Result<> {
    RowBatch keys{kNames.size()};
    for (std::uint32_t row = 0; row < slice.rows(); ++row)
      std::ranges::copy(row_of(source_key(owner.schema, slice.row(row))), std::back_inserter(keys.cells));
    const std::vector<rows::Match> claims = TH_TRY(rows::find_rows(table_.version(), *table_.locators(), keys));
    for (std::uint32_t row = 0; row < slice.rows(); ++row) {
      const auto* order = std::get_if<std::int64_t>(&slice.row(row)[position]);
      if (order == nullptr || !claims[claims[row].first].stored) continue;
      const SourceKey key = source_key(owner.schema, slice.row(row));
      if (TH_TRY(find_order(key)).value_or(INT64_MAX) >= *order) continue;
      if (const std::optional<SourceClaim> claim = TH_TRY(find(key))) TH_TRY(put(key, *order, *claim));
    }
    return {};
  });
}

Result<> OldClaims::put(SourceKey key, std::int64_t order, const SourceClaim& claim) {
  RowBatchBuilder builder(table_.shape().schema);
  builder.append(row_of(key, order, claim));
  const Bytes bytes = std::move(builder).finish();
  std::ignore = TH_TRY(table_.write(TH_TRY(table_.open_rows(bytes)), OnConflict::replace));
  return {};
}

Result<> OldClaims::erase(SourceKey key) {
  RowBatchBuilder keys(table_.shape().schema);
  keys.append(row_of(key));
  return erase({}, std::move(keys));
}

Result<> OldClaims::erase(const rows::Shape& owner, const abi::Values& partition_keys,
                          const EncodedRows& primary_keys) {
  std::vector<std::int64_t> tokens;
  if (const auto* numbers = std::get_if<std::vector<std::int64_t>>(&partition_keys)) tokens = *numbers;
  if (const auto* texts = std::get_if<std::vector<std::string>>(&partition_keys)) {
    for (const std::string_view text : *texts) tokens.push_back(rows::token_of(text));
  }
  TH_TRY(erase(std::move(tokens), RowBatchBuilder(table_.shape().schema)));
  return primary_keys.for_each_slice([&](const RowBatch& slice, std::uint32_t /*first*/) {
    RowBatchBuilder keys(table_.shape().schema);
    for (std::uint32_t row = 0; row < slice.rows(); ++row)
      keys.append(row_of(source_key(owner.schema, slice.row(row))));
    return erase({}, std::move(keys));
  });
}

Result<> OldClaims::erase(std::vector<std::int64_t> partition_tokens, RowBatchBuilder keys) {
  const Bytes bytes = std::move(keys).finish();
  std::ignore = TH_TRY(table_.erase(std::move(partition_tokens), TH_TRY(table_.open_rows(bytes))));
  return {};
}

}  // namespace th
