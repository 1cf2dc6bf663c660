#pragma once

// The bytes of the files of slices (docs/formats/slices.md).

#include "base/hash.h"
#include "rows/column/packed.h"
#include "shard/tree/slice.h"

namespace th::slices {

struct StoredSlice {
  std::uint64_t name = 0;
  std::uint64_t stamp = 0;
  std::optional<std::vector<std::uint32_t>> dead;  // Of a block. Its leaves have the same.
  Slice slice;
  rows::Run leaf;  // Empty for a whole part.
};

// Where the slice of one block lies in the file of records, followed by its leaves.
struct Record {
  std::uint64_t name = 0;
  std::uint64_t stamp = 0;
  std::uint64_t leaves = 0;  // A bit for each that it has.
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t sum = 0;
};

struct Crown {
  std::vector<StoredSlice> slices;  // Of groups, and of some blocks.
  std::vector<Record> records;
};

// Both first take out of the slices every key that has no row in any of them, as that may have been deleted.
Result<Bytes> file_of(Crown& crown, const Digest& family, const Form& form);
Result<Bytes> record_of(std::vector<StoredSlice>& slices, const Form& form);

// The rest are safe on any bytes. Empty if the file is damaged, or of another format or family.
Crown crown_in(std::string_view file, const Digest& family, const Form& form);
// These two take bytes whose checksum was right.
Crown crown_in(std::string_view content, const Form& form);
std::vector<StoredSlice> slices_in(std::string_view record, const Form& form);

}  // namespace th::slices
