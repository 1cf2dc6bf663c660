#include "partition/restore.h"

#include "partition/test_node.h"

namespace th::rig {
namespace {

class RestoreSteps : public OnePartition {
 protected:
  void SetUp() override {
    boot();
    for (const PutTable& table : tables) {
      ASSERT_TRUE(replica->apply(table));
      ASSERT_TRUE(write(table.table, schema, {{std::int64_t{1}, fmt::format("note of table {}", table.table)}}));
    }
    ASSERT_TRUE(replica->checkpoint());
  }

  Result<std::vector<Bytes>> cut() {
    std::vector<Bytes> steps;
    StepSink sink = [&](Bytes body) -> Result<> {
      steps.push_back(std::move(body));
      return {};
    };
    FolderStore folder(env->disk);
    TH_TRY(cut_partition(folder, "p", replica->stored(), std::nullopt, sink));
    return steps;
  }

  const Schema schema{.columns = {{ColumnId(1), "key"}, {ColumnId(2), "note", ColumnType::string}},
                      .partition_by = ColumnId(1),
                      .primary_key = {ColumnId(1)}};
  const std::vector<PutTable> tables{{TableId(1), 1, schema}, {TableId(2), 1, schema}};
};

TEST_F(RestoreSteps, OneThatIsRefusedAddsNoRows) {
  const Bytes sound = cut().value().at(0);
  Bytes damaged = sound;
  damaged.at(damaged.find("note of table 2")) ^= 1;
  Replica target(*env, *store, "q");
  const auto apply = [&](const Bytes& body) {
    const Bytes entry = encode(PartitionCommand(RestoreStep{0, body}));
    const Command command{target.partition().version()->index().next(), entry};
    return decode<RestoreOutcome>(target.partition().apply({&command, 1}).value().at(0)).value();
  };
  EXPECT_FALSE(apply(damaged));
  EXPECT_EQ(target.partition().version()->stored_rows(), 0);
  EXPECT_EQ(apply(sound), 1);
  EXPECT_EQ(target.partition().version()->stored_rows(), 2);
}

TEST_F(RestoreSteps, AReservedIdTakesItsOwnWriteOnceAndNoOther) {
  const WriteId id{{7}, true, 42};
  StepSink sink = [&](Bytes body) -> Result<> {
    const Bytes entry = encode(PartitionCommand(RestoreStep{0, std::move(body)}));
    const Command command{replica->partition().version()->index().next(), entry};
    EXPECT_EQ(decode<RestoreOutcome>(replica->partition().apply({&command, 1}).value().at(0)).value(), 1);
    return {};
  };
  ASSERT_TRUE(cut_missing_ids({.reserved = {id}}, sink));
  ASSERT_TRUE(replica->checkpoint());
  const auto insert = [&](WriteId write, std::int64_t key) {
    return replica->apply(WriteRows{write, TableId(1), OnConflict::reject, batch_of(schema, {{key, "new"}})});
  };
  EXPECT_EQ(insert({id.id, true, 43}, 2).error().code, Code::key_reused);
  EXPECT_EQ(insert(id, 3).value().inserted, 1);
  EXPECT_EQ(insert(id, 4).value().inserted, 1);
  EXPECT_EQ(read(TableId(1), schema).size(), 2);
}

TEST_F(RestoreSteps, NoneIsCutFromABlockThatHasChangedSinceTheCheck) {
  const CheckpointFile& block = replica->stored().files.back();
  host.disk().flip_bit(replica->path(block), block.size_bytes - 1);
  EXPECT_FALSE(cut());
}

}  // namespace
}  // namespace th::rig
