// Random schedules over the model, with changes of members, old and empty disks, moved folders and nodes that die for
// good. For each kind of failure it prints the shortest schedule that it can find.
//
// TH_FIRST_SEED and TH_SEEDS choose the runs.

#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <random>

#include "base/format.h"
#include "fake/seeds.h"
#include "raft/model_test.h"

namespace th::raft::test {
namespace {

constexpr std::array kActionNames{"settle", "settle_slow",  "deliver", "drop",     "sync", "campaign",  "propose",
                                  "want",   "steer",        "crash",   "reboot",   "copy", "roll_back", "wipe",
                                  "die",    "declare_lost", "compact", "transfer", "move", "move_back"};

struct Schedule {
  Shape shape;
  std::vector<Step> steps;
};

class Drawer {
 public:
  explicit Drawer(std::uint64_t seed) : random_(seed) {
    shape_.replicas = below(4) == 0 ? 5 : 3;
    shape_.founders = below(3) == 0 ? 1 + shape_.replicas / 2 + below(shape_.replicas / 2) : shape_.replicas;
    if (below(2) == 0) shape_.append_bytes = 1;
  }

  Schedule draw() {
    for (int node = 0; node < shape_.nodes(); ++node) steps_.push_back({Action::copy, node});
    add_changes_of_members();
    add_random_steps();
    if (below(2) == 0) steps_.push_back({Action::die, any_node()});
    return {shape_, std::move(steps_)};
  }

 private:
  int below(int bound) { return static_cast<int>(random_() % static_cast<unsigned>(bound)); }
  int any_node() { return below(shape_.nodes()); }
  int often(int most) { return below(3) == 0 ? 0 : 1 + below(most); }
  int rarely(int most) { return below(3) == 0 ? 1 + below(most) : 0; }

  Nodes some_nodes(int count) {
    Nodes nodes = 0;
    while (std::popcount(nodes) < count) nodes |= 1U << any_node();
    return nodes;
  }

  // Most runs start in the middle of one.
  void add_changes_of_members() {
    for (int changes = below(4); changes > 0; --changes) {
      if (below(2) == 0) {
        steps_.push_back({Action::wipe, below(shape_.replicas)});
        if (below(2) == 0) steps_.push_back({Action::declare_lost, any_node()});
      } else {
        steps_.push_back({.action = Action::want, .among = some_nodes(shape_.replicas)});
      }
      for (int count = changes > 1 ? 8 : below(5); count > 0; --count) {
        steps_.push_back({Action::steer});
        steps_.push_back({.action = Action::settle, .among = kAllNodes, .rounds = 9});
        if (below(2) == 0) steps_.push_back({Action::copy, any_node()});
      }
      steps_.push_back({Action::steer});
    }
  }

  // Each run has its own mix.
  void add_random_steps() {
    const std::vector<int> weights{30,           rarely(12), often(20),     often(4),  often(3),  4 + below(14),
                                   1 + below(6), often(3),   4 + below(14), often(4),  rarely(4), 2,
                                   often(4),     rarely(3),  rarely(2),     rarely(3), rarely(3), rarely(3),
                                   rarely(2),    rarely(2)};
    std::discrete_distribution<int> actions(weights.begin(), weights.end());
    Nodes side = kAllNodes;
    for (int count = 5 + below(below(2) == 0 ? 30 : 150); count > 0; --count) {
      if (below(5) == 0) side = some_nodes(2 + below(shape_.nodes() - 1));
      Step step{static_cast<Action>(actions(random_)), any_node(), any_node(), side, 1 + below(below(2) == 0 ? 3 : 8)};
      if (step.action == Action::want) step.among = some_nodes(shape_.replicas);
      steps_.push_back(step);
      const bool starts_asking =
          step.action == Action::campaign || step.action == Action::roll_back || step.action == Action::reboot;
      if (!starts_asking || below(2) == 0) continue;
      side = some_nodes(1 + below(shape_.nodes() - 1)) | 1U << step.node;
      steps_.push_back({.action = Action::settle, .among = side, .rounds = 1 + below(7)});
    }
  }

  std::mt19937_64 random_;
  Shape shape_;
  std::vector<Step> steps_;
};

std::string describe(const Step& step, const Shape& shape) {
  std::string among;
  for (int node = 0; node < shape.nodes(); ++node) among += (step.among >> node & 1) != 0 ? 'A' + node : '.';
  return fmt::format("{:12} {} {} {} x{}", kActionNames.at(std::to_underlying(step.action)),
                     static_cast<char>('A' + step.node), static_cast<char>('A' + step.other), among, step.rounds);
}

// Returns the first failure.
std::string play(const Schedule& schedule, std::string* transcript = nullptr) {
  Model model(schedule.shape);
  for (const Step& step : schedule.steps) {
    if (!model.failure().empty()) break;
    model.take(step);
    if (transcript != nullptr) *transcript += fmt::format("{} {}\n", describe(step, schedule.shape), model.describe());
  }
  model.check_progress();
  if (transcript != nullptr) *transcript += fmt::format("in the end {}\n", model.describe());
  return model.failure();
}

Schedule shrink(Schedule schedule, const std::string& failure) {
  for (bool shorter = true; std::exchange(shorter, false);) {
    for (const std::ptrdiff_t span : {16, 4, 2, 1}) {
      for (std::ptrdiff_t at = 0; at + span <= std::ssize(schedule.steps);) {
        Schedule fewer = schedule;
        fewer.steps.erase(fewer.steps.begin() + at, fewer.steps.begin() + at + span);
        if (play(fewer) != failure) {
          ++at;
          continue;
        }
        schedule = std::move(fewer);
        shorter = true;
      }
    }
  }
  return schedule;
}

TEST(Explorer, NoScheduleLosesAnEntryOrStopsAGroup) {
  std::map<std::string, int> counts;
  for_each_seed(10'000, [&](std::uint64_t seed) {
    const Schedule schedule = Drawer(seed).draw();
    const std::string failure = play(schedule);
    if (failure.empty() || ++counts[failure] > 1) return;
    std::string transcript;
    play(shrink(schedule, failure), &transcript);
    ADD_FAILURE() << failure << "\n" << transcript;
  });
  for (const auto& [failure, count] : counts) ADD_FAILURE() << count << " times: " << failure;
}

}  // namespace
}  // namespace th::raft::test
