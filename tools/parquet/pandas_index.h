#pragma once

#include <parquet/metadata.h>

#include <cstdint>
#include <optional>
#include <string>

namespace th::parquet_text {

// pandas writes an index of evenly spaced integers only into the file's metadata.
struct RangeIndex {
  // Nothing unless it has a name.
  static std::optional<RangeIndex> of(const parquet::FileMetaData& file);

  std::string name;
  std::int64_t start = 0;
  std::int64_t step = 1;
  bool fits_rows = true;  // Each piece of a partitioned frame has the range of the whole.
};

}  // namespace th::parquet_text
