#pragma once

#include "partition/commands.h"

// The encoded bodies of POST /v1/tables/{name}/corrections. See Corrections.
namespace th {

inline constexpr std::size_t kMostCorrectionBytes = 20_MiB;

// Replaces rows of an edited file's last version with those after `after`, through `through`, of the present one. It
// may be sent any number of times.
struct CorrectionRequest {
  // All of those rows that belong to one partition, which may be none.
  struct Share {
    Bytes rows;                        // From a RowBatchBuilder.
    std::vector<std::uint32_t> steps;  // As in SourceSpan.
  };

  std::uint64_t name_hash = 0;
  SourceTicket ticket;
  SourceTicket replaced;
  std::uint32_t columns = 0;  // That the table had when the loader read it.
  std::uint64_t after = 0;
  std::uint64_t through = 0;
  bool is_last = false;  // Otherwise the old rows after `through` stay.
  PartitionId first;     // That of the first share. The others follow.
  std::vector<Share> shares;
};

struct Corrected {
  std::uint32_t shares = 0;  // The first so many are done. The others must be sent again.
  std::uint64_t inserted = 0;
  std::uint64_t deleted = 0;
};

}  // namespace th
