#include "query/run/sent_rows.h"

#include <absl/container/flat_hash_map.h>

namespace th::query {
namespace {

Result<SentRows::Column> to_sent(const Values& values, Row rows) {
  TH_TRY(check_values(values));
  SentRows::Column column{values.type};
  absl::flat_hash_map<std::string_view, std::int64_t> codes;
  for (Row row = 0; row < rows; ++row) {
    auto cell = static_cast<std::int64_t>(values.cells[row]);
    if (cell != values.cells[row]) return overflow();
    if (values.flags[row] != 0) {
      column.nulls.push_back(row);
    } else if (values.type.kind == Kind::text) {
      const auto [found, is_new] = codes.try_emplace(values.text_at(row), std::ssize(column.texts));
      if (is_new) column.texts.emplace_back(found->first);
      cell = found->second;
    }
    column.cells.push_back(cell);
  }
  if (values.type.kind == Kind::text && column.texts.empty()) column.texts.emplace_back();
  return column;
}

}  // namespace

Result<std::optional<SentRows>> to_sent(const Relation& relation, std::uint64_t most_bytes) {
  SentRows sent{relation.rows};
  for (std::uint64_t size_bytes = 0; const auto& column : relation.columns) {
    size_bytes += relation.rows;
    for (const std::string& text : sent.columns.emplace_back(TH_TRY(to_sent(*column, relation.rows))).texts)
      size_bytes += text.size();
    if (size_bytes > most_bytes) return std::nullopt;
  }
  return sent;
}

bool is_sound(const SentRows& sent) {
  return std::ranges::all_of(sent.columns, [&](const SentRows::Column& column) {
    const auto is_code = [&](std::int64_t cell) { return cell >= 0 && cell < std::ssize(column.texts); };
    return column.cells.size() == sent.rows &&
           std::ranges::all_of(column.nulls, [&](Row row) { return row < sent.rows; }) &&
           (column.type.kind != Kind::text || std::ranges::all_of(column.cells, is_code));
  });
}

Result<Relation> from_sent(const SentRows& sent, Work& work) {
  Relation relation{sent.rows};
  for (const SentRows::Column& column : sent.columns) {
    Values values = TH_TRY(work.new_column(column.type, sent.rows));
    for (const std::int64_t cell : column.cells) values.append(cell);
    for (const Row row : column.nulls) values.flags[row] = kNull;
    TextList texts;
    for (const std::string& text : column.texts) texts.append(text);
    TH_TRY(work.hold(texts.bytes().size()));
    if (column.type.kind == Kind::text) values.texts = std::make_shared<const TextList>(std::move(texts));
    relation.add(std::move(values));
  }
  return relation;
}

}  // namespace th::query
