#pragma once

// A plan's hosts, relays and coordinator in one process, for tests and benchmarks.

#include <chrono>
#include <ranges>

#include "partial/labels.h"
#include "partial/merger.h"
#include "partial/test_tallies.h"

namespace th::testing {

class Tree {
 public:
  using Spent = std::chrono::duration<double, std::micro>;
  struct Costs {
    std::uint32_t rounds = 0;       // After the first.
    std::uint32_t deep_rounds = 0;  // Those that reached a host.
    bool shuffled = false;
    // Forecasts, replies, questions and answers.
    std::uint64_t relay_bytes = 0;  // Between a relay and what is behind it.
    std::uint64_t coordinator_bytes = 0;
    std::uint64_t shuffle_bytes = 0;
    std::uint64_t leased_bytes = 0;  // The most, at the start of a round.
    Spent hosts{}, relays{}, coordinator{};

    void operator+=(const Costs& other) {
      rounds += other.rounds;
      relay_bytes += other.relay_bytes;
      coordinator_bytes += other.coordinator_bytes;
      shuffle_bytes += other.shuffle_bytes;
      hosts += other.hosts;
      relays += other.relays;
      coordinator += other.coordinator;
    }
  };

  Tree(const abi::Budget& budget, std::size_t sources, Bytes forecast = {})
      : budget_(budget), sources_(static_cast<std::uint32_t>(sources)), forecast_(std::move(forecast)) {}

  // Each gives the number of the new node. A host that does not `heed` ignores the forecast.
  Result<std::size_t> add_host(Bytes output, bool heed = true) {
    Partial partial;
    TH_TRY(partial.add(std::move(output), budget_));
    Disclosure told = TH_TRY(timed(costs.hosts, [&] {
      return std::move(partial).disclose(sources_, budget_, heed ? forecast_ : "", {orderings, &labellings});
    }));
    return add_host(std::move(told));
  }

  std::size_t add_host(Disclosure told) {
    nodes_.push_back({std::move(told.reply), std::move(told.kept)});
    return nodes_.size() - 1;
  }

  Result<std::size_t> add_relay(std::vector<std::size_t> behind) {
    Merger merger(budget_);
    const auto replies = replies_of(behind, costs.relay_bytes);
    Bytes reply = TH_TRY(timed(costs.relays, [&] { return merger.start(replies, sources_, forecast_); }));
    nodes_.push_back({std::move(reply), nullptr, std::move(behind)});
    if (merger.holds_back()) nodes_.back().merger = std::move(merger);
    return nodes_.size() - 1;
  }

  // A host for each output, and a relay for each `cell` of them unless that is zero.
  Result<Combiner::Finished> settle_cells(std::span<const Bytes> outputs, std::size_t cell) {
    std::vector<std::size_t> top;
    std::vector<std::size_t> hosts;
    for (const Bytes& output : outputs) {
      (cell == 0 ? top : hosts).push_back(TH_TRY(add_host(output)));
      if (cell != 0 && (hosts.size() == cell || &output == &outputs.back())) {
        top.push_back(TH_TRY(add_relay(std::exchange(hosts, {}))));
      }
    }
    return settle(top);
  }

