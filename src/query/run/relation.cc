#include "query/run/relation.h"

#include <set>

namespace th::query {
namespace {

constexpr std::uint64_t kUnleasedBytes = 1_MiB;  // As for a worker's other small buffers.
constexpr std::uint64_t kMostListBytes = 256_MiB;

}  // namespace

std::uint64_t Relation::size_bytes() const {
  std::uint64_t total = 0;
  for (std::set<const void*> seen; const auto& column : columns) {
    if (seen.insert(column.get()).second) total += rows * Values::kCellBytes;
    if (const TextList* const texts = column->texts.get(); texts != nullptr && seen.insert(texts).second)
      total += texts->from(0).bounds[texts->size()] + texts->size() * sizeof(std::uint32_t);
  }
  return total;
}

Result<> Work::hold(std::uint64_t size_bytes) {
  if ((held_bytes_ += size_bytes) > budget_.memory_bytes)
    return fail(Code::budget, "memory", "the query needs more than its {} bytes of memory", budget_.memory_bytes);
  const std::uint64_t own = held_bytes_ - std::min(held_bytes_, leased_elsewhere_);
  return own > kUnleasedBytes ? lease_.grow_to(own - own % kUnleasedBytes + kUnleasedBytes) : Result<>();
}

Result<MemoryAccount::Lease> Work::leave_lease(std::uint64_t size_bytes) {
  lease_.shrink_to(size_bytes);
  TH_TRY(lease_.adopt(size_bytes));
  return std::move(lease_);
}

Result<Values> Work::new_column(Type type, std::uint64_t rows) {
  TH_TRY(hold(rows * Values::kCellBytes));
  TH_TRY(spend(rows));
  Values column{type};
  column.cells.reserve(rows);
  column.flags.reserve(rows);
  return column;
}

Result<ColumnBuilder> ColumnBuilder::make(Type type, std::uint64_t rows, Work& work) {
  return ColumnBuilder(TH_TRY(work.new_column(type, rows)), work);
}

Result<> ColumnBuilder::append_text(std::string_view text) {
  TH_TRY(work_->hold(text.size() + sizeof(std::uint32_t)));
  values_.append(texts_.append(text));
  return work_->meter().spend(text.size());
}

Result<> ColumnBuilder::append_from(const Values& column, Row row) {
  if (column.type.kind == Kind::text && column.flags[row] == 0) return append_text(column.text_at(row));
  append(column.cells[row], column.flags[row]);
  return {};
}

Values ColumnBuilder::finish() && {
  if (values_.type.kind == Kind::text) values_.texts = std::make_shared<const TextList>(std::move(texts_));
  return std::move(values_);
}

Result<Values> gather(const Values& column, std::span<const Row> rows, Work& work) {
  Values taken = TH_TRY(work.new_column(column.type, rows.size()));
  taken.texts = column.texts;
  for (const Row row : rows)
    row == kNoRow ? taken.append(0, kNull) : taken.append(column.cells[row], column.flags[row]);
  return taken;
}

Result<Relation> gather(const Relation& relation, std::span<const Row> rows, Work& work) {
  Relation taken{static_cast<Row>(rows.size())};
  for (auto column = relation.columns.begin(); column != relation.columns.end(); ++column) {
    const auto twin = std::find(relation.columns.begin(), column, *column);
    if (twin == column) {
      taken.add(TH_TRY(gather(**column, rows, work)));
    } else {
      taken.columns.push_back(taken.columns[twin - relation.columns.begin()]);
    }
  }
  return taken;
}

Result<> check_values(const Values& column) {
  if (std::ranges::any_of(column.flags, [](std::uint8_t flags) { return (flags & kOverflow) != 0; })) return overflow();
  std::uint64_t list_bytes = 0;
  for (Row row = 0; column.texts && row < column.cells.size(); ++row) {
    const std::size_t size = column.flags[row] == 0 ? column.text_at(row).size() : 0;
    if (size > abi::kMaxStringBytes) list_bytes += size;
  }
  return list_bytes <= kMostListBytes ? Result<>() : list_too_long();
}

}  // namespace th::query
