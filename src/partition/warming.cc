#include "base/codec.h"
#include "base/log.h"
#include "partition/partition.h"
#include "rows/heat.h"

namespace th {
namespace {

struct TableHeat {
  TableId table;
  std::vector<rows::Heat> columns;
};

}  // namespace

Bytes Partition::heat() const {
  std::vector<TableHeat> tables;
  const auto current = version();
  for (const auto& [id, table] : current->tables_) {
    if (auto columns = rows::heat_of(*table.layout); !columns.empty()) tables.push_back({id, std::move(columns)});
  }
  return tables.empty() ? Bytes() : encode(tables);
}

void Partition::warm(std::string_view heat) {
  const auto current = version();
  for (const auto& [id, columns] : decode<std::vector<TableHeat>>(heat).value_or(std::vector<TableHeat>())) {
    const rows::TableVersion* table = current->find(id);
    if (table == nullptr) continue;
    if (const Result<> warmed = rows::warm(*table->layout, columns); !warmed) {
      log::warn("table {} stays cold: {}", id, warmed.error().detail);
    }
  }
}

}  // namespace th
