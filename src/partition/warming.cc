#include "base/codec.h"
#include "base/log.h"
#include "partition/partition.h"
#include "rows/index/table_keys.h"
#include "rows/version/heat.h"

namespace th {
namespace {

struct TableHeat {
  TableId table;
  std::vector<rows::Heat> columns;
  std::map<std::uint32_t, rows::KeyDemand> by_key;  // By the position of the key.
};

}  // namespace

Bytes Partition::heat() const {
  std::vector<TableHeat> tables;
  const auto current = version();
  for (const auto& [id, table] : current->used_tables()) {
    TableHeat heat{id, rows::heat_of(*table.layout)};
    for (const auto& files : table.keys->all()) {
      if (const auto demand = files->demanded()) heat.by_key[files->key_position()] = *demand;
    }
    if (!heat.columns.empty() || !heat.by_key.empty()) tables.push_back(std::move(heat));
  }
  return tables.empty() ? Bytes() : encode(tables);
}

void Partition::warm(std::string_view heat) {
  const auto current = version();
  for (const auto& [id, columns, by_key] : decode<std::vector<TableHeat>>(heat).value_or(std::vector<TableHeat>())) {
    const rows::TableVersion* table = current->find(id);
    if (table == nullptr) continue;
    for (const auto& [position, demand] : by_key) {
      if (rows::KeyFiles* files = table->keys ? table->keys->by(position) : nullptr)
        files->demand(demand.positions, demand.from);
    }
    if (const Result<> warmed = rows::warm(*table->layout, columns); !warmed) {
      log::warn("table {} stays cold: {}", id, warmed.error().detail);
    }
  }
}

}  // namespace th
