#include "ingest/write/admission.h"

#include <gtest/gtest.h>

#include "catalog/staging.h"
#include "ingest/sources/source_protocol.h"

namespace th {
namespace {

constexpr std::uint64_t kRescued = (std::uint64_t{1} << 40U) + 7;

std::string verdict(const Result<>& allowed) { return allowed ? "passes" : allowed.error().reason; }

Catalog catalog_with(std::uint64_t losses) {
  Catalog catalog{.level = kStagingLevel};
  catalog.tables["t"] = {TableId(1)};
  catalog.loss_chain.set(kStagingLevel, losses);
  return catalog;
}

TEST(Admission, ACommandNeedsTheLevelAndTheLossesOfItsStart) {
  Catalog catalog = catalog_with(kRescued);
  EXPECT_EQ(verdict(check_sender(catalog, {})), "passes");
  EXPECT_EQ(verdict(check_sender(catalog, {kRescued})), "passes");
  EXPECT_EQ(verdict(check_sender(catalog, {0})), kSourceClosed);
  EXPECT_EQ(verdict(check_sender(catalog, {7})), kSourceClosed);  // All 64 bits count.
  catalog.level = 2;
  EXPECT_EQ(verdict(check_sender(catalog, {kRescued})), kNeedsUpgrade);
  EXPECT_EQ(verdict(check_sender(catalog, {})), "passes");
}

TEST(Admission, ALoadNeedsAnOpenTableOrAnAdoptedRecord) {
  struct Case {
    std::uint64_t of_table;
    std::optional<std::uint64_t> of_record;
    bool deleting;
    std::string_view expected;
  };
  for (const auto& [of_table, of_record, deleting, expected] : std::initializer_list<Case>{
           {kRescued, std::nullopt, false, "passes"},
           {kRescued, 0, false, "passes"},
           {kRescued, 0, true, kSourceDeleting},
           {0, std::nullopt, false, kSourceClosed},
           {0, 0, false, kSourceClosed},
           {0, 7, false, kSourceClosed},
           {0, kRescued, false, "passes"},
           {0, kRescued, true, kSourceDeleting},
       }) {
    TableInfo table;
    table.checked_losses.set(kStagingLevel, of_table);
    SourceRecord record{.deleting = deleting};
    record.losses.set(kStagingLevel, of_record.value_or(0));
    EXPECT_EQ(verdict(check_load(catalog_with(kRescued), "t", table, of_record ? &record : nullptr)), expected)
        << of_table << " " << of_record.value_or(1) << " " << deleting;
  }
}

TEST(Admission, AMirrorTakesOnlyItsSourceAndAStagedTableNobody) {
  Catalog catalog = catalog_with(0);
  TableInfo& table = catalog.tables.at("t");
  const Sender source{0, hash_of_source_name("orders")};
  const Sender other{0, hash_of_source_name("other")};
  EXPECT_EQ(verdict(check_writer(catalog, "t", table, other)), "passes");
  table.mirror.set(kStagingLevel, "orders");
  EXPECT_EQ(verdict(check_writer(catalog, "t", table, source)), "passes");
  EXPECT_EQ(verdict(check_writer(catalog, "t", table, other)), kMirror);
  EXPECT_EQ(verdict(check_writer(catalog, "t", table, {})), kMirror);

  const StagedTable stage{{TableId(2)}, table.id};
  catalog.staged.set(kStagingLevel, {{"t", stage}});
  EXPECT_EQ(verdict(check_writer(catalog, "t", table, source)), kBeingReplaced);
  EXPECT_EQ(verdict(check_writer(catalog, "t", stage.table, {})), "passes");
}

}  // namespace
}  // namespace th
