#include "pandas_index.h"

#include <arrow/util/key_value_metadata.h>
#include <parquet/schema.h>

#include <nlohmann/json.hpp>

namespace th::parquet_text {

std::optional<RangeIndex> RangeIndex::of(const parquet::FileMetaData& file) {
  const auto& marks = file.key_value_metadata();
  if (!marks || !marks->Contains("pandas")) return std::nullopt;
  try {
    const nlohmann::json range = nlohmann::json::parse(*marks->Get("pandas")).at("index_columns").at(0);
    RangeIndex index{range.at("name"), range.at("start"), range.at("step")};
    if (range.at("kind") != "range" || index.step == 0 || file.schema()->group_node()->FieldIndex(index.name) >= 0)
      return std::nullopt;
    const __int128_t span = __int128_t{range.at("stop").get<std::int64_t>()} - index.start;
    const __int128_t rows = (span + index.step + (index.step > 0 ? -1 : 1)) / index.step;
    index.fits_rows = rows == file.num_rows() || file.num_rows() == 0;
    return index;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace th::parquet_text
