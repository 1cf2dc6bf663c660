#include "catalog/ids.h"

#include <algorithm>

#include "base/contains.h"

namespace th {
namespace {

constexpr std::uint32_t kHighBit = 1U << 31U;
constexpr std::ptrdiff_t kGoneStagesKept = 1024;

// Ids up to `counted` are taken too.
template <class SomeId>
SomeId draw(std::vector<SomeId>& drawn, SomeId counted, std::uint64_t seed) {
  SomeId id = std::max(SomeId(seed >> 33U), counted.next());
  while (contains(drawn, id)) id = id.next();
  return drawn.emplace_back(id);
}

}  // namespace

TableId new_table_id(Catalog& catalog, std::uint64_t seed) {
  catalog.last_table = std::max(catalog.last_table, catalog.skipped_table);
  if (seed == 0) return catalog.last_table = catalog.last_table.next();
  catalog.disowns_forgotten_tables = !catalog.lost.empty();
  return draw(catalog.drawn_tables, catalog.last_table, seed);
}

TableId derived_table_id(std::uint64_t hash) { return TableId((hash >> 33U) | (kHighBit >> 1U)); }

TableId new_stage_id(Catalog& catalog, std::uint64_t seed) {
  std::set<TableId> in_use;
  for (const auto& [name, table] : catalog.tables_and_stages()) in_use.insert(table->id);
  const auto has_gone = [&](TableId id) { return is_stage_id(id) && !in_use.contains(id); };
  std::vector<TableId>& drawn = catalog.drawn_tables;
  if (std::ranges::count_if(drawn, has_gone) >= kGoneStagesKept) drawn.erase(std::ranges::find_if(drawn, has_gone));
  catalog.disowns_forgotten_tables = !catalog.lost.empty();
  auto low_bits = static_cast<std::uint32_t>(seed >> 33U);
  while (contains(drawn, TableId(low_bits | kHighBit))) ++low_bits;
  return drawn.emplace_back(low_bits | kHighBit);
}

bool is_stage_id(TableId id) { return (id.value & kHighBit) != 0; }

PrincipalInfo new_principal(Catalog& catalog, std::string_view name, std::uint64_t seed) {
  if (seed != 0) {
    return {.id = draw(catalog.drawn_principals, catalog.last_principal, seed),
            .other_ordinal = static_cast<std::uint32_t>(checksum(name)) | kHighBit};
  }
  PrincipalInfo principal{.id = catalog.last_principal = catalog.last_principal.next()};
  if (catalog.spent_ids != 0) principal.other_ordinal = catalog.last_ordinal();
  return principal;
}

}  // namespace th
