// What it takes to prove declared rankings over a ledger like the benchmark's, with all parties in one process. A host
// has 365,000 rows a day.

#include <fmt/core.h>

#include "partial/test_tree.h"

namespace th::testing {
namespace {

constexpr std::int64_t kMerchants = 200'000;
constexpr std::size_t kRowsADay = 365'000;

enum class Question : std::uint8_t { rate, bottom, movers, by_country };
constexpr std::array kNames{"rate", "bottom", "movers", "by country"};

abi::Ordering ordering_of(Question question) {
  using enum Question;
  abi::Ordering ordering{.keep = 20, .ascending = question == bottom};
  if (question == rate || question == movers) ordering.second = 1;
  if (question == rate) ordering.conditions = {{1, abi::Compare::ge, 100}};
  if (question == rate) ordering.formula = abi::Formula::ratio;
  if (question == movers) ordering.formula = abi::Formula::difference;
  if (question == by_country) ordering.group = {abi::KeyPart::text};
  return ordering;
}

Bytes draw_host(Question question, std::size_t rows, std::mt19937_64& random) {
  using enum Question;
  const Zipf merchants{kMerchants, 1};
  const Zipf countries{40, 1};
  absl::flat_hash_map<std::int64_t, std::array<std::int64_t, 2>> totals;
  for (std::size_t row = 0; row < rows * (question == movers ? 2 : 1); ++row) {
    const std::int64_t merchant = merchants(random) * 7919 % kMerchants;
    auto& cells = totals[merchant + (question == by_country ? countries(random) * kMerchants : 0)];
    if (question == rate) {
      cells[0] += uniform(random) < (merchant % 50 == 7 ? 0.1 : 0.01) ? 1 : 0;
      ++cells[1];
    } else {
      cells[question == movers ? row % 2 : 0] += random_amount(random, 0.08);
    }
  }
  const std::vector<std::pair<std::int64_t, std::array<std::int64_t, 2>>> all(totals.begin(), totals.end());
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  if (question == by_country) {
    write_byte_keys(out, {.key_kind = abi::KeyKind::bytes}, 2, all.size(), [&](std::size_t i) {
      return fmt::format("{:02}{}{}{:08}", all[i].first / kMerchants, '\0', '\0', all[i].first % kMerchants);
    });
  } else {
    out.tally({}, 2, all.size(), [&](std::size_t i) { return all[i].first; }, {});
  }
  for (const std::size_t at : {0, 1})
    out.column(abi::Merge::sum, all.size(), [&](std::size_t i) { return all[i].second[at]; });
  return bytes;
}

void measure(Question question, std::size_t hosts, std::size_t days, std::size_t cell) {
  std::mt19937_64 random(hosts + days);
  std::vector<Bytes> outputs;
  std::uint64_t whole_bytes = 0;
  while (outputs.size() < hosts)
    whole_bytes += outputs.emplace_back(draw_host(question, days * kRowsADay, random)).size();
  Tree::Costs best;
  for (int run = 0; run < 5; ++run) {
    Tree tree(Limits{}.default_budget, hosts);
    tree.orderings = {ordering_of(question)};
    std::ignore = tree.settle_cells(outputs, cell).value();
    if (run == 0 || tree.costs.hosts < best.hosts) best = tree.costs;
  }
  fmt::print("| {} | {} | {} | {}{} | {} | {} | {:.1f} | {:.1f} |\n", hosts, days, kNames[std::to_underlying(question)],
             best.rounds, best.shuffled ? ", then a shuffle" : "", whole_bytes / 1024, best.coordinator_bytes / 1024,
             best.hosts.count() / 1000 / static_cast<double>(hosts), best.coordinator.count() / 1000);
}

}  // namespace
}  // namespace th::testing

int main() {
  using th::testing::Question;
  fmt::print(
      "| Hosts | Days | Ranking | Extra rounds | Whole tallies, KiB | Coordinator, KiB | ms a host | ms coordinator "
      "|\n");
  for (const auto [hosts, days, cell] : {std::array<std::size_t, 3>{6, 1, 0}, {6, 7, 0}, {50, 1, 7}}) {
    for (const Question question : {Question::rate, Question::bottom, Question::movers, Question::by_country}) {
      th::testing::measure(question, hosts, days, cell);
    }
  }
}
