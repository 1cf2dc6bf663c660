// Two replicas take the same random commands as a naive model, while each flushes, compacts, restarts and takes
// snapshots on its own schedule. Every outcome and every scan must match. The log begins with the entries of an earlier
// release. From a random step on, it also has fills, ties, turns and swaps. TH_SEEDS=n runs more seeds.

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/contains.h"
#include "partition/test_model.h"

namespace th::rig {
namespace {

constexpr TableId kFirstGeneration(7);

struct Node {
  Node(fake::World& world, NodeId id) : host(world.host(id)) { boot(); }

  void boot() {
    Env& env = host.boot();
    store = std::make_unique<PartitionStore>(env);
    replica = std::make_unique<Replica>(env, *store, "groups/30");
  }

  fake::Host& host;
  std::unique_ptr<PartitionStore> store;
  std::unique_ptr<Replica> replica;
  Fn<Result<Checkpoint>()> frozen;
};

class Trial {
 public:
  explicit Trial(std::uint64_t seed) : world_(seed), random_(seed), draws_(random_), large_(seed % 10 == 0) {
    Limits& limits = world_.limits();
    limits.memory_table_rows = large_ ? 4096 : random_.one_of<std::uint32_t>({1, 7, 64, 2048});
    limits.block_rows = large_ ? 40'000 : random_.one_of<std::uint32_t>({8, 100, 5000});
    limits.row_cache_bytes = random_.one_of<std::uint64_t>({0, 64_KiB, 1_GiB});
    limits.new_rows_bytes = random_.one_of<std::uint64_t>({16_KiB, 1_GiB});
    limits.scrub_interval = 2s;
    nodes_.reserve(2);
    for (const std::uint32_t id : {1, 2}) nodes_.emplace_back(world_, NodeId(id));
    model_.schema = first_schema_ = draws_.schema();
    expect_outcome(PutTable{table_, ++schema_version_, model_.schema}, {});
  }

  // Returns the counts of all writes.
  WriteOutcome run() {
    if (random_.chance(0.5)) change_version_by();
    for (int step = 0; step < (large_ ? 50 : 150) && !testing::Test::HasFailure(); ++step) {
      if (random_.chance(large_ ? 0.06 : 0.02)) level_ = kStagingLevel;
      model_.counts_ties = level_ == kStagingLevel;
      change();
      disturb(nodes_[random_.below(2)]);
      if (random_.chance(0.5)) compare_scan();
    }
    for (Node& node : nodes_) {
      EXPECT_EQ(node.replica->partition().version()->stored_rows(), model_.rows.size());
      EXPECT_TRUE(node.replica->host().damage.empty());
      finish_checkpoint(node);
      EXPECT_TRUE(node.replica->checkpoint());
      const auto is_primary = [](const std::string& path) { return !path.ends_with(kDerivedSuffix); };
      EXPECT_EQ(std::ranges::count_if(node.host.disk().paths("groups/30/"), is_primary),
                node.replica->stored().files.size());
    }
    return seen_;
  }
  std::uint32_t filled() const { return filled_; }
  std::uint32_t stages() const { return last_table_.value - kFirstGeneration.value; }

 private:
  void change() {
    if (random_.chance(0.3)) update();
    if (random_.chance(0.02)) change_version_by();
    if (level_ == kStagingLevel && random_.chance(0.02)) swap();
    if (level_ == kStagingLevel && random_.chance(0.05)) overtake();
    const std::uint64_t kind = random_.below(100);
    if (kind < 75) return write();
    if (kind < 87) return erase();
    if (kind < 90) return expire();
    if (kind < 93) return add_column();
    if (!remembered_.empty()) {
      auto [command, outcome] = remembered_[random_.below(remembered_.size())];
      std::visit(
          [this](auto& one) {
            if constexpr (requires { one.turns; }) one.table = table_;
          },
          command);
      expect_outcome(command, outcome);
    }
  }

  // As a node with the present catalog sends it.
  template <class Write>
  Write from_node(Write write) {
    write.first_generation.set(level_, kFirstGeneration);
    if (turn_ > 1 && random_.chance(0.5)) write.turns.set(level_, {{0, turn_}});
    if constexpr (std::is_same_v<Write, DeleteRows>) {
      write.catalog_version.set(level_, catalog_version_);
    } else {
      write.catalog_version = catalog_version_;
      write.counts_ties.set(level_, true);
    }
    return write;
  }

  WriteRows one_write() {
    return from_node(
        WriteRows{write_id(), table_, OnConflict::replace, batch_of(model_.schema, {draws_.row(model_.schema)})});
  }
  DeleteRows one_delete() {
    return from_node(DeleteRows{write_id(), table_, draws_.values(model_, model_.schema.columns[0], 2)});
  }

