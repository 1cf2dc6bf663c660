#pragma once

// Hand-made modules of the shapes `row` and `key`, and rows to run them on.

#include <unistd.h>

#include <deque>
#include <filesystem>
#include <map>

#include "os/process/process_compiler.h"
#include "sandbox/program.h"
#include "tallyhost/abi/chunk.h"
#include "tallyhost/abi/codec.h"
#include "test_modules.h"

namespace th::turns {

inline constexpr Allowance kAllowance{
    .budget = {.rows = 1'000'000'000, .cpu_ms = 10'000, .memory_bytes = 16_MiB, .partial_bytes = 1_MiB},
    .time_left = 1h};

// Each stage's `functions` are indexes into `table`, a list of function names. The arguments arrive at address 1000,
// and the word that a turn may write is at 64. Memory from 32768 on holds the manifest.
inline Result<std::shared_ptr<const Program>> load(std::vector<abi::Stage> stages, std::string_view definitions,
                                                   std::string_view table, std::string_view prepare = "") {
  const Bytes manifest =
      abi::encode(abi::Manifest{.routes = {{"GET", "/"}}, .stages = std::move(stages), .tables = {{"t"}}});
  std::string escaped;
  for (const char byte : manifest) escaped += fmt::format("\\{:02x}", static_cast<std::uint8_t>(byte));
  const Bytes wasm = assemble(fmt::format(R"((module
      (import "tallyhost" "output" (func $output (param i32 i32)))
      (import "tallyhost" "next_chunk" (func $next_chunk (param i32 i32 i32) (result i32)))
      (import "tallyhost" "next_partition" (func $next_partition (result i32)))
      (import "tallyhost" "owns_int_key" (func $owns_int_key (param i32 i64) (result i32)))
      (import "tallyhost" "zone_offset" (func $zone_offset (param i32 i32 i32) (result i32)))
      (import "tallyhost" "each_row" (func $each_row))
      (import "tallyhost" "each_key" (func $each_key))
      (import "tallyhost" "scratch" (func $scratch (result i32)))
      (import "tallyhost" "reserve" (func $reserve (param i32)))
      (import "tallyhost" "next_row" (func $next_row (param i32) (result i32)))
      (import "tallyhost" "cell_is_null" (func $cell_is_null (param i32 i32) (result i32)))
      (import "tallyhost" "cell_bool" (func $cell_bool (param i32 i32) (result i32)))
      (import "tallyhost" "cell_i32" (func $cell_i32 (param i32 i32) (result i32)))
      (import "tallyhost" "cell_i64" (func $cell_i64 (param i32 i32) (result i64)))
      (import "tallyhost" "text_size" (func $text_size (param i32 i32) (result i32)))
      (import "tallyhost" "text_copy" (func $text_copy (param i32 i32 i32)))
      (import "tallyhost" "text_equals" (func $text_equals (param i32 i32 i32 i32) (result i32)))
      (import "tallyhost" "entry_int" (func $entry_int (param i32 i64) (result i32)))
      (import "tallyhost" "entry_bytes" (func $entry_bytes (param i32 i32 i32) (result i32)))
      (import "tallyhost" "entry_cell" (func $entry_cell (param i32 i32 i32) (result i32)))
      (import "tallyhost" "entry_pair" (func $entry_pair (param i32 i32 i64 i64) (result i32)))
      (import "tallyhost" "add" (func $add (param i32 i32 i64)))
      (import "tallyhost" "add_sparse" (func $add_sparse (param i32 i32 i32 i64)))
      (memory 2)
      (global $stack (mut i32) (i32.const 16384))
      (table funcref (elem {}))
      (data (i32.const 32768) "{}")
      {}
      (func (export "th_alloc") (param i32) (result i32) (i32.const 1000))
      (func (export "th_manifest") (call $output (i32.const 32768) (i32.const {})))
      (func (export "th_handle") (export "th_reduce") (export "th_partition") (param i32 i32 i32))
      (func (export "th_prepare") (param i32 i32) (param $size i32) (result i32) {} (i32.const 64))))",
                                          table, escaped, definitions, manifest.size(), prepare));
  const auto scratch = std::filesystem::temp_directory_path() / fmt::format("tallyhost-turns-{}", getpid());
  const Limits limits;
  const Result<Bytes> native = ProcessCompiler(limits, scratch, TH_COMPILE_TOOL).compile(wasm);
  std::filesystem::remove_all(scratch);
  if (!native) return std::unexpected(native.error());
  return Program::load(*native);
}

