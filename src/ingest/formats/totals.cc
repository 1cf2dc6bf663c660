#include "ingest/formats/totals.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/row_numbers.h"

namespace th {
namespace {

constexpr std::size_t kMostSuspects = 16;
constexpr long double kRoundingOfFloats = 1e-13L;
constexpr std::array<std::string_view, 5> kLabels{"total", "totals", "grand total", "subtotal", "sum"};

bool is_label(const Schema& schema, const Column& column, std::string_view text) {
  text = trimmed(text);
  if (text.empty()) return contains(schema.primary_key, column.id);
  if (text.ends_with(':')) text.remove_suffix(1);
  return std::ranges::any_of(kLabels, [text](std::string_view label) {
    return text.size() == label.size() &&
           absl::EqualsIgnoreCase({text.data(), text.size()}, {label.data(), label.size()});
  });
}

bool has_label(const Schema& schema, std::span<const Value> row) {
  for (std::size_t at = 0; at < row.size(); ++at) {
    const auto* text = std::get_if<std::string_view>(&row[at]);
    if (text != nullptr && is_label(schema, schema.columns[at], *text)) return true;
  }
  return false;
}

bool first_column_is_empty(const Schema& schema, std::span<const Value> row) {
  for (std::size_t at = 0; at < row.size(); ++at) {
    const Column& column = schema.columns[at];
    if (column.is_hole() || column.name == kRowColumn || column.name == kDigestColumn) continue;
    return row[at] == Value() || row[at] == Value(std::string_view());
  }
  return false;
}

long double amount_of(const Column& column, const Value& value) {
  if (const auto* number = std::get_if<double>(&value)) return *number;
  const auto* integer = std::get_if<std::int64_t>(&value);
  const bool adds_up = column.type != ColumnType::timestamp && column.type != ColumnType::boolean;
  return integer != nullptr && adds_up ? static_cast<long double>(*integer) : 0;
}

}  // namespace

void TotalsWatch::see(const Schema& schema, std::span<const Value> row, std::uint64_t line) {
  sums_.resize(row.size());
  const bool labelled = has_label(schema, row);
  const bool first_gap = first_column_is_empty(schema, row) && !std::exchange(saw_empty_first_column_, true);
  if (labelled || (first_gap && numbering_columns(schema))) {
    Suspect suspect{line, rows_, {}, sums_, labelled};
    for (const Column& column : schema.columns) {
      const Value& value = row[suspect.values.size()];
      suspect.values.push_back(contains(schema.primary_key, column.id) ? 0 : amount_of(column, value));
    }
    keep(std::move(suspect));
  }
  for (std::size_t at = 0; at < row.size(); ++at) {
    if (!std::holds_alternative<std::monostate>(row[at])) sums_[at] += amount_of(schema.columns[at], row[at]);
  }
  ++rows_;
}

void TotalsWatch::keep(Suspect suspect) {
  if (suspects_.size() == kMostSuspects) suspects_.pop_back();
  suspects_.push_back(std::move(suspect));
}

void TotalsWatch::append(const TotalsWatch& next) {
  if (next.rows_ == 0) return;
  sums_.resize(next.sums_.size());
  for (Suspect suspect : next.suspects_) {
    if (!suspect.labelled && saw_empty_first_column_) continue;
    suspect.rows_above += rows_;
    std::ranges::transform(suspect.sums_above, sums_, suspect.sums_above.begin(), std::plus());
    keep(std::move(suspect));
  }
  std::ranges::transform(sums_, next.sums_, sums_.begin(), std::plus());
  rows_ += next.rows_;
  saw_empty_first_column_ = saw_empty_first_column_ || next.saw_empty_first_column_;
}

Result<> TotalsWatch::verdict() const {
  if (!knows_sums_ && !suspects_.empty()) return at_place(suspects_[0].line, "", ambiguous("this row may hold totals"));
  for (const Suspect& suspect : suspects_) {
    for (std::size_t at = 0; at < suspect.values.size() && suspect.rows_above > 1; ++at) {
      const long double value = suspect.values[at];
      if (std::abs(value - suspect.sums_above[at]) >= std::abs(value) * kRoundingOfFloats) continue;
      return at_place(suspect.line, "",
                      ambiguous("this row holds the total of those above it; remove it, or if it is a row like the "
                                "others, set totals=keep"));
    }
  }
  return {};
}

}  // namespace th