  // The stage starts empty, but keeps the deleted versions and the outcomes of writes.
  void swap() {
    const WriteRows late_write = one_write();
    DeleteRows late_delete = one_delete();
    if (random_.chance(0.5)) late_delete.catalog_version = {};  // Its node has missed the upgrade too.
    const TableId stage(++last_table_.value);
    RaiseTableFloor fence{table_, ++catalog_version_};
    fence.stage.set(level_, stage);
    expect_outcome(PutTable{stage, schema_version_, model_.schema}, {});
    expect_outcome(fence, {});
    disturb(nodes_[random_.below(2)]);
    expect_refusal(late_write, kTableClosing);
    expect_refusal(late_delete, kTableClosing);
    compare_scan();
    if (random_.chance(0.3)) return expect_outcome(DropTable{stage}, {});  // It is abandoned.
    expect_outcome(DropTable{std::exchange(table_, stage)}, {});
    model_.rows.clear();
  }

  // A piece of an earlier turn is refused, and may come again under its id.
  void overtake() {
    WriteRows early = one_write();
    const Rows rows{draws_.row(model_.schema)};
    early.rows = batch_of(model_.schema, rows);
    early.turns.set(level_, {{0, turn_}});
    WriteRows later = from_node(WriteRows{write_id(), table_});
    later.turns.set(level_, {{0, ++turn_}});
    expect_outcome(later, {});
    expect_refusal(early, kOvertaken);
    early.turns.set(level_, {{0, ++turn_}});
    expect_once(early, model_.write(rows, OnConflict::replace));
  }

  WriteId write_id() {
    return {std::bit_cast<decltype(WriteId::id)>(std::array{random_.next(), random_.next()}), random_.chance(0.5),
            random_.next()};
  }

  void expect_outcome(const PartitionCommand& command, const WriteOutcome& expected) {
    log_.push_back(command);
    for (Node& node : nodes_) {
      const auto outcome = node.replica->apply(command);
      ASSERT_TRUE(outcome) << outcome.error().detail;
      ASSERT_EQ(*outcome, expected) << "at entry " << log_.size();
    }
  }

  void expect_once(PartitionCommand command, WriteOutcome expected) {
    expect_outcome(command, expected);
    seen_.updated += expected.updated;
    seen_.replaced += expected.replaced;
    seen_.stale += expected.stale;
    seen_.ties.set(3, *seen_.ties + *expected.ties);
    remembered_.emplace_back(std::move(command), std::move(expected));
  }

  void write() {
    const Schema& schema = random_.chance(0.1) ? first_schema_ : model_.schema;
    const double repeats = random_.one_of({0.0, 0.0, 0.05, 0.5});
    Rows rows;
    for (auto left = random_.one_of<std::uint64_t>({0, 1, 1, 3, 30, large_ ? 5000ULL : 200ULL}); left > 0; --left) {
      Row row = draws_.row(schema);
      if (!rows.empty() && !model_.rows.empty() && random_.chance(repeats)) {
        const Cell other = row.back();
        row = random_.chance(0.3) ? random_.pick(rows) : draws_.stored_row(model_);
        row.resize(schema.columns.size());
        if (random_.chance(0.5)) row.back() = other;
        if (random_.chance(0.7)) move_version(schema, row);
      }
      rows.push_back(std::move(row));
    }
    const auto on_conflict = random_.one_of({OnConflict::reject, OnConflict::skip, OnConflict::replace});
    expect_once(from_node(WriteRows{write_id(), table_, on_conflict, batch_of(schema, rows)}),
                model_.write(rows, on_conflict));
  }

  // To just below, at or just above the value that it has.
  void move_version(const Schema& schema, Row& row) {
    const Column* column = schema.find(model_.schema.version_by);
    if (column == nullptr) return;
    auto* version = std::get_if<std::int64_t>(&row[column->id.value - 1]);
    if (version == nullptr) return;
    const std::uint64_t moved = static_cast<std::uint64_t>(*version) + random_.below(4) - 1;
    *version = column->type == ColumnType::int32 ? static_cast<std::int32_t>(moved) : static_cast<std::int64_t>(moved);
  }

  // The key of a stored, repeated or new row, with values that it has or that are new.
  Row draw_change(const Schema& schema, const Rows& earlier, double strangers) {
    Row fresh = draws_.row(schema);
    if (model_.rows.empty() || random_.chance(strangers)) return fresh;
    Row row = !earlier.empty() && random_.chance(0.2) ? random_.pick(earlier) : draws_.stored_row(model_);
    row.resize(fresh.size());
    for (const Column& column : schema.columns) {
      if (!contains(schema.primary_key, column.id) && random_.chance(0.4))
        row[column.id.value - 1] = fresh[column.id.value - 1];
    }
    move_version(schema, row);
    return row;
  }