using Cell = std::variant<std::monostate, std::int64_t, std::string>;
using Row = std::vector<Cell>;
using Rows = std::vector<Row>;

// One partition, with the rows of each input cut into chunks. It can be read again and again.
class Source : public ColumnSource {
 public:
  Source(const abi::Stage& stage, const std::vector<Rows>& inputs, std::size_t chunk_rows = abi::kChunkRows)
      : chunks_(inputs.size()) {
    for (std::size_t input = 0; input < inputs.size(); ++input) {
      for (std::span<const Row> rest = inputs[input]; !rest.empty();) {
        const auto rows = rest.first(std::min(rest.size(), chunk_rows));
        rest = rest.subspan(rows.size());
        Chunk& chunk = chunks_[input].emplace_back(static_cast<std::uint32_t>(rows.size()));
        for (const abi::ColumnUse& use : stage.inputs[input].columns) {
          chunk.columns.push_back(stored_.emplace_back().fill(rows, chunk.columns.size(), use.type));
        }
      }
    }
  }

  Result<bool> next_partition() override {
    read_.assign(chunks_.size(), 0);
    return open_ = !open_;
  }

  Result<std::uint32_t> next_columns(std::uint32_t input, std::span<CellColumn> columns) override {
    if (read_[input] == chunks_[input].size()) return 0;
    const Chunk& chunk = chunks_[input][read_[input]++];
    std::ranges::copy(chunk.columns, columns.begin());
    return chunk.rows;
  }

 private:
  struct Stored {
    CellColumn fill(std::span<const Row> rows, std::size_t column, abi::ColumnType type) {
      using enum abi::ColumnType;
      const std::map<abi::ColumnType, std::size_t> narrow{{boolean, 1}, {string, 2}, {int32, 4}};
      const std::size_t width = narrow.contains(type) ? narrow.at(type) : 8;
      values.resize(rows.size());
      for (const Row& row : rows) {
        const std::int64_t value = number_of(row[column]);
        std::memcpy(reinterpret_cast<char*>(values.data()) + nulls.size() * width, &value, width);
        nulls.push_back(row[column].index() == 0 ? 1 : 0);
      }
      return {values.data(), std::ranges::count(nulls, 1) != 0 ? nulls.data() : nullptr,
              static_cast<std::uint32_t>(codes.size()), bounds.data(), text.data()};
    }

    std::int64_t number_of(const Cell& cell) {
      const auto* string = std::get_if<std::string>(&cell);
      if (string == nullptr) return cell.index() == 0 ? 0 : std::get<std::int64_t>(cell);
      const auto [code, is_new] = codes.emplace(*string, codes.size());
      if (is_new) bounds.push_back(static_cast<std::uint32_t>((text += *string).size()));
      return code->second;
    }

    std::vector<std::int64_t> values;
    std::vector<std::uint8_t> nulls;
    std::map<std::string, std::int64_t> codes;
    std::vector<std::uint32_t> bounds{0};
    std::string text;
  };
  struct Chunk {
    std::uint32_t rows;
    std::vector<CellColumn> columns;
  };

  std::deque<Stored> stored_;
  std::vector<std::vector<Chunk>> chunks_;
  std::vector<std::size_t> read_;
  bool open_ = false;
};

}  // namespace th::turns
