#include "shard/feed.h"

namespace th {

Feed::Feed(const Job& job) : job_(job) {
  for (const ScanSpec& input : job.inputs) scanners_.emplace_back(input);
}

Result<> Feed::open(const PartitionVersion& version, const Targets& targets, std::size_t position) {
  partition_ = targets.partitions[position];
  rows_ = 0;
  if (targets.keys) targets.copy_keys(position, keys_);
  for (Scanner& scanner : scanners_) TH_TRY(scanner.open(version, targets.keys ? &keys_ : nullptr));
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
