#include "sandbox/earlier_sdks.h"

#include <algorithm>

#include "sandbox/guest_log.h"
#include "tallyhost/abi/rank.h"

namespace th {
namespace {

bool is_misranked(const abi::TallyView& tally) {
  if (tally.header.keep == abi::kKeepAll || tally.columns.empty()) return false;
  const auto& first = tally.columns.front();
  if (first.header != abi::ColumnHeader{abi::Merge::min}) return false;
  std::size_t without_value = 0;
  for (std::size_t row = 0; row < tally.size(); ++row) {
    if (first.values.wide(row) == abi::kNoMinimum) ++without_value;
  }
  const bool may_be_cut = tally.header.ranking == abi::Ranking::local && tally.size() >= tally.header.keep;
  return without_value != 0 && (without_value < tally.size() || may_be_cut);
}

}  // namespace

bool is_of_sdk(std::string_view initial_memory) {
  return initial_memory.contains("this service was built with an SDK that the runtime does not match");
}

Result<> check_earliest_ranking(std::string_view partial) {
  const auto tallies = abi::PartialReader::read(partial);
  if (!tallies) return {};  // Whoever reads it next says what is wrong with it.
  const auto wrong = std::ranges::find_if(*tallies, is_misranked);
  if (wrong == tallies->end()) return {};
  return fail(Code::failed, "needs_rebuild",
              "the SDK that built this service ranks keys without a value first in the top {}; build the service "
              "again and deploy it",
              printable_guest_text(wrong->header.name));
}

}  // namespace th
