#include <gtest/gtest.h>

#include <random>

#include "partition/test_rig.h"

namespace th::rig {
namespace {

using enum RowChange::Kind;

constexpr TableId kTable(1);

struct Logged {
  RowChange change;
  std::array<std::int64_t, 3> row{};
};
using Model = std::map<std::int64_t, std::array<std::int64_t, 3>>;

std::vector<Logged> draw_log(std::mt19937& random) {
  std::vector<Logged> log;
  for (std::uint64_t number = 1; number <= 200; ++number) {
    const auto kind = random() % 50 == 0 ? clear : std::array{put, put, patch, patch, erase, leave}[random() % 6];
    Logged& one = log.emplace_back(RowChange{kind, 0, {number / 7, number % 7 + 1}});
    for (std::int64_t& value : one.row) value = static_cast<std::int64_t>(random() % 8);
    if (kind == patch) one.change.kept = {static_cast<std::uint32_t>(1 + random() % 2)};
  }
  return log;
}

Model replay(std::span<const Logged> log) {
  Model model;
  for (auto [change, row] : log) {
    if (change.kind == clear) model.clear();
    if (change.kind == erase || change.kind == leave) model.erase(row[0]);
    if (change.kind > patch || (change.kind == patch && !model.contains(row[0]))) continue;
    for (const std::uint32_t at : change.kept) row[at] = model[row[0]][at];
    model[row[0]] = row;
  }
  return model;
}

class Followed {
 public:
  explicit Followed(bool has_versions) {
    if (has_versions) schema_.version_by = ColumnId(2);
    EXPECT_TRUE(replica_.apply(PutTable{kTable, 1, schema_}));
  }

  Result<ChangesOutcome> send(std::span<const Logged> log, std::uint64_t generation, std::uint64_t era = 1) {
    return send(log, ApplyChanges{kTable, {1, generation}, era});
  }
  Result<ChangesOutcome> send(std::span<const Logged> log, ApplyChanges command) {
    RowBatchBuilder rows(schema_);
    for (const auto& [change, row] : log) {
      command.batch.changes.push_back(change);
      rows.append(std::vector<Value>(row.begin(), row.end()));
    }
    command.batch.rows = std::move(rows).finish();
    const Bytes bytes = encode(PartitionCommand(command));
    const Command entry{replica_.partition().version()->index().next(), bytes};
    return decode<Result<ChangesOutcome>>(replica_.partition().apply({&entry, 1}).value().at(0)).value();
  }

  void pass_retention() {
    for (int minute = 0; minute < 10; ++minute) ASSERT_TRUE(replica_.apply(AgeWrites{60'000'000, 1, 1}));
  }
  void erase_key(std::int64_t key) {
    ASSERT_TRUE(replica_.apply(DeleteRows{.table = kTable, .partition_keys = std::vector{key}}));
  }
  void write_plain_row(std::array<std::int64_t, 3> row) {
    RowBatchBuilder rows(schema_);
    rows.append(std::vector<Value>(row.begin(), row.end()));
    WriteRows write{.table = kTable, .rows = std::move(rows).finish()};
    write.has_no_source.set(2, true);
    ASSERT_TRUE(replica_.apply(write));
  }
  bool serves_reads() { return replica_.partition().version()->check_whole(kTable).has_value(); }
  void restart() { ASSERT_TRUE(replica_.checkpoint() && replica_.restore(replica_.stored())); }

  Model rows() {
    Model found;
    const ScanSpec spec{kTable, {ColumnId(1), ColumnId(2), ColumnId(3)}};
    for (const Rows all = scan(*replica_.partition().version(), spec, schema_).value(); const auto& row : all) {
      const auto number = [&row](std::size_t at) { return std::get<std::int64_t>(row[at]); };
      EXPECT_TRUE(found.emplace(number(0), std::array{number(0), number(1), number(2)}).second);
    }
    return found;
  }

