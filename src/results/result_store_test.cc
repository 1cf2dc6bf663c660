#include "results/result_store.h"

#include <gmock/gmock.h>

#include "fake/world.h"

namespace th {
namespace {

using Purpose = StateMachine::Purpose;
constexpr GroupId kGroup = result_group(3);
constexpr Duration kKept = 100s;
constexpr Duration kRemembered = 1000s;

CallId id(std::uint64_t serial) { return {kGroup, Term(2), serial}; }
CallKey key(std::string_view name, std::string_view request = "request") { return {sha256(name), sha256(request)}; }

Bytes publish(std::optional<CallKey> key, std::uint64_t serial, std::string body) {
  Publish command{.key = key, .result = {.id = id(serial)}};
  command.result.response.body = std::move(body);
  return encode(ResultCommand(command));
}

Bytes age(Duration elapsed) {
  return encode(ResultCommand(AgeResults{elapsed.count(), kKept.count(), kRemembered.count()}));
}

// The stored body, "none", or the reason of the error.
std::string said(const PublishOutcome& outcome) {
  return !outcome ? outcome.error().reason : *outcome ? (*outcome)->response.body : "none";
}

struct Reports final : StateMachine::Host {
  void request_checkpoint() override {}
  void report_damage(const Error& /*cause*/) override { ++damage; }
  int damage = 0;
};

// A store with the log that a replica would keep for it.
class Replica {
 public:
  Replica(fake::World& world, std::uint32_t node) : host(world.host(NodeId(node))) { EXPECT_TRUE(boot({})); }

  // Restores and replays the log.
  Result<> boot(const Checkpoint& checkpoint) {
    if (host.up()) host.crash();
    env = &host.boot();
    store = std::make_unique<ResultStore>(*env, kGroup, "group", reports);
    TH_TRY(store->restore(checkpoint));
    for (std::size_t done = checkpoint.index.value; done < log.size(); ++done) {
      TH_TRY(store->apply(std::array{Command{LogIndex(done + 1), log[done]}}));
    }
    return {};
  }

  // Applies the commands as one batch.
  std::vector<std::string> run(const std::vector<Bytes>& batch) {
    std::vector<Command> commands;
    for (const Bytes& bytes : batch) {
      log.push_back(bytes);
      commands.push_back({LogIndex(log.size()), bytes});
    }
    std::vector<std::string> answers;
    for (const Bytes& outcome : store->apply(commands).value()) {
      if (!outcome.empty()) answers.push_back(said(decode<PublishOutcome>(outcome).value()));
    }
    return answers;
  }

  Checkpoint checkpoint(Purpose purpose = Purpose::restart) { return store->freeze(purpose)().value(); }
  std::string find(const CallKey& key) const { return said(store->find(key)); }
  std::string read(std::uint64_t serial) const {
    const auto result = store->read(id(serial));
    return result ? result->response.body : result.error().reason;
  }
  std::size_t pairs() const { return host.disk().copy().pairs.size(); }

