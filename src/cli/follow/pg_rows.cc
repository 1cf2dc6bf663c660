#include "cli/follow/pg_rows.h"

#include "base/check.h"
#include "base/contains.h"
#include "cli/follow/feed_options.h"
#include "ingest/formats/bad_input.h"
#include "ingest/write/partition_key.h"

namespace th::follow {

PgRows::PgRows(const Schema& schema, PgColumns columns, const ReadOptions& options, PgEncoding& encoding,
               PgKeyForms& keys)
    : schema_(schema),
      columns_(std::move(columns)),
      options_(options),
      encoding_(encoding),
      keys_(keys),
      cells_(options),
      width_(schema.columns.size()) {
  for (std::size_t at = 0; at < width_; ++at) places_.emplace_back(at);
}

// While the catalog has its hash, each followed column has kept its name.
std::optional<std::size_t> PgRows::place_of(std::size_t position,
                                            std::span<const pg::Relation::Column> described) const {
  const std::optional<PgLook::Column>& theirs = columns_.theirs[position];
  const auto found = theirs ? std::ranges::find(described, theirs->name, &pg::Relation::Column::name) : described.end();
  return found == described.end() ? std::nullopt : std::optional<std::size_t>(found - described.begin());
}

bool PgRows::describe(std::span<const pg::Relation::Column> described) {
  width_ = described.size();
  bool has_all = true;
  for (std::size_t position = 0; position < places_.size(); ++position) {
    places_[position] = place_of(position, described);
    has_all = has_all && (places_[position] || !columns_.theirs[position]);
  }
  return has_all;
}

std::optional<std::size_t> PgRows::find_unidentified(std::span<const pg::Relation::Column> described) const {
  for (const ColumnId id : schema_.primary_key) {
    const std::size_t position = position_of(schema_, id);
    const std::optional<std::size_t> place = place_of(position, described);
    if (!place || !described[*place].in_identity) return position;
  }
  return std::nullopt;
}

Result<> PgRows::check_options() const { return check_marks(cells_.marks(), schema_, options_); }

Result<> PgRows::arrange(const pg::Tuple& tuple, const std::optional<pg::Tuple>& before, Row& row) const {
  using enum pg::Field::Kind;
  if (tuple.size() != width_ || (before && before->size() != width_))
    return fail(Code::failed, "postgres", "PostgreSQL has sent a row of {} columns, not {}", tuple.size(), width_);
  row.fields.clear();
  row.converted.clear();
  for (const std::optional<std::size_t> at : places_) {
    pg::Field& field = row.fields.emplace_back(at ? tuple[*at] : pg::Field{null});
    if (at && field.kind == unchanged && before && (*before)[*at].kind == text) field = (*before)[*at];
    if (!encoding_.changes(field.text)) continue;
    const auto& converted = row.converted[row.fields.size() - 1] = TH_TRY(encoding_.to_utf8(field.text));
    if (converted) field.text = *converted;
  }
  return {};
}

Result<> PgRows::read(Row& row) {
  row.values.assign(places_.size(), Value());
  for (std::size_t position = 0; position < places_.size(); ++position) TH_TRY(read_cell(position, row));
  return {};
}

Result<> PgRows::read_key(Row& row) {
  row.values.assign(places_.size(), Value());
  for (const ColumnId id : schema_.primary_key) TH_TRY(read_cell(position_of(schema_, id), row));
  return {};
}

Result<> PgRows::read_cell(std::size_t position, Row& row) {
  const Column& column = schema_.columns[position];
  const pg::Field& field = row.fields.at(position);
  TH_CHECK(field.kind != pg::Field::Kind::unchanged);
  if (const auto converted = row.converted.find(position); converted != row.converted.end() && !converted->second)
    return bad_value("column {}: its text has no form in UTF-8", column.name);
  const bool means_null = field.text == options_.null_text && !contains(schema_.primary_key, column.id) &&
                          (column.type != ColumnType::string || !field.text.empty());
  if (field.kind == pg::Field::Kind::text && !means_null) {
    row.values[position] = TH_TRY(read_text(position, field.text));
  } else if (!column.nullable) {
    return bad_value("column {}: there is no value, and the column is not nullable", column.name);
  }
  return {};
}

Result<Value> PgRows::read_text(std::size_t position, std::string_view text) {
  const Column& column = schema_.columns[position];
  const std::optional<PgLook::Column>& theirs = columns_.theirs[position];
  const PgSpelling spelling = theirs ? theirs->spelling : PgSpelling::literal;
  Result<Value> value = read_value(cells_, column, text, spelling);
  if (!value) return bad_value("column {}: {}", column.name, value.error().detail);
  if (spelling == PgSpelling::text && column.type != ColumnType::string && columns_.is_unique_part(position)) {
    TH_TRY(check_sole_spelling(column, text));
    TH_TRY(keys_.admit(column, text, std::get<std::int64_t>(*value), options_));
  }
  return value;
}

}  // namespace th::follow
