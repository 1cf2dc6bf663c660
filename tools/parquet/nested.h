#pragma once

// The job `nested` writes the rows of a file such as a Delta checkpoint as NDJSON. Each argument is a path such as
// add.path, and only what lies at or below one is read. That may be structs, lists, maps and strings.

#include <parquet/arrow/reader.h>

#include <span>

namespace th::parquet_text {

arrow::Status write_nested(parquet::arrow::FileReader& reader, std::span<char*> paths);

}  // namespace th::parquet_text
