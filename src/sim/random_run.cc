#include "sim/random_run.h"

#include <algorithm>
#include <set>

#include "sim/nemesis.h"
#include "sim/random_limits.h"
#include "sim/requests.h"
#include "sim/stage.h"

namespace th::sim {
namespace {

constexpr Duration kFaultyTime = 60s;
constexpr Duration kRecoveryTime = 60s;
constexpr std::size_t kMostPending = 16;

Shape random_shape(fake::Random random) {
  const auto draw = [&](std::initializer_list<std::uint32_t> choices) { return random.pick(choices); };
  Shape shape{.gateways = draw({0, 0, 0, 0, 1, 3}),
              .partitions = draw({2, 3, 4, 6, 8}),
              .replicas = draw({3, 3, 3, 3, 3, 5}),
              .zones = draw({1, 1, 3})};
  shape.nodes = std::max(5U, shape.gateways + shape.replicas + draw({0, 1, 1, 2, 3}));
  if (shape.gateways == 0 && random.chance(0.1)) shape.founders = draw({1, 1, 2});
  if (random.chance(0.01)) {  // Large enough for relayed sweeps and for nodes that only coordinate.
    shape.nodes = 36;
    shape.partitions = 24;
  }
  return shape;
}

class RandomRun {
 public:
  explicit RandomRun(std::uint64_t seed) : stage_(seed, random_shape(fake::Random(~seed))), seed_(seed) {}

  SeedReport run(bool verbose) {
    if (verbose) world_.print_log();
    const Shape& shape = bed_.shape();
    log::info("{} nodes, {} gateways, {} partitions, {} replicas", shape.nodes, shape.gateways, shape.partitions,
              shape.replicas);
    shrink_limits(world_.limits(), random_);
    draw_stored_sums(world_.limits(), fake::Random(seed_ << 32));
    world_.limits().default_budget.call_bytes *= 1 + shape.partitions / 9;  // Each host sends its own words.
    const Counts probes_before = probe_counts();
    if (random_.chance(0.15) && shape.founders == 0) interrupt_formation();
    if (random_.chance(0.25)) stage_.writers.flatten();
    if (stage_.set_up() && suffer() && recover() && audit() && survive_black_out()) audit();
    if (verbose && !clean()) bed_.log_state();
    for (const auto& [name, count] : probe_counts()) {
      const auto before = probes_before.find(name);
      stage_.counts[name] += count - (before == probes_before.end() ? 0 : before->second);
    }
    stage_.counts["world.events"] = world_.scheduler().events_run();
    stage_.counts["world.messages"] = world_.net().messages_sent();
    std::erase_if(stage_.counts, [](const auto& entry) { return entry.second == 0; });
    if (stage_.counts.contains("reuse.differed"))
      bed_.verdict().violate("reuse", "a partial from sums or a running tally differs from a plain run");
    return {bed_.verdict().violation(), bed_.digest(), std::move(stage_.counts)};
  }

 private:
  bool clean() { return bed_.verdict().clean(); }

  // Repeats `action` at random moments while the faults last.
  void every(Duration mean_gap, void (RandomRun::*action)()) {
    world_.after(random_.between(0us, 2 * mean_gap), [=, this] {
      if (!suffering_) return;
      (this->*action)();
      every(mean_gap, action);
    });
  }

  // Some nodes die in the middle of a first attempt to form the cluster.
  void interrupt_formation() {
    for (const NodeId node : bed_.nodes()) TH_CHECK(bed_.start(node));
    world_.run_for(random_.between(0ms, 200ms));
    for (const NodeId node : bed_.nodes()) {
      const auto changes = static_cast<unsigned>(random_.between(1, 20));
      if (random_.chance(0.3)) bed_.host(node).power_loss_at_change(changes);
      if (random_.chance(0.1)) bed_.host(node).crash_at_change(changes);
    }
    log::info("forming, with faults");
    bed_.node(random_.pick(bed_.nodes()))->cluster().form(bed_.formation(), [](const Result<>& /*formed*/) {});
    world_.run_for(random_.between(1ms, 2s));
    for (const NodeId node : bed_.nodes()) bed_.host(node).defuse();
  }

