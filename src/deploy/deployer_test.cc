#include "deploy/deployer.h"

#include <elf.h>
#include <gmock/gmock.h>

#include "deploy/guest_level.h"
#include "fake/world.h"
#include "partition/partition.h"
#include "results/result_store.h"
#include "sandbox/native_abi.h"
#include "sandbox/testdata/unruly.h"

namespace th {
namespace {

using testing::HasSubstr;

// A node up to the tier of deploys.
struct DeployNode {
  explicit DeployNode(Env& node_env) : env(node_env) {}

  std::shared_ptr<StateMachine> make_machine(GroupId group, const std::string& folder,
                                             std::shared_ptr<StateMachine::Host> host) {
    if (kind_of(group) == GroupKind::catalog) return make_catalog_machine(env, folder);
    if (kind_of(group) == GroupKind::partition) return partitions.make(folder, std::move(host));
    return std::make_shared<ResultStore>(env, group, folder, std::move(host));
  }

  Env& env;
  Bus bus{env};
  PartitionStore partitions{env};
  std::unique_ptr<Replicas> replicas =
      Replicas::open(env, bus, std::bind_front(&DeployNode::make_machine, this)).value();
  std::unique_ptr<Cluster> cluster = Cluster::open(env, bus, *replicas,
                                                   {.profile = {.address = fake::Net::address_of(env.self)},
                                                    .seeds = {fake::Net::address_of(NodeId(1))}})
                                         .value();
  Artifacts artifacts{env, bus, *cluster};
  Deployer deployer{env, bus, *cluster, artifacts};
};

// Every "module" compiles to the unruly guest, with the module's text appended to give it a hash of its own.
Bytes native_of(std::string_view wasm) { return unruly::native_code() + std::string(wasm); }
std::string path_of(std::string_view blob) { return "artifacts/" + to_hex(sha256(blob)); }

// The same as another release would have made it: the first word of `tallyhost_module` is its format.
Bytes in_format_1(Bytes native) {
  const auto& head = *reinterpret_cast<const Elf64_Ehdr*>(native.data());
  const auto* const sections = reinterpret_cast<const Elf64_Shdr*>(native.data() + head.e_shoff);
  const Elf64_Shdr& table = *std::ranges::find(sections, sections + head.e_shnum, SHT_DYNSYM, &Elf64_Shdr::sh_type);
  const auto* const symbols = reinterpret_cast<const Elf64_Sym*>(native.data() + table.sh_offset);
  const char* const names = native.data() + sections[table.sh_link].sh_offset;
  const Elf64_Sym& module =
      *std::ranges::find(symbols, symbols + table.sh_size / sizeof(Elf64_Sym), "tallyhost_module",
                         [names](const Elf64_Sym& symbol) { return std::string_view(names + symbol.st_name); });
  const Elf64_Shdr& home = sections[module.st_shndx];
  native[home.sh_offset + module.st_value - home.sh_addr] = 1;
  return native;
}

class DeployTest : public testing::Test {
 protected:
  void form(std::uint32_t count) {
    world.set_compiler([this](std::string_view wasm) -> Result<Bytes> {
      ++compiles;
      if (wasm == "junk") return fail(Code::bad_request, "bad_module", "not a module");
      return native_of(wasm);
    });
    for (std::uint32_t id = 1; id <= count; ++id) boot(NodeId(id));
    const Formation formation{.nodes = count, .partitions = 4};
    ASSERT_TRUE(world.await<Result<>>([&](auto done) { node(NodeId(1)).cluster->form(formation, done); }));
    world.run_for(3s);
    keepers = deploy::keepers(catalog());
    for (const NodeId id : world.nodes()) {
      if (std::ranges::count(keepers, id) == 0) others.push_back(id);
    }
    entry = others.at(0);
    define_table(ColumnType::int64);
  }

