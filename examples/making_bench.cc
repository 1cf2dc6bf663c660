// The CPU that one partition spends on the stored sums of the three wide routes of examples/risk. The disk is in
// memory. The first line is for all filters at once, and the second for one more.
//   making_bench [filters] [partitions of the cluster] [rounds] [seed]

#include <ctime>
#include <fstream>
#include <sstream>

#include "partition/test_ledger.h"
#include "partition/test_rig.h"
#include "shard/sums/test_menu.h"

namespace th {
namespace {

using Ledger = rig::LedgerPartition;

constexpr TableId kTable{1};
constexpr std::int64_t kEndUs = Ledger::kStartUs + 48 * 24 * Ledger::kHourUs;

double thread_ns() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) * 1e9 + static_cast<double>(now.tv_nsec);
}

std::shared_ptr<const Program> load_risk() {
  std::ostringstream bytes;
  bytes << std::ifstream(TH_RISK_NATIVE, std::ios::binary).rdbuf();
  return Program::load(bytes.str()).value();
}

class Bench {
 public:
  Bench(std::uint32_t partitions, std::uint64_t seed) : partitions_(partitions), world_(seed) {
    env_.level = kStagingLevel;
    Ledger ledger(366, 0.8, 1, seed);
    TH_CHECK(replica_.apply(PutTable{kTable, 1, Ledger::schema()}));
    while (ledger.before(kEndUs)) {
      TH_CHECK(replica_.apply(WriteRows{.table = kTable, .rows = ledger.next_batch(30'000, kEndUs)}));
      while (replica_.partition().compact(rows::Effort::thrifty) > 0) {
      }
    }
    versions_.push_back(replica_.partition().version());
    list({});
  }

  // As the benchmark's menu has them. Beyond its sixteen, one in ten is on two columns.
  void list_filter(std::uint32_t number) {
    const std::uint32_t column = number >= 16 ? below(3) : number < 6 ? 0 : number < 9 ? 1 : 2;
    std::vector filters{draw(column)};
    if (number >= 16 && number % 10 == 0) filters.push_back(draw((column + 1) % 3));
    list(filters);
  }

  // Returns the time for a row.
  double make() {
    const rows::TableVersion& table = *versions_[0]->find(kTable);
    const double start_ns = thread_ns();
    menu_.keep(shelf_, PartitionId(0), table);
    return (thread_ns() - start_ns) / static_cast<double>(table.live_rows());
  }
  void forget() { TH_CHECK(shelf_.drop({PartitionId(0), kTable})); }
  std::size_t families() const { return menu_.menu()->items().size(); }
  double bytes_a_row() const {
    return static_cast<double>(shelf_.size_bytes()) / static_cast<double>(versions_[0]->stored_rows());
  }

 private:
  std::uint32_t below(std::uint32_t bound) { return world_.random().below(bound); }

  abi::Filter draw(std::uint32_t column) {
    if (column == 0) return {"amount", abi::Compare::ge, std::vector{Ledger::draw_amount(world_.random())}};
    if (column == 1) return {"risk_score", abi::Compare::ge, std::vector{std::int64_t{below(1000)}}};
    const std::string country{static_cast<char>('A' + below(5)), static_cast<char>('A' + below(8))};
    return {"country", abi::Compare::eq, std::vector{country}};
  }

  void list(const std::vector<abi::Filter>& filters) {
    const abi::Request request{.method = "POST",
                               .body = R"({"from":"2026-01-01T00:00:00Z","to":"2026-01-02T00:00:00Z"})"};
    const abi::Budget budget = Limits().default_budget;
    for (const std::uint32_t route : {0, 1, 2}) {
      const auto plan = std::get<abi::Plan>(program_->handle(route, request, {budget, 1min}).value());
      const abi::Input& input = program_->manifest().stages[plan.stage].inputs[0];
      menu_.list({.stage = plan.stage,
                  .args = plan.args,
                  .inputs = {bind_scan(kTable, Ledger::schema(), input, filters).value()},
                  .budget = budget,
                  .ranks = plan.ranks,
                  .partitions = partitions_},
                 versions_);
    }
  }

  const std::uint32_t partitions_;
  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  rig::Replica replica_{env_, store_, "p"};
  std::shared_ptr<const Program> program_ = load_risk();
  sums::TestMenu menu_{env_, program_};
  sums::Shelf shelf_{env_};
  sums::TestMenu::Versions versions_;
};

}  // namespace
}  // namespace th

int main(int count, char** arguments) {
  const auto whole = [&](int at, std::uint32_t usual) { return at < count ? std::stoul(arguments[at]) : usual; };
  th::Bench bench(whole(2, 4), whole(4, 1));
  for (std::uint32_t filter = 0; filter < whole(1, 16); ++filter) bench.list_filter(filter);
  double least_ns = HUGE_VAL;
  for (std::uint32_t round = 0; round < whole(3, 5); ++round) {
    bench.forget();
    least_ns = std::min(least_ns, bench.make());
  }
  fmt::print("{} families: {:.1f} ns and {:.1f} bytes a row\n", bench.families(), least_ns, bench.bytes_a_row());
  double sum_ns = 0;
  for (std::uint32_t filter = 0; filter < 16; ++filter) {
    bench.list_filter(filter);
    sum_ns += bench.make();
  }
  fmt::print("one more filter: {:.1f} ns a row\n", sum_ns / 16);
}