  bool suffer() {
    versioned_ = random_.chance(0.5);
    if (versioned_ && !stage_.insist(with_versions(create_table()))) return false;
    suffering_ = true;
    stage_.writers.on_acknowledgement([this] { nemesis_.on_acknowledgement(); });
    every(random_.one_of<Duration>({100ms, 200ms, 1s}), &RandomRun::write);
    every(random_.one_of<Duration>({150ms, 300ms}), &RandomRun::call);
    every(random_.one_of<Duration>({3s, 1min}), &RandomRun::browse);
    every(500ms, &RandomRun::revisit);
    every(random_.one_of<Duration>({500ms, 3s}), &RandomRun::write_once);
    every(random_.one_of<Duration>({15s, 5min}), &RandomRun::change_catalog);
    if (random_.chance(0.2)) every(3s, &RandomRun::redeploy);
    every(random_.one_of<Duration>({1s, 3s}), &RandomRun::survey);
    every(random_.one_of<Duration>({10s, 2min, 2min}), &RandomRun::purge);
    every(random_.one_of<Duration>({2s, 1min}), &RandomRun::spoil_sums);
    nemesis_.start();
    world_.run_until([this] { return !clean(); }, kFaultyTime);
    suffering_ = false;
    nemesis_.stop();
    return clean();
  }

  bool recover() {
    world_.run_until([this] { return !nemesis_.busy() || !clean(); }, kRecoveryTime);
    if (nemesis_.busy()) bed_.verdict().violate("progress", "a node was not removed ({})", bed_.ailment().value_or(""));
    return settle() && stage_.finish_writes();
  }

  bool settle() {
    if (clean() && !bed_.run_until_healthy(kRecoveryTime)) {
      bed_.verdict().violate("progress", "after the faults, {}", bed_.ailment().value_or(""));
    }
    return clean();
  }

  // Every node must take a call over all rows, and replay an old one.
  bool audit() {
    std::vector<Callers::CallNumber> calls;
    for (const NodeId via : bed_.nodes()) {
      ask_through(via, calls.emplace_back(stage_.callers.prepare({.k = calls.size() % 3})), 10);
      revisit();
      world_.run_for(10ms);  // All at once, a large cluster's calls may exceed a shrunken Limits::running_calls.
    }
    const auto answered = [&](Callers::CallNumber call) { return stage_.callers.published(call); };
    if (!world_.run_until([&] { return !clean() || std::ranges::all_of(calls, answered); }, 10s)) {
      bed_.verdict().violate("progress", "a healthy cluster does not answer");
    }
    return clean();
  }

  void ask_through(NodeId via, Callers::CallNumber call, int tries) {
    stage_.callers.send(call, via, 800ms, [=, this](const Reply& reply) {
      // Only an overloaded node may ask for time. Any other refusal means that the cluster has not recovered.
      const bool overloaded = reply && reply->body.contains(R"("reason":"overloaded")");
      const int retry_after_s =
          overloaded ? std::atoi(header_of(*reply, "retry-after").c_str()) : 0;  // NOLINT(cert-err34-c)
      const Duration pause = std::max<Duration>(200ms, std::chrono::seconds(retry_after_s));
      if (tries > 1 && is_retryable(reply)) world_.after(pause, [=, this] { ask_through(via, call, tries - 1); });
    });
  }

  // Shows that what was served from memory is on the disks too.
  bool survive_black_out() {
    log::info("all nodes lose power");
    for (const NodeId node : bed_.nodes()) bed_.host(node).power_loss();
    return settle();
  }

  std::vector<std::int64_t> some_accounts() {
    std::set<std::int64_t> accounts;
    for (auto left = random_.between(1, 6); left > 0; --left) {
      accounts.insert(static_cast<std::int64_t>(random_.below(Stage::kAccounts)));
    }
    return {accounts.begin(), accounts.end()};
  }

  void write() {
    if (stage_.writers.pending() >= kMostPending) return;
    if (random_.chance(0.1)) stage_.writers.repeat_one();
    if (random_.chance(0.2)) stage_.writers.update_some();
    if (versioned_ && random_.chance(0.15)) stage_.writers.send_stale();
    if (random_.chance(0.25)) return stage_.writers.replace_some();
    if (random_.chance(0.15)) return stage_.writers.delete_some();
    stage_.writers.insert(some_accounts());
  }

  // A write that is not repeated, and a read of its key as soon as its deadline has passed.
  void write_once() {
    const auto account = static_cast<std::int64_t>(random_.below(Stage::kAccounts));
    const auto deadline = random_.one_of<Duration>({2ms, 10ms, 200ms, 1s});
    stage_.writers.insert_once(account, deadline, random_.pick(bed_.nodes()),
                               [this, account] { stage_.callers.read(account, random_.pick(bed_.nodes())); });
  }

  // Sometimes a burst, so that calls share a wave, and sometimes two tries that race.
  void call() {
    for (int left = random_.one_of({1, 1, 1, 1, 3}); left > 0 && stage_.callers.pending() < kMostPending; --left) {
      Question question{.k = random_.chance(0.3) ? random_.between(1, 5) : 0};
      if (random_.chance(0.4)) question.accounts = some_accounts();
      const bool keyed = random_.chance(0.85);
      const Callers::CallNumber number = stage_.callers.prepare(question, keyed);
      stage_.callers.persist(number, 5);
      if (number % 3 == 0) add_contest(question, keyed);
      sometimes_race(number);
    }
  }