  void define_table(ColumnType type) {
    const Schema schema{
        .columns = {{ColumnId(1), "c", type}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};
    ASSERT_TRUE(change(DefineTable{"t", schema}));
  }

  void boot(NodeId id) { nodes[id] = &world.host(id).make<DeployNode>(world.boot(id)); }
  DeployNode& node(NodeId id) { return *nodes.at(id); }
  const Catalog& catalog() { return *node(entry).cluster->catalog(); }

  Result<Unheard> change(CatalogChange request) {
    return world.await<Result<Unheard>>([&](auto done) { node(entry).cluster->change(std::move(request), done); });
  }
  Result<ServiceVersion> deploy(const Bytes& wasm, std::vector<std::string> grants = {"*"}) {
    return world.await<Result<ServiceVersion>>(
        [&](auto done) { node(entry).deployer.deploy({"s", wasm, "ann", std::move(grants)}, done); });
  }
  Result<ServiceVersion> roll_back(std::uint32_t number) {
    return world.await<Result<ServiceVersion>>(
        [&](auto done) { node(entry).deployer.roll_back({"s", {}, "bob", {"*"}}, number, done); });
  }

  // Makes the module "one" live with native code of an earlier release. The keepers get these files.
  Digest inherit(const std::vector<Bytes>& files) {
    for (const Bytes& blob : files)
      node(keepers[0]).artifacts.blobs().add(sha256(blob), std::make_shared<const Bytes>(blob));
    const Digest native = sha256(in_format_1(native_of("one")));
    EXPECT_TRUE(change(ActivateService{"s", {.artifact = sha256("one"), .native = native, .tables = {"t"}}}));
    return native;
  }

  bool loaded(NodeId id, std::string_view wasm) { return node(id).artifacts.find(sha256(native_of(wasm))) != nullptr; }
  bool stored(NodeId id, std::string_view blob) {
    const auto content = read_file(world.host(id).disk().files(), path_of(blob));
    return content && *content == blob;
  }
  void drop_messages(std::uint16_t kind, std::vector<NodeId> to) {
    world.net().intercept([kind, to = std::move(to)](const fake::Packet& packet) {
      return packet.kind() == kind && std::ranges::count(to, packet.to) > 0 ? fake::Verdict::drop
                                                                            : fake::Verdict::deliver;
    });
  }

  fake::World world{7};
  std::map<NodeId, DeployNode*> nodes;
  std::vector<NodeId> keepers;
  std::vector<NodeId> others;
  NodeId entry{1};
  int compiles = 0;
};

TEST_F(DeployTest, CodeOfAnotherReleaseIsMadeAgainByWhicheverNodeCan) {
  form(5);
  const Bytes earlier = in_format_1(native_of("one"));
  ASSERT_EQ(Program::load(earlier).error().reason, kOtherNativeFormat);
  int tries = 0;
  world.set_compiler([&](std::string_view wasm) -> Result<Bytes> {
    if (++tries != 3) return fail(Code::failed, "compile_failed", "this node has no toolchain");
    return native_of(wasm);
  });
  for (const Bytes& blob : {Bytes("one"), earlier}) {
    node(keepers[0]).artifacts.blobs().add(sha256(blob), std::make_shared<const Bytes>(blob));
  }
  ASSERT_TRUE(change(ActivateService{"s", {.artifact = sha256("one"), .native = sha256(earlier), .tables = {"t"}}}));
  world.run_for(10s);
  for (const NodeId id : world.nodes()) EXPECT_NE(node(id).artifacts.find(sha256(earlier)), nullptr) << id.value;
}

TEST_F(DeployTest, WhatANodeOfAnotherReleaseDeploysIsMadeAgainBeforeItIsListed) {
  form(4);
  const Bytes foreign = in_format_1(native_of("one"));
  for (const Bytes& blob : {Bytes("one"), foreign})
    node(keepers[0]).artifacts.blobs().add(sha256(blob), std::make_shared<const Bytes>(blob));
  const auto ask = [&]<class Request>(const Request& request) {
    return world.await<Result<typename Request::Reply>>(
        [&](auto done) { node(keepers[0]).bus.ask(others[0], request, 10s, done); });
  };
  EXPECT_TRUE(ask(deploy::Warm{.native = sha256(foreign), .source = keepers[0], .module = sha256("one")}));
  EXPECT_NE(node(others[0]).artifacts.find(sha256(foreign)), nullptr);
  EXPECT_EQ(ask(deploy::Remake{sha256(foreign), TH_NATIVE_FORMAT}), native_of("one"));
  EXPECT_EQ(ask(deploy::Remake{sha256(foreign), TH_NATIVE_FORMAT + 1}).error().reason, kOtherNativeFormat);
}

TEST(GuestLevel, ANewerAbiWaitsForItsLevel) {
  EXPECT_TRUE(deploy::check_guest_abi(abi::kVersion, this_release().newest));
  EXPECT_FALSE(deploy::check_guest_abi(abi::kVersion + 1, kFirstLevel));
}

TEST_F(DeployTest, NativeCodeThatIsLostIsMadeAgainAndNotMissed) {
  form(5);
  const Digest native = inherit({"one"});
  world.run_for(10s);
  for (const NodeId id : world.nodes()) EXPECT_NE(node(id).artifacts.find(native), nullptr) << id.value;
  const auto report = world.await<ClusterReport>([&](auto done) { node(entry).cluster->report(done); });
  for (const NodeReport& each : report.nodes) EXPECT_THAT(each.stock.missing, testing::IsEmpty());
}

TEST_F(DeployTest, WhatAnEarlierReleasesCompilerMakesIsNotKept) {
  form(4);
  world.set_compiler([](std::string_view wasm) -> Result<Bytes> { return in_format_1(native_of(wasm)); });
  const Digest native = inherit({"one", in_format_1(native_of("one"))});
  world.run_for(10s);
  EXPECT_THAT(node(entry).artifacts.failure(native).value().detail, HasSubstr("tallyhost-compile"));
  world.set_compiler([](std::string_view wasm) -> Result<Bytes> { return native_of(wasm); });
  world.run_for(10s);
  for (const NodeId id : world.nodes()) EXPECT_NE(node(id).artifacts.find(native), nullptr) << id.value;
}

TEST_F(DeployTest, ANodeThatStartsBeforeItsPeersIsNotReadyUntilItHasLoaded) {
  form(5);
  const Digest native = inherit({"one", in_format_1(native_of("one"))});
  world.run_for(10s);
  for (const NodeId id : world.nodes()) world.host(id).crash();
  for (const std::string& path : world.host(entry).disk().paths("remade/"))
    ASSERT_TRUE(world.host(entry).disk().files().remove(path));
  ASSERT_TRUE(world.host(entry).disk().files().remove(path_of("one")));
  boot(entry);
  world.run_for(3min);
  drop_messages(deploy::Fetch::kKind.number, world.nodes());
  for (const NodeId id : world.nodes()) {
    if (id != entry) boot(id);
  }
  world.run_for(8s);
  EXPECT_FALSE(node(entry).cluster->ready());
  EXPECT_THAT(node(entry).artifacts.unloadable(), testing::IsEmpty());
  world.net().intercept(nullptr);
  ASSERT_TRUE(world.run_until([&] { return node(entry).cluster->ready(); }));
  EXPECT_NE(node(entry).artifacts.find(native), nullptr);
}

TEST_F(DeployTest, ANodeWithoutTheToolchainRollsBackToCodeOfAnotherRelease) {
  form(5);
  const Bytes earlier = in_format_1(native_of("one"));
  for (const Bytes& blob : {Bytes("one"), earlier}) {
    node(keepers[0]).artifacts.blobs().add(sha256(blob), std::make_shared<const Bytes>(blob));
  }
  ASSERT_TRUE(change(ActivateService{"s", {.artifact = sha256("one"), .native = sha256(earlier), .tables = {"t"}}}));
  ASSERT_TRUE(deploy("two"));
  world.run_for(10s);
  world.set_compiler(
      [](std::string_view) -> Result<Bytes> { return fail(Code::unavailable, "compile_failed", "no toolchain"); });
  std::ignore = world.host(entry).disk().files().remove(
      fmt::format("remade/{}-{}", to_hex(sha256(earlier)), int{TH_NATIVE_FORMAT}));
  EXPECT_EQ(roll_back(1).value_or(ServiceVersion()).native, sha256(native_of("one")));
}

TEST_F(DeployTest, EveryNodeIsWarmBeforeItsCatalogNamesTheVersion) {
  form(6);
  int cold = 0;
  for (const NodeId id : world.nodes()) {
    node(id).cluster->on_catalog(
        [&, id] { cold += node(id).cluster->catalog()->services.contains("s") && !loaded(id, "one"); });
  }
  const ServiceVersion version = deploy("one").value();
  EXPECT_EQ(cold, 0);
  EXPECT_EQ(compiles, 1);
  EXPECT_EQ(version.number, 1);
  EXPECT_EQ(version.artifact, sha256("one"));
  EXPECT_EQ(version.deployed_by, "ann");
  EXPECT_THAT(version.tables, testing::ElementsAre("t"));
}

TEST_F(DeployTest, U1_ADeployFinishesWithOneHostLaggingAndOneDead) {
  form(8);
  ASSERT_TRUE(deploy("one"));
  const NodeId lagging = others.at(1);
  const NodeId dead = keepers.at(1);
  world.host(lagging).pause();
  world.host(dead).power_loss();
  const Duration began = world.elapsed();
  ASSERT_TRUE(deploy("two"));
  EXPECT_LT(world.elapsed() - began, 4s);

  world.host(lagging).resume();
  boot(dead);
  EXPECT_TRUE(world.run_until([&] { return loaded(lagging, "two") && loaded(dead, "two"); }, 10s));
  EXPECT_TRUE(loaded(lagging, "one")) << "calls that began before the deploy still need it";
}

TEST_F(DeployTest, AVersionSurvivesAPowerLossEverywhereAndTheLossOfTheDeployersDisk) {
  form(5);
  ASSERT_TRUE(deploy("one"));
  for (const NodeId id : world.nodes()) world.host(id).power_loss();
  world.host(entry).disk().wipe();
  EXPECT_GE(
      std::ranges::count_if(keepers, [&](NodeId id) { return stored(id, "one") && stored(id, native_of("one")); }), 2);
  for (const NodeId id : world.nodes()) boot(id);
  for (const NodeId id : world.nodes()) EXPECT_TRUE(world.run_until([&] { return loaded(id, "one"); })) << id.value;
}

TEST_F(DeployTest, EveryVersionSurvivesNewDisksThatAreReadyInTurn) {
  form(5);
  ASSERT_TRUE(deploy("one"));
  ASSERT_TRUE(deploy("two"));
  for (const NodeId id : keepers) {
    world.host(id).power_loss();
    world.host(id).disk().wipe();
    boot(id);
    ASSERT_TRUE(world.run_until([&] { return node(id).cluster->ready(); }));
    for (const Bytes& blob : {Bytes("one"), native_of("one"), Bytes("two"), native_of("two")})
      EXPECT_TRUE(stored(id, blob)) << id.value;
  }
}

TEST_F(DeployTest, NothingGoesLiveUnlessAMajorityStoredIt) {
  form(5);
  drop_messages(deploy::Keep::kKind.number, {keepers[0], keepers[1]});
  EXPECT_EQ(deploy("one").error().reason, "no_quorum");
  EXPECT_TRUE(catalog().services.empty());

  drop_messages(deploy::Keep::kKind.number, {keepers[0]});
  EXPECT_TRUE(deploy("one"));
  EXPECT_TRUE(world.run_until([&] { return stored(keepers[0], "one"); }, 2min)) << "the third fetches it later";
}

TEST_F(DeployTest, ANodeIsNotReadyUntilItHasTheLiveArtifacts) {
  form(5);
  const NodeId late = others.at(1);
  world.host(late).crash();
  ASSERT_TRUE(deploy("one"));
  drop_messages(deploy::Fetch::kKind.number, world.nodes());
  boot(late);
  ASSERT_TRUE(world.run_until([&] { return node(late).cluster->catalog()->services.contains("s"); }));
  world.run_for(5s);
  EXPECT_FALSE(node(late).cluster->ready());
  world.net().intercept(nullptr);
  EXPECT_TRUE(world.run_until([&] { return node(late).cluster->ready(); }));
  EXPECT_TRUE(loaded(late, "one"));
}

TEST_F(DeployTest, ADamagedFileIsFetchedAgainFromAPeerWhoseCopyIsWhole) {
  form(5);
  ASSERT_TRUE(deploy("one"));
  world.run_for(30s);
  const NodeId victim = others.at(1);
  world.host(victim).crash();
  for (const NodeId id : {victim, keepers[0], keepers[1]})
    world.host(id).disk().flip_bit(path_of(native_of("one")), 500);
  boot(victim);
  EXPECT_TRUE(world.run_until([&] { return loaded(victim, "one") && stored(victim, native_of("one")); }, 2s));
}

TEST_F(DeployTest, BytesThatDoNotMatchTheirHashAreNeverLoaded) {
  form(5);
  ASSERT_TRUE(deploy("one"));
  const NodeId liar(99);
  Bus& bus = world.host(liar).make<Bus>(world.boot(liar));
  bus.serve<deploy::Fetch>([](NodeId, const deploy::Fetch&, Done<Bytes> done) { done(native_of("forged")); });
  const auto program = world.await<Result<std::shared_ptr<const Program>>>(
      [&](auto done) { node(entry).artifacts.load(sha256(native_of("wanted")), liar, done); });
  EXPECT_EQ(program.error().reason, "no_artifact");
  EXPECT_GT(probe_counts()["deploy: fetched blob does not match its hash"], 0);
}

TEST_F(DeployTest, RefusalsNameTheCauseAndStoreNothing) {
  form(4);
  EXPECT_EQ(deploy("junk").error().detail, "not a module");
  EXPECT_EQ(deploy(Bytes(world.limits().wasm_bytes + 1, 'x')).error().code, Code::too_large);
  EXPECT_EQ(deploy("one", {"other"}).error().code, Code::forbidden);
  ASSERT_TRUE(change(RemoveTable{"t"}));
  EXPECT_THAT(deploy("one").error().detail, HasSubstr("the table t, which does not exist"));
  define_table(ColumnType::string);
  EXPECT_THAT(deploy("one").error().detail, HasSubstr("does not fit the table t"));
  EXPECT_EQ(compiles, 2);
  EXPECT_TRUE(catalog().services.empty());
  for (const NodeId id : world.nodes()) EXPECT_THAT(world.host(id).disk().paths("artifacts/"), testing::IsEmpty());
}

TEST_F(DeployTest, TheSameBytesAreNotCompiledAgainOnAnyNode) {
  form(5);
  ASSERT_TRUE(deploy("one"));
  entry = others.at(1);
  EXPECT_EQ(deploy("one").value().number, 2);
  EXPECT_EQ(compiles, 1);
}

TEST_F(DeployTest, RollsBackToAnEarlierVersion) {
  form(5);
  EXPECT_EQ(roll_back(1).error().reason, "unknown_service");
  ASSERT_TRUE(deploy("one"));
  ASSERT_TRUE(deploy("two"));
  EXPECT_EQ(roll_back(0).error().reason, "unknown_version");
  world.run_for(2min);
  for (const NodeId id : world.nodes()) EXPECT_TRUE(loaded(id, "two") && !loaded(id, "one"));

  const ServiceVersion version = roll_back(1).value();
  EXPECT_EQ(version.number, 3);
  EXPECT_EQ(version.artifact, sha256("one"));
  EXPECT_EQ(version.deployed_by, "bob");
  for (const NodeId id : world.nodes()) EXPECT_TRUE(loaded(id, "one"));
  EXPECT_EQ(roll_back(2).value().artifact, sha256("two"));
  EXPECT_EQ(roll_back(9).error().reason, "unknown_version");
  EXPECT_EQ(compiles, 2);
}

TEST_F(DeployTest, DeletesOnlyWhatAFreshCatalogDoesNotList) {
  form(5);
  world.limits().unlisted_artifact_life = 1min;
  ASSERT_TRUE(deploy("one"));
  const NodeId cut_off = keepers[2];
  ASSERT_TRUE(world.run_until([&] { return stored(cut_off, "one"); }));
  ASSERT_TRUE(change(RemoveService{"s"}));
  world.net().isolate(cut_off);
  ASSERT_TRUE(deploy("one"));
  world.run_for(4min);
  EXPECT_TRUE(stored(cut_off, "one"));

  world.net().heal();
  ASSERT_TRUE(change(RemoveService{"s"}));
  world.run_for(4min);
  for (const NodeId id : world.nodes()) EXPECT_THAT(world.host(id).disk().paths("artifacts/"), testing::IsEmpty());
}

TEST_F(DeployTest, FrequentDeploysDoNotPutOffDeleting) {
  form(4);
  world.limits().unlisted_artifact_life = 1min;
  ASSERT_TRUE(deploy("one"));
  ASSERT_TRUE(change(RemoveService{"s"}));
  for (int round = 0; round < 8; ++round) {
    ASSERT_TRUE(deploy("two"));
    world.run_for(30s);
  }
  for (const NodeId id : keepers) EXPECT_TRUE(stored(id, "two") && !stored(id, "one"));
}

TEST_F(DeployTest, ConcurrentDeploysAreBoundedAndShareOneCompile) {
  form(4);
  std::map<std::string, int> outcomes;
  for (int i = 0; i < 10; ++i) {
    node(entry).deployer.deploy({"s", "one", "ann", {"t"}}, [&](const Result<ServiceVersion>& version) {
      ++outcomes[version ? "live" : version.error().reason];
    });
  }
  world.run_for(20s);
  EXPECT_EQ(outcomes, (std::map<std::string, int>{{"live", 8}, {"overloaded", 2}}));
  EXPECT_EQ(compiles, 1);
}

TEST_F(DeployTest, InALargeClusterNoNodeServesMostCopies) {
  form(100);
  std::map<NodeId, int> served;
  world.net().intercept([&served](const fake::Packet& packet) {
    served[packet.to] += packet.kind() == deploy::Fetch::kKind.number;
    return fake::Verdict::deliver;
  });
  ASSERT_TRUE(deploy("one"));
  world.net().intercept(nullptr);
  for (const NodeId id : world.nodes()) {
    EXPECT_TRUE(loaded(id, "one"));
    EXPECT_LE(served[id], 22);
  }
}

}  // namespace
}  // namespace th
