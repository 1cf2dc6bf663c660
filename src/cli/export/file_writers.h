#pragma once

#include "cli/export/layout.h"
#include "ingest/read/row_page.h"

// Each makes at least one whole file of the rows, even of none. Safe from any thread.
namespace th::exports {

using TakeFile = absl::FunctionRef<Result<>(std::string_view content, std::uint64_t rows)>;

Result<> write_parquet(const Schema& schema, std::span<const PackedRows> parts, TakeFile take);
Result<> write_text(const Schema& schema, FileFormat format, std::span<const PackedRows> parts, TakeFile take);

}  // namespace th::exports
