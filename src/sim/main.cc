#include <fmt/ranges.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <charconv>

#include "base/contains.h"
#include "base/planted.h"
#include "sim/overload.h"
#include "sim/probes.h"
#include "sim/random_run.h"
#include "sim/scale.h"
#include "sim/stage.h"
#include "sim/zone_loss.h"

namespace th::sim {
namespace {

struct Options {
  std::optional<std::uint64_t> seed;
  std::string seeds;
  SweepOptions sweep{.jobs = static_cast<unsigned>(sysconf(_SC_NPROCESSORS_ONLN))};
  bool verbose = false;
  bool show_counts = false;
  bool require_probes = false;
  std::vector<std::uint32_t> idle_sizes;
  ZoneTrial zone{.hosts = 0};
  LoadShape load{.hosts = 0};
  std::vector<std::string> load_cases;
  double goodput = 0;
};

bool parse_range(std::string_view text, SweepOptions& sweep) {
  const char* const end = text.data() + text.size();
  const auto first = std::from_chars(text.data(), end, sweep.first_seed);
  if (first.ec != std::errc{} || !std::string_view(first.ptr, end).starts_with("..")) return false;
  const auto last = std::from_chars(first.ptr + 2, end, sweep.last_seed);
  return last.ec == std::errc{} && last.ptr == end && sweep.first_seed <= sweep.last_seed;
}

void declare_options(CLI::App& app, Options& options) {
  auto* mode = app.add_option_group("What to run")->require_option(1);
  mode->add_option("--seed", options.seed, "One seed, in this process");
  mode->add_option("--seeds", options.seeds, "The seeds A..B, both included")->check([&](const std::string& text) {
    return parse_range(text, options.sweep) ? "" : "expected a range such as 1..1000";
  });
  mode->add_option("--idle", options.idle_sizes, "Report the idle traffic of clusters with these many nodes")
      ->check(CLI::Range(3, 2000));
  mode->add_option("--zone-loss", options.zone.hosts, "Report what losing a third of this many hosts costs")
      ->check(CLI::Range(6, 2000));
  const std::map<std::string, ZoneFault> faults{
      {"killed", ZoneFault::killed}, {"without-power", ZoneFault::without_power}, {"cut-off", ZoneFault::cut_off}};
  app.add_option("--fault", options.zone.fault, "With --zone-loss: how the zone fails")
      ->transform(CLI::CheckedTransformer(faults));
  app.add_option("--lost-gateways", options.zone.lost_gateways, "With --zone-loss: of four")->check(CLI::Range(1, 2));
  app.add_option("--calls", options.zone.calls_per_s, "With --zone-loss: calls a second")
      ->check(CLI::Range(1, 100'000));
  const auto add_seconds = [&app](const char* name, Duration& time, const char* help) {
    app.add_option_function<int>(name, [&time](int seconds) { time = seconds * 1s; }, help)->check(CLI::Range(0, 600));
  };
  add_seconds("--cut-seconds", options.zone.cut_lasts, "With --zone-loss: how long a cut lasts");
  add_seconds("--spread-seconds", options.zone.spread,
              "With --zone-loss: how long it takes to reach or leave all nodes");
  app.add_option("--trial", options.zone.seed, "With --zone-loss or --overload: the seed");
  mode->add_option("--overload", options.load.hosts, "Report how this many one-core hosts bear too many calls")
      ->check(CLI::Range(3, 300));
  const std::map<std::string, Bottleneck> bottlenecks{
      {"scans", Bottleneck::scans}, {"relays", Bottleneck::relays}, {"gateways", Bottleneck::gateways}};
  app.add_option("--bottleneck", options.load.bottleneck, "With --overload: what is full first")
      ->transform(CLI::CheckedTransformer(bottlenecks));
  app.add_flag("--fleet", options.load.is_fleet,
               "The main job's waves, and with --overload its machines, which lose time");
  app.add_option("--gateways", options.load.gateways, "With --overload")->check(CLI::Range(2, 24));
  app.add_option_function<int>(
         "--shared-machines", [&options](int us) { options.load.subrequest = Duration(us); },
         "With --fleet: unequal machines, on which a subrequest takes these many microseconds")
      ->check(CLI::PositiveNumber);
  app.add_option("--goodput", options.goodput, "With --overload: calls a second [found by search]");
  app.add_option("--only", options.load_cases, "With --overload: the cases to run [all]");
  app.add_option("-j,--jobs", options.sweep.jobs, "Seeds to run at once")->check(CLI::Range(1, 512));
  app.add_option("--max-failures", options.sweep.most_failures, "Stop after this many")->check(CLI::PositiveNumber);
  app.add_flag("-v,--verbose", options.verbose, "With --seed: print faults, requests and the nodes' logs");
  app.add_flag("--counts", options.show_counts, "Print how often each fault was made and each probe passed");
  app.add_flag("--require-probes", options.require_probes, "With --seeds: fail if a listed rare path was never taken");
#ifdef TH_PLANTED
  const std::map<std::string, PlantedFault> bugs{{"no_fence", PlantedFault::no_fence},
                                                 {"ack_before_sync", PlantedFault::ack_before_sync},
                                                 {"slot_filled_twice", PlantedFault::slot_filled_twice},
                                                 {"missing_slot", PlantedFault::missing_slot},
                                                 {"vote_from_old_disk", PlantedFault::vote_from_old_disk},
                                                 {"second_result", PlantedFault::second_result},
                                                 {"no_floor", PlantedFault::no_floor},
                                                 {"missed_change", PlantedFault::missed_change},
                                                 {"wrong_sum", PlantedFault::wrong_sum},
                                                 {"wrong_bound", PlantedFault::wrong_bound},
                                                 {"outdated_leader", PlantedFault::outdated_leader}};
  app.add_option_function<std::string>(
         "--plant", [bugs](const std::string& name) { planted_fault = bugs.at(name); }, "Switch a bug on")
      ->check(CLI::IsMember(bugs));
#endif
}

void print(const Counts& counts) {
  for (const auto& [name, count] : counts) fmt::print("{:>12} {}\n", count, name);
}

bool run_one(std::uint64_t seed, const Options& options) {
  const SeedReport report = run_seed(seed, options.verbose);
  if (options.show_counts) print(report.counts);
  const std::string outcome = report.violation.empty() ? "passed" : "FAILED: " + report.violation;
  fmt::print("seed {} {} (digest {:016x})\n", seed, outcome, report.digest);
  return report.violation.empty();
}

bool run_many(const Options& options) {
  guests();  // Loaded once, for all children.
  const SweepReport report = sweep(options.sweep, [](std::uint64_t seed) { return run_seed(seed); });
  if (options.show_counts) print(report.counts);
  bool complete = true;
  for (const std::string_view probe : kRequiredProbes) {
    if (!options.require_probes || report.counts.contains(std::string(probe))) continue;
    fmt::print("never reached: {}\n", probe);
    complete = false;
  }
  fmt::print("{} seeds passed and {} failed, in {:.3f} CPU-seconds each, and seed {} in {:.0f}\n", report.passed,
             report.failures.size(), report.cpu_s / static_cast<double>(report.passed + report.failures.size()),
             report.dearest.second, report.dearest.first);
  return complete && report.failures.empty();
}

bool report_idle(const std::vector<std::uint32_t>& sizes) {
  fmt::print("{:>6} {:>22} {:>22} {:>22}\n", "nodes", "messages/s (mean, max)", "bytes/s (mean, max)",
             "connections (mean, max)");
  for (const std::uint32_t nodes : sizes) {
    const Result<IdleCost> cost = measure_idle(nodes);
    if (!cost) {
      fmt::print("{} nodes FAILED: {}\n", nodes, cost.error().detail);
      return false;
    }
    fmt::print("{:>6}", nodes);
    for (const PerNode& figure : {cost->messages_per_s, cost->bytes_per_s, cost->connections}) {
      fmt::print(" {:>12.1f} {:>9.0f}", figure.mean, figure.most);
    }
    fmt::print("\n");
  }
  return true;
}

bool report_zone_loss(const ZoneTrial& trial) {
  const Result<ZoneLoss> loss = measure_zone_loss(trial);
  if (!loss) {
    fmt::print("FAILED: {}\n", loss.error().detail);
    return false;
  }
  fmt::print("all groups led after {} ms\nsecond missed median_ms slowest_ms\n", loss->until_led / 1ms);
  for (const auto& [number, second] : loss->seconds) {
    fmt::print("{:6} {:6} {:9} {:10}\n", number, second.missed, second.median / 1ms, second.slowest / 1ms);
  }
  return true;
}

bool report_overload(const Options& options) {
  LoadShape shape = options.load;
  shape.seed = options.zone.seed;
  const double goodput = options.goodput > 0 ? options.goodput : find_goodput(shape);
  fmt::print("goodput {:.0f} calls/s\n", goodput);
  for (const auto& [name, load] : shape.is_fleet ? fleet_cases(goodput) : load_cases(goodput)) {
    if (!options.load_cases.empty() && !contains(options.load_cases, name)) continue;
    const Result<LoadOutcome> outcome = offer(shape, load);
    fmt::print("{:<16} {}\n", name, outcome ? describe(*outcome, goodput) : "FAILED: " + outcome.error().detail);
    if (!outcome) return false;
    if (options.verbose) fmt::print("on time by second: {}\n", outcome->on_time);
  }
  if (options.show_counts) print(probe_counts());
  return true;
}

}  // namespace
}  // namespace th::sim

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  using namespace th::sim;
  CLI::App app("Runs whole Tallyhost clusters under faults, in simulated time, and checks their promises.");
  Options options;
  declare_options(app, options);
  CLI11_PARSE(app, argc, argv);
  if (options.seed) return run_one(*options.seed, options) ? 0 : 1;
  if (!options.seeds.empty()) return run_many(options) ? 0 : 1;
  options.zone.is_fleet = options.load.is_fleet;
  if (options.zone.hosts != 0) return report_zone_loss(options.zone) ? 0 : 1;
  if (options.load.hosts != 0) return report_overload(options) ? 0 : 1;
  return report_idle(options.idle_sizes) ? 0 : 1;
}