 private:
  Schema schema_{.columns = {{ColumnId(1), "id"}, {ColumnId(2), "a"}, {ColumnId(3), "b"}},
                 .partition_by = ColumnId(1),
                 .primary_key = {ColumnId(1)}};
  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  Replica replica_{env_, store_, "partition"};
};

TEST(ApplyChanges, EmptiesNoTableThatHasAClientsRow) {
  Followed table(/*has_versions=*/false);
  ApplyChanges sparing{kTable, {1, 1}, 1};
  sparing.spares_other_rows.set(2, true);
  const std::array first{Logged{{put, 0, {1, 1}}, {1, 1, 1}}, Logged{{clear, 0, {1, 2}}}};
  const std::array second{Logged{{clear, 0, {2, 1}}}};
  ASSERT_TRUE(table.send(first, sparing));
  table.write_plain_row({9, 9, 9});
  EXPECT_TRUE(table.send(first, sparing));  // A repeat.
  const Result<ChangesOutcome> refused = table.send(second, sparing);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().reason, kOtherWriters);
  EXPECT_TRUE(refused.error().detail.contains("may be empty already"));
  EXPECT_EQ(table.rows(), (Model{{9, {9, 9, 9}}}));
  EXPECT_TRUE(table.send(second, 1));
  EXPECT_EQ(table.rows(), Model());
}

TEST(ApplyChanges, HoldsTheLongestStartOfTheLogHoweverThatIsCutAndRepeated) {
  for (std::uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    const std::vector<Logged> log = draw_log(random);
    Followed table(/*has_versions=*/seed % 2 == 0);
    for (std::size_t reached = 0; reached < log.size();) {
      const std::size_t first = reached - std::min<std::size_t>(reached, random() % 20);
      const std::size_t end = std::min(log.size(), first + random() % 30);
      ASSERT_TRUE(table.send(std::span(log).subspan(first, end - first), 1));
      reached = std::max(reached, end);
      if (random() % 5 == 0) table.restart();
      ASSERT_EQ(table.rows(), replay(std::span(log).first(reached))) << "seed " << seed;
    }
  }
}

// A partition gets only its own changes of a batch, and none of a batch without any, unless that ends a transaction.
TEST(ApplyChanges, ServesReadsExactlyWhileItHasNoPartOfAnUnfinishedTransaction) {
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::vector<Logged> log = draw_log(random);
    for (Logged& one : log) one.change = {one.change.kind == erase ? erase : put, 0, one.change.position};
    const auto is_commit = [&](std::size_t end) {
      return end == 0 || end == log.size() || log[end - 1].change.position.major != log[end].change.position.major;
    };
    const auto own = [&](std::size_t first, std::size_t end) {
      std::vector<Logged> share;
      std::ranges::copy_if(std::span(log).subspan(first, end - first), std::back_inserter(share),
                           [](const Logged& one) { return one.row[0] < 3; });
      return share;
    };
    Followed table(/*has_versions=*/false);
    std::vector<std::pair<std::vector<Logged>, ApplyChanges>> sent;
    std::size_t sent_in_part = 0;  // As FeedState::sent.
    for (std::size_t first = 0, reached = 0; first < log.size();) {
      const std::size_t end = std::min(log.size(), first + 1 + random() % 12);
      ApplyChanges command{kTable, {1, 1}, 1};
      command.ends_in_transaction.set(3, !is_commit(end));
      if (is_commit(end)) command.whole_through.set(3, log[end - 1].change.position);
      const bool ends = is_commit(end) && sent_in_part != 0 && end > sent_in_part;
      sent_in_part = ends ? 0 : is_commit(end) ? sent_in_part : std::max(sent_in_part, end);
      if (ends || !own(first, end).empty()) sent.emplace_back(own(first, end), command);
      if (ends || !own(first, end).empty()) ASSERT_TRUE(table.send(sent.back().first, command));
      reached = std::max(reached, end);
      if (!sent.empty() && random() % 3 == 0) {  // A late copy.
        const auto& [share, late] = sent[random() % sent.size()];
        ASSERT_TRUE(table.send(share, late));
      }
      if (random() % 10 == 0) table.restart();

      std::size_t commit = reached;
      while (!is_commit(commit)) --commit;
      if (!own(commit, reached).empty()) ASSERT_FALSE(table.serves_reads());
      if (sent_in_part == 0) ASSERT_TRUE(table.serves_reads());
      if (table.serves_reads()) ASSERT_EQ(table.rows(), replay(own(0, commit)));
      if (random() % 4 != 0) first = end;  // Otherwise the follower has died, and the next one cuts elsewhere.
    }
    EXPECT_TRUE(table.serves_reads());
  }
}

TEST(ApplyChanges, ReportsAPatchWithoutARowWheneverItIsRepeated) {
  Followed table(/*has_versions=*/false);
  const std::vector<Logged> log{
      {{put, 0, {1, 1}}, {1}}, {{patch, 0, {2, 1}, {1}}, {1}}, {{patch, 0, {3, 1}, {1}}, {2}}, {{put, 0, {4, 1}}, {3}}};
  ApplyChanges command{kTable, {1, 1}, 1};
  command.version_by.set(2, ColumnId());
  const auto unmatched = [&](std::span<const Logged> some) {
    return table.send(some, command).value().unmatched.size();
  };
  EXPECT_EQ(unmatched(log), 1);
  table.restart();
  EXPECT_EQ(unmatched(std::span(log).first(2)), 0);
  EXPECT_EQ(unmatched(std::span(log).last(2)), 1);
  EXPECT_EQ(unmatched(std::span(log).last(1)), 0);
}

TEST(ApplyChanges, FencesEarlierGenerationsAndEras) {
  Followed table(/*has_versions=*/false);
  const auto put_at = [](std::uint64_t position, std::int64_t value) {
    return std::vector<Logged>{{{put, 0, {position, 1}}, {1, value, 0}}};
  };
  ASSERT_TRUE(table.send(put_at(5, 10), 2));
  EXPECT_EQ(table.send(put_at(6, 11), 1).error().reason, kSourceFenced);
  ASSERT_TRUE(table.send(put_at(1, 12), 2, /*era=*/2));
  EXPECT_EQ(table.send(put_at(7, 13), 2).error().reason, kSourceFenced);
  EXPECT_EQ(table.rows(), (Model{{1, {1, 12, 0}}}));
}

TEST(ApplyChanges, ABatchThatIsSentAgainAfterAnyTimeBringsNoErasedRowBack) {
  Followed table(/*has_versions=*/false);
  const std::array batch{Logged{{put, 0, {1, 1}}, {4, 0, 0}}};
  ASSERT_TRUE(table.send(batch, 1));
  table.erase_key(4);
  table.pass_retention();
  ASSERT_TRUE(table.send(batch, 2));
  EXPECT_TRUE(table.rows().empty());
}

TEST(ApplyChanges, ChangesThatWereReadWithoutTheVersionColumnAreRefused) {
  Followed followed(/*has_versions=*/true);
  const std::array log{Logged{{put, 0, {1, 1}}}};
  ApplyChanges command{kTable, {1, 1}};
  command.version_by.set(2, ColumnId());
  const Result<ChangesOutcome> refused = followed.send(log, command);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().reason, "newer_schema");
  EXPECT_TRUE(followed.rows().empty());
  command.version_by.set(2, ColumnId(2));
  EXPECT_TRUE(followed.send(log, command));
  EXPECT_EQ(followed.rows().size(), 1U);
}

}  // namespace
}  // namespace th::rig