  void update() {
    const Schema& schema = random_.chance(0.1) ? first_schema_ : model_.schema;
    const double strangers = random_.one_of({0.0, 0.0, 0.0, 0.02, 0.5});
    const double named = random_.one_of({0.2, 0.6, 0.6, 1.0});
    UpdateRows command = from_node(UpdateRows{write_id(), table_});
    command.fills.set(level_, random_.chance(0.4));
    command.fills_unless_older.set(level_, *command.fills && random_.chance(0.7));
    command.most_bytes = random_.chance(0.1) ? random_.below(2000) : 1_GiB;
    Rows whole;
    Rows sent;
    std::vector<ModelTable::Changes> batch;
    for (auto left = random_.one_of<std::uint64_t>({0, 1, 1, 3, 30, large_ ? 3000ULL : 200ULL}); left > 0; --left) {
      Row& row = sent.emplace_back(whole.emplace_back(draw_change(schema, whole, strangers)));
      ModelTable::Changes& changes = batch.emplace_back();
      std::vector<std::uint8_t> given(row.size());
      for (std::size_t at = 0; at < row.size(); ++at) {
        const ColumnId id = schema.columns[at].id;
        if (contains(schema.primary_key, id) || random_.chance(id == model_.schema.version_by ? 0.9 : named)) {
          given[at] = 1;
          changes[at] = row[at];
        } else {
          row[at] = {};
        }
      }
      command.given.append(given);
    }
    command.rows = batch_of(schema, sent);
    const Result<WriteOutcome> expected =
        model_.update(batch, command.most_bytes, *command.fills, *command.fills_unless_older);
    if (expected && *command.fills) filled_ += expected->updated;
    if (expected) return expect_once(std::move(command), *expected);
    expect_refusal(command, expected.error().reason);
    command.most_bytes = 1_GiB;  // A late copy must not apply, even if it would fit by then.
    expect_refusal(command, expected.error().reason);
  }

  void expect_refusal(const PartitionCommand& command, std::string_view reason) {
    refused_.insert(log_.size());
    log_.push_back(command);
    for (Node& node : nodes_) {
      const auto outcome = node.replica->apply(command);
      EXPECT_EQ(outcome ? "stored" : outcome.error().reason, reason);
    }
  }

  // To any column that can be it, or to none.
  void change_version_by() {
    Schema& schema = model_.schema;
    std::vector<ColumnId> allowed{ColumnId()};
    for (const Column& column : schema.columns) {
      schema.version_by = column.id;
      if (validate(schema)) allowed.insert(allowed.end(), 3, column.id);
    }
    schema.version_by = random_.pick(allowed);
    expect_outcome(PutTable{table_, ++schema_version_, schema}, {});
  }

  void erase() {
    const Schema& schema = model_.schema;
    const abi::Values keys = draws_.values(model_, schema.columns[0], random_.one_of<std::uint64_t>({0, 0, 0, 1, 2}));
    Rows rows;
    for (std::uint64_t left = draws_.list_length(); left > 0 && !model_.rows.empty(); --left) {
      const Row source = random_.chance(0.8) ? draws_.stored_row(model_) : draws_.row(schema);
      Row& row = rows.emplace_back(source.size());
      for (const ColumnId id : schema.primary_key) row[id.value - 1] = ModelTable::cell(source, id);
      if (!schema.version_by || random_.chance(0.4)) continue;
      row[schema.version_by.value - 1] = ModelTable::cell(source, schema.version_by);
      move_version(schema, row);
    }
    expect_once(from_node(DeleteRows{write_id(), table_, keys, batch_of(schema, rows), 0, schema.version_by,
                                     Duration(24h).count()}),
                model_.erase(keys, rows));
  }

  void expire() {
    const auto before = std::get<0>(draws_.values(model_, model_.schema.columns[2], 8)).front();
    expect_outcome(ExpireRows{table_, before}, model_.erase([&](const Row& row) {
      return model_.schema.order_by && std::get<std::int64_t>(row[2]) < before;
    }));
  }

  void add_column() {
    draws_.add_column(model_.schema, draws_.type(), true);
    for (auto& [key, row] : model_.rows) row.emplace_back();
    expect_outcome(PutTable{table_, ++schema_version_, model_.schema}, {});
  }

  static void finish_checkpoint(Node& node) {
    if (node.frozen) ASSERT_TRUE(node.replica->store(std::exchange(node.frozen, nullptr)));
  }

  void replay_log(Node& node) {
    for (std::size_t at = node.replica->stored().index.value; at < log_.size(); ++at)
      ASSERT_EQ(node.replica->apply(log_[at]).has_value(), !refused_.contains(at));
  }

