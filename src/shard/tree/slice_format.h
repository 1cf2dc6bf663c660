#pragma once

// The bytes of a slice file (docs/formats/slices.md).

#include "base/hash.h"
#include "rows/column/packed.h"
#include "shard/tree/slice.h"

namespace th::slices {

struct StoredSlice {
  std::uint64_t name = 0;
  std::uint64_t stamp = 0;
  std::optional<std::vector<std::uint32_t>> dead;
  Slice slice;
  rows::Run leaf;  // Empty for a whole part.
};

// It first takes out of the slices every key that has no row in any of them, as that may have been deleted.
Result<Bytes> file_of(std::vector<StoredSlice>& slices, const Digest& family, const Form& form);
// Safe on any bytes. None if the file is damaged, or of another format or family.
std::vector<StoredSlice> slices_in(std::string_view file, const Digest& family, const Form& form);
// The same for what a file has behind its checksum and its family.
std::vector<StoredSlice> slices_in(std::string_view content, const Form& form);

}  // namespace th::slices
