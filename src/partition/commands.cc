#include "partition/commands.h"

namespace th {

abi::Values no_keys(const Schema& schema) {
  if (schema.find(schema.partition_by)->type == ColumnType::string) return std::vector<std::string>();
  return std::vector<std::int64_t>();
}

}  // namespace th
