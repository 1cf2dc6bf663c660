#pragma once

#include "catalog/catalog.h"

// A rescue may take the catalog back to before a table was made, whose rows are still in the partitions.
namespace th {

// What a partition knows of one of its tables or stages.
struct FoundTable {
  TableId id;
  TableId first_generation;
  std::uint64_t version = 0;
  Schema schema;

  bool operator==(const FoundTable&) const = default;
};

// The partitions that remember a retention may have missed a longer one too.
void hold_recalled_expiry(Catalog& catalog, const std::string& name, const Schema& recalled);

// Lists it as recovered_ID, since no partition has its name. It leaves out a stage, and a table that the catalog knows
// or has dropped.
void recover_if_forgotten(Catalog& catalog, const FoundTable& found);

}  // namespace th
