#include "base/codec.h"
#include "base/log.h"
#include "partition/partition.h"
#include "rows/index/key_files.h"
#include "rows/version/heat.h"

namespace th {
namespace {

struct TableHeat {
  TableId table;
  std::vector<rows::Heat> columns;
  std::optional<rows::KeyDemand> by_key;
};

}  // namespace

Bytes Partition::heat() const {
  std::vector<TableHeat> tables;
  const auto current = version();
  for (const auto& [id, table] : current->tables_) {
    TableHeat heat{id, rows::heat_of(*table.layout), table.key_files->demanded()};
    if (!heat.columns.empty() || heat.by_key) tables.push_back(std::move(heat));
  }
  return tables.empty() ? Bytes() : encode(tables);
}

void Partition::warm(std::string_view heat) {
  const auto current = version();
  for (const auto& [id, columns, by_key] : decode<std::vector<TableHeat>>(heat).value_or(std::vector<TableHeat>())) {
    const rows::TableVersion* table = current->find(id);
    if (table == nullptr) continue;
    if (by_key && table->key_files) table->key_files->demand(by_key->positions, by_key->from);
    if (const Result<> warmed = rows::warm(*table->layout, columns); !warmed) {
      log::warn("table {} stays cold: {}", id, warmed.error().detail);
    }
  }
}

}  // namespace th
