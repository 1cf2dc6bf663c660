#include "api/backup_protocol.h"
#include "catalog/changes.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

TEST(LastStepOfARestore, RecordsNoTableWithoutASchema) {
  constexpr NodeId kNode{1};
  Stage stage(1, {.nodes = 3, .partitions = 3});
  ASSERT_TRUE(stage.bed.form());
  const auto sealed = [](const std::string& target, std::string_view body) {
    return HttpRequest{"PUT", target, {}, seal_body(target, body)};
  };
  ASSERT_TRUE(stage.insist(sealed("/v1/restores/a", R"({"partitions": 3, "largest_request_bytes": 1000})")));
  FinishRestore as_table;
  as_table.saved.tables["t"].id = TableId(1);
  FinishRestore as_job;
  as_job.saved.table_jobs["t"].table.id = TableId(1);
  for (const FinishRestore& finish : {as_table, as_job}) {
    EXPECT_THAT(stage.bed.fetch(kNode, sealed("/v1/restores/a/catalog", encode(finish))).value(), HasStatus(400));
    EXPECT_TRUE(stage.bed.node(kNode)->cluster().catalog()->restoring);
  }
  EXPECT_TRUE(stage.insist(sealed("/v1/restores/a/catalog", encode(FinishRestore()))));
}

}  // namespace
}  // namespace th::sim
