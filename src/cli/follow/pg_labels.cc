#include "cli/follow/pg_labels.h"

namespace th::follow {
namespace {

void add_elements(char layer, std::string_view text, std::vector<std::string>& elements) {
  if (layer == 'r' && text == "empty") return;
  if (layer != 'r') {  // The bounds of an array may come first.
    text.remove_prefix(text.find('{') + 1);
    text = text.substr(0, text.size() - 1);
  }
  const std::string_view marks = layer == 'a' ? "{,}" : "[(,)]";
  for (std::size_t at = 0; at < text.size(); ++at) {
    const std::size_t start = at;
    std::string element;
    for (bool is_quoted = false; at < text.size() && (is_quoted || !marks.contains(text[at])); ++at) {
      if (text[at] == '\\' || (is_quoted && text.substr(at, 2) == R"("")")) {
        element += text.substr(++at, 1);
      } else if (text[at] == '"') {
        is_quoted = !is_quoted;
      } else {
        element += text[at];
      }
    }
    if (at > start && (layer != 'a' || text.substr(start, at - start) != "NULL"))
      elements.push_back(std::move(element));
  }
}

}  // namespace

// Version 13 has no multiranges.
Result<PgLabels> PgLabels::read(PgConnection& connection, std::uint32_t type) {
  const auto rows = TH_TRY(connection.run(
      "WITH RECURSIVE within(id, layers) AS (SELECT {}::oid, '' UNION ALL SELECT greatest(typbasetype, typelem, "
      "(SELECT rngsubtype FROM pg_range r WHERE id IN (rngtypid, (to_jsonb(r)->>'rngmultitypid')::oid))), layers || "
      "translate(typtype::text, 'bd', 'a') FROM within JOIN pg_type ON oid = id) "
      "SELECT layers, enumlabel, e.xmin FROM within JOIN pg_enum e ON enumtypid = id ORDER BY e.oid",
      type));
  PgLabels labels;
  for (std::uint32_t rank = 0; const auto& row : rows) {
    labels.layers = row.at(0);
    labels.by_name[row.at(1)] = {rank++, parse_id(row.at(2))};
  }
  return labels;
}

std::vector<std::string> PgLabels::named_in(std::string_view value) const {
  std::vector texts{std::string(value)};
  for (const char layer : layers)
    for (const std::string& text : std::exchange(texts, {})) add_elements(layer, text, texts);
  return texts;
}

}  // namespace th::follow
