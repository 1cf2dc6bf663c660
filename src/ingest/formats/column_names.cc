#include "ingest/formats/column_names.h"

#include "ingest/formats/bad_input.h"
#include "ingest/formats/row_numbers.h"
#include "rows/block/loose_name.h"
#include "rows/column/history.h"

namespace th {

ColumnNames::ColumnNames(const Schema& schema) : schema_(schema) {
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  for (std::size_t at = 0; at < schema.columns.size(); ++at) {
    // A file's own column Row or Digest is not one of these.
    if (schema.columns[at].is_hole() || (numbering && (at == numbering->row || at == numbering->digest))) continue;
    const auto [entry, added] = loose_.emplace(loose_name(schema.columns[at].name), at);
    if (!added || entry->first.empty()) entry->second.reset();
    has_twins_ = has_twins_ || !added;
  }
  for (std::size_t at = 0; at < schema.columns.size(); ++at) {
    const Column& column = schema.columns[at];
    for (const FormerColumn& former : *column.past) {
      const std::string loose = loose_name(former.name);
      if (!column.is_hole() && !loose.empty() && former_owner(schema, former.name) == &column)
        loose_.emplace(loose, at);
    }
  }
}

std::optional<std::size_t> ColumnNames::find(std::string_view name) const {
  const Column* exact = schema_.find(name);
  if (exact == nullptr) exact = former_owner(schema_, name);
  if (exact != nullptr)
    return exact->is_hole() ? std::nullopt : std::optional<std::size_t>(exact - schema_.columns.data());
  const auto found = loose_.find(loose_name(name));
  return found == loose_.end() ? std::nullopt : found->second;
}

bool ColumnNames::fits_several(std::string_view name) const {
  if (!has_twins_) return false;
  const std::string loose = loose_name(name);
  return !loose.empty() && loose_.contains(loose) && !find(name) && former_owner(schema_, name) == nullptr;
}

std::unexpected<Error> several_columns(std::uint64_t line, std::string_view name) {
  return at_place(line, quoted_text(name), ambiguous("the name fits several columns; spell it as the table does"));
}

std::unexpected<Error> ColumnNames::unknown(std::uint64_t line, std::string_view name) const {
  return at_place(
      line, quoted_text(name),
      fail(Code::bad_request, "unknown_column",
           "the table has no such column{}; set unknown_columns=ignore to leave it out", fate_of(schema_, name)));
}

}  // namespace th
