#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "commands.h"
#include "phases.h"
#include "report.h"
#include "saved_answers.h"
#include "sizes.h"

namespace tallybench {
namespace {

constexpr int kExitError = 1;
constexpr int kExitVoid = 3;
constexpr int64_t kMaxRows = 100'000'000'000;
constexpr rlim_t kDescriptors = 65'536;

struct Arguments {
  Setup setup;
  RunOptions run;
  LoadOptions load;
  GoodputOptions goodput;
  std::filesystem::path dir, json_file, export_folder;
  std::string rate = "2000";
  double seconds = 10;
  bool timeline = false;
  bool phases = false;
  std::string mix = "recent";
  bool fresh = false;
  std::string only_class = "mix";
  double rankings_rate = 21;
  std::vector<int> through;
  double point_s = 1;
  int64_t write_bodies = 1000;
  size_t write_parallel = 1;
  int idle_calls = 100;
  int new_filter_calls = 4;
  size_t export_calls = 10'000;
  size_t export_answers = 100;
};

void add_target_options(CLI::App& app, Arguments& args) {
  Target& target = args.setup.target;
  app.add_option("--dir", args.dir, "Folder of a local cluster")->check(CLI::ExistingDirectory);
  app.add_option("--through", args.through, "With --dir, send only to these nodes")->delimiter(',');
  CLI::Option* url = app.add_option("--url", target.urls, "Nodes, separated by commas [$TALLYHOST_URL]");
  CLI::Option* token = app.add_option("--token", target.token, "Bearer token [$TALLYHOST_TOKEN]");
  url->delimiter(',');
  // The commands share these values, so one that was not called must not fill them from the environment.
  app.preparse_callback([url, token](size_t /*arguments*/) {
    url->envname("TALLYHOST_URL");
    token->envname("TALLYHOST_TOKEN");
  });
  app.add_option("--ca", target.ca_file, "Certificate authority for https")->check(CLI::ExistingFile);
  app.add_option("--state", args.setup.state_file, "What the cluster holds [tallybench.json, in --dir if given]");
  app.add_option("--json", args.json_file, "Also write the results to this file");
}

void add_ledger_options(CLI::App& app, State& state) {
  // CLI11 applies options in the order in which they are added, so the later ones can change a size's shape.
  const auto set_size = [&state](const std::string& name) { state = named_sizes().at(name); };
  const auto set_hours = [&state](double hours) { state.rows = std::llround(hours * kRowsAnHour); };
  state.rows = kRowsAnHour;
  auto* size = app.add_option_function<std::string>("--size", set_size, "Length of the ledger [hour]");
  auto* hours = app.add_option_function<double>("--hours", set_hours, "The same, in hours");
  size->check(CLI::IsMember(named_sizes()))->excludes(hours->check(CLI::Range(0.0, 10'000.0)));
  app.add_option("--rows", state.rows, "The same, in rows")->check(CLI::Range(int64_t{0}, kMaxRows))->excludes(hours);
  LedgerShape& shape = state.ledger;
  app.add_option("--ledger-seed", shape.seed, "Seed of the rows");
  app.add_option("--accounts", shape.accounts)->check(CLI::Range(1, 100'000'000));
  app.add_option("--merchants", shape.merchants)->check(CLI::Range(1, 100'000'000));
  app.add_option("--account-skew", shape.account_skew, "Zipf exponent; 0 is flat")->check(CLI::Range(0.0, 4.0));
  app.add_option("--merchant-skew", shape.merchant_skew, "Zipf exponent; 0 is flat")->check(CLI::Range(0.0, 4.0));
  app.add_option("--refund-share", shape.refund_share, "Rows with a negative amount")->check(CLI::Range(0.0, 1.0));
  app.add_option("--slice", shape.slice, "Rows arrive this many times more slowly, as on one node of many")
      ->check(CLI::Range(1, 1'000'000));
  const auto set_one_in = [&state](uint32_t parts) {
    state.ledger.slice = state.ledger.rank_stride = parts;
    state.rows /= parts;
  };
  app.add_option_function<uint32_t>("--one-in", set_one_in,
                                    "For a cluster this many times smaller: every Nth account, from the busiest on")
      ->check(CLI::Range(1, 1200));
  app.add_flag("--random-ids", shape.random_ids, "Scatter the transaction ids");
  app.add_flag("--string-ids", shape.string_ids, "Accounts and merchants are strings of 20 bytes");
  app.add_flag("--risky-merchants", shape.risky_merchants, "One merchant in fifty has ten times the chargebacks");
  const auto set_drift = [&state] {
    const int64_t end_us = Ledger(state.ledger).clock(state.rows);
    state.ledger.drift = true;
    state.rows = Ledger(state.ledger).first_row_at(end_us) + 1;
  };
  app.add_flag_callback("--drift", set_drift,
                        "Heavy merchants change, and volume follows the clock; the ledger keeps its length in time");
  app.add_option("--late-share", shape.late_share, "Rows up to an hour late")->check(CLI::Range(0.0, 1.0));
}

void add_traffic_options(CLI::App& app, RunOptions& run) {
  app.add_option("--seed", run.traffic.seed, "Seed of the calls")->default_str("new each run");
  app.add_option("--window-scale", run.traffic.window_scale, "Multiplies every window")->check(CLI::Range(0.0, 100.0));
  app.add_option("--check-threads", run.check.threads, "Threads of the oracle")->check(CLI::Range(1, 1024));
}

void add_mix_option(CLI::App& app, Arguments& args) {
  app.add_option("--mix", args.mix)->check(CLI::IsMember({"recent", "history", "desk"}));
  TrafficShape& traffic = args.run.traffic;
  auto* menu =
      app.add_option("--menu", traffic.menu, "Filters on the menu of the history mix")->check(CLI::Range(16, 5000));
  app.add_option("--menu-seed", traffic.menu_seed, "Seed of the lists and the menu of filters [--seed]");
  app.add_flag("--sql", traffic.sql, "Ask for summaries and tops in SQL");
  auto* zone = app.add_option("--zone-minutes", traffic.zone_minutes, "By which calendar windows are ahead of UTC")
                   ->check(CLI::Range(-1440, 1440));
  auto* moving =
      app.add_flag("--moving-zones", traffic.moving_zones, "Calendar windows go to another zone every minute")
          ->excludes(zone);
  app.add_flag("--fresh", args.fresh, "Every call without a list is of class I");
  app.add_flag("--edits", traffic.edits, "Every 3 s a filter of the menu gets a new value")->excludes(menu);
  app.add_flag("--reports", traffic.reports, "SQL, mostly for calendar windows in a dozen zones, and a backfill")
      ->excludes(zone, moving);
}

void choose_classes(Arguments& args) {
  args.run.types = args.mix == "recent" ? kRecentMix : kHistoryMix;
  if (args.fresh) args.run.types = kFreshMix;
  if (args.mix == "recent" && (args.fresh || args.run.traffic.edits || args.run.traffic.reports))
    throw std::runtime_error("this is a variant of the history mix: add --mix history");
  if (args.mix == "desk" && args.only_class == "mix") args.run.rankings_rate = args.rankings_rate;
  if (args.only_class != "mix") args.run.types = args.only_class;
}

void add_driver_options(CLI::App& app, Arguments& args) {
  RunOptions& run = args.run;
  add_mix_option(app, args);
  app.add_option("--class", args.only_class, "The whole mix, one class of any mix, N for new filters or V for velocity")
      ->check(CLI::IsMember({"mix", "A", "B", "C", "D", "E", "F", "G", "H", "I", "J", "K", "L", "N", "V"}));
  app.add_option("--rankings-rate", args.rankings_rate, "Calls a second of K and L that the desk mix adds to history")
      ->check(CLI::Range(0.0, 1e6));
  app.add_flag("!--no-replaces", run.replaces, "Leave the replacements out of the history mix");
  app.add_flag("--whales", run.traffic.whales, "Allow the 100 busiest accounts in the lists");
  app.add_option("--threads", run.threads, "Threads that make calls")->check(CLI::Range(1, 256));
  app.add_option("--warmup", run.warmup_s, "Untimed seconds first")->check(CLI::Range(0.0, 600.0));
  app.add_option("--write-rate", run.write_rate, "Rows a second [20,000, or a slice's part]")
      ->check(CLI::Range(0.0, 1e7));
  app.add_option("--write-rows", run.write_body_rows, "Rows a body [100, or a slice's part]")
      ->check(CLI::Range(1, 500'000));
  app.add_option("--backfill-rate", run.backfill_rate,
                 "Old rows corrected a second, for 20 s [3,000 a host in reports]")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--deadline-ms", run.policy.deadline_ms)->check(CLI::Range(1, 600'000));
  app.add_option("--hedge-ms", run.policy.hedge_ms, "Repeat a call on another node after this silence; 0 is never")
      ->check(CLI::Range(0, 600'000));
  app.add_flag("--retry-refusals", run.policy.retry_refusals, "Retry a refused call at once, until its deadline");
  app.add_flag("--new-keys", run.policy.new_keys, "Give each retry a key of its own, and hedge no call");
  app.add_option("--call-tokens", run.policy.tokens, "Of principals who take turns to make the calls")->delimiter(',');
  app.add_option("--services", run.policy.services, "Names of the risk service that take turns")->delimiter(',');
  app.add_flag("--foreign-writes", run.policy.foreign_writes, "Write nothing, and allow for another driver's writes");
  app.add_option("--check", run.check.sample, "Answers a class to check; 0 is all");
  app.add_option("--exact", run.check.exact, "Unraced answers a class to compare in full; 0 is all");
  app.add_option("--min-exact", run.min_exact, "Add untimed calls until a class has this many unraced answers");
}

void locate_cluster(Arguments& args) {
  Setup& setup = args.setup;
  if (setup.state_file.empty()) setup.state_file = args.dir / "tallybench.json";
  if (!args.dir.empty()) {
    setup.cluster_file = args.dir / "cluster.json";
    const Json cluster = read_json(setup.cluster_file);
    setup.target.token = cluster.at("token");
    if (setup.target.ca_file.empty() && cluster.value("ca", Json()).is_string()) setup.target.ca_file = cluster["ca"];
    setup.target.urls.clear();
    for (const Json& node : cluster.at("nodes")) {
      const bool chosen = args.through.empty() || std::ranges::count(args.through, node.at("id").get<int>()) > 0;
      if (chosen) setup.target.urls.push_back(node.at("url"));
    }
  }
  if (setup.target.urls.empty()) throw std::runtime_error("name a cluster with --dir, or with --url and --token");
}

void open_loaded_cluster(Arguments& args) {
  locate_cluster(args);
  if (!std::filesystem::exists(args.setup.state_file)) {
    throw std::runtime_error(args.setup.state_file.string() + " is missing: run `tallybench load`, or give --state");
  }
  args.setup.state = read_json(args.setup.state_file);
  choose_classes(args);
  if (!args.run.policy.foreign_writes) return;
  if (args.setup.state.ledger.drift || args.run.backfilled_a_second(args.setup.state.ledger) > 0)
    throw std::runtime_error("only the writer knows when a takeover or a backfill comes: use one driver");
  if (args.run.is_history()) args.run.policy.foreign_rows_s = args.run.rows_a_second(args.setup.state.ledger);
  args.run.write_rate = 0;
  args.setup.state.rows_sent = args.setup.state.rows;
  args.setup.state_file += ".reader";  // the writing driver owns the real one
}

Json load(Arguments& args) {
  locate_cluster(args);
  Setup& setup = args.setup;
  if (args.load.parts == 0 || args.load.part >= args.load.parts + (args.load.in_step ? 1 : 0)) {
    throw std::runtime_error("--part I/N needs 0 <= I < N");
  }
  if (setup.state.ledger.accounts <= setup.state.ledger.first_rank) throw std::runtime_error("too few --accounts");
  if (args.load.from_row > setup.state.rows) throw std::runtime_error("--from-row lies beyond the ledger");
  create_table(setup.target, setup.state.ledger, args.load);
  const Json result =
      load_rows(setup.target, Ledger(setup.state.ledger), args.load.from_row, setup.state.rows, args.load);
  setup.state.rows_sent = setup.state.rows;
  // Where the rows were already there, so are those that earlier runs wrote after them.
  if (result["duplicates"] != 0 && std::filesystem::exists(setup.state_file)) {
    const State earlier = read_json(setup.state_file);
    setup.state.rows_sent = std::max(setup.state.rows, earlier.rows_sent);
    setup.state.ledger.replacing = earlier.ledger.replacing;
    setup.state.ledger.takeovers = earlier.ledger.takeovers;
    setup.state.ledger.backfills = earlier.ledger.backfills;
  }
  setup.save();
  fmt::print("loaded {} rows in {:.1f} s: {} rows/s, {} duplicates, {} retries\n", result["rows"].dump(),
             result["seconds"].get<double>(), result["rows_s"].dump(), result["duplicates"].dump(),
             result["retries"].dump());
  return result;
}

Json run(Arguments& args) {
  args.run.schedule = parse_schedule(args.rate, args.seconds);
  open_loaded_cluster(args);
  const Json report = measure(args.setup, args.run);
  if (args.timeline) print_timeline(report);
  if (args.phases) print_phases(report);
  print_run(report);
  return report;
}

void add_load(CLI::App& app, Arguments& args, Json& result) {
  CLI::App& command = *app.add_subcommand("load", "Create the table and load the ledger");
  add_target_options(command, args);
  add_ledger_options(command, args.setup.state);
  command.add_flag("--index-merchants", args.load.index_merchants, "Give the table an index of merchant_id");
  command.add_option("--body-rows", args.load.body_rows)->check(CLI::Range(1, 600'000));
  command.add_option("--parallel", args.load.parallel, "Bodies in flight")->check(CLI::Range(1, 1024));
  const auto set_part = [&args](std::pair<size_t, size_t> part) { std::tie(args.load.part, args.load.parts) = part; };
  command.add_option_function<std::pair<size_t, size_t>>("--part", set_part, "I/N: load share I of N, from 0")
      ->delimiter('/');
  command.add_option("--from-row", args.load.from_row, "Go on with a load that has stored all rows before this one")
      ->check(CLI::NonNegativeNumber);
  command.add_flag("--in-step", args.load.in_step, "Keep pace with the other parts; --part N/N only waits for them");
  command.add_option("--apart-rows", args.load.apart_rows, "Send the bodies as would three loaders this far apart")
      ->check(CLI::NonNegativeNumber);
  command.callback([&] { result = load(args); });
}

CLI::App& add_measurement(CLI::App& app, Arguments& args, const std::string& name, const std::string& about) {
  CLI::App& command = *app.add_subcommand(name, about);
  add_target_options(command, args);
  add_traffic_options(command, args.run);
  return command;
}

void add_run(CLI::App& app, Arguments& args, Json& result) {
  CLI::App& command = add_measurement(app, args, "run", "Offer calls at a rate, beside the write stream");
  add_driver_options(command, args);
  command.add_option("--rate", args.rate, "Calls a second, or a schedule such as 2000:10s,12000:10s");
  command.add_option("--seconds", args.seconds)->check(CLI::Range(0.1, 86'400.0));
  command.add_flag("!--unchecked", args.run.checked, "Check no answers: a trial, whose figures do not count");
  command.add_option("--save-answers", args.run.answers_file, "Leave the answers in this file, for `check`");
  command.add_option("--start-at", args.run.start_unix_s, "Unix time of the timed part, to keep drivers in step");
  command.add_option("--greedy-token", args.run.greedy_token,
                     "Of a principal who asks class N meanwhile, without pause");
  command.add_flag("--end-on-signal", args.run.ends_on_signal, "At SIGUSR1, end with the present second and report");
  command.add_flag("--phases", args.phases, "Print where the time of typical and of the slowest calls went");
  command.add_flag("--timeline", args.timeline, "Print a line for each second");
  command.callback([&] { result = run(args); });
}

void add_check_command(CLI::App& app, Arguments& args, Json& result) {
  CLI::App& command = *app.add_subcommand("check", "Check the answers that a run has saved");
  command.add_option("file", args.run.answers_file)->required()->check(CLI::ExistingFile);
  command.add_option("--exact", args.run.check.exact, "Unraced answers a class to compare in full; 0 is all");
  command.add_option("--check-threads", args.run.check.threads, "Threads of the oracle")->check(CLI::Range(1, 1024));
  command.add_option("--json", args.json_file, "Also write the results to this file");
  command.callback([&] {
    const Json check = check_saved_answers(args.run.answers_file, args.run.check);
    print_check(check);
    result = {{"check", check}, {"void", check["wrong"] != 0}};
  });
}

void add_goodput(CLI::App& app, Arguments& args, Json& result) {
  CLI::App& command = add_measurement(app, args, "goodput", "Find and hold the highest rate with 99.9% on time");
  add_driver_options(command, args);
  command.add_option("--start", args.goodput.start_rate, "Rate of the first probe")->check(CLI::Range(5.0, 1e6));
  command.add_option("--step", args.goodput.step, "Factor between the first probes")->check(CLI::Range(1.1, 10.0));
  command.add_option("--probe", args.goodput.probe_s, "Seconds a probe")->check(CLI::Range(0.1, 600.0));
  command.add_flag("!--unchecked-probes", args.goodput.check_probes, "Check only the answers of holds");
  command.add_option("--hold", args.goodput.hold_s, "Seconds to hold the result")->check(CLI::Range(0.1, 86'400.0));
  command.add_option("--precision", args.goodput.precision)->check(CLI::Range(0.005, 1.0));
  command.callback([&] {
    open_loaded_cluster(args);
    result = find_goodput(args.setup, args.run, args.goodput);
  });
}

void add_curve(CLI::App& app, Arguments& args, Json& result) {
  CLI::App& command = add_measurement(app, args, "curve", "Measure the hosts' CPU a call against the window's length");
  command.add_option("--seconds", args.point_s, "Of each point, after as much warm-up")->check(CLI::Range(0.01, 60.0));
  command.add_option("--exact", args.run.check.exact, "Unraced answers to compare in full; 0 is all");
  command.callback([&] {
    args.mix = "history";
    open_loaded_cluster(args);
    result = measure_curve(args.setup, args.run, args.point_s);
  });
}

void add_writes(CLI::App& app, Arguments& args, Json& result) {
  CLI::App& command = *app.add_subcommand("writes", "Measure the hosts' CPU for a new row and for a replaced one");
  add_target_options(command, args);
  command.add_option("--bodies", args.write_bodies, "Of 100 rows; five times as many have one")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--parallel", args.write_parallel, "Bodies in flight")->check(CLI::Range(1, 1024));
  command.callback([&] {
    open_loaded_cluster(args);
    result = measure_write_costs(args.setup, args.write_bodies, args.write_parallel);
  });
}

void add_idle(CLI::App& app, Arguments& args, Json& result) {
  CLI::App& command = add_measurement(app, args, "idle", "Time single calls on an idle cluster");
  command.add_option("--calls", args.idle_calls, "Calls of each sort")->check(CLI::Range(1, 1'000'000));
  command.callback([&] {
    open_loaded_cluster(args);
    result = measure_idle(args.setup, args.run, args.idle_calls);
  });
}

void add_new_filters(CLI::App& app, Arguments& args, Json& result) {
  CLI::App& command = add_measurement(app, args, "new-filters", "Time filters that are new, over 30 days and a year");
  command.add_option("--calls", args.new_filter_calls, "For each route and window")->check(CLI::Range(1, 30));
  command.callback([&] {
    open_loaded_cluster(args);
    result = measure_new_filters(args.setup, args.run, args.new_filter_calls);
  });
}

void add_export(CLI::App& app, Arguments& args, Json& result) {
  CLI::App& command = *app.add_subcommand("export", "Write the ledger as .npy columns, with calls and their answers");
  command.add_option("folder", args.export_folder)->required();
  add_ledger_options(command, args.setup.state);
  add_traffic_options(command, args.run);
  command.add_option("--calls", args.export_calls, "Calls of each class");
  command.add_option("--answers", args.export_answers, "How many of them get an answer");
  add_mix_option(command, args);
  command.callback([&] {
    choose_classes(args);
    result = export_ledger(args.setup.state, args.run, args.export_folder, args.export_calls, args.export_answers);
  });
}

void prepare_process() {
  // An open loop needs a connection for every call in flight.
  if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
    // Growing the descriptor table stalls every thread for milliseconds, so grow it before there are any.
    close(dup2(STDERR_FILENO, static_cast<int>(std::min<rlim_t>(files.rlim_cur, kDescriptors)) - 1));
  }
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = std::setvbuf(stdout, nullptr, _IOLBF, 0);
}

int dispatch(int argc, char** argv) {
  CLI::App app("Loads a ledger into Tallyhost, drives the risk service and checks its answers.", "tallybench");
  app.require_subcommand(1)->option_defaults()->always_capture_default();
  Arguments args;
  Json result;
  for (const auto add : {add_load, add_run, add_check_command, add_goodput, add_curve, add_writes, add_idle,
                         add_new_filters, add_export})
    add(app, args, result);
  prepare_process();
  CLI11_PARSE(app, argc, argv);
  if (!args.json_file.empty()) write_json(args.json_file, result);
  return result.value("void", false) ? kExitVoid : 0;
}

}  // namespace
}  // namespace tallybench

int main(int argc, char** argv) try { return tallybench::dispatch(argc, argv); } catch (const std::exception& error) {
  std::ignore = std::fprintf(stderr, "tallybench: %s\n", error.what());
  return tallybench::kExitError;
}
