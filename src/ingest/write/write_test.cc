#include "ingest/write/write.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace th {
namespace {

TableInfo table_with(TableId id) {
  constexpr ColumnId kKey(1);
  return {id, 1, {.columns = {{kKey, "key"}}, .partition_by = kKey, .primary_key = {kKey}}};
}

Write open(std::string body, std::optional<std::string> key) {
  WriteRequest request{.table = "t", .content_type = "text/csv", .body = std::move(body)};
  request.idempotency_key = std::move(key);
  return Write::open(std::move(request), {.id = {7}}).value();
}

template <class Command>
WriteId id_of(const std::vector<Proposal>& proposals) {
  return std::get<Command>(decode<PartitionCommand>(proposals.front().command).value()).write;
}

TEST(SpanningWrites, AWriteWithoutAKeyHasAnotherIdInTheNextTable) {
  const TableInfo dropped = table_with(TableId(1));
  const TableInfo next = table_with(TableId(2));
  Write write = open("key\n1\n", std::nullopt);
  const WriteId first = id_of<WriteRows>(write.split(dropped, 1).value());
  EXPECT_EQ(id_of<WriteRows>(write.split(dropped, 1).value()).id, first.id);
  EXPECT_NE(id_of<WriteRows>(write.split(next, 1).value()).id, first.id);
}

TEST(SpanningWrites, SharesOfAnotherBodyUnderTheKeyMeetNoOldId) {
  const TableInfo table = table_with(TableId(1));
  Write first = open("key\n1\n", "daily");
  Write repeat = open("key\n1\n", "daily");
  Write other = open("key\n2\n", "daily");
  const WriteId id = id_of<WriteRows>(first.split(table, 1).value());
  EXPECT_EQ(id_of<WriteRows>(repeat.split(table, 1).value()).id, id.id);
  EXPECT_NE(id_of<WriteRows>(other.split(table, 1).value()).id, id.id);

  const WriteId claim = id_of<ClaimKey>(first.claims(/*only_look=*/false));
  const WriteId rival = id_of<ClaimKey>(other.claims(/*only_look=*/false));
  EXPECT_EQ(rival.id, claim.id);
  EXPECT_NE(rival.fingerprint, claim.fingerprint);
}

}  // namespace
}  // namespace th
