#include "cli/follow/pg_columns.h"

#include "base/contains.h"
#include "ingest/formats/column_names.h"
#include "ingest/write/partition_key.h"

namespace th::follow {

PgColumns PgColumns::match(const Schema& schema, const PgLook& look, const PgNumbers& earlier) {
  PgColumns matched;
  matched.theirs.resize(schema.columns.size());
  const ColumnNames names(schema);
  for (const PgLook::Column& column : look.columns) {
    const std::optional<std::size_t> here = names.find(column.name);
    if (here && (!matched.theirs[*here] || schema.columns[*here].name == column.name)) matched.theirs[*here] = column;
  }
  std::vector<std::uint32_t> in_key;
  for (std::size_t position = 0; const Column& column : schema.columns) {
    std::optional<PgLook::Column>& theirs = matched.theirs[position++];
    if (const auto number = earlier.find(column.id); !column.is_hole() && number != earlier.end()) {
      const auto bound = std::ranges::find(look.columns, number->second, &PgLook::Column::number);
      if (bound != look.columns.end()) theirs = *bound;
    }
    if (theirs && contains(schema.primary_key, column.id)) in_key.push_back(theirs->number);
  }
  const auto key = std::ranges::find_if(look.keys, [&](const PgLook::Key& one) {
    return std::ranges::all_of(one.columns, [&](std::uint32_t number) { return contains(in_key, number); });
  });
  if (key != look.keys.end()) matched.key = *key;
  return matched;
}

PgNumbers PgColumns::numbers(const Schema& schema) const {
  PgNumbers numbers;
  for (std::size_t position = 0; const std::optional<PgLook::Column>& column : theirs) {
    if (column) numbers[schema.columns.at(position).id] = column->number;
    ++position;
  }
  return numbers;
}

bool PgColumns::follows(std::uint32_t number) const {
  return std::ranges::any_of(theirs, [number](const auto& column) { return column && column->number == number; });
}

bool PgColumns::is_unique_part(std::size_t position) const {
  const std::optional<PgLook::Column>& column = theirs.at(position);
  return key && column && contains(key->columns, column->number);
}

std::vector<std::size_t> PgColumns::unique_positions() const {
  std::vector<std::size_t> positions;
  for (std::size_t position = 0; position < theirs.size(); ++position)
    if (is_unique_part(position)) positions.push_back(position);
  return positions;
}

std::vector<PgLook::Column> PgColumns::unique_columns() const {
  std::vector<PgLook::Column> columns;
  for (const std::size_t position : unique_positions()) columns.push_back(theirs[position].value());
  return columns;
}

}  // namespace th::follow
