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

// A partition that goes on from a replica which had missed a swap has the old rows, and may lack the new ones. To
// repeat the swap's drop there would erase rows that have survived the rescue. So from level 4 on, a job gives them to
// a new table recovered_ID. That is listed only if some partition had rows for it, so a needless job leaves nothing
// behind. No drop of the old generation is sent meanwhile.
//
// False if the table is no earlier generation of one that is listed, or has been salvaged since the last rescue.
bool queue_salvage(Catalog& catalog, const FoundTable& found);
bool is_being_salvaged(const Catalog& catalog, TableId table);

}  // namespace th
