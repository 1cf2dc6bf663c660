#include "query/run/apart.h"

#include "query/run/estimate.h"
#include "query/run/quotient_sum.h"

namespace th::query {
namespace {

// Empty for a cell that can be no quotient.
std::string_view packed_at(const Values& column, Row row) {
  const std::string_view text = column.flags[row] == 0 ? column.text_at(row) : "";
  return text.size() <= abi::kMaxStringBytes ? text : "";
}

}  // namespace

bool has_estimates(const Values& column) {
  for (Row row = 0; column.type.kind == Kind::text && row < column.cells.size(); ++row) {
    if (has_error(packed_at(column, row))) return true;
  }
  return false;
}

// If any two overlap, two neighbours do.
Result<> check_apart(std::initializer_list<const Values*> columns, Work& work) {
  if (std::ranges::none_of(columns, [](const Values* column) { return has_estimates(*column); })) return {};
  const std::uint64_t held_bytes = work.held_bytes();
  std::vector<std::string_view> texts;
  for (const Values* const column : columns) {
    TH_TRY(work.hold(2 * column->cells.size() * sizeof(std::string_view)));
    for (Row row = 0; column->type.kind == Kind::text && row < column->cells.size(); ++row) {
      if (const std::string_view text = packed_at(*column, row); !text.empty()) texts.push_back(text);
    }
  }
  std::ranges::sort(texts);
  texts.erase(std::ranges::unique(texts).begin(), texts.end());
  std::optional<Estimate> last;
  for (const std::string_view text : texts) {
    TH_TRY(work.spend(QuotientSum::kCellsOfAStep + text.size()));
    std::optional<Estimate> own = unpack_estimate(text);
    if (last && own && !compare(*last, *own)) return overflow();
    last = std::move(own);
  }
  work.hold_only(held_bytes);
  return {};
}

}  // namespace th::query
