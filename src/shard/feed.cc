#include "shard/feed.h"

namespace th {

Feed::Feed(const Job& job) : job_(job) {
  for (const ScanSpec& input : job.inputs) scanners_.emplace_back(input);
}

std::size_t Feed::prefetch(std::span<const Shard> shards, const Targets& targets, std::span<const Counted> counted) {
  std::array<Scanner::Upcoming, Scanner::kMostUpcoming> upcoming;
  const std::size_t count = std::min(shards.size(), upcoming.size());
  for (std::size_t at = 0; at < count; ++at) {
    const auto [position, version] = shards[at];
    upcoming[at].version = version;
    if (!counted.empty()) upcoming[at].except = &counted[at].mark;
    if (!targets.keys) continue;
    auto& keys = upcoming[at].keys.emplace();
    if (const auto* integers = std::get_if<std::vector<std::int64_t>>(&*targets.keys)) {
      keys = std::span(*integers)
                 .first(targets.key_ends[position])
                 .subspan(position == 0 ? 0 : targets.key_ends[position - 1]);
    }
  }
  for (Scanner& scanner : scanners_) scanner.prefetch(std::span(upcoming).first(count));
  return count;
}

Result<> Feed::open(const PartitionVersion& version, const Targets& targets, std::size_t position,
                    const Counted* counted) {
  partition_ = targets.partitions[position];
  rows_ = counted != nullptr ? counted->rows : 0;
  const rows::Bookmark* const except = counted != nullptr ? &counted->mark : nullptr;
  if (targets.keys) targets.copy_keys(position, keys_);
  for (Scanner& scanner : scanners_) TH_TRY(scanner.open(version, targets.keys ? &keys_ : nullptr, except));
  return {};
}

Result<std::uint32_t> Feed::next_chunk(std::uint32_t input, std::span<std::byte> buffer) {
  const std::uint32_t rows = TH_TRY(scanners_[input].next(buffer));
  rows_ += rows;
  if (rows_ > job_.budget.rows) {
    return fail(Code::budget, "rows", "more than {} rows match in one partition", job_.budget.rows);
  }
  return rows;
}

}  // namespace th
