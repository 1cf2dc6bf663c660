// Hosts that are lost between the rounds of a declared ranking, or while they merge a slice.

#include "base/codec.h"
#include "partial/protocol.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;
using Form = Question::Form;

// More keys than the hosts have room to nominate, so that there is no bar.
constexpr std::size_t kUnprovable = 100;

template <class Kind>
bool asks(const Packet& packet) {
  const auto wave = read<Wave>(packet);
  return wave && std::ranges::any_of(wave->questions, [](const th::Question& question) {
           return std::holds_alternative<Kind>(decode<disclosure::Question>(question.bytes).value());
         });
}

template <class Wanted>
bool probes_for(const Packet& packet) {
  const auto wave = read<Wave>(packet);
  return wave && std::ranges::any_of(wave->questions, [](const th::Question& question) {
           const auto decoded = decode<disclosure::Question>(question.bytes).value();
           const auto* probe = std::get_if<disclosure::Probe>(&decoded);
           return probe != nullptr && std::holds_alternative<Wanted>(probe->wanted);
         });
}

class Rankings : public Script {
 protected:
  // Odd seeds go through relays.
  Rankings() {
    world.limits().default_budget.call_bytes = 8_KiB;
    if (GetParam() % 2 == 1) world.limits().relay_from_hosts = 3;
  }

  void write_many() {
    std::vector<std::int64_t> accounts(600);
    for (std::int64_t& account : accounts) account = static_cast<std::int64_t>(bed.random().below(Stage::kAccounts));
    stage.writers.insert(accounts);
    ASSERT_TRUE(stage.finish_writes());
  }

  // Fails the receiver of the first such packet in each way, while a row is written.
  void lose_receiver_of(const Match& match, std::size_t k, Form form = Form::usual) {
    enum class Fault : std::uint8_t { restarted, killed, paused };
    for (const Fault fault : {Fault::restarted, Fault::killed, Fault::paused}) {
      const std::uint64_t evictions = probe_counts()["reply_evicted"];
      if (form == Form::via) write();  // So that hosts lack a piece.
      hold("step", match);
      const Expected reply = send(stage.callers.prepare({.k = k, .declared = form == Form::usual, .form = form}));
      ASSERT_TRUE(run_until_held(match));
      const NodeId host = net.held().front().to;
      fault == Fault::paused ? bed.host(host).pause() : bed.host(host).crash();
      if (fault == Fault::restarted) restart(host);
      stage.writers.insert({account_in(kPartition)}, kGateway);
      lift("step");
      net.release();
      EXPECT_THAT(await(reply), HasStatus(200));
      EXPECT_GT(probe_counts()["reply_evicted"], evictions);
      fault == Fault::paused ? bed.host(host).resume() : restart(host);
      ASSERT_TRUE(bed.run_until_healthy(60s) && stage.finish_writes());
    }
  }
};

TEST_P(Rankings, LosingAHostThatIsProbedKeepsTheAnswerExact) {
  write_many();
  lose_receiver_of(asks<disclosure::Probe>, 2 + GetParam() / 2 % 2);
}

TEST_P(Rankings, LosingAHostThatMergesASliceKeepsTheAnswerExact) {
  stage.writers.flatten();
  write_many();
  write_many();
  lose_receiver_of(asks<disclosure::Slice>, kUnprovable);
}

TEST_P(Rankings, LosingAHostWhoseSliceIsFetchedKeepsTheAnswerExact) {
  stage.writers.flatten();
  write_many();
  write_many();
  lose_receiver_of([](const Packet& it) { return is<FetchSlice>(it) && it.from != it.to; }, kUnprovable);
}

TEST_P(Rankings, LosingAHostThatIsProbedKeepsEachGroupExact) {
  write_many();
  lose_receiver_of(asks<disclosure::Probe>, 2, Form::per_group);
}

TEST_P(Rankings, LosingAHostThatMergesASliceKeepsEachGroupExact) {
  stage.writers.flatten();
  write_many();
  write_many();
  lose_receiver_of(asks<disclosure::Slice>, kUnprovable / 2, Form::per_group);
}

TEST_P(Rankings, LosingAHostThatAddsUpByLabelsOrLendsThemKeepsTheAnswerExact) {
  write_many();
  lose_receiver_of(GetParam() / 2 % 2 == 0 ? probes_for<disclosure::Relabel> : probes_for<disclosure::Lend>, 1,
                   Form::via);
}

TEST_P(Rankings, LosingALeaderThatLooksForTheLatestRowsKeepsThemExact) {
  write_many();
  const NodeId leader = bed.leader(kGroup);
  const Match match = [leader](const Packet& packet) { return is<Wave>(packet) && packet.to == leader; };
  hold("order", match);
  const Expected reply = send(stage.callers.prepare({.k = 40, .form = Form::latest}));
  ASSERT_TRUE(run_until_held(match));
  bed.host(leader).crash();
  lift("order");
  net.release();
  EXPECT_THAT(await(reply), HasStatus(200));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Rankings, kScriptSeeds);

}  // namespace
}  // namespace th::sim
