#include "os/process/config.h"

#include <gmock/gmock.h>

#include "os/disk/local_files.h"
#include "os/loop/test_support.h"
#include "os/process/limit_table.h"

namespace th {
namespace {

using testing::HasSubstr;

class Config : public testing::Test {
 protected:
  // The error, if any.
  std::string read(const std::string& text) {
    EXPECT_TRUE(write_private_file(folder / "node.toml", text));
    config = {.id = NodeId(1), .data_dir = "data", .secret_file = "secret"};
    Result<> outcome = read_config_file(config, folder / "node.toml");
    if (outcome) outcome = check_config(config);
    return outcome ? "" : outcome.error().detail;
  }

  test::TempFolder folder;
  NodeConfig config;
};

TEST_F(Config, AFileSetsSettingsAndLimits) {
  ASSERT_EQ(read(R"(
    id = 7
    data_dir = "/var/lib/tallyhost"
    tls_dir = "tls"
    peer_listen = "[::]:7201"
    advertise = "db7.example:7201"
    seeds = ["db1.example:7201", "[2001:db8::1]:7201"]
    role = "gateway"
    [limits]
    result_retention = "2d"
    row_cache_bytes = "3GiB"
    default_budget.cpu_ms = 250
  )"),
            "");
  EXPECT_EQ(config.id, NodeId(7));
  EXPECT_EQ(config.data_dir, "/var/lib/tallyhost");
  EXPECT_EQ(config.tls_dir, folder / "tls");
  EXPECT_THAT(config.seeds, testing::ElementsAre("db1.example:7201", "[2001:db8::1]:7201"));
  EXPECT_EQ(config.role, NodeRole::gateway);
  EXPECT_EQ(config.limits.result_retention, 48h);
  EXPECT_EQ(config.limits.row_cache_bytes, 3_GiB);
  EXPECT_EQ(config.limits.default_budget.cpu_ms, 250);
}

TEST_F(Config, ThePackagedExampleIsValid) {
  EXPECT_EQ(read(read_local_file(TH_SOURCE_DIR "/packaging/node.toml").value()), "");
}

TEST_F(Config, TheManualHasEverySettingAndTheRightDefaults) {
  const std::string manual = read_local_file(TH_SOURCE_DIR "/docs/configuration.md").value();
  for (const Setting& setting : node_settings()) {
    EXPECT_TRUE(manual.contains(fmt::format("\n| `{}` | ", setting.name))) << setting.name;
  }
  for (const auto& [name, value] : list_limits({})) {
    const std::string row = fmt::format("\n| `{}` | ", name);
    EXPECT_EQ(manual.contains(row), manual.contains(fmt::format("{}`{}` |", row, value))) << name << " is " << value;
  }
}

TEST_F(Config, ThePrintedLimitsReadBackAsTheyWere) {
  const Limits changed{.message_bytes = 100'000'001, .peer_silence = 1234us, .result_retention = 90min};
  ASSERT_EQ(read(limits_as_toml(changed)), "");
  EXPECT_EQ(list_limits(config.limits), list_limits(changed));
  EXPECT_EQ(config.limits.peer_silence, 1234us);
  EXPECT_EQ(config.limits.message_bytes, 100'000'001);
}

TEST_F(Config, EachMistakeIsNamed) {
  for (const auto& [text, error] : std::initializer_list<std::pair<const char*, const char*>>{
           {"id = ", "node.toml:1: "},
           {"\nidd = 1", "node.toml:2: there is no setting 'idd'"},
           {"id = 0", "id: '0' is not a number from 1"},
           {"id = 2020-01-01", "id has a value of the wrong type"},
           {"role = 'boss'", "not one of: data, gateway"},
           {"listen = '127.0.0.1'", "not of the form host:port"},
           {"listen = '127.0.0.1:70000'", "not of the form host:port"},
           {"seeds = ['localhost:1', 'b']", "'b' is not of the form host:port"},
           {"url = 'ftp://a'", "not of the form http[s]://"},
           {"limits.nope = 1", "there is no limit 'nope'"},
           {"limits.result_retention = 5", "must be a period"},
           {"limits.result_retention = '-5s'", "must be a period"},
           {"limits.result_retention = '99999999999999d'", "must be a period"},
           {"limits.result_retention = '0s'", "must be more than zero"},
           {"limits.body_bytes = '1MB'", "must be a size"},
           {"limits.body_bytes = '200MiB'", "less than message_bytes"},
           {"limits.heartbeat_interval = '1s'", "twice heartbeat_interval"},
           {"peer_listen = '0.0.0.0:1'\nno_tls = true", "--advertise"},
           {"no_tls = true\ntls_dir = 'tls'", "contradicts"},
       }) {
    EXPECT_THAT(read(text), HasSubstr(error)) << text;
  }
}

TEST_F(Config, PlainTextOffLoopbackMustBeAskedFor) {
  for (const std::string line : {"listen = '0.0.0.0:1'", "peer_listen = '192.0.2.1:1'", "seeds = ['db1.example:1']"}) {
    EXPECT_THAT(read(line), HasSubstr("needs TLS"));
    EXPECT_EQ(read(line + "\nno_tls = true"), "");
    EXPECT_EQ(read(line + "\ntls_dir = 'tls'"), "");
  }
  EXPECT_EQ(read("listen = '[::1]:1'\npeer_listen = '127.0.0.9:1'\nseeds = ['localhost:1']"), "");
}

TEST(LimitTable, ZeroTurnsThePartialCacheOff) {
  Limits limits;
  ASSERT_TRUE(set_limit(limits, "partial_cache_bytes", "0"));
  EXPECT_EQ(limits.partial_cache_bytes, 0U);
  EXPECT_TRUE(set_limit(limits, "coordinators", "3") && set_limit(limits, "coordinators", "0"));
  EXPECT_FALSE(set_limit(limits, "row_cache_bytes", "0"));
}

TEST(LimitTable, EveryDefaultCanBeSetAsItIsShownWhateverTheMemory) {
  for (const std::uint64_t memory_bytes : {1_MiB, 700_MiB, 4_GiB, 1024 * 1_GiB}) {
    Limits limits = limits_for_memory(memory_bytes);
    for (const auto& [name, value] : list_limits(limits)) EXPECT_TRUE(set_limit(limits, name, value)) << name;
    EXPECT_TRUE(check_limits(limits));
  }
}

TEST(LimitTable, CachesFollowTheMemory) {
  EXPECT_EQ(list_limits(limits_for_memory(4_GiB)), list_limits({}));
  EXPECT_EQ(limits_for_memory(1_GiB).row_cache_bytes, 96_MiB);
  EXPECT_EQ(limits_for_memory(1_GiB).new_rows_bytes, Limits().new_rows_bytes / 4);
  EXPECT_EQ(limits_for_memory(64_GiB).row_cache_bytes, 6_GiB);
  EXPECT_EQ(limits_for_memory(64_GiB).new_rows_bytes, Limits().new_rows_bytes);
}

}  // namespace
}  // namespace th
