// Input: two guest outputs and a third part, separated by "||". The third is tried as a question, a forecast, a
// plan's orderings and a host's reply. Whatever they are, nothing may crash or run away.

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "partial/test_tree.h"
#include "partial/windows.h"

namespace th::testing {
namespace {

constexpr abi::Budget kBudget{.keys = 4096, .partial_bytes = 1_MiB, .call_bytes = 4096};

const abi::Ordering kLowest{.keep = 2, .ascending = true};

// Directly and through relays, under the given forecast and then under the call's own.
void settle_every_way(std::span<const Bytes> outputs, Bytes forecast) {
  for (const std::size_t cell : {0, 2, 0, 2}) {
    Result<Combiner::Finished> finished = Tree(kBudget, outputs.size(), forecast).settle_cells(outputs, cell);
    if (!finished) continue;
    TH_CHECK(read_tallies(finished->partial));
    if (cell != 0) forecast = std::move(finished->forecast);
  }
}

void settle_in_order(std::span<const Bytes> outputs, std::string_view orderings) {
  for (const std::size_t cell : {0, 2}) {
    Tree tree(kBudget, outputs.size());
    tree.orderings = abi::decode<std::vector<abi::Ordering>>(orderings).value_or(std::vector{kLowest});
    if (const auto finished = tree.settle_cells(outputs, cell)) TH_CHECK(read_tallies(finished->partial));
  }
  std::vector<Disclosure> windows;
  for (const Bytes& output : outputs) {
    Partial partial;
    if (partial.add(output, kBudget)) windows.push_back(std::move(partial).disclose(kUndisclosed, kBudget).value());
  }
  if (!windows.empty()) std::ignore = disclose_together(windows, {{&kLowest, 1}}, 3, kBudget);
}

// Each output also stands for its host's piece of the labels.
void settle_by_labels(std::span<const Bytes> outputs) {
  Tree tree(kBudget, outputs.size());
  std::vector<std::size_t> hosts;
  for (const Bytes& output : outputs) {
    const auto host = [&]() -> Result<std::size_t> {
      tree.labellings = {{0, TH_TRY(LabelPiece::of(TH_TRY(Tallies::read(output)))), std::make_shared<LabelCache>()}};
      return tree.add_host(output);
    }();
    if (host) hosts.push_back(*host);
  }
  std::ignore = tree.settle(hosts);
}

void put_question(std::span<const Bytes> outputs, std::string_view question) {
  Tree tree(kBudget, 100);
  if (question.size() % 2 == 0) tree.orderings = {kLowest};
  const Result<std::size_t> first = tree.add_host(outputs[0]);
  const Result<std::size_t> second = tree.add_host(outputs[1]);
  if (!first || !second) return;
  std::ignore = tree.answer(*first, question);
  if (const Result<std::size_t> relay = tree.add_relay({*first, *second})) std::ignore = tree.answer(*relay, question);
}

void give_reply(std::span<const Bytes> outputs, std::string_view reply) {
  Partial partial;
  if (!partial.add(outputs[0], kBudget) || !partial.add(outputs[1], kBudget)) return;
  const Result<Disclosure> told = std::move(partial).disclose(100, kBudget);
  if (!told) return;
  const std::array<std::string_view, 2> replies{told->reply, reply};
  std::ignore = Merger(kBudget).start(replies, 100, {});
  std::ignore = Combiner(kBudget).start(replies);
}

}  // namespace
}  // namespace th::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using th::Bytes;
  std::vector<Bytes> parts = absl::StrSplit(Bytes(reinterpret_cast<const char*>(data), size), absl::MaxSplits("||", 2));
  parts.resize(3);
  const std::array outputs{parts[0], parts[1], parts[0]};
  th::testing::settle_every_way(outputs, parts[2]);
  th::testing::settle_in_order(outputs, parts[2]);
  th::testing::settle_by_labels(outputs);
  th::testing::put_question(outputs, parts[2]);
  th::testing::give_reply(outputs, parts[2]);
  return 0;
}
