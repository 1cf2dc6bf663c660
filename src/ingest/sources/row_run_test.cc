#include "ingest/sources/row_run.h"

#include <gtest/gtest.h>

namespace th {
namespace {

RowRun run_of(std::string_view lines, std::size_t columns = kMaxColumns) {
  const Schema schema{.columns = {{ColumnId(1), "_row"},
                                  {ColumnId(2), "_digest"},
                                  {ColumnId(3), "n"},
                                  {.id = ColumnId(4), .name = "text", .type = ColumnType::string, .nullable = true},
                                  {.id = ColumnId(5), .name = "real", .type = ColumnType::float64, .nullable = true}},
                      .partition_by = ColumnId(2),
                      .primary_key = {ColumnId(1), ColumnId(2)}};
  RowHasher hasher(schema, columns);
  RowSink hash = [&](const ReadRow& row) { hasher.add(row); };
  EXPECT_TRUE(read_rows(schema, Format::csv, {}, fmt::format("n,text,real\n{}", lines), hash));
  return hasher.run();
}

TEST(RowRun, IsTheSameWhereverTheRowsAreCut) {
  std::string lines;
  for (int row = 0; row < 70; ++row) lines += fmt::format("{},a,0.5\n", row);
  for (std::size_t end = lines.find('\n'); end != std::string::npos; end = lines.find('\n', end + 1)) {
    RowRun run = run_of(lines.substr(0, end + 1));
    run.append(run_of(lines.substr(end + 1)));
    EXPECT_EQ(run, run_of(lines));
  }
}

TEST(RowRun, TellsValuesApartButNotTheirSpellings) {
  EXPECT_EQ(run_of("1,a,0.5\n"), run_of("+1,\"a\",5e-1\r\n"));
  EXPECT_NE(run_of("1,,\n"), run_of("1,\"\",\n"));
  EXPECT_NE(run_of("1,,\n2,,\n"), run_of("2,,\n1,,\n"));
  EXPECT_EQ(run_of("1,a,0.5\n", 4), run_of("1,a,\n"));
}

// Records and rows on users' disks have such numbers.
TEST(RowRun, KeepsItsArithmetic) {
  EXPECT_EQ(run_of("1,a,0.5\n-2,,\n").hash, 2273323344739484694U);
  EXPECT_EQ(digest_of(7, 1), -6434049305353343804);
  EXPECT_EQ(hash_of_source_name("/a.csv"), 9715423928605524040U);
}

TEST(SourceIdOf, InvertsADigest) {
  std::uint64_t id = 1;
  for (std::uint64_t position = 1; position < UINT64_MAX / 3; position *= 3) {
    EXPECT_EQ(source_id_of(digest_of(id, position), position), id);
    id = static_cast<std::uint64_t>(digest_of(id, position));
  }
}

}  // namespace
}  // namespace th