  void disturb(Node& node) {
    const std::uint64_t kind = random_.below(100);
    if (kind < 15 || node.replica->host().wants_checkpoint) {
      finish_checkpoint(node);
      node.frozen = node.replica->freeze();
    } else if (kind < 35) {
      finish_checkpoint(node);
    } else if (kind < 50) {
      world_.run_for(random_.between(1ms, 3s));
    } else if (kind < 60) {
      node.replica->partition().compact(rows::Effort::thrifty);
    } else if (kind < 63) {
      const Checkpoint stored = node.replica->stored();
      node.frozen = nullptr;
      node.host.power_loss();
      node.boot();
      ASSERT_TRUE(node.replica->restore(stored));
      replay_log(node);
    } else if (kind < 66) {
      node.frozen = nullptr;
      ASSERT_TRUE(node.replica->install(*nodes_[&node == nodes_.data() ? 1 : 0].replica));
      replay_log(node);
    }
  }

  // Sorts what has no promised order: all rows, or whole groups by their key, which is the first column.
  static Rows canonical(Rows rows, bool grouped) {
    if (!grouped) {
      std::ranges::sort(rows);
      return rows;
    }
    std::map<Cell, Rows> groups;
    for (std::size_t at = 0; at < rows.size(); ++at) {
      Rows& group = groups[rows[at][0]];
      EXPECT_TRUE(group.empty() || rows[at - 1][0] == rows[at][0]) << "a key's rows are apart";
      group.push_back(rows[at]);
    }
    rows.clear();
    for (const auto& [key, group] : groups) rows.insert(rows.end(), group.begin(), group.end());
    return rows;
  }

  void compare_scan() {
    ScanSpec spec = draws_.spec(table_, model_);
    spec.keys_ascend = spec.grouped && log_.size() % 2 == 0;
    const abi::Values listed = draws_.values(model_, model_.schema.columns[0], draws_.list_length());
    const abi::Values* keys = random_.chance(0.5) ? &listed : nullptr;
    Rows expected = model_.select(spec, keys);
    for (Row& row : expected) row = ModelTable::project(row, spec.columns);
    expected = canonical(std::move(expected), spec.grouped);

    Scanner scanner(spec);
    for (Node& node : nodes_) {
      const auto version = node.replica->partition().version();
      if (random_.chance(0.3)) {  // A scan that is given up leaves nothing behind for the next.
        ChunkBuffer buffer(spec.columns.size());
        ASSERT_TRUE(scanner.open(*version, nullptr) && scanner.next(buffer.bytes()));
      }
      Scanner::Upcoming upcoming{version.get()};
      if (const auto* integers = std::get_if<0>(keys)) upcoming.keys = *integers;
      scanner.prefetch({&upcoming, 1});
      ASSERT_TRUE(scanner.open(*version, keys));
      const auto rows = drain(scanner, spec, model_.schema);
      ASSERT_TRUE(rows) << rows.error().detail;
      ASSERT_EQ(rows->size(), expected.size()) << "after entry " << log_.size();
      ASSERT_TRUE(!spec.keys_ascend || *rows == expected) << "after entry " << log_.size();
      ASSERT_TRUE(canonical(*rows, spec.grouped) == expected) << "after entry " << log_.size();
    }
  }

  fake::World world_;
  fake::Random random_;
  Draws draws_;
  bool large_;  // Blocks get filters and dictionaries.
  std::vector<Node> nodes_;
  Level level_ = 2;
  TableId table_ = kFirstGeneration;
  TableId last_table_ = kFirstGeneration;
  std::uint64_t catalog_version_ = 1;
  std::uint64_t turn_ = 1;
  std::uint32_t filled_ = 0;
  ModelTable model_;
  Schema first_schema_;
  std::uint64_t schema_version_ = 0;
  std::vector<PartitionCommand> log_;
  std::set<std::size_t> refused_;  // Places in the log.
  std::vector<std::pair<PartitionCommand, WriteOutcome>> remembered_;
  WriteOutcome seen_;
};

TEST(PartitionModel, ReplicasMatchANaiveTableWhateverTheirLayout) {
  const char* wanted = std::getenv("TH_SEEDS");  // NOLINT(concurrency-mt-unsafe): no other thread runs.
  const std::uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 60;
  WriteOutcome seen;
  std::uint32_t ties = 0;
  std::uint32_t filled = 0;
  std::uint32_t stages = 0;
  for (std::uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Trial trial(seed);
    const WriteOutcome counts = trial.run();
    ties += *counts.ties;
    filled += trial.filled();
    stages += trial.stages();
    seen.updated += counts.updated;
    seen.replaced += counts.replaced;
    seen.stale += counts.stale;
  }
  EXPECT_GT(std::min({seen.updated, seen.replaced, seen.stale, ties, filled, stages}), seeds);
}

}  // namespace
}  // namespace th::rig
