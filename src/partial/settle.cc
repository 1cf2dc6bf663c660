#include "partial/settle.h"

#include <absl/cleanup/cleanup.h>

#include "base/ensure.h"
#include "partial/windows.h"

namespace th {
namespace {

Result<std::vector<Bytes>> answer(const Combiner::Round& round, std::span<const Disclosure> hosts, Settled& settled) {
  ++settled.rounds;
  std::vector<Bytes> answers;
  for (const auto& [host, question] : round.questions) {
    TH_ENSURE(hosts[host].kept != nullptr, "a host that holds keys back has kept them");
    settled.coordinator_bytes += question.size();
    answers.push_back(TH_TRY(hosts[host].kept->answer(question)));
  }
  return answers;
}

Result<std::vector<Bytes>> answer(const Combiner::Shuffle& shuffle, std::span<const Disclosure> hosts,
                                  const abi::Budget& budget, Settled& settled) {
  settled.shuffled = true;
  std::vector<Bytes> answers;
  for (const Bytes& slice : shuffle.slices) {
    std::vector<Bytes> parts;
    for (const Disclosure& host : hosts) {
      if (host.kept) settled.shuffle_bytes += parts.emplace_back(TH_TRY(host.kept->answer(slice))).size();
    }
    answers.push_back(TH_TRY(merge_slice(slice, parts, budget)));
  }
  return answers;
}

Result<Settled> settle_disclosed(std::span<const Disclosure> hosts, const abi::Budget& budget,
                                 std::string_view forecast, std::optional<Bytes>* next_forecast) {
  Settled settled;
  std::vector<std::string_view> replies;
  for (const Disclosure& host : hosts) settled.coordinator_bytes += replies.emplace_back(host.reply).size();
  Combiner combiner(budget);
  const absl::Cleanup tell = [&] {
    if (next_forecast != nullptr) *next_forecast = combiner.next_forecast();
  };
  Combiner::Step step = TH_TRY(combiner.start(replies, forecast));
  while (!std::holds_alternative<Combiner::Finished>(step)) {
    const auto* round = std::get_if<Combiner::Round>(&step);
    const Result<std::vector<Bytes>> answers = round != nullptr
                                                   ? answer(*round, hosts, settled)
                                                   : answer(std::get<Combiner::Shuffle>(step), hosts, budget, settled);
    if (!answers) {
      step = TH_TRY(combiner.fall_back(answers.error()));
      continue;
    }
    for (const Bytes& each : *answers) settled.coordinator_bytes += each.size();
    step = TH_TRY(combiner.resume(*answers));
  }
  auto& finished = std::get<Combiner::Finished>(step);
  settled.partial = std::move(finished.partial);
  settled.forecast = std::move(finished.forecast);
  return settled;
}

}  // namespace

Result<Settled> settle(std::span<const Disclosure> hosts, const abi::Budget& budget, std::string_view forecast,
                       std::optional<Bytes>* next_forecast) {
  if (hosts.size() == 1 && hosts[0].reply.empty()) {
    const Disclosure disclosed = TH_TRY(disclose_together(hosts, {}, 1, budget, forecast));
    return settle_disclosed({&disclosed, 1}, budget, forecast, next_forecast);
  }
  return settle_disclosed(hosts, budget, forecast, next_forecast);
}

}  // namespace th
