#pragma once

// For tests: one partition on a fake machine that can be started again.

#include <gtest/gtest.h>

#include "base/limits.h"
#include "partition/test_rig.h"

namespace th::rig {

class OnePartition : public testing::Test {
 protected:
  // Starts the node, from a new checkpoint if it was running.
  void boot() {
    if (replica) {
      ASSERT_TRUE(replica->checkpoint());
      host.crash();
    }
    const Checkpoint stored = replica ? replica->stored() : Checkpoint();
    env = &host.boot();
    ASSERT_TRUE(env->disk.make_folder("p"));
    store.emplace(*env);
    replica.emplace(*env, *store, "p");
    ASSERT_TRUE(replica->restore(stored));
  }

  Result<WriteOutcome> write(TableId table, const Schema& schema, const Rows& rows) {
    return replica->apply(WriteRows{{}, table, OnConflict::replace, batch_of(schema, rows)});
  }

  // Sorted.
  Rows read(TableId table, const Schema& schema, const abi::Values* keys = nullptr) {
    ScanSpec spec{table};
    for (const Column& column : schema.columns) spec.columns.push_back(column.id);
    Rows rows = scan(*replica->partition().version(), spec, schema, keys).value();
    std::ranges::sort(rows);
    return rows;
  }

  std::vector<std::string> files_ending(std::string_view suffix) {
    std::vector<std::string> paths = host.disk().paths("p/");
    std::erase_if(paths, [&](const std::string& path) { return !path.ends_with(suffix); });
    return paths;
  }

  fake::World world;
  fake::Host& host = world.host(NodeId(1));
  Env* env = nullptr;
  std::optional<PartitionStore> store;
  std::optional<Replica> replica;
};

}  // namespace th::rig