  fake::Host& host;
  Env* env = nullptr;
  std::shared_ptr<Reports> reports = std::make_shared<Reports>();
  std::unique_ptr<ResultStore> store;
  std::vector<Bytes> log;
};

using testing::ElementsAre;

class Results : public testing::Test {
 protected:
  fake::World world;
  Replica a{world, 1};
};

TEST_F(Results, TheFloorStaysWhileTheStoreStartsAgainFromAnEarlierCheckpoint) {
  a.run({encode(ResultCommand(RaiseFloor{7}))});
  ASSERT_TRUE(a.store->restore({}));
  EXPECT_EQ(a.store->catalog_floor(), 7);
}

TEST_F(Results, ALaterDumpSharesTheFilesOfUnchangedResults) {
  const auto dump_after = [&](std::uint64_t first, std::uint64_t end) {
    for (std::uint64_t serial = first; serial < end; ++serial)
      a.run({publish(key(std::to_string(serial)), serial, std::string(20'000, 'x'))});
    return a.checkpoint(Purpose::transfer);
  };
  const Checkpoint earlier = dump_after(1, 2000);
  Checkpoint added = dump_after(2000, 2020);
  std::erase_if(added.files, [&](const auto& file) {
    return std::ranges::count(earlier.files, file.sum, &CheckpointFile::sum) > 0;
  });
  EXPECT_LT(size_of(added), size_of(earlier) / 5);
}

TEST_F(Results, TheFirstPublicationUnderAKeyWinsInAndAcrossBatches) {
  EXPECT_EQ(a.find(key("k")), "none");
  EXPECT_THAT(a.run({publish(key("k"), 1, "first"), "", publish(key("k"), 2, "second")}), ElementsAre("none", "first"));
  EXPECT_THAT(a.run({publish(key("k"), 3, "third"), publish(key("k", "other"), 4, "fourth")}),
              ElementsAre("first", "key_reused"));
  EXPECT_EQ(a.find(key("k")), "first");
  EXPECT_EQ(a.find(key("k", "other")), "key_reused");
  EXPECT_EQ(a.read(1), "first");
  EXPECT_EQ(a.read(2), "no_result");
}

TEST_F(Results, TheAttemptsAtACallWithoutAKeyStoreOneResultAndLeaveNoTombstone) {
  const auto attempt = [](std::uint64_t number, std::uint64_t serial, std::string body) {
    Publish command{.result = {.id = id(serial)}, .forwarding = Forwarding{7, number}};
    command.result.response.body = std::move(body);
    return encode(ResultCommand(command));
  };
  const auto pass = [](Duration time) {
    return encode(ResultCommand(AgeResults{time.count(), Duration(24h).count(), Duration(24h).count()}));
  };
  EXPECT_THAT(a.run({pass(9min), attempt(1, 1, "first"), attempt(1, 2, "second"), attempt(2, 3, "other")}),
              ElementsAre("none", "first", "none"));
  EXPECT_THAT(a.run({pass(10min), attempt(1, 4, "late")}), ElementsAre("first"));
  EXPECT_EQ(a.read(2), "no_result");
  EXPECT_EQ(a.read(4), "no_result");
  a.checkpoint();
  const std::size_t with_names = a.pairs();
  a.run({pass(10min)});
  a.checkpoint();
  EXPECT_EQ(a.pairs(), with_names - 2);
}

TEST_F(Results, ALateDuplicateNeitherReplacesNorResurrects) {
  const std::vector<Bytes> duplicates{publish(key("k"), 1, "late"), publish({}, 2, "late")};
  a.run({publish(key("k"), 1, "keyed"), publish({}, 2, "plain"), age(0s)});
  EXPECT_THAT(a.run(duplicates), ElementsAre("keyed", "plain"));
  a.run({age(kKept)});
  EXPECT_THAT(a.run(duplicates), ElementsAre("result_expired", "stale_call"));
  a.run({age(kRemembered)});
  EXPECT_THAT(a.run(duplicates), ElementsAre("stale_call", "stale_call"));
  EXPECT_EQ(a.find(key("k")), "none");
  EXPECT_EQ(a.read(2), "no_result");
}

TEST_F(Results, AResultLastsItsRetentionAndItsKeyThatOfTombstones) {
  a.run({publish(key("k"), 1, "first"), age(kKept * 5), age(kKept - 1us)});
  EXPECT_EQ(a.find(key("k")), "first") << "time from before its publication does not count";
  a.run({age(1us), age(kRemembered - 1us)});
  EXPECT_EQ(a.find(key("k")), "result_expired");
  EXPECT_EQ(a.find(key("k", "other")), "result_expired");
  EXPECT_EQ(a.read(1), "result_expired");
  EXPECT_THAT(a.run({publish(key("k"), 2, "too soon"), age(1us), publish(key("k"), 3, "anew")}),
              ElementsAre("result_expired", "none"));
  a.run({age(1s)});
  EXPECT_EQ(a.find(key("k")), "anew");
}

TEST_F(Results, WhatHasExpiredLeavesTheDisk) {
  a.run({""});
  EXPECT_EQ(a.pairs(), 0);
  EXPECT_FALSE(a.store->needs_ageing());
  for (std::uint64_t serial = 1; serial <= 1000; ++serial) a.run({publish(key(std::to_string(serial)), serial, "x")});
  a.run({age(0s), age(kKept)});
  EXPECT_EQ(a.pairs(), 1000 + 3);
  a.run({age(kRemembered - 1s)});
  for (int tick = 0; tick < 10 && a.store->needs_ageing(); ++tick) a.run({age(1s)});
  EXPECT_FALSE(a.store->needs_ageing());
  EXPECT_EQ(a.pairs(), 3);
}

TEST_F(Results, N1PiecesAreReadThroughTheirResultAndExpireWithOrWithoutOne) {
  const auto piece = [](std::uint64_t serial, std::uint32_t number) {
    return encode(ResultCommand(StorePiece{id(serial), number, fmt::format("{}/{}", serial, number)}));
  };
  Publish head{.result = {.id = id(2), .pieces = Pieces{300}}};
  for (std::uint32_t number = 0; number < 300; ++number) a.run({piece(1, number), piece(2, number)});
  EXPECT_EQ(a.store->read(id(2), 0).error().reason, "no_result");
  a.run({encode(ResultCommand(head)), age(0s)});
  for (std::uint32_t number = 0; number < 300; ++number)
    EXPECT_EQ(a.store->read(id(2), number)->response.body, fmt::format("2/{}", number));
  a.run({age(kKept)});
  a.run({piece(2, 0)});
  EXPECT_EQ(a.store->read(id(2), 0).error().reason, "result_expired");
  EXPECT_EQ(a.pairs(), 3);
  EXPECT_EQ(a.reports->damage, 0);
}

Bytes loose_piece(std::optional<std::string_view> name, std::uint64_t serial) {
  return encode(ResultCommand(StorePiece{id(serial), 0, "secret", name.transform([](auto n) { return key(n).key; })}));
}

Bytes head_of_pieces(std::optional<std::string_view> name, std::uint64_t serial) {
  return encode(ResultCommand(Publish{.key = name.transform([](auto n) { return key(n); }),
                                      .result = {.id = id(serial), .pieces = Pieces{1}}}));
}

TEST_F(Results, LoosePiecesExpireThoughNoResultFollows) {
  a.run({loose_piece({}, 1)});
  EXPECT_TRUE(a.store->needs_ageing());
  a.run({age(0s), age(kKept)});
  EXPECT_EQ(std::ranges::count_if(a.host.disk().copy().pairs, [](const auto& it) { return it.second == "secret"; }), 0);
}

TEST_F(Results, AnErasureTakesThePiecesOfAttemptsThatNeverPublished) {
  const auto piece = loose_piece;
  const auto head = head_of_pieces;
  const auto secrets = [&] {
    return std::ranges::count_if(a.host.disk().copy().pairs, [](const auto& pair) { return pair.second == "secret"; });
  };
  a.run({piece({}, 1), piece("k", 2), piece("k", 3), head("k", 3), piece("other", 4), head("other", 4), piece("k", 5)});
  const Bytes erasure = encode(ResultCommand(EraseResult{id(3)}));
  a.log.push_back(erasure);
  ASSERT_TRUE(a.store->apply(std::array{Command{LogIndex(a.log.size()), erasure}}));
  EXPECT_EQ(secrets(), 1);
  // Late copies, a call that lost its piece to the erasure, and an attempt that began before it.
  EXPECT_THAT(a.run({piece({}, 1), piece("k", 2), piece("k", 3), head({}, 1), piece("k", 6), head("k", 6)}),
              ElementsAre("pieces_dropped", "result_expired"));
  EXPECT_EQ(secrets(), 1);
  EXPECT_EQ(a.store->read(id(4), 0)->response.body, "secret");
}

TEST_F(Results, AnErasureLeavesThePiecesOfOtherCalls) {
  a.run({loose_piece("large", 1), loose_piece({}, 2), loose_piece("k", 3), publish(key("k"), 4, "small")});
  const Bytes erasure = encode(ResultCommand(EraseResult{id(4)}));
  a.log.push_back(erasure);
  ASSERT_TRUE(a.store->apply(std::array{Command{LogIndex(a.log.size()), erasure}}));
  a.run({head_of_pieces("large", 1), head_of_pieces({}, 2)});
  for (const std::uint64_t serial : {1, 2}) {
    const auto piece = a.store->read(id(serial), 0);
    ASSERT_TRUE(piece);
    EXPECT_EQ(piece->response.body, "secret");
  }
}

TEST_F(Results, ADumpSaysHowFarItGoes) {
  a.run({publish(key("k"), 1, "first")});
  auto dump = a.store->freeze(StateMachine::Purpose::transfer);
  a.run({publish(key("j"), 2, "second")});
  EXPECT_EQ(dump().value().index, LogIndex(2));
}

TEST_F(Results, ReplayOverAStoreThatIsAheadAgesNothingTwice) {
  a.run({publish(key("k"), 1, "first"), age(0s)});
  const Checkpoint checkpoint = a.checkpoint();
  a.run({age(kKept - 1s), publish(key("j"), 2, "second")});
  for (int restart = 0; restart < 3; ++restart) ASSERT_TRUE(a.boot(checkpoint));
  EXPECT_EQ(a.find(key("k")), "first");
  EXPECT_EQ(a.find(key("j")), "second");
}

TEST(ResultsAcrossPowerLoss, K4_AReplicaRestartedAcrossAnExpiryAgreesWithOneThatWasNot) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    fake::World world(seed);
    Replica steady(world, 1);
    Replica shaky(world, 2);
    Checkpoint checkpoint;
    for (std::uint64_t serial = 1; serial <= 120; ++serial) {
      const std::vector<Bytes> batch{publish(key(std::to_string(serial % 50)), serial, std::to_string(serial)),
                                     age(kKept / 4)};
      ASSERT_EQ(shaky.run(batch), steady.run(batch));
      if (world.random().next() % 10 == 0) checkpoint = shaky.checkpoint();
      if (world.random().next() % 5 != 0) continue;
      shaky.host.power_loss();
      ASSERT_TRUE(shaky.boot(checkpoint));
    }
    for (int name = 0; name < 50; ++name) {
      ASSERT_EQ(shaky.find(key(std::to_string(name))), steady.find(key(std::to_string(name))));
    }
    EXPECT_EQ(shaky.find(key("10")), "result_expired");
  }
}

TEST_F(Results, AStoreThatIsOlderThanItsCheckpointOrMissingIsDamage) {
  a.run({publish(key("k"), 1, "first")});
  const fake::Disk::Image old = a.host.disk().copy();
  a.run({publish(key("j"), 2, "second")});
  const Checkpoint checkpoint = a.checkpoint();
  for (const fake::Disk::Image& image : {old, fake::Disk::Image()}) {
    a.host.crash();
    a.host.disk().restore(image);
    EXPECT_EQ(a.boot(checkpoint).error().code, Code::corrupt);
    EXPECT_EQ(a.store->find(key("j")).error().code, Code::unavailable);
  }
}

TEST_F(Results, AStoreFromAnotherHistoryIsDamage) {
  a.run({publish(key("k"), 1, "first")});
  const Checkpoint checkpoint = a.checkpoint();
  a.run({publish(key("j"), 2, "second")});
  ASSERT_TRUE(a.env->key_values.flush());
  a.log.back() = publish(key("i"), 2, "other");
  EXPECT_EQ(a.boot(checkpoint).error().code, Code::corrupt);
}

TEST_F(Results, AStoreThatVanishesWhileInUseIsNeverTakenForEmpty) {
  a.run({publish(key("k"), 1, "first")});
  ASSERT_TRUE(a.env->key_values.erase_range("", "\x7f"));
  EXPECT_EQ(a.store->find(key("k")).error().code, Code::unavailable);
  EXPECT_EQ(a.store->read(id(1)).error().code, Code::unavailable);
  const Bytes second = publish(key("k"), 2, "second");
  EXPECT_EQ(a.store->apply(std::array{Command{LogIndex(2), second}}).error().code, Code::corrupt);
  EXPECT_EQ(a.store->freeze(Purpose::transfer)().error().code, Code::corrupt);
  EXPECT_EQ(a.reports->damage, 4);
}

TEST_F(Results, AKeyThatWasFreeAtTheLookUpIsStillTakenOnlyOnce) {
  const auto after_look_up = [](std::string_view name, std::uint64_t serial, LogIndex free_at) {
    return encode(ResultCommand(Publish{.key = key(name), .result = {.id = id(serial)}, .key_free_at = free_at}));
  };
  a.run({age(0s)});
  LogIndex free_at;
  ASSERT_EQ(said(a.store->find(key("k"), &free_at)), "none");
  ASSERT_EQ(free_at, LogIndex(1));
  EXPECT_THAT(a.run({publish(key("k"), 1, "first"), after_look_up("k", 2, free_at), after_look_up("j", 3, free_at)}),
              ElementsAre("none", "first", "none"));
  // Also once the replica no longer has the first in memory.
  for (std::uint64_t serial = 10; serial < 16'000; serial += 2) {
    ASSERT_THAT(a.run({publish(key(std::to_string(serial)), serial, "x"), after_look_up("k", serial + 1, free_at)}),
                ElementsAre("none", "first"));
  }
  ASSERT_TRUE(a.boot(a.checkpoint()));
  EXPECT_THAT(a.run({after_look_up("k", 20'000, free_at)}), ElementsAre("first"));
}

TEST_F(Results, AKeyOfFormat4AnswersUntilItIsForgotten) {
  const results::Keys keys(kGroup);
  a.run({publish({}, 1, "old")});
  const results::LongKeyRecord record{key("k").fingerprint, order_of(id(1))};
  ASSERT_TRUE(a.env->key_values.write({{keys.long_key_record(key("k").key), encode(record)}}));
  ASSERT_TRUE(a.boot(a.checkpoint()));
  EXPECT_EQ(a.find(key("k")), "old");
  EXPECT_THAT(a.run({publish(key("k"), 2, "x"), publish(key("k", "other"), 3, "x"), age(0s), age(kKept)}),
              ElementsAre("old", "key_reused"));
  EXPECT_EQ(a.find(key("k")), "result_expired");
  a.run({age(kRemembered)});
  EXPECT_EQ(a.pairs(), 3);
  EXPECT_THAT(a.run({publish(key("k"), 4, "anew")}), ElementsAre("none"));
  EXPECT_EQ(a.find(key("k")), "anew");
}

// Commands of every kind. Some calls publish long after later ones, and some after a later leader's.
class Traffic {
 public:
  explicit Traffic(fake::World& world) : world_(world) {}

  void send(std::initializer_list<Replica*> replicas, int commands) {
    for (; commands > 0; --commands) {
      const Bytes bytes = encode(next());
      for (Replica* const replica : replicas) {
        replica->log.push_back(bytes);
        const LogIndex index(replica->log.size());
        ASSERT_TRUE(replica->store->apply(std::array{Command{index, bytes, Epoch(index.value)}}));
      }
    }
  }

 private:
  std::uint64_t below(std::uint64_t bound) { return world_.random().next() % bound; }

  ResultCommand next() {
    if (below(60) == 0) newest_.term = newest_.term.next();
    newest_.serial += 1 + below(20'000);
    accepted_.push_back(newest_);
    const CallId any = accepted_[below(accepted_.size())];
    const std::uint64_t kind = below(10);
    if (kind == 0) return AgeResults{Duration(1min).count(), Duration(40min).count(), Duration(24h).count()};
    if (kind == 1) return EraseResult{any};
    const CallId slow = accepted_.rbegin()[static_cast<int>(below(std::min<std::size_t>(accepted_.size(), 90)))];
    if (kind == 2) return StorePiece{slow, 0, "piece"};
    Publish command{.result = {.id = kind == 3 ? slow : newest_, .response = {.body = std::to_string(below(1000))}}};
    if (command.result.id.serial % 4 == 0) {
      command.forwarding = Forwarding{7, command.result.id.serial};
    } else {
      command.key = key(std::to_string(command.result.id.serial % 3000));
    }
    return command;
  }

  fake::World& world_;
  CallId newest_ = id(1'000'000);
  std::vector<CallId> accepted_;
};

Checkpoint hand_over(Checkpoint copy, Replica& source, Replica& reader) {
  EXPECT_TRUE(reader.host.disk().files().make_folder("group"));
  for (const CheckpointFile& file : copy.files) {
    const Bytes bytes = read_file(source.env->disk, "group/" + file.name).value();
    EXPECT_TRUE(write_file(reader.host.disk().files(), "group/" + file.name, bytes));
  }
  reader.log = source.log;
  return copy;
}

Checkpoint copy_for(Replica& reader, const Checkpoint& own, Replica& source) {
  return hand_over(source.store->freeze_for(reader.store->holding(own))().value(), source, reader);
}

TEST(ResultsCatchingUp, AReplicaThatLackedNoCommandGetsThoseThatCameWhileItsCopyWasMade) {
  fake::World world(1);
  Replica source(world, 1);
  Replica away(world, 2);
  for (Replica* replica : {&source, &away}) replica->run({publish(key("k"), 1, "first")});
  auto save = source.store->freeze_for(away.store->holding(away.checkpoint()));
  source.run({publish(key("j"), 2, "second")});
  ASSERT_TRUE(away.boot(hand_over(save().value(), source, away)));
  EXPECT_EQ(away.find(key("k")), "first");
  EXPECT_EQ(away.find(key("j")), "second");
}

TEST(ResultsCatchingUp, ACopyOfOnlyWhatAReplicaLacksMakesItEqualToItsSource) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    fake::World world(seed);
    world.limits().result_dump_file_bytes = 2000;
    Replica source(world, 1);
    Replica away(world, 2);
    Replica longer_away(world, 3);
    Traffic traffic(world);
    traffic.send({&source, &away, &longer_away}, 900);
    const Checkpoint earlier = longer_away.checkpoint();
    traffic.send({&source, &away}, 30);
    const Checkpoint own = away.checkpoint();
    traffic.send({&source, &away}, 10);
    traffic.send({&source}, 60);
    const auto expected = source.host.disk().copy().pairs;

    const Checkpoint copy = copy_for(away, own, source);
    EXPECT_LT(3 * size_of(copy), size_of(source.checkpoint(Purpose::transfer)));
    for (Replica* const replica : {&away, &away, &source}) {
      ASSERT_TRUE(replica->boot(copy));
      ASSERT_THAT(replica->host.disk().copy().pairs, testing::ContainerEq(expected));
    }
    ASSERT_TRUE(longer_away.boot(copy_for(longer_away, earlier, away)));
    ASSERT_THAT(longer_away.host.disk().copy().pairs, testing::ContainerEq(expected));
  }
}

TEST_F(Results, AReplicaThatHasYetToReplayItsLogGetsOnlyWhatItLacksAndKeepsNoResultOfItsOwn) {
  Replica b(world, 2);
  for (Replica* const replica : {&a, &b})
    replica->run({publish(key("j"), 1, std::string(10'000, 'x')), publish(key("k"), 1'000'000, "x")});
  const Checkpoint own = b.checkpoint();
  a.run({publish(key("l"), 1'000'002, "x"), age(0s)});
  b.run({publish(key("m"), 1'000'001, "of another history")});
  ASSERT_TRUE(b.store->restore(own));
  const Checkpoint copy = copy_for(b, own, a);
  EXPECT_LT(size_of(copy), 10'000);
  ASSERT_TRUE(b.store->restore(copy));
  EXPECT_EQ(b.find(key("l")), "x");
  EXPECT_EQ(b.read(1'000'001), "no_result");
}

TEST_F(Results, AReplicaThatLacksAnExpiredResultStillGetsItsKey) {
  Replica b(world, 2);
  for (Replica* const replica : {&a, &b}) replica->run({publish(key("j"), 1'000'000, "x")});
  a.run({publish(key("k"), 1'000'001, "x"), age(0s), age(kKept)});
  ASSERT_TRUE(b.boot(copy_for(b, b.checkpoint(), a)));
  EXPECT_EQ(b.find(key("k")), "result_expired");
}

TEST_F(Results, ACopyOfWhatAReplicaLacksIsRefusedByAStoreThatHasLostTheRest) {
  Replica b(world, 2);
  for (Replica* const replica : {&a, &b}) replica->run({publish(key("j"), 1, "x"), publish(key("k"), 1'000'000, "x")});
  a.run({publish(key("l"), 1'000'001, "x")});
  const Checkpoint copy = copy_for(b, b.checkpoint(), a);
  ASSERT_TRUE(b.env->key_values.erase_range("", "\x7f"));
  EXPECT_EQ(b.store->restore(copy).error().code, Code::corrupt);
}

class ResultTransfer : public Results {
 protected:
  ResultTransfer() {
    world.limits().result_dump_file_bytes = 500;
    for (std::uint64_t serial = 1; serial <= 20; ++serial) {
      a.run({publish(key(std::to_string(serial)), serial, "x"), age(kKept / 10)});
    }
    auto job = a.store->freeze(Purpose::transfer);
    a.run({age(kKept / 10)});  // While the job waits for its turn.
    checkpoint = job().value();
    b.run({publish(key("stale"), 99, "x")});
    b.log = a.log;
    EXPECT_TRUE(b.host.disk().files().make_folder("group"));
    for (const CheckpointFile& file : checkpoint.files) {
      const Bytes bytes = read_file(a.env->disk, "group/" + file.name).value();
      EXPECT_TRUE(write_file(b.host.disk().files(), "group/" + file.name, bytes));
    }
  }

  Replica b{world, 2};
  Checkpoint checkpoint;
};

TEST_F(ResultTransfer, R4_ACopyFromAPeerReplacesADamagedStore) {
  ASSERT_TRUE(b.host.disk().damage_key_value());
  EXPECT_GT(checkpoint.files.size(), 1);
  ASSERT_TRUE(b.boot(checkpoint));
  EXPECT_EQ(b.host.disk().copy().pairs, a.host.disk().copy().pairs);
  EXPECT_EQ(b.find(key("1")), "result_expired");
  EXPECT_EQ(b.find(key("20")), "x");
  ASSERT_TRUE(b.store->discard());
  EXPECT_EQ(b.pairs(), 0);
}

TEST_F(ResultTransfer, ADiscardSaysIfTheResultsStay) {
  ASSERT_TRUE(b.boot(checkpoint));
  bool writable = false;
  const auto key_values = b.host.disk().mount_key_values([&] { return writable; });
  Env& e = *b.env;
  Env env{e.self,        e.limits,    e.loop,     e.executor, e.network, e.disk,
          e.boot_memory, *key_values, e.compiler, e.metrics,  {}};
  ResultStore store(env, kGroup, "group", b.reports);
  EXPECT_FALSE(store.discard());
  EXPECT_GT(b.pairs(), 0);
  writable = true;
  EXPECT_TRUE(store.discard());
  EXPECT_EQ(b.pairs(), 0);
}

TEST_F(ResultTransfer, ADamagedCopyIsRefusedAndWhatItLeftIsNotTrusted) {
  b.host.disk().flip_bit("group/" + checkpoint.files.back().name, 3);
  EXPECT_EQ(b.boot(checkpoint).error().code, Code::corrupt);
  checkpoint.files.clear();
  EXPECT_EQ(b.boot(checkpoint).error().code, Code::corrupt);
}

}  // namespace
}  // namespace th