  // Plays a new coordinator over these nodes.
  Result<Combiner::Finished> settle(std::span<const std::size_t> top) {
    Combiner& combiner = combiner_.emplace(budget_);
    const auto replies = replies_of(top, costs.coordinator_bytes);
    Combiner::Step step = TH_TRY(timed(costs.coordinator, [&] { return combiner.start(replies, forecast_, context); }));
    while (!std::holds_alternative<Combiner::Finished>(step)) {
      const auto* round = std::get_if<Combiner::Round>(&step);
      Result<std::vector<Bytes>> answers =
          round != nullptr ? run_round(*round, top) : run_shuffle(std::get<Combiner::Shuffle>(step), top);
      if (answers)
        cut_short(*answers, round != nullptr ? round->most_bytes : std::get<Combiner::Shuffle>(step).most_bytes);
      step = TH_TRY(timed(costs.coordinator,
                          [&] { return answers ? combiner.resume(*answers) : combiner.fall_back(answers.error()); }));
    }
    return std::get<Combiner::Finished>(std::move(step));
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  Result<Bytes> answer(std::size_t number, std::string_view question) {
    Node& node = nodes_[number];
    if (node.kept) {
      reached_host_ = true;
      return timed(costs.hosts, [&] { return node.kept->answer(question); });
    }
    if (!node.merger) return fail(Code::internal, "nothing_kept", "node {} was asked, and holds nothing back", number);
    const Combiner::Round round = TH_TRY(timed(costs.relays, [&] { return node.merger->split(question); }));
    const std::vector<Bytes> answers = TH_TRY(put(round, node.behind, costs.relay_bytes));
    return timed(costs.relays, [&] { return node.merger->join(question, round, answers); });
  }

  // Of the last coordinator.
  const std::optional<Bytes>& next_forecast() const { return combiner_->next_forecast(); }

  Costs costs;
  Combiner::Context context{.rows = UINT64_MAX, .is_guess = false};
  // For the hosts that are yet to be added.
  std::vector<abi::Ordering> orderings;
  std::vector<Labelling> labellings;

 private:
  struct Node {
    Bytes reply;
    std::shared_ptr<const KeptTallies> kept;
    std::vector<std::size_t> behind;
    std::optional<Merger> merger;
  };

  // As a coordinator that stops waiting. The last answers come first.
  static void cut_short(std::vector<Bytes>& answers, std::uint64_t most_bytes) {
    std::uint64_t size_bytes = 0;
    for (Bytes& answer : std::views::reverse(answers)) {
      if (size_bytes > most_bytes) answer.clear();
      size_bytes += answer.size();
    }
  }

  template <class Work>
  static std::invoke_result_t<Work> timed(Spent& spent, Work work) {
    const auto start = std::chrono::steady_clock::now();
    auto result = work();
    spent += std::chrono::steady_clock::now() - start;
    return result;
  }

  std::vector<std::string_view> replies_of(std::span<const std::size_t> numbers, std::uint64_t& bytes) const {
    std::vector<std::string_view> replies;
    for (const std::size_t number : numbers)
      bytes += forecast_.size() + replies.emplace_back(nodes_[number].reply).size();
    return replies;
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  Result<std::vector<Bytes>> put(const Combiner::Round& round, std::span<const std::size_t> numbers,
                                 std::uint64_t& bytes) {
    std::vector<Bytes> answers;
    for (const auto& [reply, question] : round.questions) {
      bytes += question.size() + answers.emplace_back(TH_TRY(answer(numbers[reply], question))).size();
    }
    return answers;
  }

  Result<std::vector<Bytes>> run_round(const Combiner::Round& round, std::span<const std::size_t> top) {
    reached_host_ = false;
    costs.leased_bytes = std::max(costs.leased_bytes, MemoryAccount::of_process().leased_bytes());
    auto answers = put(round, top, costs.coordinator_bytes);
    ++costs.rounds;
    costs.deep_rounds += reached_host_ ? 1 : 0;
    return answers;
  }

  Result<std::vector<Bytes>> run_shuffle(const Combiner::Shuffle& shuffle, std::span<const std::size_t> top) {
    costs.shuffled = true;
    std::vector<Bytes> answers;
    for (const Bytes& slice : shuffle.slices) {
      std::vector<Bytes> parts;
      for (const std::size_t number : top) {
        if (!nodes_[number].kept && !nodes_[number].merger) continue;
        costs.shuffle_bytes += parts.emplace_back(TH_TRY(answer(number, slice))).size();
      }
      costs.coordinator_bytes += answers.emplace_back(TH_TRY(merge_slice(slice, parts, budget_))).size();
    }
    return answers;
  }

  abi::Budget budget_;
  std::uint32_t sources_;
  Bytes forecast_;
  std::vector<Node> nodes_;
  std::optional<Combiner> combiner_;
  bool reached_host_ = false;
};

}  // namespace th::testing
