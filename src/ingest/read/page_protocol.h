#pragma once

#include "ingest/read/row_page.h"

// The encoded bodies of POST /v1/tables/{name}/pages. See TableReader.
namespace th {

inline constexpr std::size_t kMostPageRequestBytes = 256_KiB;
// What both are sealed for.
inline constexpr std::string_view kPageSubject = "page";

struct Pin {
  NodeId node;  // None asks for a new pin.
  std::uint64_t handle = 0;
};

// It fails with Code::expired once its pin is lost.
struct PageRequest {
  PartitionId partition;
  Pin pin;
  PageQuestion question;
  Since<2, bool> takes_half_copy;  // Only release 0.8.0 sets it, and it is ignored.
};

struct PageReply {
  Pin pin;
  RowPage page;
};

}  // namespace th