  void sometimes_race(Callers::CallNumber number) {
    if (!stage_.callers.keyed(number) || !random_.chance(0.2)) return;
    world_.after(random_.between(0ms, random_.one_of<Duration>({3ms, 500ms})),
                 [this, number] { stage_.callers.persist(number, 3); });
  }

  // Follows a call for a top with one for the declared rankings of the same rows.
  void add_contest(Question question, bool keyed) {
    if (question.k == 0) return;
    question.declared = true;
    const Callers::CallNumber number = stage_.callers.prepare(std::move(question), keyed);
    stage_.callers.persist(number, 5);
    sometimes_race(number);
  }

  void survey() {
    using enum Question::Form;
    if (surveyors_.pending() >= kMostPending) return;
    Question question{.k = random_.between(1, 5), .form = random_.one_of({per_group, via, latest})};
    if (question.form != via && random_.chance(0.3)) question.accounts = some_accounts();
    if (question.form != via && random_.chance(0.3)) question.least_amount = random_.below(12);
    surveyors_.persist(surveyors_.prepare(std::move(question)), 5);
  }

  // A spell of calls that differ only in their filters, which hosts serve from a copy of recent rows.
  void browse() {
    constexpr int kCalls = 16;
    const auto k = random_.one_of<std::size_t>({0, 1, 1});
    const bool graded = random_.chance(0.7);
    for (int number = 0; number < kCalls; ++number) {
      Question question{.k = k, .from_minute = random_.below(30)};
      if (graded) question.least_amount = static_cast<std::int64_t>(random_.below(16)) - 8;
      world_.after(number * 30ms, [this, question, number] {
        if (!suffering_ || stage_.callers.pending() >= kMostPending) return;
        stage_.callers.persist(stage_.callers.prepare(question, true), 5);
        if (number % 4 == 3) add_contest(question, true);
      });
    }
  }

  void revisit() {
    const std::uint64_t count = stage_.callers.count();
    if (count == 0) return;
    const Callers::CallNumber number = count - 1 - random_.below(std::min(count, random_.one_of({8UL, count})));
    stage_.callers.revisit(number);
    if (stage_.callers.declared(number)) stage_.callers.revisit(number - 1);  // The call that it followed.
  }

  // Under faults most fail, after some nodes have done their part.
  void purge() {
    bed_.send(random_.pick(bed_.nodes()), purge_table(), 30s, [this](const Reply& reply) {
      log::info("a purge: {}", describe(reply));
      if (reply && reply->status == 200) ++stage_.counts["purge.done"];
    });
  }

  void spoil_sums() { nemesis_.spoil_sums(random_.pick(bed_.nodes())); }

  void redeploy() {
    const Guest& guest = guests()[random_.below(guests().size())];
    stage_.redeploy(guest, random_.pick(bed_.nodes()), judge_change("a deploy"));
  }

  void change_catalog() {
    if (random_.chance(0.5)) return redeploy();
    HttpRequest request = random_.chance(0.3)   ? (versioned_ ? with_versions(add_column()) : add_column())
                          : random_.chance(0.6) ? create_table("scratch")
                                                : drop_table("scratch");
    auto judge = judge_change(fmt::format("{} {}", request.method, request.target));
    bed_.send(random_.pick(bed_.nodes()), std::move(request), 30s, std::move(judge));
  }

  Fn<void(const Reply&)> judge_change(const std::string& what) {
    log::info("{}", what);
    return [this, what](const Reply& reply) {
      log::info("{}: {}", what, describe(reply));
      if (is_retryable(reply) || (reply->status == 404 && what.starts_with("DELETE"))) return;
      if (reply->status / 100 != 2) bed_.verdict().violate("interface", "{}: {}", what, describe(reply));
      ++stage_.counts["catalog.changed"];
    };
  }

  Stage stage_;
  const std::uint64_t seed_;
  Testbed& bed_ = stage_.bed;
  fake::World& world_ = bed_.world();
  fake::Random& random_ = bed_.random();
  // Apart, so that their calls take no place and no revisit from the others.
  Callers surveyors_{bed_, stage_.ledger, stage_.deploys, stage_.counts, "survey"};
  Nemesis nemesis_{bed_, stage_.counts};
  bool suffering_ = false;
  bool versioned_ = false;  // The table has a version_by.
};

}  // namespace

SeedReport run_seed(std::uint64_t seed, bool verbose) { return RandomRun(seed).run(verbose); }

}  // namespace th::sim
