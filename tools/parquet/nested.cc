#include "nested.h"

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/schema.h>

#include <algorithm>
#include <cstdio>

#include "spelling.h"

namespace th::parquet_text {
namespace {

arrow::Status append_json(std::string& out, const arrow::Array& values, std::int64_t row);

void separate(std::string& out) {
  if (!out.ends_with('{') && !out.ends_with('[')) out += ',';
}

// A map is a list of pairs.
template <class Lists>
arrow::Status append_items(std::string& out, const Lists& lists, std::int64_t row) {
  const auto* const map = dynamic_cast<const arrow::MapArray*>(&lists);
  out += map != nullptr ? '{' : '[';
  for (std::int64_t at = lists.value_offset(row); at < lists.value_offset(row + 1); ++at) {
    separate(out);
    ARROW_RETURN_NOT_OK(append_json(out, map != nullptr ? *map->keys() : *lists.values(), at));
    if (map != nullptr) ARROW_RETURN_NOT_OK(append_json(out += ':', *map->items(), at));
  }
  out += map != nullptr ? '}' : ']';
  return arrow::Status::OK();
}

arrow::Status append_json(std::string& out, const arrow::Array& values, std::int64_t row) {
  if (values.IsNull(row)) {
    out += "null";
  } else if (const auto* texts = dynamic_cast<const arrow::BinaryArray*>(&values)) {
    append_json_string(out, texts->GetView(row));
  } else if (const auto* large_texts = dynamic_cast<const arrow::LargeBinaryArray*>(&values)) {
    append_json_string(out, large_texts->GetView(row));
  } else if (const auto* views = dynamic_cast<const arrow::BinaryViewArray*>(&values)) {
    append_json_string(out, views->GetView(row));
  } else if (const auto* numbers = dynamic_cast<const arrow::Int32Array*>(&values)) {
    out += std::to_string(numbers->Value(row));
  } else if (const auto* lists = dynamic_cast<const arrow::ListArray*>(&values)) {
    return append_items(out, *lists, row);
  } else if (const auto* large_lists = dynamic_cast<const arrow::LargeListArray*>(&values)) {
    return append_items(out, *large_lists, row);
  } else if (const auto* structs = dynamic_cast<const arrow::StructArray*>(&values)) {
    out += '{';
    for (int at = 0; at < structs->num_fields(); ++at) {
      separate(out);
      append_json_string(out, structs->type()->field(at)->name());
      ARROW_RETURN_NOT_OK(append_json(out += ':', *structs->field(at), row));
    }
    out += '}';
  } else {
    return arrow::Status::Invalid("it has ", values.type()->ToString(), " where a string belongs");
  }
  return arrow::Status::OK();
}

}  // namespace

arrow::Status write_nested(parquet::arrow::FileReader& reader, std::span<char*> paths) {
  const parquet::SchemaDescriptor& schema = *reader.manifest().descr;
  std::vector<int> leaves;
  for (int leaf = 0; leaf < schema.num_columns(); ++leaf) {
    const std::string own = schema.Column(leaf)->path()->ToDotString() + '.';
    if (std::ranges::any_of(paths, [&](const std::string& path) { return own.starts_with(path + '.'); }))
      leaves.push_back(leaf);
  }
  if (leaves.empty()) return arrow::Status::Invalid("it has none of the expected columns");
  for (int group = 0; group < reader.num_row_groups(); ++group) {
    ARROW_ASSIGN_OR_RAISE(const auto batches, reader.GetRecordBatchReader({group}, leaves));
    for (const auto& batch : *batches) {
      ARROW_RETURN_NOT_OK(batch);
      ARROW_ASSIGN_OR_RAISE(const auto rows, (*batch)->ToStructArray());
      std::string out;
      for (std::int64_t row = 0; row < rows->length(); ++row, out += '\n')
        ARROW_RETURN_NOT_OK(append_json(out, *rows, row));
      if (std::fwrite(out.data(), 1, out.size(), stdout) != out.size()) return arrow::Status::IOError("cannot write");
    }
  }
  return arrow::Status::OK();
}

}  // namespace th::parquet_text
